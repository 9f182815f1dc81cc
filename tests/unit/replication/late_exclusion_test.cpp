// I16: the monitors commit an exclusion only after both targets have committed further records.
#include <gtest/gtest.h>

#include <set>

#include "simulation/simulator/environment.h"
#include "test_cluster.h"

namespace fencevol {
namespace {

// The leader proposes the exclusion of a paused target, which then resumes. That view commits only
// after set_follower_disk_conditions({}).
class LateExclusionCluster : public TestCluster {
 public:
  LateExclusionCluster(uint64_t seed, size_t excluded_target) : TestCluster({.seed = seed}) {
    EXPECT_TRUE(wait_for_commits());
    set_writing(false);
    run_for(10s);  // The floors become current, so the next proposal is the exclusion.
    leader_ = &wait_for_idle_leader();
    set_follower_disk_conditions({.is_stalled = true});
    get_process(excluded_target).pause_process();
    EXPECT_TRUE(wait_until([&] { return !leader_->get_consensus().can_propose(); }));
    get_process(excluded_target).resume_process();
    run_for(200ms);
  }

  const View& get_proposed_view() const { return *leader_->get_consensus().get_accepted_view(); }
  SimulatedDisk& get_disk(size_t target) { return get_machine(target).get_disk(); }

  void set_follower_disk_conditions(const DiskConditions& conditions) {
    const std::vector<NodeConfig>& monitors = get_simulator().get_cluster_config().monitors;
    for (size_t index = 0; index < monitors.size(); ++index) {
      if (index != to_integer(leader_->get_id())) {
        get_simulator().get_machine(monitors[index].name).get_disk().set_conditions(conditions);
      }
    }
  }

 private:
  const Monitor* leader_ = nullptr;
};

// The parameter is the shard that receives those records. Target 0 is kept; it is the primary of
// shard 0 and the backup of shard 1.
class LateExclusion : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    ASSERT_EQ(cluster_.get_proposed_view().shards[GetParam()].in_sync.size(), 1U);
  }

  ShardOracle& get_oracle() { return cluster_.get_oracle(GetParam()); }

  // Returns whether the record has committed.
  bool append_record() {
    const Lsn committed_lsn = get_oracle().get_committed_lsn();
    get_oracle().service->write_blocks({0});
    cluster_.run_for(10ms);
    return get_oracle().get_committed_lsn() > committed_lsn;
  }

  // Target 0 then runs with `old_disk_`, and target 1 is down.
  void cut_power_and_commit_exclusion(PowerLossMode peer_mode = PowerLossMode::any) {
    cluster_.get_machine(0).cut_power();
    cluster_.get_machine(1).cut_power(peer_mode);
    cluster_.get_disk(0).set_conditions({});
    cluster_.get_disk(0).restore_snapshot(old_disk_);
    cluster_.set_follower_disk_conditions({});
    cluster_.start_target(0);
    cluster_.run_for(30s);
    ASSERT_EQ(cluster_.get_entry(GetParam()).in_sync, std::vector{TargetId{0}});
    ASSERT_EQ(get_oracle().service, nullptr);
  }

  // The power fails at the commit, so no commit mark is durable.
  void verify_recovery_of_last_commit(PowerLossMode peer_mode) {
    const Lsn committed_lsn = get_oracle().get_committed_lsn();
    get_oracle().service->write_blocks({0});
    ASSERT_TRUE(cluster_.get_simulator().run_until(
        [&] { return get_oracle().get_committed_lsn() > committed_lsn; }));
    ASSERT_NO_FATAL_FAILURE(cut_power_and_commit_exclusion(peer_mode));
    cluster_.start_target(1);
    cluster_.verify_replicas();
  }

  LateExclusionCluster cluster_{/*seed=*/1, /*excluded_target=*/1};
  const DiskSnapshot old_disk_ = cluster_.get_disk(0).take_snapshot();
};

TEST_P(LateExclusion, CommitThatAnOldCopyLacksIsRecoveredFromTheExcludedPeer) {
  verify_recovery_of_last_commit(PowerLossMode::keep_all);
}

TEST_P(LateExclusion, CommitIsRecoveredFromAnExcludedPeerThatDropsUnsyncedWrites) {
  verify_recovery_of_last_commit(PowerLossMode::drop_all);
}

TEST_P(LateExclusion, CommitIsRecoveredFromAnExcludedPeerThatTearsPages) {
  verify_recovery_of_last_commit(PowerLossMode::tear_pages);
}

TEST_P(LateExclusion, CommitIsRecoveredFromAnExcludedPeerThatTearsSectors) {
  verify_recovery_of_last_commit(PowerLossMode::tear_sectors);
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
  cluster_.get_disk(0).set_conditions({.is_stalled = true});
  ASSERT_FALSE(append_record());
  ASSERT_NO_FATAL_FAILURE(cut_power_and_commit_exclusion());
  cluster_.start_target(1);
  cluster_.verify_replicas();
}

TEST_P(LateExclusion, EmptyDiskOfTheExcludedPeerNeedsNoOperator) {
  ASSERT_NO_FATAL_FAILURE(cut_power_and_commit_exclusion());
  cluster_.get_disk(1).erase_files();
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

void inject_random_fault(LateExclusionCluster& cluster, Random& random,
                         std::set<size_t>& stopped_targets) {
  const size_t target = random.draw_index(2);
  if (stopped_targets.erase(target) != 0) {
    cluster.start_target(target);
    return;
  }
  switch (random.draw_index(7)) {
    case 0:
      cluster.kill_target(target);
      stopped_targets.insert(target);
      break;
    case 1:
      cluster.get_machine(target).cut_power();
      stopped_targets.insert(target);
      break;
    case 2:
      cluster.get_network().cut_both_links(cluster.get_machine(0), cluster.get_machine(1));
      break;
    case 3:
      cluster.set_follower_disk_conditions({.is_stalled = true});
      break;
    default:
      cluster.set_follower_disk_conditions({});
      cluster.get_network().heal_all_links();
  }
}

void run_random_schedule(uint64_t seed) {
  Random random(seed);
  const size_t excluded_target = random.draw_index(2);
  const size_t kept_target = 1 - excluded_target;
  LateExclusionCluster cluster(seed, excluded_target);
  SimulatedDisk& disk = cluster.get_disk(kept_target);
  cluster.set_writing(true);
  cluster.run_for(random.draw_duration(0ms, 60ms));
  const DiskSnapshot old_disk = disk.take_snapshot();
  disk.set_conditions({.is_stalled = random.draw_chance(0.3)});
  cluster.run_for(random.draw_duration(0ms, random.draw_one_of({3ms, 40ms})));

  cluster.get_machine(kept_target).cut_power();
  cluster.get_network().isolate_machine(cluster.get_machine(excluded_target));
  disk.set_conditions({});
  const bool has_old_disk = random.draw_chance(0.7);
  if (has_old_disk) {
    disk.restore_snapshot(old_disk);
  }
  cluster.set_follower_disk_conditions({});
  std::set stopped_targets{kept_target};
  for (uint64_t fault_count = random.draw_index(14); fault_count > 0; --fault_count) {
    inject_random_fault(cluster, random, stopped_targets);
    cluster.run_for(random.draw_duration(0ms, random.draw_one_of({300ms, 2500ms})));
  }

  cluster.set_follower_disk_conditions({});
  cluster.get_network().heal_all_links();
  for (const size_t target : stopped_targets) {
    cluster.start_target(target);
  }
  if (has_old_disk && !cluster.wait_for_commits(40s)) {
    cluster.force_primary(excluded_target);
  }
  cluster.set_writing(false);
  cluster.verify_replicas();
}

// FENCEVOL_FIRST_SEED and FENCEVOL_SEED_COUNT select other seeds.
TEST(RandomLateExclusion, LosesNoCommitAndNeedsAnOperatorOnlyForAnOldDisk) {
  const uint64_t first_seed = read_environment("FENCEVOL_FIRST_SEED", 1);
  const uint64_t seed_count = read_environment("FENCEVOL_SEED_COUNT", 30);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    run_random_schedule(seed);
  }
}

}  // namespace
}  // namespace fencevol
