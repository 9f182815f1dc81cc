// I18: quota records, and what they guarantee across failures.
#include <gtest/gtest.h>

#include "idle_cluster.h"

namespace fencevol {
namespace {

constexpr uint64_t all_space = 1'000'000;

// Target 0 is the preferred primary of the even shards. The shards are in two groups.
class Quota : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_idle_options(16, 32 * mebibyte);
    options.data_shard_count = 4;
    return options;
  }

  PrimaryLog& get_log(size_t shard) { return get_service(cluster_, shard).get_log(); }

  void wait_for_copy_count(size_t shard, size_t copy_count) {
    ASSERT_TRUE(cluster_.wait_until(
        [&] { return cluster_.get_entry(shard).in_sync.size() == copy_count; }));
  }

  void wait_for_primary(size_t shard, const std::string& name) {
    ASSERT_TRUE(cluster_.wait_until([&] {
      const OracleService* service = cluster_.get_oracle(shard).service;
      return service != nullptr && service->get_target_name() == name;
    }));
  }

  void cut_links_between_targets() {
    cluster_.get_network().cut_both_links(cluster_.get_machine(0), cluster_.get_machine(1));
  }

  void set_latency_to_target_0(Duration latency) {
    cluster_.get_network().get_link(cluster_.get_machine(1), cluster_.get_machine(0)).conditions = {
        .min_latency = latency, .max_latency = latency};
  }

  void start_target_0_with_small_store() {
    cluster_.get_machine(0).get_disk().erase_files();
    cluster_.get_simulator().get_cluster_config().targets[0].settings.target.store_size =
        8 * mebibyte;
    cluster_.start_target(0);
  }

  // Target 0 resyncs data_shard for much longer than the other shards.
  void start_slow_resync() {
    exclude_target_0(cluster_);
    write_blocks(cluster_, 0, 16 * blocks_per_extent);
    set_latency_to_target_0(200ms);
    cluster_.start_target(0);
  }

  SimulatedLoop& get_first_group_loop(size_t target) {
    return **std::ranges::find_if(cluster_.get_process(target).get_loops(), [](const auto& loop) {
      return loop->get_name().ends_with("shard-group-0");
    });
  }

  uint64_t get_data_capacity(size_t target) {
    return cluster_.collect_statistics(target)[0].report.data_capacity_bytes / block_size;
  }

  TestCluster cluster_{make_options()};
};

TEST_F(Quota, IsLimitedByTheSmallerStore) {
  exclude_target_0(cluster_);
  start_target_0_with_small_store();
  ASSERT_TRUE(cluster_.wait_until_healthy());

  OracleService& service = get_service(cluster_);
  service.request_quota(all_space);
  EXPECT_EQ(service.get_log().get_quota(), 0U);
  ASSERT_TRUE(cluster_.wait_until([&] { return service.get_quota_refusal() == true; }));
  EXPECT_EQ(service.get_log().get_quota(), get_data_capacity(0));
  service.request_quota(10);
  EXPECT_EQ(service.get_log().get_quota(), 10U);
}

TEST_F(Quota, ConcurrentRaisesOnBothTargetsShareTheCapacity) {
  const uint64_t capacity = get_data_capacity(0);
  for (const size_t shard : {1, 2}) {
    get_service(cluster_, shard).request_quota(capacity * 2 / 3);
  }
  cluster_.run_for(1s);
  EXPECT_GE(std::min(get_log(1).get_quota(), get_log(2).get_quota()), capacity / 3);
  EXPECT_LE(get_log(1).get_quota() + get_log(2).get_quota(), capacity);
}

TEST_F(Quota, SurvivesAPowerCutOfBothTargets) {
  ASSERT_EQ(obtain_quota(cluster_, 1, 1000), 1000U);
  for (const size_t target : {0, 1}) {
    cluster_.get_machine(target).cut_power();
    cluster_.start_target(target);
  }
  EXPECT_EQ(obtain_quota(cluster_, 2, all_space), get_data_capacity(0) - 1000);
  EXPECT_EQ(get_service(cluster_, 1).get_initial_quota(), 1000U);
}

// Target 0 does not know the quota of the shard that it is still copying.
TEST_F(Quota, ARequestIsNotGrantedByExcludingTheOnlyFullySyncedTarget) {
  start_slow_resync();
  wait_for_primary(2, "target-0");
  ASSERT_EQ(cluster_.get_entry(data_shard).in_sync.size(), 1U);

  cluster_.kill_target(1);
  EXPECT_EQ(obtain_quota(cluster_, 2, 100), 0U);
  EXPECT_FALSE(get_log(2).may_raise_quota());
  EXPECT_EQ(get_service(cluster_, 2).get_quota_refusal(), false) << "the store is not full";
}

// The quota backs credit that the hosts have not reclaimed yet.
TEST_F(Quota, SurvivesAnExclusionBeforeThePeerAnswersANewPrimary) {
  ASSERT_EQ(obtain_quota(cluster_, 2, 128), 128U);
  start_slow_resync();
  ASSERT_TRUE(cluster_.wait_until([&] { return cluster_.get_entry(2).primary == TargetId{0}; }));
  ASSERT_EQ(cluster_.get_entry(data_shard).in_sync.size(), 1U);

  cluster_.kill_target(1);
  EXPECT_EQ(get_service(cluster_, 2).get_initial_quota(), 128U);
  EXPECT_EQ(cluster_.get_entry(2).in_sync.size(), 1U);
}

TEST_F(Quota, AJoinerThatCannotMatchItSaysHowMuchItLacks) {
  exclude_target_0(cluster_);
  obtain_quota(cluster_, data_shard, all_space);
  start_target_0_with_small_store();
  wait_for_copy_count(0, 2);
  const uint64_t quota = get_data_capacity(0) + 3 * mebibyte / block_size;
  ASSERT_EQ(obtain_quota(cluster_, data_shard, quota), quota);
  EXPECT_TRUE(cluster_.wait_until(
      [&] { return cluster_.describe_state().find("it lacks 3.0 MiB") != std::string::npos; }, 10s))
      << cluster_.describe_state();
  obtain_quota(cluster_, data_shard, 0);
  EXPECT_TRUE(cluster_.wait_until_healthy());
}

// The first refusal follows a hand-over from the joiner, and the second one needs none.
TEST_F(Quota, AJoinerLeavesAShardThatOutgrowsIt) {
  exclude_target_0(cluster_);
  obtain_quota(cluster_, data_shard, 1500);
  start_target_0_with_small_store();
  wait_for_primary(2, "target-0");
  for (const size_t shard : {2, 3}) {
    ASSERT_EQ(cluster_.get_entry(shard).in_sync.size(), 2U);
    get_service(cluster_, shard).request_quota(1500);
    cluster_.run_for(200ms);
    EXPECT_EQ(obtain_quota(cluster_, shard, 1500), 1500U);
    EXPECT_EQ(cluster_.get_entry(shard).in_sync, std::vector{TargetId{1}});
  }
}

// The joiner's answers are always 200 ms behind the quota.
TEST_F(Quota, ARisingQuotaNeitherWaitsForAResyncNorProlongsIt) {
  exclude_target_0(cluster_);
  set_latency_to_target_0(200ms);
  cluster_.start_target(0);
  const uint64_t completed_count = get_counter("replication.resync_completed");
  for (uint64_t quota = 1;; ++quota) {
    ASSERT_LT(quota, 300U) << "the resync does not end";
    get_service(cluster_).request_quota(quota);
    cluster_.run_for(10ms);
    if (get_counter("replication.resync_completed") ==
        completed_count + cluster_.get_shard_count()) {
      break;
    }
    ASSERT_EQ(get_log(data_shard).get_quota(), quota);
  }
}

// The space of discarded blocks may already belong to another shard.
TEST_F(Quota, DoesNotCoverBlocksThatTheRecoveredTailDiscards) {
  write_blocks(cluster_, 0, blocks_per_extent);
  get_service(cluster_).zero_blocks({0, BlockMask::make_full()});
  wait_for_last_commit(cluster_);
  cluster_.kill_target(0);
  cluster_.kill_target(1);
  cluster_.start_target(0);
  EXPECT_EQ(get_service(cluster_).get_initial_quota(), 0U);
}

TEST_F(Quota, LimitsTheNewBlocksOfUncommittedRecords) {
  ASSERT_EQ(obtain_quota(cluster_, data_shard, 4), 4U);
  obtain_quota(cluster_, 2, all_space);
  write_blocks(cluster_, 0, 2);
  get_service(cluster_).write_blocks({0, 1, 2});
  const PrimaryLog& log = get_log(data_shard);
  EXPECT_TRUE(log.has_space_for({{0, 1, 2, 3}}));
  EXPECT_FALSE(log.has_space_for({{3, 4}}));
}

// Target 1 is the primary twice, and no message from target 0 resets its quota in between.
TEST_F(Quota, AnUnansweredRequestIsNotInheritedByALaterEpoch) {
  ASSERT_EQ(obtain_quota(cluster_, 0, 128), 128U);
  exclude_target_0(cluster_);
  cluster_.start_target(0);
  ASSERT_TRUE(cluster_.get_simulator().run_until(
      [&] { return cluster_.get_entry(0).primary == TargetId{0}; }));

  const ShardOracle& oracle = cluster_.get_oracle(0);
  cut_links_between_targets();
  oracle.service->request_quota(228);
  ASSERT_TRUE(cluster_.wait_until([&] { return oracle.service == nullptr; }));
  cluster_.kill_target(0);
  EXPECT_EQ(get_service(cluster_, 0).get_initial_quota(), 128U);
}

// Target 0 relies on target 1 to know the quota of data_shard. Each reserves space that the other
// does not hear of, and target 1 then restarts and stays in sync.
TEST_F(Quota, IsNotGivenToAPendingRaiseAfterARestart) {
  constexpr size_t raised_shard = 4;
  start_slow_resync();
  wait_for_primary(raised_shard, "target-0");
  ASSERT_EQ(cluster_.get_entry(data_shard).in_sync.size(), 1U);
  cut_links_between_targets();
  const uint64_t promised_quota = obtain_quota(cluster_, data_shard, all_space);
  get_service(cluster_, raised_shard).request_quota(1000);
  const uint64_t revision = cluster_.get_entry(raised_shard).revision;
  cluster_.kill_target(1);
  cluster_.start_target(1);
  get_service(cluster_);
  set_latency_to_target_0(100us);
  cluster_.get_network().heal_all_links();
  cluster_.run_for(1s);

  EXPECT_EQ(cluster_.get_entry(raised_shard).revision, revision);
  EXPECT_EQ(get_log(data_shard).get_quota(), promised_quota);
  EXPECT_EQ(get_log(raised_shard).get_quota(), 0U);
}

// The threads of a target adopt a view one after another. One that has not seen the exclusion from
// another shard still raises its quota.
TEST_F(Quota, OfAnExcludedReplicaStaysReserved) {
  constexpr size_t excluded_shard = 2;
  ASSERT_EQ(obtain_quota(cluster_, excluded_shard, 1000), 1000U);
  start_slow_resync();
  wait_for_primary(excluded_shard, "target-0");
  cluster_.kill_target(1);
  wait_for_copy_count(excluded_shard, 1);
  cluster_.kill_target(0);
  cluster_.start_target(1);

  const PrimaryLog& log = get_log(data_shard);
  EXPECT_EQ(log.get_unassigned_block_count() + log.get_live_block_count(),
            get_data_capacity(1) - 1000);
  EXPECT_FALSE(log.may_raise_quota());
}

// The thread of data_shard is paused while another thread learns of its own shard's exclusion.
TEST_F(Quota, LimitOfAThreadWithAnOlderViewLeavesTheSpaceOfAnExcludedReplica) {
  constexpr size_t other_thread_shard = 3;
  ASSERT_EQ(obtain_quota(cluster_, other_thread_shard, 1000), 1000U);
  start_slow_resync();
  wait_for_copy_count(other_thread_shard, 2);
  const PrimaryLog& log = get_log(data_shard);
  ASSERT_TRUE(log.may_raise_quota());

  get_first_group_loop(1).pause_loop();
  cluster_.get_network().isolate_machine(cluster_.get_machine(1));
  ASSERT_TRUE(cluster_.wait_until([&] {
    return cluster_.get_entry(other_thread_shard).primary == TargetId{0};
  })) << cluster_.describe_state();
  cluster_.get_network().heal_all_links();
  cluster_.run_for(1s);
  ASSERT_TRUE(log.may_raise_quota());
  EXPECT_EQ(log.get_unassigned_block_count() + log.get_live_block_count(),
            get_data_capacity(0) - 1000);
  get_first_group_loop(1).resume_loop();
  EXPECT_TRUE(cluster_.wait_until([&] {
    OracleService* service = cluster_.get_oracle(data_shard).service;
    return service != nullptr && !service->get_log().may_raise_quota();
  }));
}

// Target 0 still trusts the limit of target 1, which has been excluded from another shard.
TEST_F(Quota, RaiseAfterAnUnseenExclusionLeavesTheSpaceOfTheExcludedReplica) {
  constexpr size_t excluded_shard = 2;
  constexpr size_t raised_shard = 4;
  ASSERT_EQ(obtain_quota(cluster_, excluded_shard, 1000), 1000U);
  start_slow_resync();
  wait_for_primary(raised_shard, "target-0");
  ASSERT_TRUE(cluster_.wait_until([&] { return get_log(raised_shard).may_raise_quota(); }));
  ASSERT_EQ(cluster_.get_entry(data_shard).in_sync.size(), 1U);
  Simulator& simulator = cluster_.get_simulator();
  for (const NodeConfig& monitor : simulator.get_cluster_config().monitors) {
    cluster_.get_network()
        .get_link(simulator.get_machine(monitor.name), cluster_.get_machine(0))
        .conditions = {.min_latency = 600ms, .max_latency = 600ms};
  }
  get_first_group_loop(1).pause_loop();
  ASSERT_TRUE(cluster_.wait_until([&] {
    return cluster_.get_entry(excluded_shard).in_sync.size() == 1;
  })) << cluster_.describe_state();
  get_first_group_loop(1).resume_loop();
  ASSERT_TRUE(get_log(raised_shard).may_raise_quota());
  cluster_.run_for(200ms);
  ASSERT_TRUE(get_log(raised_shard).may_raise_quota());
  EXPECT_EQ(obtain_quota(cluster_, raised_shard, all_space),
            get_data_capacity(1) - 1000 - get_log(data_shard).get_live_block_count());
  EXPECT_TRUE(cluster_.wait_until([&] { return !get_log(raised_shard).may_raise_quota(); }));
}

// A refusal would mean that the store is full.
TEST_F(Quota, ALostConnectionDoesNotRefuseARaise) {
  constexpr size_t raised_shard = 4;
  start_slow_resync();
  wait_for_primary(raised_shard, "target-0");
  ASSERT_EQ(cluster_.get_entry(data_shard).in_sync.size(), 1U);
  OracleService& service = get_service(cluster_, raised_shard);
  service.request_quota(1000);
  cluster_.get_network().reset_connections(cluster_.get_machine(0), cluster_.get_machine(1));
  ASSERT_TRUE(cluster_.wait_until([&] { return service.get_quota_refusal().has_value(); }));
  EXPECT_EQ(service.get_quota_refusal(), false);
  EXPECT_EQ(service.get_log().get_quota(), 1000U);
}

// An override can leave sole copies that exceed one store. Here the services ignore their quotas.
TEST_F(Quota, SoleCopiesThatExceedOneStoreBecomeRedundantAfterDiscards) {
  start_slow_resync();
  wait_for_primary(2, "target-0");
  cluster_.kill_target(1);
  write_blocks(cluster_, 0, 16 * blocks_per_extent, 2);
  set_latency_to_target_0(100us);
  cluster_.start_target(1);
  cluster_.run_for(10s);
  ASSERT_EQ(cluster_.get_entry(2).in_sync, std::vector{TargetId{0}});
  ASSERT_EQ(cluster_.get_entry(data_shard).in_sync, std::vector{TargetId{1}});

  for (ExtentIndex extent = 0; extent < 12; ++extent) {
    get_service(cluster_).zero_blocks({extent, BlockMask::make_full()});
  }
  cluster_.verify_replicas();
}

// Target 1 is the primary of data_shard, which target 0 is still copying, and of in_sync_shard. The
// quotas cover target 1's whole store.
class LoweredQuota : public Quota {
 protected:
  static constexpr size_t in_sync_shard = 3;
  static constexpr uint64_t initial_quota = 128;

  void SetUp() override {
    ASSERT_EQ(obtain_quota(cluster_, in_sync_shard, initial_quota), initial_quota);
    start_slow_resync();
    full_quota_ = request_all_space();
    wait_for_copy_count(in_sync_shard, 2);
    ASSERT_EQ(cluster_.get_entry(data_shard).in_sync.size(), 1U);
  }

  uint64_t request_all_space() { return obtain_quota(cluster_, data_shard, all_space); }

  uint64_t full_quota_ = 0;  // Of data_shard.
};

// The two sole copies must fit into one store.
TEST_F(LoweredQuota, StaysReservedForASuccessorThatHasNotReceivedIt) {
  cut_links_between_targets();
  get_log(in_sync_shard).request_quota(0);
  EXPECT_EQ(get_log(in_sync_shard).get_quota(), 0U);
  cluster_.run_for(100ms);
  EXPECT_EQ(request_all_space(), full_quota_);

  cluster_.kill_target(1);
  EXPECT_EQ(get_service(cluster_, in_sync_shard).get_initial_quota(), initial_quota);
}

TEST_F(LoweredQuota, IsReleasedWhenTheBackupAnswers) {
  get_log(in_sync_shard).request_quota(0);
  EXPECT_EQ(request_all_space(), full_quota_);
  cluster_.run_for(300ms);
  ASSERT_EQ(cluster_.get_entry(in_sync_shard).in_sync.size(), 2U);
  EXPECT_EQ(request_all_space(), full_quota_ + initial_quota);
}

TEST_F(LoweredQuota, IsReleasedWhenTheBackupIsExcluded) {
  cluster_.kill_target(0);
  get_log(in_sync_shard).request_quota(0);
  EXPECT_EQ(get_log(data_shard).get_unassigned_block_count(), 0U);
  EXPECT_TRUE(cluster_.wait_until(
      [&] { return get_log(data_shard).get_unassigned_block_count() == initial_quota; }));
  EXPECT_EQ(request_all_space(), full_quota_ + initial_quota);
}

// A joiner that is promoted must not start with the quota that it copied under.
TEST_F(LoweredQuota, ReachesAJoinerBeforeItIsInSync) {
  obtain_quota(cluster_, data_shard, full_quota_ - 10);
  EXPECT_EQ(get_log(data_shard).get_unassigned_block_count(), 10U);
  wait_for_copy_count(data_shard, 2);
  cluster_.kill_target(1);
  EXPECT_EQ(get_service(cluster_).get_initial_quota(), full_quota_ - 10);
}

}  // namespace
}  // namespace fencevol
