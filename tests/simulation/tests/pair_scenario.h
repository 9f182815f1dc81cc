// The fixture of tests with several pairs. When a test ends, the history of each pair must pass the
// checkers.
#pragma once

#include "base/counters.h"
#include "host/host_admin.h"
#include "simulation/seed_run.h"
#include "simulation/tests/scenario.h"

namespace fencevol {

// A host joins a pair at its first request for it.
inline void join_all_hosts(SimulatedCluster& cluster, PairIndex pair) {
  for (const NodeConfig& host : cluster.get_config().hosts) {
    cluster.get_simulator().run_for(1ms);
    ASSERT_TRUE(cluster.get_simulator().run_task(
        call_host(cluster.get_controller_loop(), host.address, ListDisksRequest{}, 30s, pair)));
  }
}

class PairScenario : public testing::Test {
 protected:
  static constexpr size_t pair_count = 3;
  static constexpr size_t host_count = 3;
  static constexpr HostSettings host_settings{.cache_size = 4 * mebibyte,
                                              .dirty_limit = 2 * mebibyte};

  explicit PairScenario(uint64_t seed = 1, size_t monitor_count = 3)
      : seed(seed), cluster(seed, make_config(monitor_count)) {}

  // Every host joins every pair.
  void SetUp() override {
    for (size_t pair = 0; pair < pair_count; ++pair) {
      ASSERT_NO_FATAL_FAILURE(join_all_hosts(cluster, static_cast<PairIndex>(pair)));
      run_step(cluster.get_pair(pair).wait_until_healthy(30s));
    }
  }

  void TearDown() override {
    const std::optional<Violation> violation = cluster.find_violation_in_any_pair();
    EXPECT_FALSE(violation) << format_report(seed, {violation});
  }

  void run_step(Task<Status> step) {
    const Status status = simulator.run_task(std::move(step));
    ASSERT_TRUE(status) << status.error().message;
  }

  const uint64_t seed;
  SimulatedCluster cluster;
  Simulator& simulator = cluster.get_simulator();

 private:
  static ClusterConfig make_config(size_t monitor_count) {
    ClusterConfig config =
        make_cluster_config(monitor_count, targets_per_pair * pair_count, host_count);
    config.volume_size = 64 * gibibyte;
    config.data_shard_count = 2;
    config.shard_group_count = 1;
    for (NodeConfig& target : config.targets) {
      target.settings.target.store_size = 64 * mebibyte;
    }
    for (NodeConfig& host : config.hosts) {
      host.settings.host = host_settings;
    }
    return config;
  }
};

}  // namespace fencevol
