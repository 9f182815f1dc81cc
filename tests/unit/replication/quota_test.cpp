#include <gtest/gtest.h>

#include "idle_cluster.h"

namespace fencevol {
namespace {

TEST(Quota, IsLimitedByTheSmallerStore) {
  TestCluster cluster(make_idle_options(1, 32 * mebibyte));
  exclude_target_0(cluster);
  cluster.get_machine(0).get_disk().erase_files();
  cluster.get_simulator().get_cluster_config().targets[0].settings.target.store_size = 8 * mebibyte;
  cluster.start_target(0);
  ASSERT_TRUE(cluster.wait_until_healthy());

  OracleService& service = get_service(cluster);
  const uint64_t answer_count = service.get_quota_answer_count();
  service.get_log().set_desired_quota(1'000'000);
  EXPECT_EQ(service.get_log().get_quota(), 0U);
  ASSERT_TRUE(cluster.wait_until([&] { return service.get_quota_answer_count() > answer_count; }));
  EXPECT_GT(service.get_log().get_quota(), 0U);
  EXPECT_LT(service.get_log().get_quota(), 8 * mebibyte / block_size);
  service.get_log().set_desired_quota(10);
  EXPECT_EQ(service.get_log().get_quota(), 10U);
}

// Target 0 resyncs data_shard for much longer than the other shards.
void start_slow_resync(TestCluster& cluster) {
  exclude_target_0(cluster);
  write_blocks(cluster, 0, 16 * blocks_per_extent);
  cluster.get_network().get_link(cluster.get_machine(1), cluster.get_machine(0)).conditions = {
      .min_latency = 200ms, .max_latency = 200ms};
  cluster.start_target(0);
}

// I18: target 0 does not know the quota of the shard that it is still copying.
TEST(Quota, ARequestIsNotGrantedByExcludingTheOnlyFullySyncedTarget) {
  ClusterOptions options = make_idle_options(16, 32 * mebibyte);
  options.data_shard_count = 2;
  TestCluster cluster(options);
  start_slow_resync(cluster);
  const size_t shard = cluster.get_entry(0).replicas.front() == TargetId{0} ? 0 : 2;
  ASSERT_TRUE(cluster.wait_until([&] {
    const OracleService* service = cluster.get_oracle(shard).service;
    return service != nullptr && cluster.get_entry(shard).primary == TargetId{0} &&
           cluster.get_oracle(shard).service->get_log().get_state().position.epoch ==
               cluster.get_entry(shard).epoch;
  }));
  ASSERT_EQ(cluster.get_entry(data_shard).in_sync.size(), 1U);

  PrimaryLog& log = cluster.get_oracle(shard).service->get_log();
  const uint64_t agreed_quota = log.get_quota();
  cluster.kill_target(1);
  log.set_desired_quota(agreed_quota + 100);
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_entry(shard).in_sync.size() == 1; }));
  cluster.run_for(1s);
  EXPECT_EQ(log.get_quota(), agreed_quota);
  EXPECT_FALSE(log.may_raise_quota());
}

// I18: the quota backs credit that the hosts have not reclaimed yet.
TEST(Quota, SurvivesAnExclusionBeforeThePeerAnswersANewPrimary) {
  constexpr size_t shard = 2;
  ClusterOptions options = make_idle_options(16, 32 * mebibyte);
  options.data_shard_count = 2;
  options.workload.desired_quota = 128;
  TestCluster cluster(options);
  start_slow_resync(cluster);
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_entry(shard).primary == TargetId{0}; }));
  ASSERT_EQ(cluster.get_entry(data_shard).in_sync.size(), 1U);

  cluster.kill_target(1);
  const ShardOracle& oracle = cluster.get_oracle(shard);
  ASSERT_TRUE(cluster.wait_until([&] { return oracle.service != nullptr; }));
  ASSERT_EQ(cluster.get_entry(shard).in_sync.size(), 1U);
  EXPECT_EQ(oracle.service->get_initial_quota(), options.workload.desired_quota);
}

TEST(Quota, AJoinerThatCannotMatchItSaysSo) {
  TestCluster cluster(make_idle_options(1, 32 * mebibyte));
  exclude_target_0(cluster);
  get_service(cluster).get_log().set_desired_quota(16 * mebibyte / block_size);
  cluster.get_machine(0).get_disk().erase_files();
  cluster.get_simulator().get_cluster_config().targets[0].settings.target.store_size = 8 * mebibyte;
  cluster.start_target(0);
  EXPECT_TRUE(cluster.wait_until(
      [&] { return cluster.describe_state().find("lacks space") != std::string::npos; }, 10s));
  get_service(cluster).get_log().set_desired_quota(0);
  EXPECT_TRUE(cluster.wait_until_healthy());
}

// I18: the space of discarded blocks may already belong to another shard.
TEST(Quota, DoesNotCoverBlocksThatTheRecoveredTailDiscards) {
  TestCluster cluster(make_idle_options(1, 32 * mebibyte));
  write_blocks(cluster, 0, blocks_per_extent);
  get_service(cluster).zero_blocks({0, BlockMask::make_full()});
  wait_for_last_commit(cluster);
  cluster.kill_target(0);
  cluster.kill_target(1);
  cluster.start_target(0);
  EXPECT_EQ(get_service(cluster).get_initial_quota(), 0U);
}

// I18: target 1 is the primary twice, and no message from target 0 resets its quota in between.
TEST(Quota, AnUnansweredRequestIsNotInheritedByALaterEpoch) {
  ClusterOptions options = make_idle_options(1, 32 * mebibyte);
  options.workload.desired_quota = 128;
  TestCluster cluster(options);
  exclude_target_0(cluster);
  constexpr size_t shard = 0;
  ASSERT_EQ(cluster.get_entry(shard).replicas.front(), TargetId{0});
  const uint64_t request_count = get_counter("replication.hand_over_requested");
  cluster.start_target(0);
  ASSERT_TRUE(cluster.get_simulator().run_until(
      [&] { return get_counter("replication.hand_over_requested") > request_count; }));

  const ShardOracle& oracle = cluster.get_oracle(shard);
  const uint64_t agreed_quota = oracle.service->get_log().get_quota();
  cluster.get_network().cut_both_links(cluster.get_machine(0), cluster.get_machine(1));
  oracle.service->get_log().set_desired_quota(agreed_quota + 100);
  ASSERT_TRUE(cluster.wait_until([&] { return oracle.service == nullptr; }));
  cluster.kill_target(0);
  ASSERT_TRUE(cluster.wait_until([&] { return oracle.service != nullptr; }));
  EXPECT_EQ(oracle.service->get_initial_quota(), agreed_quota);
}

SimulatedLoop& get_first_group_loop(SimulatedProcess& process) {
  return **std::ranges::find_if(process.get_loops(), [](const auto& loop) {
    return loop->get_name().ends_with("shard-group-0");
  });
}

// I18: the threads of a target adopt a view one after another. An excluded shard no longer guards
// its space, so a thread with an older view must not raise a quota.
TEST(Quota, IsFrozenOnceAnotherThreadKnowsOfAnExclusion) {
  constexpr size_t other_thread_shard = 3;
  ClusterOptions options = make_idle_options(16, 32 * mebibyte);
  options.data_shard_count = 4;  // In two groups.
  TestCluster cluster(options);
  start_slow_resync(cluster);
  for (size_t shard = 0; shard < cluster.get_shard_count(); ++shard) {
    cluster.get_oracle(shard).service->get_log().mark_quota_restored();
  }
  ASSERT_TRUE(cluster.wait_until(
      [&] { return cluster.get_entry(other_thread_shard).in_sync.size() == 2; }));
  const PrimaryLog& log = get_service(cluster).get_log();
  ASSERT_TRUE(log.may_raise_quota());

  get_first_group_loop(cluster.get_process(1)).pause_loop();
  cluster.get_network().isolate_machine(cluster.get_machine(1));
  ASSERT_TRUE(cluster.wait_until(
      [&] { return cluster.get_entry(other_thread_shard).primary == TargetId{0}; }));
  cluster.get_network().heal_all_links();
  EXPECT_TRUE(cluster.get_simulator().run_until([&] { return !log.may_raise_quota(); }));
}

// Target 1 is the primary of data_shard, which target 0 is still copying, and of in_sync_shard. The
// quotas cover target 1's whole store.
class LoweredQuota : public testing::Test {
 protected:
  static constexpr size_t in_sync_shard = 3;
  static constexpr uint64_t initial_quota = 128;

  static ClusterOptions make_options() {
    ClusterOptions options = make_idle_options(16, 32 * mebibyte);
    options.data_shard_count = 3;
    options.workload.desired_quota = initial_quota;
    return options;
  }

  void SetUp() override {
    start_slow_resync(cluster_);
    full_quota_ = request_all_space();
    ASSERT_TRUE(
        cluster_.wait_until([&] { return cluster_.get_entry(in_sync_shard).in_sync.size() == 2; }));
    ASSERT_EQ(cluster_.get_entry(data_shard).in_sync.size(), 1U);
  }

  PrimaryLog& get_log(size_t shard) { return cluster_.get_oracle(shard).service->get_log(); }

  // Returns the quota that data_shard obtains.
  uint64_t request_all_space() {
    get_log(data_shard).set_desired_quota(1'000'000);
    return get_log(data_shard).get_quota();
  }

  TestCluster cluster_{make_options()};
  uint64_t full_quota_ = 0;  // Of data_shard.
};

// I18: the two sole copies must fit into one store.
TEST_F(LoweredQuota, StaysReservedForASuccessorThatHasNotReceivedIt) {
  cluster_.get_network().cut_both_links(cluster_.get_machine(0), cluster_.get_machine(1));
  get_log(in_sync_shard).set_desired_quota(initial_quota / 2);
  get_log(in_sync_shard).set_desired_quota(0);
  EXPECT_EQ(get_log(in_sync_shard).get_quota(), 0U);
  cluster_.run_for(100ms);
  EXPECT_EQ(request_all_space(), full_quota_);

  cluster_.kill_target(1);
  const ShardOracle& oracle = cluster_.get_oracle(in_sync_shard);
  ASSERT_TRUE(cluster_.wait_until([&] { return oracle.service != nullptr; }));
  EXPECT_EQ(oracle.service->get_initial_quota(), initial_quota);
}

TEST_F(LoweredQuota, IsReleasedWhenTheBackupAnswers) {
  get_log(in_sync_shard).set_desired_quota(0);
  EXPECT_EQ(request_all_space(), full_quota_);
  cluster_.run_for(300ms);
  ASSERT_EQ(cluster_.get_entry(in_sync_shard).in_sync.size(), 2U);
  EXPECT_EQ(request_all_space(), full_quota_ + initial_quota);
}

TEST_F(LoweredQuota, IsReleasedWhenTheBackupIsExcluded) {
  cluster_.kill_target(0);
  get_log(in_sync_shard).set_desired_quota(0);
  EXPECT_EQ(request_all_space(), full_quota_);
  EXPECT_TRUE(
      cluster_.wait_until([&] { return request_all_space() == full_quota_ + initial_quota; }));
}

// A joiner can finish its copy and be promoted before it receives the next request.
TEST_F(LoweredQuota, IsReleasedWhenAJoinerAnswers) {
  PrimaryLog& log = get_log(data_shard);
  log.set_desired_quota(full_quota_ - 10);
  EXPECT_EQ(log.get_unassigned_block_count(), 0U);
  EXPECT_TRUE(cluster_.wait_until([&] { return log.get_unassigned_block_count() == 10; }));
  EXPECT_EQ(cluster_.get_entry(data_shard).in_sync.size(), 1U);
}

// Target 1 is the only copy of data_shard, which target 0 is still copying, and the backup of
// raised_shard. Target 0 therefore relies on target 1 to know the quota of data_shard.
class ResyncSourceQuota : public testing::Test {
 protected:
  static constexpr size_t raised_shard = 4;
  static constexpr uint64_t raised_quota = 1000;

  static ClusterOptions make_options() {
    ClusterOptions options = make_idle_options(16, 32 * mebibyte);
    options.data_shard_count = 4;  // In two groups.
    return options;
  }

  void SetUp() override {
    start_slow_resync(cluster_);
    ASSERT_TRUE(cluster_.wait_until([&] {
      const OracleService* service = cluster_.get_oracle(raised_shard).service;
      return service != nullptr && service->get_target_name() == "target-0";
    }));
    mark_quotas_restored();
    ASSERT_TRUE(cluster_.wait_until([&] { return get_log(raised_shard).may_raise_quota(); }));
    ASSERT_EQ(cluster_.get_entry(data_shard).in_sync.size(), 1U);
  }

  PrimaryLog& get_log(size_t shard) { return cluster_.get_oracle(shard).service->get_log(); }

  void mark_quotas_restored() {
    for (size_t shard = 0; shard < cluster_.get_shard_count(); ++shard) {
      ASSERT_TRUE(
          cluster_.wait_until([&] { return cluster_.get_oracle(shard).service != nullptr; }));
      get_log(shard).mark_quota_restored();
    }
  }

  // Each target reserves space that the other does not hear of. Target 1 then restarts and stays in
  // sync. Returns the quota that data_shard had, which it has not restored yet.
  uint64_t restart_source_during_raise() {
    SimulatedNetwork& network = cluster_.get_network();
    network.cut_both_links(cluster_.get_machine(0), cluster_.get_machine(1));
    get_log(data_shard).set_desired_quota(1'000'000);
    const uint64_t promised_quota = get_log(data_shard).get_quota();
    get_log(raised_shard).set_desired_quota(raised_quota);
    const uint64_t revision = cluster_.get_entry(raised_shard).revision;
    cluster_.kill_target(1);
    cluster_.start_target(1);
    get_service(cluster_);
    network.get_link(cluster_.get_machine(1), cluster_.get_machine(0)).conditions = {};
    network.heal_all_links();
    cluster_.run_for(1s);
    EXPECT_EQ(cluster_.get_entry(raised_shard).revision, revision);
    return promised_quota;
  }

  TestCluster cluster_{make_options()};
};

TEST_F(ResyncSourceQuota, IsNotGivenToAPendingRaiseAfterARestart) {
  const uint64_t promised_quota = restart_source_during_raise();
  get_log(data_shard).set_desired_quota(promised_quota);
  mark_quotas_restored();
  cluster_.run_for(1s);
  EXPECT_EQ(get_log(data_shard).get_quota(), promised_quota);
  EXPECT_EQ(get_log(raised_shard).get_quota(), 0U);
}

// A refusal of a quota that is not frozen would mean that the store is full.
TEST_F(ResyncSourceQuota, FreezesAPrimaryThatHasLostItsConnection) {
  const OracleService& service = *cluster_.get_oracle(raised_shard).service;
  const uint64_t answer_count = service.get_quota_answer_count();
  get_log(raised_shard).set_desired_quota(raised_quota);
  cluster_.get_network().reset_connections(cluster_.get_machine(0), cluster_.get_machine(1));
  ASSERT_TRUE(cluster_.get_simulator().run_until(
      [&] { return service.get_quota_answer_count() > answer_count; }));
  EXPECT_FALSE(get_log(raised_shard).may_raise_quota());
  EXPECT_EQ(get_log(raised_shard).get_quota(), 0U);

  ASSERT_TRUE(cluster_.wait_until([&] { return get_log(raised_shard).may_raise_quota(); }));
  get_log(raised_shard).set_desired_quota(raised_quota);
  EXPECT_TRUE(
      cluster_.wait_until([&] { return get_log(raised_shard).get_quota() == raised_quota; }));
}

// I18: the source no longer guards the space of the shards from which it is excluded.
TEST_F(ResyncSourceQuota, IsNotTrustedAfterAnExclusionThatThePrimaryHasNotSeen) {
  constexpr size_t excluded_shard = 2;
  SimulatedNetwork& network = cluster_.get_network();
  Simulator& simulator = cluster_.get_simulator();
  for (const NodeConfig& monitor : simulator.get_cluster_config().monitors) {
    network.get_link(simulator.get_machine(monitor.name), cluster_.get_machine(0)).conditions = {
        .min_latency = 600ms, .max_latency = 600ms};
  }
  SimulatedLoop& loop = get_first_group_loop(cluster_.get_process(1));
  loop.pause_loop();
  ASSERT_TRUE(
      cluster_.wait_until([&] { return cluster_.get_entry(excluded_shard).in_sync.size() == 1; }));
  loop.resume_loop();
  ASSERT_TRUE(get_log(raised_shard).may_raise_quota());
  cluster_.run_for(400ms);
  ASSERT_EQ(cluster_.get_entry(raised_shard).in_sync.size(), 2U);
  EXPECT_FALSE(get_log(raised_shard).may_raise_quota());
}

}  // namespace
}  // namespace fencevol
