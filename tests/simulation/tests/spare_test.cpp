// Two pairs and two spares, under random workloads and faults. FENCEVOL_SPARE_SEED_COUNT sets the
// number of seeds.
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "simulation/faults.h"
#include "simulation/final_checks.h"
#include "simulation/seed_run.h"
#include "simulation/simulator/environment.h"
#include "simulation/tests/pair_scenario.h"

namespace fencevol {
namespace {

using Fault = Task<> (*)(FaultContext&);

constexpr size_t pair_count = 2;

ClusterConfig make_spare_config() {
  ClusterConfig config = make_cluster_config(3, targets_per_pair * pair_count, 3);
  config.volume_size = 64 * gibibyte;
  config.data_shard_count = 2;
  config.shard_group_count = 1;
  config.spares = {make_node_config("spare-0"), make_node_config("spare-1")};
  for (auto* nodes : {&config.monitors, &config.targets, &config.spares, &config.hosts}) {
    for (NodeConfig& node : *nodes) {
      node.settings.spare_delay = 2s;
      node.settings.target.store_size = 64 * mebibyte;
      node.settings.host = {.cache_size = 4 * mebibyte, .dirty_limit = 2 * mebibyte};
    }
  }
  return config;
}

Task<> inject_fault_sequence(FaultContext& context) {
  const Duration deadline = context.cluster.get_time() + 15s;
  while (context.cluster.get_time() < deadline) {
    co_await context.sleep_until_burst(context.random.draw_duration(0ms, 3s));
    const auto fault = context.random.draw_one_of<Fault>(
        {kill_node, cut_node_power, crash_many_nodes, restart_node_cleanly, pause_node,
         partition_randomly, isolate_node, reset_connections});
    co_await fault(context);
  }
}

class Spares : public testing::TestWithParam<uint64_t> {
 protected:
  // The clients' tasks refer to the workloads.
  ~Spares() override {
    for (ClusterNode& node : cluster.get_all_nodes()) {
      node.machine.destroy_process_objects();
    }
  }

  void SetUp() override {
    for (size_t pair = 0; pair < pair_count; ++pair) {
      ASSERT_NO_FATAL_FAILURE(join_all_hosts(cluster, static_cast<PairIndex>(pair)));
      run_step(cluster.get_pair(pair).wait_until_healthy(30s));
      run_step(workloads.emplace_back(cluster.get_pair(pair), false).start_clients());
    }
  }

  void TearDown() override {
    const std::optional<Violation> violation = cluster.find_violation_in_any_pair();
    EXPECT_FALSE(violation) << format_report(GetParam(), {violation});
  }

  void run_step(Task<Status> step) {
    const Status status = simulator.run_task(std::move(step));
    ASSERT_TRUE(status) << status.error().message;
  }

  const View& get_view(size_t pair) { return cluster.get_pair(pair).get_observer().get_view(); }

  // Returns the spares that the views name, with repetitions.
  std::multiset<std::string> list_assigned_spares() {
    std::multiset<std::string> names;
    for (size_t pair = 0; pair < pair_count; ++pair) {
      for (const TargetEntry& target : get_view(pair).targets) {
        std::vector<std::string> holders = target.replaced_names;
        holders.push_back(target.name);
        names.insert(holders.begin() + 1, holders.end());
      }
    }
    return names;
  }

  void verify_pairs() {
    for (Workload& workload : workloads) {
      run_step(workload.stop_clients(50s));
    }
    simulator.run_for(20s);  // The remaining fences and resyncs end.
    for (size_t pair = 0; pair < pair_count; ++pair) {
      run_step(cluster.get_pair(pair).wait_until_healthy(30s));
      run_step(read_back_disks(cluster.get_pair(pair), pair));
      run_step(check_metadata(cluster.get_pair(pair)));
      run_step(compare_replicas(cluster.get_pair(pair)));
    }
  }

  SimulatedCluster cluster{GetParam(), make_spare_config()};
  Simulator& simulator = cluster.get_simulator();
  std::deque<Workload> workloads;
};

// Both pairs need a spare at the same time. The failed targets return during the faults.
TEST_P(Spares, ReplaceOneTargetEachDuringRandomFaults) {
  FaultContext faults(cluster, workloads[GetParam() % pair_count]);
  std::vector<ClusterNode*> failed_targets;
  for (size_t pair = 0; pair < pair_count; ++pair) {
    failed_targets.push_back(
        &cluster.get_node(Role::target, pair * targets_per_pair + faults.random.draw_index(2)));
    failed_targets.back()->machine.cut_power();
  }
  simulator.run_for(faults.random.draw_duration(2s, 4500ms));
  TaskScope sequences;
  for (int count = 0; count < 2; ++count) {
    sequences.spawn(inject_fault_sequence(faults));
  }
  simulator.run_for(faults.random.draw_duration(0s, 12s));
  for (ClusterNode* target : failed_targets) {
    cluster.start_node(*target);
  }
  ASSERT_TRUE(simulator.run_until([&] { return sequences.is_empty(); }, 120s));
  SCOPED_TRACE(fmt::format("faults:\n{}", fmt::join(faults.fault_log, "\n")));
  verify_pairs();
  const std::multiset<std::string> spares = list_assigned_spares();
  EXPECT_LE(spares.count("spare-0"), 1U);
  EXPECT_LE(spares.count("spare-1"), 1U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Spares,
                         testing::Range<uint64_t>(0, read_environment("FENCEVOL_SPARE_SEED_COUNT",
                                                                      12)));

using ScriptedSpares = Spares;

TEST_P(ScriptedSpares, AreDistributedOverThePairsThatNeedOne) {
  cluster.get_node(Role::target, 1).machine.cut_power();
  cluster.get_node(Role::target, 2).machine.cut_power();
  ASSERT_TRUE(simulator.run_until([&] { return list_assigned_spares().size() == 2; }, 15s));
  verify_pairs();
  EXPECT_EQ(list_assigned_spares(), (std::multiset<std::string>{"spare-0", "spare-1"}));
  EXPECT_EQ(get_view(0).targets[1].replaced_names, std::vector<std::string>{"target-1"});
  EXPECT_EQ(get_view(1).targets[0].replaced_names, std::vector<std::string>{"target-2"});
}

TEST_P(ScriptedSpares, ReplaceNoTargetThatReturnsInTime) {
  ClusterNode& target = cluster.get_node(Role::target, 1);
  target.machine.cut_power();
  simulator.run_for(2s);
  cluster.start_node(target);
  verify_pairs();
  EXPECT_TRUE(list_assigned_spares().empty());
}

// K1361. Each process runs for half of spare_delay, and does not reach its peer.
TEST_P(ScriptedSpares, ReplaceATargetThatCrashesAfterEachOpening) {
  ClusterNode& target = cluster.get_node(Role::target, 1);
  target.process->kill_process();
  Link& link =
      simulator.get_network().get_link(cluster.get_node(Role::target, 0).machine, target.machine);
  link.refuses_connections = true;
  target.machine.get_disk().set_conditions({.min_latency = 5ms, .max_latency = 5ms});
  for (int count = 0; count < 30 && list_assigned_spares().empty(); ++count) {
    simulator.run_for(100ms);
    cluster.start_node(target);
    simulator.run_for(1s);
    target.process->kill_process();
  }
  EXPECT_EQ(get_view(0).targets[1].replaced_names, std::vector<std::string>{"target-1"});
  verify_pairs();
}

TEST_P(ScriptedSpares, ReplaceATargetWhoseDiskStaysSlow) {
  cluster.get_node(Role::target, 0)
      .machine.get_disk()
      .set_conditions({.min_latency = 50ms, .max_latency = 60ms});
  ASSERT_TRUE(simulator.run_until([&] { return list_assigned_spares().size() == 1; }, 30s));
  verify_pairs();
  EXPECT_EQ(get_view(0).targets[0].replaced_names, std::vector<std::string>{"target-0"});
}

INSTANTIATE_TEST_SUITE_P(Seeds, ScriptedSpares, testing::Values(1));

}  // namespace
}  // namespace fencevol
