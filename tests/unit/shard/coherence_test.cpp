#include <random>

#include "base/counters.h"
#include "shard_fixture.h"

namespace fencevol {
namespace {

using Coherence = ShardFixture;

// Every host writes the first block until all of them have learned that it is in direct mode.
void enter_direct_mode(ShardFixture& fixture) {
  for (size_t step = 0; step < 3 * ShardFixture::host_count; ++step) {
    ASSERT_TRUE(fixture.write_bytes(step % ShardFixture::host_count, 0, Bytes(8)));
  }
}

TEST_F(Coherence, PrivateWritesAndReadsStayInTheCacheUntilAFlush) {
  start_cluster();
  ASSERT_TRUE(write_bytes(0, 0, Bytes(block_size, 1)));
  EXPECT_EQ(read_bytes(0, 0, block_size), Bytes(block_size, 1));
  EXPECT_EQ(get_data_log().read_count, 0);
  EXPECT_EQ(get_data_log().get_live_block_count(), 0);
  wait_for_result(start_flush(0));
  EXPECT_EQ(get_data_log().get_live_block_count(), 1);
  EXPECT_TRUE(start_flush(0)->has_value());
}

TEST_F(Coherence, AVoluntaryReleaseWaitsForAnUpgradeAndForTheCommit) {
  start_cluster();
  Volume& volume = *hosts[0].volume;
  // Obtains space credit, so that the next write requests its lock at once.
  ASSERT_TRUE(write_bytes(0, 0, Bytes(block_size, 1)));
  read_bytes(1, 0, block_size);
  const auto write = start_write(0, 0, Bytes(block_size, 2));
  EXPECT_FALSE(volume.try_release_lock(extent, BlockMask::make_full()));
  ASSERT_TRUE(wait_for_result(write));

  get_data_log().hold_commits(true);
  EXPECT_TRUE(volume.try_release_lock(extent, BlockMask::make_full()));
  simulator.run_for(50ms);
  EXPECT_EQ(volume.get_report().lock_count, 1);
  get_data_log().hold_commits(false);
  EXPECT_TRUE(simulator.run_until([&] { return volume.get_report().lock_count == 0; }, 1s));
  EXPECT_EQ(read_bytes(1, 0, block_size), Bytes(block_size, 2));
}

class ReadAhead : public ShardFixture {
 protected:
  // Each block holds its offset. The read of host 1 downgrades the writer's lock.
  void SetUp() override {
    start_cluster();
    for (uint32_t block = 0; block < blocks_per_extent; ++block) {
      ASSERT_TRUE(write_bytes(0, block * block_size, Bytes(block_size, block)));
    }
    wait_for_result(start_flush(0));
    ASSERT_EQ(read_bytes(1, 0, extent_size).size(), extent_size);
  }

  bool prefetch_extent(bool may_request_lock) {
    return hosts[2].volume->prefetch(extent, BlockMask::make_full(), {may_request_lock});
  }

  void expect_blocks(uint32_t begin, uint32_t end) {
    for (uint32_t block = begin; block < end; ++block) {
      ASSERT_EQ(read_bytes(2, block * block_size, block_size), Bytes(block_size, block)) << block;
    }
  }
};

TEST_F(ReadAhead, SequentialReadsOfAnExtentNeedFewRequests) {
  expect_blocks(0, 1);
  get_data_log().read_count = 0;
  ASSERT_TRUE(prefetch_extent(false));
  expect_blocks(0, blocks_per_extent);
  EXPECT_EQ(get_data_log().read_count, 1);
}

TEST_F(ReadAhead, ACorruptBlockFailsNoReadOfAnotherBlock) {
  get_data_log().corrupt_blocks.set(20);
  ASSERT_TRUE(prefetch_extent(true));
  expect_blocks(0, 20);
  expect_blocks(21, blocks_per_extent);
}

TEST_F(ReadAhead, LeavesTheLockOfAnotherHostInPlace) {
  expect_blocks(0, 8);
  ASSERT_TRUE(write_bytes(0, 20 * block_size, Bytes(block_size, 99)));
  get_data_log().hold_commits(true);
  EXPECT_FALSE(prefetch_extent(false));
  expect_blocks(8, 20);
  get_data_log().hold_commits(false);
  EXPECT_EQ(read_bytes(2, 20 * block_size, block_size), Bytes(block_size, 99));
}

TEST_F(Coherence, ALockIsNotReleasedBeforeItsDirtyBlocksCommit) {
  start_cluster();
  ASSERT_TRUE(write_bytes(0, 0, Bytes(block_size, 1)));
  get_data_log().hold_commits(true);
  const auto write = start_write(1, 1, {2});
  simulator.run_for(1s);
  EXPECT_FALSE(write->has_value());
  get_data_log().hold_commits(false);
  ASSERT_TRUE(wait_for_result(write));
  EXPECT_EQ(read_bytes(2, 0, 3), (Bytes{1, 2, 1}));
}

TEST_F(Coherence, AFlushWaitsForTheZeroThatSupersededItsBlocks) {
  start_cluster();
  ASSERT_TRUE(write_bytes(0, 0, Bytes(block_size, 1)));
  get_data_log().hold_commits(true);
  start_operation([&](auto done) { hosts[0].volume->zero(extent, BlockMask::make_full(), done); });
  const auto flush = start_flush(0);
  simulator.run_for(1s);
  EXPECT_FALSE(flush->has_value());
  get_data_log().hold_commits(false);
  wait_for_result(flush);
}

TEST_F(Coherence, OnlyTheZeroOfAnEmptyExtentNeedsNoRecord) {
  start_cluster();
  const auto start_zero = [&](size_t host) {
    return start_operation(
        [&](auto done) { hosts[host].volume->zero(extent, BlockMask::make_full(), done); });
  };
  ASSERT_EQ(read_bytes(2, 0, block_size), Bytes(block_size));
  const Lsn lsn = get_data_log().get_state().position.lsn;
  wait_for_result(start_zero(0));
  EXPECT_EQ(get_data_log().get_state().position.lsn, lsn);
  const uint64_t read_count = get_data_log().read_count;
  EXPECT_EQ(read_bytes(0, 0, extent_size), Bytes(extent_size));
  EXPECT_EQ(get_data_log().read_count, read_count);

  // The primary has no block of the extent while this one is dirty.
  ASSERT_TRUE(write_bytes(0, 0, Bytes(block_size, 1)));
  wait_for_result(start_zero(1));
  EXPECT_EQ(read_bytes(2, 0, block_size), Bytes(block_size));
}

TEST_F(Coherence, AZeroSupersedesTheWriteThatObtainedTheLockOfAnEmptyExtent) {
  start_cluster();
  ASSERT_TRUE(write_bytes(0, 0, Bytes(block_size, 1), {data_shard, 9}));  // Obtains credit.
  const auto write = start_write(0, 0, Bytes(block_size, 1));
  wait_for_result(start_operation(
      [&](auto done) { hosts[0].volume->zero(extent, BlockMask::make_full(), done); }));
  ASSERT_TRUE(wait_for_result(write));
  EXPECT_EQ(read_bytes(1, 0, block_size), Bytes(block_size));
}

TEST_F(Coherence, ConcurrentDirectWritesOfAHostAreAnsweredAtTheCommitOfTheLast) {
  start_cluster();
  enter_direct_mode(*this);
  get_data_log().hold_commits(true);
  const uint64_t combined_count = get_counters()["volume.combine_direct_write"];
  const auto writes = {start_write(0, 0, Bytes(8, 1)), start_write(0, 8, Bytes(8, 2)),
                       start_write(0, 0, Bytes(8, 3))};
  EXPECT_EQ(get_counters()["volume.combine_direct_write"], combined_count + 1);
  simulator.run_for(10ms);
  EXPECT_TRUE(std::ranges::none_of(writes, [](const auto& write) { return write->has_value(); }));
  get_data_log().hold_commits(false);
  for (const auto& write : writes) {
    EXPECT_TRUE(wait_for_result(write));
  }
  EXPECT_EQ(read_bytes(1, 7, 2), (Bytes{3, 2}));
}

TEST_F(Coherence, ADeadHostDelaysNoDirectOperation) {
  start_cluster();
  enter_direct_mode(*this);
  start_write(0, 0, Bytes(8, 1));
  simulator.run_for(20us);
  hosts[0].volume->close();
  // The fixture fences nobody, so these would never complete if host 0 held a lock.
  EXPECT_TRUE(write_bytes(1, 8, Bytes(8, 2)));
  EXPECT_EQ(read_bytes(2, 8, 8), Bytes(8, 2));
}

TEST_F(Coherence, HostsReadTheNewestDataThroughEvictionsModeChangesAndFailovers) {
  start_cluster({.cache_size = 64 * kibibyte, .dirty_limit = 32 * kibibyte, .max_locks = 2});
  constexpr uint32_t used_size = 6 * block_size;
  std::vector<Bytes> expected(4, Bytes(used_size));
  std::mt19937 random(simulator.get_random().draw_bits());
  for (int step = 0; step < 20000; ++step) {
    const size_t host = random() % host_count;
    const ExtentAddress address{data_shard, random() % expected.size()};
    const uint32_t offset = random() % used_size;
    const uint32_t length = 1 + random() % std::min(used_size - offset, 3 * block_size);
    const auto range = std::span(expected[address.extent]).subspan(offset, length);
    const uint32_t choice = random() % 200;
    if (choice == 0) {
      restart_primary(data_shard, random() % 2 == 0);
    } else if (choice < 5) {
      simulator.run_for(600ms);
    } else if (choice < 10) {
      wait_for_result(start_operation(
          [&](auto done) { hosts[host].volume->zero(address, BlockMask::make_full(), done); }));
      std::ranges::fill(expected[address.extent], 0);
    } else if (choice < 100) {
      std::ranges::fill(range, static_cast<uint8_t>(step));
      ASSERT_TRUE(write_bytes(host, offset, {range.begin(), range.end()}, address));
    } else {
      ASSERT_EQ(read_bytes(host, offset, length, address), Bytes(range.begin(), range.end()))
          << "step " << step;
    }
  }
}

class Failover : public ShardFixture, public testing::WithParamInterface<bool> {};

TEST_P(Failover, AnAtomicOperationTakesEffectOnceAndReturnsItsFirstResult) {
  start_cluster();
  ASSERT_EQ(wait_for_result(start_atomic(0, 0, AssignBit{0, true})), 0);
  get_data_log().hold_commits(true);
  const auto set_bit = start_atomic(0, 0, AssignBit{1, true});
  const auto swap = start_atomic(1, 1, CompareAndWrite{{0}, {9}});
  simulator.run_for(100ms);
  restart_primary(data_shard, GetParam());
  EXPECT_EQ(wait_for_result(set_bit), 0);
  EXPECT_EQ(wait_for_result(swap), 1);
  EXPECT_EQ(read_bytes(2, 0, 2), (Bytes{3, 9}));
}

TEST_P(Failover, UncommittedWritesAreResent) {
  start_cluster();
  ASSERT_TRUE(write_bytes(0, 0, Bytes(block_size, 1)));
  get_data_log().hold_commits(true);
  const auto flush = start_flush(0);
  simulator.run_for(100ms);
  restart_primary(data_shard, GetParam());
  wait_for_result(flush);
  EXPECT_EQ(get_data_log().get_live_block_count(), 1);
}

INSTANTIATE_TEST_SUITE_P(KeepsTail, Failover, testing::Bool());

using Fencing = ShardFixture;

TEST_F(Fencing, ThePrimaryRejectsAnOldEpochFromAHostThatIgnoresItsLease) {
  start_cluster();
  ASSERT_TRUE(write_bytes(0, 0, Bytes(block_size, 1)));
  set_host_state(0, HostState::fencing);
  const auto stale_flush = start_flush(0);
  const auto successor_write = start_write(1, 0, Bytes(block_size, 2));
  simulator.run_for(1s);
  EXPECT_EQ(get_data_log().report.fenced_hosts.size(), 1);
  EXPECT_FALSE(successor_write->has_value());

  set_host_state(0, HostState::fenced);
  ASSERT_TRUE(wait_for_result(successor_write));
  wait_for_result(start_flush(1));
  simulator.run_for(30s);
  EXPECT_FALSE(stale_flush->has_value());
  EXPECT_EQ(read_bytes(2, 0, block_size), Bytes(block_size, 2));
}

TEST_F(Fencing, ANewPrimaryGrantsNothingUntilASilentHostIsFenced) {
  start_cluster();
  ASSERT_TRUE(write_bytes(1, 0, Bytes(block_size, 1)));
  simulator.get_network().cut_both_links(simulator.get_machine("host-0"), target->get_machine());
  restart_primary(data_shard, true);
  wait_for_result(start_flush(1));
  const auto write = start_write(2, 0, Bytes(block_size, 2), {data_shard, 5});
  simulator.run_for(3s);
  EXPECT_FALSE(write->has_value());
  EXPECT_EQ(get_data_log().report.unresponsive_hosts,
            (std::vector{HostIdentity{HostId{0}, HostEpoch{1}}}));
  set_host_state(0, HostState::fenced);
  EXPECT_TRUE(wait_for_result(write));
}

// The old primary has not committed the operation, and may still serve the silent host's reads.
TEST_F(Fencing, ANewPrimaryAnswersNoResentDirectOperationUntilASilentHostIsFenced) {
  start_cluster();
  get_data_log().hold_commits(true);
  const auto result = start_atomic(1, 0, AssignBit{0, true});
  simulator.run_for(100ms);
  simulator.get_network().cut_both_links(simulator.get_machine("host-0"), target->get_machine());
  restart_primary(data_shard, true);
  simulator.run_for(3s);
  ASSERT_EQ(get_data_log().get_live_block_count(), 1);
  EXPECT_FALSE(result->has_value());
  set_host_state(0, HostState::fenced);
  EXPECT_EQ(wait_for_result(result), 0U);
}

TEST_F(Fencing, AHostThatWaitsForACommitIsNotUnresponsive) {
  start_cluster();
  ASSERT_TRUE(write_bytes(0, 0, Bytes(block_size, 1)));
  get_data_log().hold_commits(true);
  start_write(1, 0, Bytes(block_size, 2));
  simulator.run_for(10s);
  EXPECT_EQ(get_data_log().report.awaited_hosts.size(), 1);
  EXPECT_TRUE(get_data_log().report.unresponsive_hosts.empty());
}

TEST_F(Fencing, AHostWhoseWriteIsStillArrivingIsNotUnresponsive) {
  SimulatedNetwork& network = simulator.get_network();
  network.get_options().min_buffer_size = network.get_options().max_buffer_size = 8 * kibibyte;
  start_cluster({.dirty_timeout = 5s});
  const Bytes data(64 * block_size, 1);
  ASSERT_TRUE(write_bytes(0, 0, data));
  simulator.run_for(2s);
  network.get_link(simulator.get_machine("host-0"), target->get_machine())
      .conditions.bytes_per_second = 64 * kibibyte;
  const auto write = start_write(1, 0, data);
  const Duration start_time = simulator.get_time();
  ASSERT_TRUE(simulator.run_until(
      [&] { return write->has_value() || !get_data_log().report.unresponsive_hosts.empty(); }));
  EXPECT_TRUE(write->has_value());
  EXPECT_GT(simulator.get_time() - start_time, 3s);
}

using Space = ShardFixture;

TEST_F(Space, AFullStoreRefusesTheWriterButAllowsOverwritesAndZeroing) {
  start_cluster();
  get_data_log().capacity = 2 * blocks_per_extent;
  uint64_t written_count = 0;
  Status status;
  for (; status; written_count += status ? 1 : 0) {
    status = write_bytes(written_count % host_count, written_count % blocks_per_extent * block_size,
                         Bytes(block_size, 1), {data_shard, written_count / blocks_per_extent});
  }
  EXPECT_EQ(status.error().code, ErrorCode::no_space);
  EXPECT_EQ(written_count, get_data_log().capacity);
  for (size_t host = 0; host < host_count; ++host) {
    wait_for_result(start_flush(host));
  }
  EXPECT_TRUE(write_bytes(0, 0, Bytes(block_size, 2)));
  wait_for_result(start_operation(
      [&](auto done) { hosts[1].volume->zero(extent, BlockMask::make_full(), done); }));
  EXPECT_TRUE(write_bytes(2, 0, Bytes(extent_size, 3), {data_shard, 9}));
}

}  // namespace
}  // namespace fencevol
