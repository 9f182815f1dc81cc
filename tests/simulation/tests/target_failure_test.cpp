#include "base/counters.h"
#include "simulation/final_checks.h"
#include "simulation/tests/scenario.h"

namespace fencevol {
namespace {

class TargetFailure : public Scenario {
 protected:
  // Returns the target whose log is ahead of its peer's.
  std::optional<size_t> find_target_with_backlog(uint64_t byte_count) {
    const ClusterStatus status = fetch_status();
    for (size_t target = 0; target < status.targets.size(); ++target) {
      for (const ShardReport& report : status.targets[target].shards) {
        if (report.uncommitted_bytes >= byte_count) {
          return target;
        }
      }
    }
    return std::nullopt;
  }

  void expect_every_shard_to_wait() {
    for (const ShardStatus& shard : fetch_status().shards) {
      EXPECT_FALSE(shard.is_serving);
      EXPECT_NE(shard.waiting_reason, "");
    }
  }
};

TEST_F(TargetFailure, HostsReachANewPrimaryOnTheStreamsThatTheyOpenedInAdvance) {
  Client& client = open_client(0);
  const auto count_streams = [] { return get_counters().at("volume.standby_stream_used"); };
  const ClusterStatus status = fetch_status();
  const uint64_t initial_count = count_streams();
  // The second round needs streams to a target that has restarted.
  for (const size_t target : {0, 1}) {
    simulator.run_for(1s);
    get_target(target).machine.cut_power();
    save_blocks(client, 0);
    simulator.run_for(2s);
    cluster.start_node(get_target(target));
    wait_until_healthy();
    simulator.run_for(5s);
  }
  // Each shard has failed over once, and has been handed back once.
  EXPECT_EQ(count_streams() - initial_count, 2 * status.hosts.size() * status.shards.size());
}

TEST_F(TargetFailure, S4aPrimaryDiesAheadOfItsBackup) {
  Client& client = open_client(0);
  save_blocks(client, 0, 256);
  const CellValue value = write_blocks(client, 0, 256);
  network.cut_both_links(get_target(0).machine, get_target(1).machine);
  const PendingRequest pending_flush = send_request(client, OperationKind::flush);
  simulator.run_for(400ms);
  const std::optional<size_t> primary = find_target_with_backlog(256 * kibibyte);
  ASSERT_TRUE(primary);
  ASSERT_FALSE(*pending_flush);

  get_target(*primary).machine.cut_power();
  network.heal_all_links();
  EXPECT_EQ(wait_for_answer(pending_flush), Outcome::success);
  const CellValue newer_value = save_blocks(client, 0);

  const uint64_t truncation_count = get_counters().at("replication.tail_truncated");
  cluster.start_node(get_target(*primary));
  wait_until_healthy();
  EXPECT_GT(get_counters().at("replication.tail_truncated"), truncation_count);
  get_target(1 - *primary).machine.cut_power();
  Client& other_client = open_client(1);
  EXPECT_EQ(read_block(other_client, 0), newer_value);
  EXPECT_EQ(read_block(other_client, 255), value);
  cluster.start_node(get_target(1 - *primary));
}

TEST_F(TargetFailure, S4bTargetThatIsBehindIsNeverPromoted) {
  Client& writer = open_client(0);
  Client& reader = open_client(1);
  save_blocks(writer, 0);
  get_target(1).machine.cut_power();
  const CellValue value = save_blocks(writer, 0, 256);
  simulator.run_for(2s);
  get_target(0).machine.cut_power();
  cluster.start_node(get_target(1));

  const PendingRequest pending_read =
      send_request(reader, OperationKind::read, CellRange::make_blocks(0));
  simulator.run_for(30s);
  EXPECT_FALSE(*pending_read);
  expect_every_shard_to_wait();

  cluster.start_node(get_target(0));
  EXPECT_EQ(wait_for_answer(pending_read), Outcome::success);
  EXPECT_EQ(read_block(reader, 255), value);
}

TEST_F(TargetFailure, OnlyInSyncTargetWithAnOldDiskWaitsForTheCurrentOne) {
  Client& writer = open_client(0);
  Client& reader = open_client(1);
  get_target(1).machine.cut_power();
  save_blocks(writer, 0);
  SimulatedMachine& machine = get_target(0).machine;
  const DiskSnapshot old_disk = machine.get_disk().take_snapshot();
  const CellValue value = save_blocks(writer, 1);
  machine.cut_power();
  const DiskSnapshot current_disk = machine.get_disk().take_snapshot();
  machine.get_disk().restore_snapshot(old_disk);
  cluster.start_node(get_target(0));

  const PendingRequest pending_read =
      send_request(reader, OperationKind::read, CellRange::make_blocks(1));
  simulator.run_for(30s);
  EXPECT_FALSE(*pending_read);
  const std::vector<ShardStatus> shards = fetch_status().shards;
  EXPECT_TRUE(std::ranges::any_of(shards, [](const ShardStatus& shard) {
    return !shard.is_serving && !shard.waiting_reason.empty();
  }));

  machine.cut_power();
  machine.get_disk().restore_snapshot(current_disk);
  cluster.start_node(get_target(0));
  cluster.start_node(get_target(1));
  EXPECT_EQ(wait_for_answer(pending_read), Outcome::success);
  EXPECT_EQ(read_block(reader, 1), value);
}

TEST_F(TargetFailure, SavedWritesSurviveAPowerLossOfEveryMachine) {
  const CellValue value = save_blocks(open_client(0), 0, 300);
  for (size_t host = 0; host < 3; ++host) {
    allow_fence(host);
  }
  for (ClusterNode& node : cluster.get_all_nodes()) {
    node.machine.cut_power(PowerLossMode::drop_all);
    cluster.start_node(node);
  }
  simulator.run_for(1s);
  EXPECT_EQ(read_block(open_client(1), 299), value);
}

TEST_F(TargetFailure, FailedSyncTakesTheTargetOutOfService) {
  Client& client = open_client(0);
  get_target(0).may_exit = true;
  get_target(0).machine.get_disk().set_conditions(
      {.write_failure_probability = 1, .sync_failure_probability = 1});
  save_blocks(client, 0);
  simulator.run_for(2s);
  EXPECT_NE(fetch_status().targets[0].state, TargetState::in_sync);
  get_target(0).machine.get_disk().set_conditions({});
  get_target(0).process->kill_process();
  cluster.start_node(get_target(0));
}

TEST_F(TargetFailure, CorruptBlocksAreRepairedFromThePeer) {
  const CellValue value = save_blocks(open_client(0), 0, 2);
  simulator.run_for(1s);
  // Each target loses one block, so the primary is affected whichever it is.
  for (size_t target = 0; target < 2; ++target) {
    FileImage& store = get_target(target).machine.get_disk().get_file(
        cluster.get_config().targets[target].store_path);
    const Bytes expected = encode_cells(disk, CellRange::make_blocks(target), value);
    Bytes page(file_alignment);
    for (const uint64_t offset : store.list_nonzero_pages()) {
      store.read_bytes(offset, page);
      if (page == expected) {
        store.flip_bit(offset + 100, 3);
      }
    }
  }
  const uint64_t repair_count = get_counters().at("replication.block_repaired");
  Client& reader = open_client(1);
  EXPECT_EQ(read_block(reader, 0), value);
  EXPECT_EQ(read_block(reader, 1), value);
  EXPECT_TRUE(simulator.run_task(scrub_targets(cluster)));
  EXPECT_GE(get_counters().at("replication.block_repaired"), repair_count + 2);
}

class FullStore : public Scenario {
 protected:
  FullStore() : Scenario(8 * mebibyte) { history.is_space_limited = true; }
};

TEST_F(FullStore, WriterGetsNoSpaceAndDeletionRecovers) {
  Client& client = open_client(0);
  const CellValue value = save_blocks(client, 0);
  Outcome outcome = Outcome::success;
  for (uint64_t block = 16; outcome == Outcome::success; block += 16) {
    ASSERT_LT(block * block_size, 16 * mebibyte);
    outcome = run_request(client, OperationKind::write, CellRange::make_blocks(block, 16));
  }
  EXPECT_EQ(outcome, Outcome::no_space);
  EXPECT_EQ(run_request(client, OperationKind::flush), Outcome::success);
  EXPECT_EQ(read_block(client, 0), value);
  client.get_process().kill_process();
  simulator.run_for(1s);
  const Status status = simulator.run_task(empty_and_reuse_volume(cluster));
  EXPECT_TRUE(status) << status.error().message;
}

}  // namespace
}  // namespace fencevol
