// The operator's overrides after a target has returned with an old disk.
#include "known_bugs/known_bug.h"
#include "simulation/operator_override.h"
#include "simulation/tests/scenario.h"

namespace fencevol {
namespace {

// target-1 loses its disk just as it becomes the only in-sync target. The old copy lacks an
// uncommitted write, which the marker exposes, but has an earlier one that target-0 lacks.
class OldDiskWithNewerLog : public Scenario {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    Client& writer = open_client(0);
    saved_value = save_blocks(writer, 0, 3);
    simulator.run_for(2s);
    get_target(0).machine.get_disk().set_conditions({.is_stalled = true});
    send_request(writer, OperationKind::write, CellRange::make_blocks(0), true);
    simulator.run_for(100ms);
    const DiskSnapshot old_disk = get_target(1).machine.get_disk().take_snapshot();
    last_write = send_request(writer, OperationKind::write, CellRange::make_blocks(1), true);
    ASSERT_TRUE(simulator.run_until(
        [&] { return cluster.get_observer().get_view().shards[0].in_sync == std::vector{stale}; }));
    get_target(1).process->kill_process();
    get_target(1).machine.get_disk().restore_snapshot(old_disk);
    get_target(0).machine.cut_power(get_power_loss_mode());
    get_target(0).machine.get_disk().set_conditions({});
    cluster.start_node(get_target(0));
    cluster.start_node(get_target(1));
    simulator.run_for(5s);
  }

  // Only this mode makes certain that target-0 lacks the earlier write.
  virtual PowerLossMode get_power_loss_mode() const { return PowerLossMode::drop_all; }

  // Returns the number of the operator's overrides.
  size_t expect_recovery_without_loss() {
    const CellValue last_value = get_last_value();
    Workload workload(cluster, false);
    FaultContext faults(cluster, workload);
    faults.stale_nodes[Role::target] = &get_target(1);
    EXPECT_TRUE(simulator.run_task(recover_with_overrides(faults, 10s)));
    EXPECT_EQ(wait_for_answer(last_write), Outcome::success);
    Client& reader = open_client(1);
    EXPECT_EQ(read_block(reader, 1), last_value);
    EXPECT_EQ(read_block(reader, 2), saved_value);
    return faults.fault_log.size();
  }

  void force_target(size_t index) {
    ASSERT_TRUE(simulator.run_task(force_primary(
        cluster.get_controller_loop(), cluster.get_config(), get_target(index).get_name())));
  }

  static constexpr TargetId stale{1};
  CellValue saved_value = 0;
  PendingRequest last_write;
};

TEST_F(OldDiskWithNewerLog, StatusShowsWhereBothLogsEnd) {
  const ClusterStatus status = fetch_status();
  for (const TargetStatus& target : status.targets) {
    for (const ShardReport& report : target.shards) {
      const ShardStatus& shard = status.shards.at(to_integer(report.shard));
      const std::string expected = fmt::format("{}:{} on {}", report.last_position.epoch,
                                               report.last_position.lsn, target.name);
      EXPECT_EQ(shard.waiting_reason.find(expected) == std::string::npos, shard.is_serving)
          << shard.waiting_reason;
    }
  }
  force_target(1);
}

TEST_F(OldDiskWithNewerLog, ForcingThePeerAndThenTheOldDiskLosesNothing) {
  EXPECT_EQ(expect_recovery_without_loss(), 2U);
}

class OldDiskAndPowerLoss : public OldDiskWithNewerLog,
                            public testing::WithParamInterface<PowerLossMode> {
  PowerLossMode get_power_loss_mode() const override { return GetParam(); }
};

TEST_P(OldDiskAndPowerLoss, OverridesLoseNothing) {
  expect_recovery_without_loss();
}

INSTANTIATE_TEST_SUITE_P(Modes, OldDiskAndPowerLoss,
                         testing::Values(PowerLossMode::keep_all, PowerLossMode::tear_pages,
                                         PowerLossMode::tear_sectors));

TEST_F(OldDiskWithNewerLog, SecondOverrideNeedsAnOldCopyAndOnlyNewerLogs) {
  EXPECT_FALSE(may_force_stale_target(fetch_status(), stale));
  force_target(0);
  simulator.run_for(3s);
  ClusterStatus status = fetch_status();
  EXPECT_TRUE(may_force_stale_target(status, stale));
  for (ShardReport& report : status.targets[1].shards) {
    report.waiting_reason = "the disk holds an old copy of another shard";
  }
  EXPECT_FALSE(may_force_stale_target(status, stale));
  force_target(1);
}

using OldTargetDisk = Scenario;

// K500: no host gets a lease until the cold start ends, although target-0 is still a primary.
TEST_F(OldTargetDisk, StatusShowsNoServingShardWhileAColdStartLacksALog) {
  const CellValue value = save_blocks(open_client(0), 0);
  get_target(0).process->kill_process();
  simulator.run_for(2s);
  // target-0 catches up, except in the shards of the paused thread.
  get_target(1).process->get_loops().back()->pause_loop();
  cluster.start_node(get_target(0));
  simulator.run_for(1s);
  get_target(1).machine.cut_power();
  get_target(1).machine.get_disk().restore_snapshot(get_target(1).formatted_disk);
  cluster.start_node(get_target(1));
  simulator.run_for(3s);
  ASSERT_TRUE(std::ranges::any_of(fetch_status().shards, &ShardStatus::is_serving));
  for (ClusterNode* monitor : cluster.get_nodes(Role::monitor)) {
    monitor->machine.cut_power();
    cluster.start_node(*monitor);
  }
  simulator.run_for(5s);

  const ClusterStatus status = fetch_status();
  ASSERT_TRUE(std::ranges::none_of(status.hosts, &HostStatus::has_lease));
  for (const ShardStatus& shard : status.shards) {
    EXPECT_FALSE(shard.is_serving);
    EXPECT_NE(shard.waiting_reason, "");
  }
  cluster.get_observer().allow_rollback(never);
  ASSERT_TRUE(simulator.run_task(
      force_primary(cluster.get_controller_loop(), cluster.get_config(), "target-0")));
  wait_until_healthy();
  EXPECT_EQ(read_block(open_client(1), 0), value);
}

// target-1 returns with an old copy while target-0 reboots. target-0 has every commit, and the
// hosts, which keep running, can prove that.
class OldCopyAndRebootedPeer : public Scenario {
 protected:
  // If `is_torn`, the copy has only the first page of its last batch.
  void restart_with_old_copy(bool is_torn) {
    Client& writer = open_client(0);
    save_blocks(writer, 0, 4);
    simulator.run_for(6s);
    SimulatedDisk& target_disk = get_target(1).machine.get_disk();
    const std::string path = target_disk.list_files().front();
    DiskSnapshot old_disk = target_disk.take_snapshot();
    save_blocks(writer, 0, 4);
    Bytes old_page(block_size);
    Bytes page(block_size);
    for (const uint64_t offset : target_disk.get_file(path).list_nonzero_pages()) {
      old_disk.at(path).read_bytes(offset, old_page);
      target_disk.get_file(path).read_bytes(offset, page);
      if (is_torn && page != old_page) {
        old_disk.at(path).write_pages(offset, page, WriteMode::durable);
        break;
      }
    }
    saved_value = save_blocks(writer, 0, 4);
    // The markers of target-1 show a further record, which target-0 lacks.
    get_target(0).machine.get_disk().set_conditions({.is_stalled = true});
    send_request(writer, OperationKind::write, CellRange::make_blocks(1), true);
    simulator.run_for(20ms);
    get_target(0).machine.cut_power(PowerLossMode::drop_all);
    get_target(0).machine.get_disk().set_conditions({});
    get_target(1).process->kill_process();
    target_disk.restore_snapshot(old_disk);
    cluster.start_node(get_target(0));
    cluster.start_node(get_target(1));
    simulator.run_for(2s);
  }

  CellValue saved_value{};
};

TEST_F(OldCopyAndRebootedPeer, IntactCopyNeedsNoOperator) {
  restart_with_old_copy(false);
  const Status status = simulator.run_task(cluster.wait_until_healthy(10s));
  ASSERT_TRUE(status) << status.error().message;
  EXPECT_EQ(read_block(open_client(1), 0), saved_value);
}

TEST_F(OldCopyAndRebootedPeer, TornCopyNeedsNoOperator) {
  restart_with_old_copy(true);
  const bool needs_operator = !simulator.run_task(cluster.wait_until_healthy(30s));
  if (needs_operator) {
    Workload workload(cluster, false);
    FaultContext faults(cluster, workload);
    simulator.run_task(open_torn_old_copy(faults, cluster, TargetId{1}));
    EXPECT_EQ(faults.fault_counts,
              (std::map<std::string, uint64_t>{{"fault.operator_salvage", 1}}));
    const Status status = simulator.run_task(cluster.wait_until_healthy(10s));
    ASSERT_TRUE(status) << status.error().message;
  }
  EXPECT_EQ(read_block(open_client(1), 0), saved_value);
  expect_bug("K502", needs_operator,
             "a target with every commit waits for its peer's closed store");
}

}  // namespace
}  // namespace fencevol
