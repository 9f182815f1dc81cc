// Random faults in a cluster of several pairs, each of which has a random workload.
// FENCEVOL_PAIR_SEED_COUNT sets the number of seeds.
#include <fmt/ranges.h>

#include "simulation/faults.h"
#include "simulation/final_checks.h"
#include "simulation/simulator/environment.h"
#include "simulation/tests/pair_scenario.h"

namespace fencevol {
namespace {

using Fault = Task<> (*)(FaultContext&);

Task<Status> inject_fault_sequence(FaultContext& context) {
  const Duration deadline = context.cluster.get_time() + 20s;
  while (context.cluster.get_time() < deadline) {
    co_await context.sleep_until_burst(context.random.draw_duration(0ms, 3s));
    const auto fault = context.random.draw_one_of<Fault>(
        {kill_node, cut_node_power, crash_many_nodes, restart_node_cleanly, pause_node,
         partition_randomly, isolate_node, reset_connections});
    co_await fault(context);
  }
  co_return Status();
}

class PairFaults : public testing::WithParamInterface<uint64_t>, public PairScenario {
 protected:
  PairFaults() : PairScenario(GetParam()) {}

  // The clients' tasks refer to the workloads.
  ~PairFaults() override {
    for (ClusterNode& node : cluster.get_all_nodes()) {
      node.machine.destroy_process_objects();
    }
  }

  std::deque<Workload> workloads;
};

TEST_P(PairFaults, EveryPairKeepsItsPromises) {
  for (size_t pair = 0; pair < pair_count; ++pair) {
    run_step(workloads.emplace_back(cluster.get_pair(pair), false).start_clients());
  }
  FaultContext faults(cluster, workloads[seed % pair_count]);
  TaskScope sequences;
  for (int count = 0; count < 2; ++count) {
    sequences.spawn(inject_fault_sequence(faults), [](const Status&) {});
  }
  ASSERT_TRUE(simulator.run_until([&] { return sequences.is_empty(); }, 120s));
  SCOPED_TRACE(fmt::format("faults:\n{}", fmt::join(faults.fault_log, "\n")));

  for (Workload& workload : workloads) {
    run_step(workload.stop_clients(50s));
  }
  simulator.run_for(20s);  // The remaining fences and resyncs end.
  for (size_t pair = 0; pair < pair_count; ++pair) {
    run_step(read_back_disks(cluster.get_pair(pair), pair));
    run_step(check_metadata(cluster.get_pair(pair)));
    run_step(compare_replicas(cluster.get_pair(pair)));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, PairFaults,
                         testing::Range<uint64_t>(0, read_environment("FENCEVOL_PAIR_SEED_COUNT",
                                                                      16)));

}  // namespace
}  // namespace fencevol
