// I18: a new primary promises no space twice.
#include "host/journal/journal.h"
#include "shard_fixture.h"
#include "target/space/space_account.h"
#include "unit/lock/recording_sender.h"

namespace fencevol {
namespace {

class SpaceReclaim : public ShardFixture {
 protected:
  BlockPin pin_metadata_block(size_t host, BlockIndex block) {
    return wait_for_result(start_operation<Result<BlockPin>>([&](auto done) {
             hosts[host].volume->pin_block(block, LockMode::exclusive, done);
           }))
        .value();
  }

  auto start_space_request(size_t host, const BlockPin& pin) {
    return start_operation<bool>(
        [&](auto done) { hosts[host].volume->request_block_space(pin, done); });
  }

  void cut_off_host(size_t host) {
    simulator.get_network().cut_both_links(simulator.get_machine(view.hosts[host].name),
                                           simulator.get_machine("target-0"));
  }
};

TEST_F(SpaceReclaim, AnAdmittedMetadataBlockKeepsItsSpaceAfterAFailover) {
  start_cluster();
  logs[to_integer(metadata_shard)]->capacity = 1;
  const BlockPin first = pin_metadata_block(0, 0);
  const BlockPin second = pin_metadata_block(1, blocks_per_extent);
  ASSERT_TRUE(wait_for_result(start_space_request(0, first)));

  cut_off_host(0);
  restart_primary(metadata_shard, true);
  const auto request = start_space_request(1, second);
  simulator.run_for(1s);
  simulator.get_network().heal_all_links();
  EXPECT_FALSE(wait_for_result(request));
}

// The backup would otherwise lack the space for a replay after it is promoted.
TEST_F(SpaceReclaim, AMetadataBlockIsAdmittedOnlyIfEveryTargetHasSetItsSpaceAside) {
  start_cluster();
  logs[to_integer(metadata_shard)]->peer_capacity = 1;
  const BlockPin first = pin_metadata_block(0, 0);
  const BlockPin second = pin_metadata_block(0, 1);
  EXPECT_TRUE(wait_for_result(start_space_request(0, first)));
  EXPECT_FALSE(wait_for_result(start_space_request(0, second)));
}

TEST_F(SpaceReclaim, AMetadataBlockWaitsForAFrozenQuota) {
  start_cluster();
  MemoryLog& log = *logs[to_integer(metadata_shard)];
  log.is_quota_frozen = true;
  const BlockPin pin = pin_metadata_block(0, 0);
  const auto request = start_space_request(0, pin);
  simulator.run_for(1s);
  EXPECT_FALSE(request->has_value());
  log.is_quota_frozen = false;
  EXPECT_TRUE(wait_for_result(request));
}

// The host never reclaims, so the new primary does not learn which blocks were admitted.
TEST_F(SpaceReclaim, AReplayAfterAFailoverKeepsTheSpaceOfItsAdmittedBlock) {
  start_cluster({.dirty_timeout = 1h});
  MemoryLog& log = *logs[to_integer(metadata_shard)];
  log.capacity = 2;  // A journal block, and the block that it describes.
  Journal journal(simulator.start_process(view.hosts[0].name).get_context(), *hosts[0].volume);
  ASSERT_TRUE(simulator.run_task(journal.open()));
  BlockPin logged = pin_metadata_block(0, 0);
  const BlockPin other = pin_metadata_block(1, blocks_per_extent);
  ASSERT_TRUE(wait_for_result(start_space_request(0, logged)));
  Transaction transaction = simulator.run_task(journal.start_transaction(max_transaction_size));
  transaction.write_value(logged, uint64_t{7});
  // The journal record commits, and the failover drops the write in place.
  simulator.run_for(10ms);
  log.hold_commits(true);
  transaction.finish();
  simulator.run_for(10ms);
  log.commit_records(1);
  ASSERT_EQ(log.get_live_block_count(), 1U);

  cut_off_host(0);
  restart_primary(metadata_shard, false);
  const auto request = start_space_request(1, other);
  simulator.run_for(1s);
  set_host_state(0, HostState::fencing);
  ASSERT_TRUE(simulator.run_until([&] { return !log.report.fenced_hosts.empty(); }));
  set_host_state(0, HostState::fenced);
  EXPECT_FALSE(wait_for_result(request));
  EXPECT_TRUE(log.get_blocks().contains(0));
  hosts[0].volume->close();
}

TEST_F(SpaceReclaim, OverwritesPassWritesThatWaitForAFrozenQuota) {
  start_cluster();
  ASSERT_TRUE(write_bytes(0, 0, Bytes(block_size, 1)));
  wait_for_result(start_flush(0));
  MemoryLog& log = get_data_log();
  log.is_quota_frozen = true;
  const uint64_t quota = log.get_quota();
  const Bytes data(extent_size, 2);
  std::shared_ptr<std::optional<Status>> waiting_write;
  for (ExtentIndex index = 1; !waiting_write || waiting_write->has_value(); ++index) {
    ASSERT_LE(index, 1 + quota / blocks_per_extent);
    waiting_write = start_write(1, 0, data, {data_shard, index});
    simulator.run_for(200ms);
  }
  wait_for_result(start_flush(1));
  EXPECT_GT(log.get_live_block_count() + blocks_per_extent, quota) << "the write waits too early";
  EXPECT_TRUE(write_bytes(2, 0, Bytes(block_size, 3)));
  wait_for_result(start_flush(2));
  EXPECT_EQ(log.get_quota(), quota);

  log.is_quota_frozen = false;
  EXPECT_TRUE(wait_for_result(waiting_write));
}

// The host reclaims the credit of the write, and the new primary already counts its blocks as live.
TEST_F(SpaceReclaim, AResentWriteDoesNotRaiseAFrozenQuota) {
  start_cluster();
  MemoryLog& log = get_data_log();
  log.capacity = 256 * blocks_per_extent;
  ASSERT_TRUE(write_bytes(0, 0, Bytes(extent_size, 1)));
  log.hold_commits(true);
  const auto flush = start_flush(0);
  simulator.run_for(100ms);
  log.is_quota_frozen = true;
  const uint64_t quota = log.get_quota();
  restart_primary(data_shard, true);
  wait_for_result(flush);
  simulator.run_for(1s);

  const Bytes data(block_size, 2);
  for (ExtentIndex index = 1; index <= quota; ++index) {
    const auto write = start_write(0, 0, data, {data_shard, index});
    if (!simulator.run_until([&] { return write->has_value(); }, 1s)) {
      break;
    }
  }
  wait_for_result(start_flush(0));
  EXPECT_EQ(log.get_live_block_count(), quota);
  EXPECT_EQ(log.get_quota(), log.get_live_block_count());
}

TEST_F(SpaceReclaim, OnlyRefusedQuotaRequestsFailAWrite) {
  start_cluster();
  MemoryLog& log = get_data_log();
  log.peer_capacity = 0;
  for (const bool is_refused : {false, true}) {
    RecordingSender sender;
    SpaceAccount account(target->get_context().loop, log, sender);
    account.finish_recovery();
    bool has_failed = false;
    account.wait_for_space(HostId{0}, 1, [&](bool is_free) { has_failed = !is_free; });
    for (int tick = 0; tick < 20; ++tick) {
      account.on_quota_answer(is_refused);
      account.rebalance_quota();
    }
    EXPECT_EQ(has_failed, is_refused);
  }
}

TEST_F(SpaceReclaim, ACachedWriteBeyondTheQuotaIsNotAppended) {
  start_cluster();
  MemoryLog& log = get_data_log();
  ASSERT_TRUE(write_bytes(0, 0, Bytes(block_size, 1)));
  log.refuses_writes = true;
  const auto flush = start_flush(0);
  simulator.run_for(1s);
  EXPECT_FALSE(flush->has_value());
  EXPECT_EQ(log.get_live_block_count(), 0U);
  log.refuses_writes = false;
  wait_for_result(flush);
  EXPECT_EQ(log.get_live_block_count(), 1U);
}

TEST_F(SpaceReclaim, UnreclaimedCreditIsNotGrantedAgainAfterAFailover) {
  start_cluster({.dirty_timeout = 1h});
  MemoryLog& log = get_data_log();
  log.capacity = 32 * blocks_per_extent;
  const Bytes data(extent_size / 4, 1);
  const auto start_extent_write = [&](size_t host, ExtentIndex index) {
    return start_write(host, 0, data, {data_shard, index});
  };
  for (ExtentIndex index = 0; index < 64; ++index) {
    ASSERT_TRUE(wait_for_result(start_extent_write(0, index)));
    simulator.run_for(100ms);
  }
  // Host 1 obtains the locks of more blocks than the rest of the capacity.
  const ExtentIndex end = 64 + 96;
  for (ExtentIndex index = 64; index < end; ++index) {
    wait_for_result(start_operation([&](auto done) {
      hosts[1].volume->zero({data_shard, index}, BlockMask::make_full(), done);
    }));
  }

  cut_off_host(0);
  restart_primary(data_shard, true);
  for (ExtentIndex index = 64; index < end; ++index) {
    start_extent_write(1, index);
    simulator.run_for(100ms);
  }
  simulator.get_network().heal_all_links();
  simulator.run_for(1s);
  wait_for_result(start_flush(0));
  wait_for_result(start_flush(1));
  EXPECT_LE(log.get_live_block_count(), log.capacity);
  EXPECT_GT(log.get_live_block_count(), log.capacity * 3 / 4);
}

}  // namespace
}  // namespace fencevol
