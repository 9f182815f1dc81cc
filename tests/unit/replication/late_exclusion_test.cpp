// I16: the monitors commit an exclusion only after both targets have committed further records.
#include <gtest/gtest.h>

#include "test_cluster.h"

namespace fencevol {
namespace {

// The parameter is the shard that receives those records. Target 0 is kept; it is the primary of
// shard 0 and the backup of shard 1.
class LateExclusion : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.wait_for_commits());
    cluster_.set_writing(false);
    cluster_.run_for(10s);  // The floors become current, so the next proposal is the exclusion.
    const Monitor& leader = cluster_.wait_for_idle_leader();
    leader_ = leader.get_id();
    set_follower_disk_conditions({.is_stalled = true});
    cluster_.get_process(1).pause_process();
    ASSERT_TRUE(cluster_.wait_until([&] { return !leader.get_consensus().can_propose(); }));
    ASSERT_EQ(leader.get_consensus().get_accepted_view()->shards[GetParam()].in_sync.size(), 1U);
    cluster_.get_process(1).resume_process();
    cluster_.run_for(200ms);
    old_disk_ = get_disk(0).take_snapshot();
  }

  SimulatedDisk& get_disk(size_t target) { return cluster_.get_machine(target).get_disk(); }
  ShardOracle& get_oracle() { return cluster_.get_oracle(GetParam()); }

  void set_follower_disk_conditions(const DiskConditions& conditions) {
    Simulator& simulator = cluster_.get_simulator();
    const std::vector<NodeConfig>& monitors = simulator.get_cluster_config().monitors;
    for (size_t index = 0; index < monitors.size(); ++index) {
      if (index != to_integer(leader_)) {
        simulator.get_machine(monitors[index].name).get_disk().set_conditions(conditions);
      }
    }
  }

  // Returns whether the record has committed.
  bool append_record() {
    const Lsn committed_lsn = get_oracle().get_committed_lsn();
    get_oracle().service->write_blocks({0});
    cluster_.run_for(10ms);
    return get_oracle().get_committed_lsn() > committed_lsn;
  }

  // Target 0 then runs with `old_disk_`, and target 1 is down.
  void cut_power_and_commit_exclusion() {
    cluster_.get_machine(0).cut_power();
    cluster_.get_machine(1).cut_power();
    get_disk(0).set_conditions({});
    get_disk(0).restore_snapshot(old_disk_);
    set_follower_disk_conditions({});
    cluster_.start_target(0);
    cluster_.run_for(30s);
    ASSERT_EQ(cluster_.get_entry(GetParam()).in_sync, std::vector{TargetId{0}});
    ASSERT_EQ(get_oracle().service, nullptr);
  }

  TestCluster cluster_;
  MonitorId leader_{};
  DiskSnapshot old_disk_;
};

TEST_P(LateExclusion, CommitThatAnOldCopyLacksIsRecoveredFromTheExcludedPeer) {
  ASSERT_TRUE(append_record());
  ASSERT_NO_FATAL_FAILURE(cut_power_and_commit_exclusion());
  cluster_.start_target(1);
  cluster_.verify_replicas();
}

// The current disk of target 0 could have later commits still, so only an operator may replace it.
TEST_P(LateExclusion, OldCopyThatIsKnownToBeStaleWaitsUntilThePeerIsForced) {
  ASSERT_TRUE(append_record());
  cluster_.run_for(300ms);  // The commit mark becomes durable on target 1.
  ASSERT_NO_FATAL_FAILURE(cut_power_and_commit_exclusion());
  cluster_.start_target(1);
  cluster_.run_for(30s);
  ASSERT_EQ(get_oracle().service, nullptr);
  cluster_.force_primary(1);
  cluster_.verify_replicas();
}

TEST_P(LateExclusion, UncommittedRecordOfTheExcludedPeerNeedsNoOperator) {
  get_disk(0).set_conditions({.is_stalled = true});
  ASSERT_FALSE(append_record());
  ASSERT_NO_FATAL_FAILURE(cut_power_and_commit_exclusion());
  cluster_.start_target(1);
  cluster_.verify_replicas();
}

TEST_P(LateExclusion, EmptyDiskOfTheExcludedPeerNeedsNoOperator) {
  ASSERT_NO_FATAL_FAILURE(cut_power_and_commit_exclusion());
  get_disk(1).erase_files();
  cluster_.start_target(1);
  cluster_.verify_replicas();
}

TEST_P(LateExclusion, OverrideEndsTheWaitForTheExcludedPeer) {
  ASSERT_NO_FATAL_FAILURE(cut_power_and_commit_exclusion());
  cluster_.force_primary(0);
  cluster_.set_writing(true);
  EXPECT_TRUE(cluster_.wait_for_commits()) << cluster_.describe_state();
}

INSTANTIATE_TEST_SUITE_P(Shards, LateExclusion, testing::Values(0, 1));

}  // namespace
}  // namespace fencevol
