// The link between the targets fails, and then the target that the monitors keep.
#include <gtest/gtest.h>

#include "simulation/simulator/environment.h"
#include "test_cluster.h"

namespace fencevol {
namespace {

// Returns the winner at the moment at which the leader proposes the exclusion.
size_t run_until_arbitration(TestCluster& cluster) {
  EXPECT_TRUE(cluster.wait_for_commits());
  const Consensus& leader = cluster.wait_for_idle_leader().get_consensus();
  cluster.get_network().cut_both_links(cluster.get_machine(0), cluster.get_machine(1));
  const auto find_excluding_shard = [&leader]() -> const ShardEntry* {
    const std::vector<ShardEntry>& shards = leader.get_accepted_view()->shards;
    const auto found = std::ranges::find_if(
        shards, [](const ShardEntry& entry) { return entry.in_sync.size() == 1; });
    return found != shards.end() ? &*found : nullptr;
  };
  EXPECT_TRUE(cluster.get_simulator().run_until([&] { return find_excluding_shard() != nullptr; }));
  return to_integer(find_excluding_shard()->primary);
}

TEST(Arbitration, LoserTakesOverFromAWinnerThatHasCommittedNothing) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    TestCluster cluster({.seed = seed});
    const size_t winner = run_until_arbitration(cluster);
    cluster.get_process(winner).pause_process();
    ASSERT_TRUE(cluster.wait_for_commits(10s));
    cluster.get_process(winner).resume_process();
    cluster.get_network().heal_all_links();
    cluster.set_writing(false);
    cluster.verify_replicas();
  }
}

// Lets only one follower save the floor of `winner`. No other node hears that follower afterwards.
void save_floor_on_one_monitor(TestCluster& cluster, size_t winner, MonitorId leader) {
  Simulator& simulator = cluster.get_simulator();
  SimulatedMachine& machine = cluster.get_machine(winner);
  const std::vector<NodeConfig>& monitors = simulator.get_cluster_config().monitors;
  SimulatedMachine& follower =
      simulator.get_machine(monitors[(to_integer(leader) + 1) % monitors.size()].name);
  for (const NodeConfig& monitor : monitors) {
    if (monitor.name != follower.get_name()) {
      cluster.get_network().cut_link(machine, simulator.get_machine(monitor.name));
      cluster.get_network().cut_both_links(follower, simulator.get_machine(monitor.name));
    }
  }
  cluster.get_network().cut_both_links(follower, cluster.get_machine(1 - winner));
  cluster.run_for(100ms);
}

// Cuts the power of the winner, and then of the promoted loser. Returns the loser.
size_t stop_targets_with_uncommitted_floor(TestCluster& cluster) {
  const MonitorId leader = cluster.wait_for_idle_leader().get_id();
  const size_t winner = run_until_arbitration(cluster);
  const size_t loser = 1 - winner;
  save_floor_on_one_monitor(cluster, winner, leader);
  cluster.get_machine(winner).cut_power();
  const Consensus& consensus = cluster.wait_for_idle_leader().get_consensus();
  EXPECT_TRUE(cluster.get_simulator().run_until([&] {
    return std::ranges::all_of(consensus.get_accepted_view()->shards, [&](const ShardEntry& entry) {
      return to_integer(entry.primary) == loser;
    });
  })) << cluster.describe_state();
  cluster.get_machine(loser).cut_power();
  cluster.run_for(1s);
  cluster.get_network().heal_all_links();
  cluster.run_for(2s);
  return loser;
}

TEST(Arbitration, UncommittedFloorOfTheWinnerBlocksNoShard) {
  for (uint64_t seed = 1; seed <= read_environment("FENCEVOL_SEED_COUNT", 5); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    TestCluster cluster({.seed = seed});
    const size_t loser = stop_targets_with_uncommitted_floor(cluster);
    cluster.start_target(1 - loser);
    cluster.start_target(loser);
    ASSERT_TRUE(cluster.wait_for_commits(30s)) << cluster.describe_state();
    cluster.set_writing(false);
    cluster.verify_replicas();
  }
}

TEST(Arbitration, UncommittedFloorOfTheWinnerBlocksNoColdStart) {
  TestCluster cluster({.workload = {.has_host_requests = false}});
  const size_t loser = stop_targets_with_uncommitted_floor(cluster);
  cluster.reboot_monitors();
  cluster.start_target(1 - loser);
  cluster.start_target(loser);
  ASSERT_TRUE(cluster.wait_for_commits(30s)) << cluster.describe_state();
  cluster.set_writing(false);
  cluster.verify_replicas();
}

void run_random_schedule(uint64_t seed) {
  Random random(seed);
  TestCluster cluster({.seed = seed});
  const size_t winner = run_until_arbitration(cluster);
  if (random.draw_chance(0.3)) {
    cluster.get_network().heal_all_links();
  }
  cluster.run_for(random.draw_duration(0ms, random.draw_one_of({1ms, 5ms, 30ms})));
  const uint64_t fault = random.draw_index(3);
  if (fault == 0) {
    cluster.get_process(winner).pause_process();
  } else if (fault == 1) {
    cluster.get_machine(winner).cut_power();
  } else {
    cluster.get_network().isolate_machine(cluster.get_machine(winner));
  }
  // Half of the winners return at about the time of the withdrawal.
  cluster.run_for(random.draw_chance(0.5) ? random.draw_duration(550ms, 900ms) : 3s);
  if (fault == 0) {
    cluster.get_process(winner).resume_process();
  } else if (fault == 1) {
    cluster.start_target(winner);
  }
  cluster.run_for(random.draw_duration(0ms, 1s));
  cluster.get_network().heal_all_links();
  EXPECT_TRUE(cluster.wait_for_commits()) << cluster.describe_state();
  cluster.set_writing(false);
  cluster.verify_replicas();
}

// FENCEVOL_FIRST_SEED and FENCEVOL_SEED_COUNT select other seeds.
TEST(Arbitration, WinnerThatFailsAtAnyMomentLosesNoCommit) {
  const uint64_t first_seed = read_environment("FENCEVOL_FIRST_SEED", 1);
  const uint64_t seed_count = read_environment("FENCEVOL_SEED_COUNT", 30);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    run_random_schedule(seed);
  }
}

}  // namespace
}  // namespace fencevol
