// Random combinations of faults. FENCEVOL_FIRST_SEED and FENCEVOL_SEED_COUNT select other seeds.
#include <gtest/gtest.h>

#include "base/counters.h"
#include "base/log.h"
#include "simulation/simulator/environment.h"
#include "test_cluster.h"

namespace fencevol {
namespace {

ClusterOptions draw_options(uint64_t seed) {
  Random random(seed);
  return {.seed = seed,
          .data_shard_count = random.draw_one_of({1U, 2U, 4U}),
          .store_size = random.draw_one_of({8 * mebibyte, 16 * mebibyte}),
          .scrub_interval = random.draw_one_of<Duration>({2s, 1h}),
          .workload = {.interval = random.draw_one_of<Duration>({3ms, 20ms, 200ms})}};
}

class FaultInjector {
 public:
  explicit FaultInjector(TestCluster& cluster)
      : cluster_(cluster), random_(cluster.get_simulator().get_random()) {}

  void run_episode() {
    // Both disks are current and in sync now, so the cluster must survive the loss of either.
    if (random_.draw_chance(0.5)) {
      replace_disk(random_.draw_index(2));
    }
    for (uint64_t count = random_.draw_between(1, 12); count != 0; --count) {
      inject_fault(random_.draw_index(2));
      cluster_.run_for(
          random_.draw_duration(0ms, random_.draw_one_of<Duration>({2ms, 30ms, 300ms, 2s})));
    }
    end_faults();
  }

 private:
  void stop_target(size_t target) {
    if (random_.draw_chance(0.5)) {
      cluster_.get_machine(target).cut_power();
    } else if (cluster_.get_process(target).is_alive()) {
      cluster_.kill_target(target);
    }
  }

  void ensure_running(size_t target) {
    if (cluster_.get_process(target).is_alive()) {
      cluster_.get_process(target).resume_process();
    } else {
      cluster_.start_target(target);
    }
  }

  void replace_disk(size_t target) {
    stop_target(target);
    SimulatedDisk& disk = cluster_.get_machine(target).get_disk();
    if (snapshots_[target].empty() || random_.draw_chance(0.3)) {
      log_info("fault: empty disk on target {}", target);
      disk.erase_files();
    } else {
      log_info("fault: old disk on target {}", target);
      disk.restore_snapshot(random_.draw_element(snapshots_[target]));
    }
    if (random_.draw_chance(0.5)) {
      cluster_.start_target(target);
    }
  }

  void inject_fault(size_t target) {
    SimulatedMachine& machine = cluster_.get_machine(target);
    SimulatedMachine& peer = cluster_.get_machine(1 - target);
    SimulatedNetwork& network = cluster_.get_network();
    const uint64_t choice = random_.draw_index(16);
    log_info("fault: kind {} on target {}", choice, target);
    switch (choice) {
      case 0:
        return stop_target(target);
      case 1:
        stop_target(target);
        return ensure_running(target);
      case 2:
        stop_target(target);
        return stop_target(1 - target);
      case 3:
        if (cluster_.get_process(target).is_alive()) {
          cluster_.get_process(target).pause_process();
        }
        return;
      case 4:
        return network.cut_link(machine, peer);
      case 5:
        return network.isolate_machine(machine);
      case 6:
        return cut_monitor_links(machine);
      case 7:
        return network.reset_connections(machine, peer, 0.7);
      case 8:
        return machine.get_disk().set_conditions({.is_stalled = true});
      case 9:
        return machine.get_disk().set_conditions({.min_latency = 1ms, .max_latency = 40ms});
      case 10:
        return snapshots_[target].push_back(machine.get_disk().take_snapshot());
      case 11:
        return network.heal_all_links();
      case 12:
        return machine.get_disk().set_conditions({});
      default:
        return ensure_running(target);
    }
  }

  void cut_monitor_links(SimulatedMachine& machine) {
    Simulator& simulator = cluster_.get_simulator();
    for (const NodeConfig& node : simulator.get_cluster_config().monitors) {
      if (random_.draw_chance(0.7)) {
        cluster_.get_network().cut_link(simulator.get_machine(node.name), machine);
      }
      if (random_.draw_chance(0.5)) {
        cluster_.get_network().cut_link(machine, simulator.get_machine(node.name));
      }
    }
  }

  void end_faults() {
    log_info("faults end");
    cluster_.get_network().heal_all_links();
    for (size_t target = 0; target < 2; ++target) {
      EXPECT_FALSE(cluster_.get_process(target).get_exit_error()) << cluster_.describe_state();
      cluster_.get_machine(target).get_disk().set_conditions({});
      ensure_running(target);
    }
  }

  TestCluster& cluster_;
  Random& random_;
  std::array<std::vector<DiskSnapshot>, 2> snapshots_;
};

TEST(RandomFaults, NoCommittedRecordIsLostAndReplicasConverge) {
  const uint64_t first_seed = read_environment("FENCEVOL_FIRST_SEED", 1);
  const uint64_t seed_count = read_environment("FENCEVOL_SEED_COUNT", 20);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    TestCluster cluster(draw_options(seed));
    FaultInjector injector(cluster);
    for (int episode = 0; episode < 4 && !HasFailure(); ++episode) {
      injector.run_episode();
      cluster.verify_replicas();
    }
    for (size_t shard = 0; shard < cluster.get_shard_count(); ++shard) {
      EXPECT_EQ(cluster.get_oracle(shard).failed_read_count, 0U);
    }
  }
  for (const auto& [name, count] : get_counters()) {
    if (name.starts_with("replication.")) {
      RecordProperty(name, std::to_string(count));
    }
  }
}

}  // namespace
}  // namespace fencevol
