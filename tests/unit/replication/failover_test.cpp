#include <gtest/gtest.h>

#include "test_cluster.h"

namespace fencevol {
namespace {

void expect_only_in_sync(TestCluster& cluster, uint32_t target) {
  for (size_t shard = 0; shard < cluster.get_shard_count(); ++shard) {
    EXPECT_EQ(cluster.get_entry(shard).in_sync, std::vector{TargetId{target}}) << shard;
  }
}

// Returns the simulated time until every shard has committed a record that follows the fault.
Duration measure_stall(TestCluster& cluster) {
  const Duration start = cluster.get_simulator().get_time();
  EXPECT_TRUE(cluster.wait_for_commits()) << cluster.describe_state();
  return cluster.get_simulator().get_time() - start;
}

const ClusterOptions busy_options{.workload = {.interval = 1ms}};

TEST(Failover, KilledTargetIsExcludedWithoutATimeoutAndTakesItsShardsBack) {
  TestCluster cluster(busy_options);
  cluster.kill_target(0);
  EXPECT_LT(measure_stall(cluster), Settings{}.heartbeat_interval);
  expect_only_in_sync(cluster, 1);
  cluster.start_target(0);
  cluster.verify_replicas();
}

TEST(Failover, SilentTargetIsExcludedAfterTheTimeout) {
  TestCluster cluster(busy_options);
  cluster.get_process(1).pause_process();
  EXPECT_LT(measure_stall(cluster), Settings{}.target_timeout + 200ms);
  expect_only_in_sync(cluster, 0);
  cluster.get_process(1).resume_process();
  cluster.verify_replicas();
}

TEST(Failover, IdleBackupNoticesADeadPrimary) {
  TestCluster cluster({.workload = {.is_writing = false}});
  cluster.get_machine(0).cut_power();
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_oracle(0).service != nullptr; }));
  EXPECT_EQ(cluster.get_oracle(0).service->get_target_name(), "target-1");
}

TEST(Failover, TargetWithAStalledDiskIsExcluded) {
  TestCluster cluster;
  cluster.get_machine(0).get_disk().set_conditions({.is_stalled = true});
  EXPECT_TRUE(cluster.wait_for_commits()) << cluster.describe_state();
  expect_only_in_sync(cluster, 1);
  cluster.get_machine(0).get_disk().set_conditions({});
  cluster.verify_replicas();
}

TEST(Failover, TargetsThatLoseOnlyEachOtherLeaveOnePrimary) {
  TestCluster cluster;
  cluster.get_network().cut_both_links(cluster.get_machine(0), cluster.get_machine(1));
  EXPECT_TRUE(cluster.wait_for_commits()) << cluster.describe_state();
  cluster.get_network().heal_all_links();
  cluster.verify_replicas();
}

TEST(Failover, CommonStallsAndShortFaultsExcludeNobody) {
  TestCluster cluster;
  const std::vector<uint64_t> revisions = cluster.get_revisions();
  const auto apply_to_both = [&](const auto& action, Duration duration) {
    action(0);
    action(1);
    cluster.run_for(duration);
  };
  apply_to_both(
      [&](size_t target) {
        cluster.get_machine(target).get_disk().set_conditions({.is_stalled = true});
      },
      60s);
  apply_to_both(
      [&](size_t target) {
        cluster.get_machine(target).get_disk().set_conditions({.max_latency = 200ms});
      },
      10s);
  apply_to_both([&](size_t target) { cluster.get_machine(target).get_disk().set_conditions({}); },
                1s);
  apply_to_both([&](size_t target) { cluster.get_process(target).pause_process(); }, 60s);
  apply_to_both([&](size_t target) { cluster.get_process(target).resume_process(); }, 2s);
  cluster.get_process(1).pause_process();
  cluster.run_for(500ms);
  cluster.get_process(1).resume_process();
  cluster.run_for(2s);
  cluster.get_network().reset_connections(cluster.get_machine(0), cluster.get_machine(1));
  EXPECT_TRUE(cluster.wait_for_commits());
  cluster.verify_replicas();
  EXPECT_EQ(cluster.get_revisions(), revisions);
}

TEST(Failover, NothingCommitsWithoutThePeerUntilTheMonitorsExcludeIt) {
  TestCluster cluster;
  cluster.get_network().isolate_machine(cluster.get_machine(0));
  cluster.kill_target(1);
  cluster.run_for(10ms);
  const Lsn committed_lsn = cluster.get_oracle(0).get_committed_lsn();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_oracle(0).get_committed_lsn(), committed_lsn);
  cluster.get_network().heal_all_links();
  EXPECT_TRUE(cluster.wait_for_commits()) << cluster.describe_state();
}

TEST(Failover, OldPrimaryDropsItsDivergentTail) {
  TestCluster cluster;
  const uint64_t truncation_count = get_counter("replication.tail_truncated");
  cluster.get_network().cut_link(cluster.get_machine(0), cluster.get_machine(1));
  cluster.run_for(300ms);
  cluster.get_machine(0).cut_power();
  EXPECT_TRUE(cluster.wait_for_commits());
  cluster.get_network().heal_all_links();
  cluster.start_target(0);
  cluster.verify_replicas();
  EXPECT_GT(get_counter("replication.tail_truncated"), truncation_count);
}

TEST(Failover, TargetThatIsBehindIsNeverPromoted) {
  TestCluster cluster;
  cluster.kill_target(1);
  EXPECT_TRUE(cluster.wait_for_commits());
  cluster.kill_target(0);
  cluster.start_target(1);
  cluster.run_for(30s);
  for (const ReplicaStatistics& statistics : cluster.collect_statistics(1)) {
    EXPECT_EQ(statistics.report.role, ReplicaRole::waiting);
    EXPECT_NE(statistics.report.waiting_reason.find("target-0"), std::string::npos);
  }
  cluster.start_target(0);
  cluster.verify_replicas();
}

TEST(Failover, OldPrimaryStaysInSyncIfItsPeerLearnsOfTheHandOverFirst) {
  const uint64_t incompatible_count = get_counter("replication.backup_log_incompatible");
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    TestCluster cluster({.seed = seed, .workload = {.interval = 2ms}});
    Simulator& simulator = cluster.get_simulator();
    // The new primary's greeting, which carries the view, arrives several writes after its close.
    cluster.get_network().get_link(cluster.get_machine(1), cluster.get_machine(0)).conditions = {
        .min_latency = 5ms, .max_latency = 5ms};
    for (const NodeConfig& monitor : simulator.get_cluster_config().monitors) {
      cluster.get_network()
          .get_link(simulator.get_machine(monitor.name), cluster.get_machine(0))
          .conditions = {.min_latency = 30ms, .max_latency = 30ms};
    }
    cluster.kill_target(1);
    ASSERT_TRUE(cluster.wait_for_commits());
    cluster.start_target(1);
    cluster.verify_replicas();
  }
  EXPECT_EQ(get_counter("replication.backup_log_incompatible"), incompatible_count);
}

TEST(Failover, CleanStopHandsOverBeforeTheProcessExits) {
  TestCluster cluster;
  bool is_stopped = false;
  cluster.get_replicas(0).shut_down([&] { is_stopped = true; });
  EXPECT_TRUE(cluster.wait_until([&] { return is_stopped; }));
  for (size_t shard = 0; shard < cluster.get_shard_count(); ++shard) {
    EXPECT_EQ(cluster.get_entry(shard).primary, TargetId{1});
  }
  cluster.kill_target(0);
  EXPECT_TRUE(cluster.wait_for_commits());
}

TEST(Failover, TargetsThatStopTogetherRestartAfterARebootWithoutResync) {
  TestCluster cluster;
  size_t stopped_count = 0;
  for (const size_t target : {0, 1}) {
    cluster.get_replicas(target).shut_down([&] { ++stopped_count; });
  }
  EXPECT_TRUE(cluster.wait_until([&] { return stopped_count == 2; }));
  const uint64_t resync_count = get_counter("replication.resync_completed");
  for (const size_t target : {0, 1}) {
    cluster.get_machine(target).cut_power();
    cluster.start_target(target);
  }
  cluster.verify_replicas();
  EXPECT_EQ(get_counter("replication.resync_completed"), resync_count);
}

TEST(Failover, ComparisonEndsIfThePeerIsLost) {
  TestCluster cluster;
  cluster.get_network().cut_link(cluster.get_machine(0), cluster.get_machine(1));
  const auto comparisons =
      cluster.get_simulator().run_task(cluster.get_replicas(1).compare_replicas()).value();
  ASSERT_EQ(comparisons.size(), 1U);
  EXPECT_EQ(comparisons[0].outcome, ComparisonOutcome::unavailable);
}

TEST(Failover, StopEndsEvenIfTheDiskIsStalled) {
  TestCluster cluster;
  cluster.get_machine(0).get_disk().set_conditions({.is_stalled = true});
  cluster.run_for(50ms);
  bool is_stopped = false;
  cluster.get_replicas(0).shut_down([&] { is_stopped = true; });
  EXPECT_TRUE(cluster.wait_until([&] { return is_stopped; }));
}

TEST(Failover, FourTargetsSurviveTheLossOfOne) {
  TestCluster cluster({.target_count = 4, .data_shard_count = 4});
  cluster.kill_target(2);
  EXPECT_TRUE(cluster.wait_for_commits()) << cluster.describe_state();
  cluster.get_machine(2).get_disk().erase_files();
  cluster.start_target(2);
  cluster.verify_replicas();
}

}  // namespace
}  // namespace fencevol
