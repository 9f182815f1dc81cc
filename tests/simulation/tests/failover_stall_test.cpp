// How long the requests of random clients wait when a target falls silent, in simulated time.
#include <gtest/gtest.h>

#include "simulation/workload.h"

namespace fencevol {
namespace {

constexpr uint64_t seed_count = 8;

Duration measure_longest_stall(uint64_t seed) {
  ClusterConfig config = make_cluster_config(3, 2, 4);
  for (NodeConfig& target : config.targets) {
    target.settings.target.store_size = gibibyte;
  }
  for (NodeConfig& host : config.hosts) {
    host.settings.host = {.cache_size = 16 * mebibyte, .dirty_limit = 8 * mebibyte};
  }
  SimulatedCluster cluster(seed, config);
  Simulator& simulator = cluster.get_simulator();
  Workload workload(cluster, false);
  EXPECT_TRUE(simulator.run_task(cluster.wait_until_healthy(30s)));
  EXPECT_TRUE(simulator.run_task(workload.start_clients()));
  simulator.run_for(2s + seed * 37 % 500 * 1ms);
  workload.start_burst(600);
  simulator.run_for(seed % 7 * 1ms);
  ClusterNode& target = cluster.get_node(Role::target, seed % 2);
  if (seed / 2 % 2 == 0) {
    target.process->pause_process();
  } else {
    target.machine.cut_power();
  }
  simulator.run_for(20s);
  EXPECT_TRUE(simulator.run_task(workload.stop_clients(30s)));
  EXPECT_FALSE(cluster.find_violation());
  Duration longest{};
  for (const OperationRecord& operation : cluster.get_history().operations) {
    if (operation.outcome != Outcome::unanswered) {
      longest = std::max(longest, operation.end_time - operation.start_time);
    }
  }
  return longest;
}

TEST(FailoverStall, SilentTargetDelaysNoRequestMuchLongerThanTheTimeout) {
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    EXPECT_LT(measure_longest_stall(seed), Settings{}.target_timeout + 200ms) << seed;
  }
}

}  // namespace
}  // namespace fencevol
