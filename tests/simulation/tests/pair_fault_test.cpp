// Random faults in a cluster of several pairs, each of which has a random workload.
// FENCEVOL_PAIR_SEED_COUNT sets the number of seeds.
#include <fmt/ranges.h>

#include "host/host_admin.h"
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
  explicit PairFaults(size_t monitor_count = 3) : PairScenario(GetParam(), monitor_count) {}

  // The clients' tasks refer to the workloads.
  ~PairFaults() override {
    for (ClusterNode& node : cluster.get_all_nodes()) {
      node.machine.destroy_process_objects();
    }
  }

  template <class Request>
  auto send_request(Request request, std::optional<PairIndex> pair = {}) {
    return call_host(cluster.get_controller_loop(),
                     cluster.get_random().draw_element(cluster.get_config().hosts).address,
                     std::move(request), 3s, pair);
  }

  std::string draw_name() { return fmt::format("name-{}", cluster.get_random().draw_index(6)); }

  // Contends for a few names, and creates permanent disks, which every later search must find.
  Task<> change_names(Duration deadline) {
    Random& random = cluster.get_random();
    while (cluster.get_time() < deadline) {
      co_await cluster.sleep(random.draw_duration(0ms, 300ms));
      const auto pair = static_cast<PairIndex>(random.draw_index(pair_count));
      const bool is_permanent = random.draw_chance(0.3);
      const std::string name =
          is_permanent ? fmt::format("permanent-{}", permanent_count++) : draw_name();
      const CreateDisksRequest creation{{name}, mebibyte};
      if (const auto created = co_await send_request(creation, pair); created && is_permanent) {
        permanent_disks.emplace_back(name, pair);
      }
      const RenameDiskRequest rename{draw_name(), draw_name()};
      std::ignore = co_await send_request(rename);
      const DeleteDisksRequest deletion{{draw_name()}};
      std::ignore = co_await send_request(deletion);
      if (!permanent_disks.empty()) {
        const auto [disk_name, disk_pair] = random.draw_element(permanent_disks);
        const FindDiskPairRequest search{disk_name};
        const Result<PairIndex> found = co_await send_request(search);
        EXPECT_TRUE(found ? *found == disk_pair : found.error().code != ErrorCode::not_found)
            << disk_name;
      }
    }
  }

  // Each name is in one pair, and the search finds it there.
  void check_names() {
    for (uint32_t index = 0; index < pair_count; ++index) {
      const auto disks = simulator.run_task(send_request(ListDisksRequest{}, PairIndex{index}));
      ASSERT_TRUE(disks) << disks.error().message;
      EXPECT_TRUE(cluster.get_pair(index).get_observer().get_view().is_name_filter_complete());
      for (const DiskInfo& disk : *disks) {
        EXPECT_EQ(simulator.run_task(send_request(FindDiskPairRequest{disk.name})),
                  PairIndex{index})
            << disk.name;
      }
    }
  }

  // Runs the workloads, the faults and `tasks` for 20 s, and checks the results.
  void run_faults(TaskScope& tasks);

  std::deque<Workload> workloads;
  std::vector<std::pair<std::string, PairIndex>> permanent_disks;
  size_t permanent_count = 0;
};

void PairFaults::run_faults(TaskScope& tasks) {
  for (size_t pair = 0; pair < pair_count; ++pair) {
    run_step(workloads.emplace_back(cluster.get_pair(pair), false).start_clients());
  }
  FaultContext faults(cluster, workloads[seed % pair_count]);
  TaskScope sequences;
  for (int count = 0; count < 2; ++count) {
    sequences.spawn(inject_fault_sequence(faults), [](const Status&) {});
    sequences.spawn(change_names(cluster.get_time() + 20s));
  }
  ASSERT_TRUE(simulator.run_until([&] { return sequences.is_empty() && tasks.is_empty(); }, 120s));
  SCOPED_TRACE(fmt::format("faults:\n{}", fmt::join(faults.fault_log, "\n")));

  for (Workload& workload : workloads) {
    run_step(workload.stop_clients(50s));
  }
  simulator.run_for(20s);  // The remaining fences and resyncs end.
  check_names();
  for (size_t pair = 0; pair < pair_count; ++pair) {
    run_step(read_back_disks(cluster.get_pair(pair), pair));
    run_step(check_metadata(cluster.get_pair(pair)));
    run_step(compare_replicas(cluster.get_pair(pair)));
  }
}

TEST_P(PairFaults, EveryPairKeepsItsPromises) {
  TaskScope no_tasks;
  run_faults(no_tasks);
}

// The removed monitors keep running, and the nodes' file keeps listing them.
class MonitorCountFaults : public PairFaults {
 protected:
  MonitorCountFaults() : PairFaults(5) {}

  // As `config apply` does, with repetitions until it succeeds.
  Task<> apply_monitor_count(size_t count) {
    for (size_t index = 0; index < pair_count; ++index) {
      SimulatedCluster& pair = cluster.get_pair(index);
      DesiredConfig desired = DesiredConfig::make_from_config(pair.get_config());
      desired.monitors.resize(count);
      desired.allows_monitor_removal = true;
      while (!co_await apply_config(pair.get_controller_loop(), pair.get_config(), desired, false,
                                    3s)) {
        co_await cluster.sleep(100ms);
      }
    }
  }

  Task<> change_monitor_counts() {
    for (const size_t count : {3, 5, 3}) {
      co_await apply_monitor_count(count);
    }
  }
};

TEST_P(MonitorCountFaults, EveryPairKeepsItsPromises) {
  TaskScope changes;
  changes.spawn(change_monitor_counts());
  run_faults(changes);
  for (size_t pair = 0; pair < pair_count; ++pair) {
    EXPECT_EQ(cluster.get_pair(pair).get_observer().get_view().monitors.size(), 3);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MonitorCountFaults,
                         testing::Range<uint64_t>(0,
                                                  read_environment("FENCEVOL_PAIR_SEED_COUNT", 4)));
INSTANTIATE_TEST_SUITE_P(Seeds, PairFaults,
                         testing::Range<uint64_t>(0, read_environment("FENCEVOL_PAIR_SEED_COUNT",
                                                                      16)));

}  // namespace
}  // namespace fencevol
