#include <gtest/gtest.h>

#include "test_cluster.h"

namespace fencevol {
namespace {

class StaleDisk : public testing::Test {
 protected:
  StaleDisk() : old_disk_(get_disk(0).take_snapshot()) { EXPECT_TRUE(cluster_.wait_for_commits()); }

  SimulatedDisk& get_disk(size_t target) { return cluster_.get_machine(target).get_disk(); }

  void expect_waiting(size_t target, const std::string& reason) {
    cluster_.run_for(30s);
    for (size_t shard = 0; shard < cluster_.get_shard_count(); ++shard) {
      EXPECT_EQ(cluster_.get_oracle(shard).service, nullptr);
    }
    for (const ReplicaStatistics& statistics : cluster_.collect_statistics(target)) {
      EXPECT_NE(statistics.report.waiting_reason.find(reason), std::string::npos)
          << statistics.report.waiting_reason;
    }
  }

  void leave_only_target_0_in_sync() {
    cluster_.kill_target(1);
    EXPECT_TRUE(cluster_.wait_for_commits());
  }

  void allow_data_loss() {
    for (size_t shard = 0; shard < cluster_.get_shard_count(); ++shard) {
      cluster_.get_oracle(shard).allow_data_loss();
    }
  }

  TestCluster cluster_;
  DiskSnapshot old_disk_;
};

TEST_F(StaleDisk, OldCopyIsResyncedAfterAnImmediateRestart) {
  cluster_.get_machine(0).cut_power();
  get_disk(0).restore_snapshot(old_disk_);
  cluster_.start_target(0);
  cluster_.verify_replicas();
}

TEST_F(StaleDisk, PendingHandOverDoesNotNameAPeerThatRestartedWithAnOldCopy) {
  Simulator& simulator = cluster_.get_simulator();
  const auto set_report_latency = [&](Duration latency) {
    for (const NodeConfig& monitor : simulator.get_cluster_config().monitors) {
      cluster_.get_network()
          .get_link(cluster_.get_machine(1), simulator.get_machine(monitor.name))
          .conditions = {.min_latency = latency, .max_latency = latency};
    }
  };
  const auto find_hand_over = [&]() -> std::optional<ShardChange> {
    for (const ReplicaStatistics& statistics : cluster_.collect_statistics(1)) {
      const std::optional<ShardChange>& change = statistics.report.change;
      if (change && change->kind == ShardChangeKind::hand_over) {
        return change;
      }
    }
    return std::nullopt;
  };
  cluster_.kill_target(0);
  ASSERT_TRUE(cluster_.wait_for_commits());
  set_report_latency(300ms);
  cluster_.start_target(0);
  ASSERT_TRUE(cluster_.wait_until([&] { return find_hand_over().has_value(); }));
  const std::optional<ShardChange> request = find_hand_over();

  const uint64_t incompatible_count = get_counter("replication.backup_log_incompatible");
  cluster_.kill_target(0);
  get_disk(0).restore_snapshot(old_disk_);
  cluster_.start_target(0);
  ASSERT_TRUE(cluster_.wait_until([&] {
    return get_counter("replication.backup_log_incompatible") >=
           incompatible_count + cluster_.get_shard_count();
  }));
  EXPECT_EQ(find_hand_over(), request);
  set_report_latency(100us);
  cluster_.verify_replicas();
}

TEST_F(StaleDisk, EmptyDiskIsResynced) {
  cluster_.kill_target(0);
  get_disk(0).erase_files();
  cluster_.start_target(0);
  cluster_.verify_replicas();
}

TEST_F(StaleDisk, EmptyDiskIsNotFormattedWhileThePeerIsDown) {
  cluster_.kill_target(0);
  cluster_.kill_target(1);
  get_disk(0).erase_files();
  cluster_.start_target(0);
  cluster_.run_for(30s);
  EXPECT_TRUE(get_disk(0).list_files().empty());
  cluster_.start_target(1);
  cluster_.verify_replicas();
}

TEST_F(StaleDisk, PowerCutWithOneEmptyDiskNeedsNoOperator) {
  for (const size_t target : {0, 1}) {
    cluster_.get_machine(target).cut_power();
  }
  get_disk(0).erase_files();
  cluster_.start_target(0);
  cluster_.start_target(1);
  cluster_.verify_replicas();
}

TEST_F(StaleDisk, DiskOfAnotherClusterIsRefusedAndPreserved) {
  cluster_.kill_target(0);
  get_disk(0).erase_files();
  Simulator& simulator = cluster_.get_simulator();
  SimulatedProcess& process = simulator.start_process("target-0");
  ASSERT_TRUE(simulator.run_task(format_store(
      process.get_context(), {ClusterId{77}, TargetId{0}, {0, 0, 0}}, FormatMode::preserve_data)));
  process.kill_process();
  const uint64_t write_count = get_disk(0).get_statistics().write_count;
  cluster_.start_target(0);
  ASSERT_TRUE(cluster_.wait_until([&] { return !cluster_.get_process(0).is_alive(); }));
  EXPECT_NE(cluster_.get_process(0).get_exit_error()->message.find("cluster"), std::string::npos);
  EXPECT_EQ(get_disk(0).get_statistics().write_count, write_count);
}

TEST_F(StaleDisk, MarkerLetsARestartedTargetContinueWithoutItsPeer) {
  cluster_.kill_target(0);
  cluster_.kill_target(1);
  cluster_.start_target(1);
  EXPECT_TRUE(cluster_.wait_for_commits()) << cluster_.describe_state();
}

TEST_F(StaleDisk, RebootedTargetWaitsForItsPeer) {
  cluster_.get_machine(0).cut_power();
  cluster_.get_machine(1).cut_power();
  cluster_.start_target(0);
  expect_waiting(0, "waiting for target-1");
  cluster_.start_target(1);
  cluster_.verify_replicas();
}

TEST_F(StaleDisk, OldCopyDoesNotContinueAloneHoweverOftenItRestarts) {
  cluster_.kill_target(0);
  cluster_.kill_target(1);
  get_disk(0).restore_snapshot(old_disk_);
  for (int restart = 0; restart < 2; ++restart) {
    cluster_.start_target(0);
    expect_waiting(0, "old copy");
    cluster_.kill_target(0);
  }
}

TEST_F(StaleDisk, RebootedTargetDoesNotWaitForAnOldCopyThatIsAhead) {
  cluster_.set_writing(false);
  cluster_.run_for(1s);
  size_t shard = 0;
  while (cluster_.get_entry(shard).primary != TargetId{1}) {
    ++shard;
  }
  // The backup acknowledges two records that the primary's disk never receives.
  const DiskSnapshot disk_without_records = get_disk(1).take_snapshot();
  get_disk(1).set_conditions({.is_stalled = true});
  cluster_.get_oracle(shard).service->write_blocks({0});
  cluster_.run_for(50ms);
  const DiskSnapshot disk_with_first_record = get_disk(0).take_snapshot();
  cluster_.get_oracle(shard).service->write_blocks({1});
  cluster_.run_for(50ms);
  cluster_.kill_target(0);
  get_disk(0).restore_snapshot(disk_with_first_record);
  cluster_.get_machine(1).cut_power();
  get_disk(1).set_conditions({});
  get_disk(1).restore_snapshot(disk_without_records);
  cluster_.start_target(0);
  cluster_.start_target(1);
  cluster_.verify_replicas();
}

// Both disks are old, and no host reports. The monitors' floor is older than either.
TEST_F(StaleDisk, CommittedRecordsOfAnOldCopyBlockItsRebootedPeer) {
  cluster_.set_writing(false);
  cluster_.run_for(1s);
  const auto commit_record = [&] {
    cluster_.get_oracle(1).service->write_blocks({0});
    cluster_.run_for(10ms);
  };
  const DiskSnapshot older_disk = get_disk(1).take_snapshot();
  commit_record();
  commit_record();
  const DiskSnapshot newer_disk = get_disk(0).take_snapshot();
  commit_record();
  cluster_.kill_target(0);
  cluster_.get_machine(1).cut_power();
  const DiskSnapshot current_disk = get_disk(0).take_snapshot();
  get_disk(0).restore_snapshot(newer_disk);
  get_disk(1).restore_snapshot(older_disk);
  cluster_.start_target(0);
  cluster_.start_target(1);
  cluster_.run_for(30s);
  EXPECT_EQ(cluster_.get_oracle(1).service, nullptr);
  EXPECT_EQ(cluster_.get_entry(1).in_sync.size(), 2U);

  cluster_.kill_target(0);
  get_disk(0).restore_snapshot(current_disk);
  cluster_.start_target(0);
  cluster_.verify_replicas();
}

TEST_F(StaleDisk, OnlyInSyncTargetRestartsAfterAReboot) {
  leave_only_target_0_in_sync();
  cluster_.get_machine(0).cut_power();
  cluster_.start_target(0);
  EXPECT_TRUE(cluster_.wait_for_commits()) << cluster_.describe_state();
}

TEST_F(StaleDisk, OnlyInSyncTargetWithAnOldCopyWaitsForItsDisk) {
  leave_only_target_0_in_sync();
  cluster_.get_machine(0).cut_power();
  const DiskSnapshot current_disk = get_disk(0).take_snapshot();
  get_disk(0).restore_snapshot(old_disk_);
  cluster_.start_target(0);
  expect_waiting(0, "old copy");
  cluster_.kill_target(0);
  get_disk(0).restore_snapshot(current_disk);
  cluster_.start_target(0);
  cluster_.start_target(1);
  cluster_.verify_replicas();
}

TEST_F(StaleDisk, UnchangedShardsOfAnOldCopyDoNotContinueAlone) {
  leave_only_target_0_in_sync();
  cluster_.set_writing(false);
  cluster_.run_for(1s);
  const DiskSnapshot partly_current_disk = get_disk(0).take_snapshot();
  cluster_.get_oracle(1).service->write_blocks({0});
  cluster_.run_for(100ms);
  cluster_.kill_target(0);
  const DiskSnapshot current_disk = get_disk(0).take_snapshot();
  get_disk(0).restore_snapshot(partly_current_disk);
  cluster_.start_target(0);
  expect_waiting(0, "old copy");
  cluster_.kill_target(0);
  get_disk(0).restore_snapshot(current_disk);
  cluster_.start_target(0);
  cluster_.verify_blocks();
}

TEST_F(StaleDisk, PeerWithAnObsoleteViewCannotValidateAnOldCopy) {
  SimulatedNetwork& network = cluster_.get_network();
  network.isolate_machine(cluster_.get_machine(1));
  EXPECT_TRUE(cluster_.wait_until([&] { return cluster_.get_entry(0).in_sync.size() == 1; }));
  const DiskSnapshot disk_at_exclusion = get_disk(0).take_snapshot();
  EXPECT_TRUE(cluster_.wait_for_commits());
  cluster_.kill_target(0);
  get_disk(0).restore_snapshot(disk_at_exclusion);

  // Target 0 reaches only target 1, which believes that it is still in sync.
  network.isolate_machine(cluster_.get_machine(0));
  network.heal_link(cluster_.get_machine(0), cluster_.get_machine(1));
  network.heal_link(cluster_.get_machine(1), cluster_.get_machine(0));
  cluster_.start_target(0);
  cluster_.run_for(5s);
  for (const ReplicaStatistics& statistics : cluster_.collect_statistics(0)) {
    EXPECT_EQ(statistics.report.role, ReplicaRole::waiting);
    EXPECT_FALSE(statistics.report.change);
  }
  network.heal_all_links();
  expect_waiting(0, "old copy");
}

TEST_F(StaleDisk, OverrideReplacesTheHistoryOnEveryReplica) {
  leave_only_target_0_in_sync();
  cluster_.kill_target(0);
  cluster_.start_target(1);
  expect_waiting(1, "not in sync");
  allow_data_loss();
  cluster_.force_primary(1);
  EXPECT_TRUE(cluster_.wait_for_commits()) << cluster_.describe_state();
  cluster_.start_target(0);
  cluster_.verify_replicas();
}

}  // namespace
}  // namespace fencevol
