// Random faults against the rules of ViewChecker, followed by a check of liveness.
// FENCEVOL_SEED_COUNT sets the number of seeds, and FENCEVOL_FIRST_SEED the first one.

#include "monitor/policy/monitor_count_rules.h"
#include "simulation/simulator/environment.h"
#include "unit/membership/test_cluster.h"

namespace fencevol {
namespace {

class FaultRun : private TestCluster {
 public:
  explicit FaultRun(uint64_t seed) : FaultRun(seed, std::array{3, 5, 3, 1, 3, 5, 3, 7}[seed % 8]) {}
  FaultRun(uint64_t seed, size_t monitor_count)
      : TestCluster(monitor_count, 3, seed),
        random_(simulator.get_random()),
        names_(list_node_names()) {}

  void run_faults() {
    for (auto* nodes : {&config.monitors, &config.hosts}) {
      for (NodeConfig& node : *nodes) {
        node.settings.lease_timeout = random_.draw_one_of<Duration>({700ms, 1s, 1s, 3s});
        get_machine(node.name).get_clock().set_drift(random_.draw_one_of({-0.05, 0.0, 0.05}));
      }
    }
    start_cluster();
    for (size_t step = 0; step < 150 && !testing::Test::HasFailure(); ++step) {
      inject_fault();
      simulator.run_for(random_.draw_duration(0s, random_.draw_one_of<Duration>({2ms, 50ms, 1s})));
      checker.check_leases();
    }
    expect_recovery();
  }

  // The cluster starts with three monitors, and gets and loses the others during the faults.
  // Removed monitors keep running, and are added again with their old state.
  void run_faults_with_count_changes() {
    const std::vector<NodeConfig> monitors = config.monitors;
    config.monitors.resize(3);
    format_monitors();
    for (const NodeConfig& node : config.monitors) {
      start_monitor_on(node.name, node.name);  // With a file that lacks the others.
    }
    config.monitors = monitors;
    for (const std::string& name : std::span(names_).subspan(3)) {
      get_machine(name).get_clock().set_drift(random_.draw_one_of({-0.05, 0.0, 0.05}));
      start_node(name);
    }
    ASSERT_TRUE(wait_until([this] { return is_healthy(); }));
    proposed_count_ = 3;
    for (size_t step = 0; step < 150 && !testing::Test::HasFailure(); ++step) {
      if (random_.draw_chance(0.1)) {
        heal_all_faults();
        simulator.run_for(random_.draw_duration(0s, 3s));
      }
      // The next fault then interrupts the change.
      const bool is_proposed = propose_count_change();
      if (const size_t count = get_view().monitors.size(); count == desired_count_) {
        desired_count_ = count == 3 ? config.monitors.size() : 3;
      }
      simulator.run_for(is_proposed ? random_.draw_duration(0s, 5ms) : 0s);
      inject_fault();
      simulator.run_for(random_.draw_duration(0s, random_.draw_one_of<Duration>({2ms, 50ms, 1s})));
      checker.check_leases();
    }
    heal_all_faults();
    desired_count_ = config.monitors.size();
    EXPECT_TRUE(wait_until([this] {
      propose_count_change();
      return get_view().monitors.size() == config.monitors.size();
    }));
    expect_recovery();
  }

 private:
  // Unlike `config apply`, it does not check that the monitors run, on which no safety depends.
  bool propose_count_change() {
    const std::string leader_name = find_leader();
    if (leader_name.empty() || !are_voters_current()) {
      return false;
    }
    Monitor& leader = *find_monitor(leader_name);
    const View& view = leader.get_view();
    if (view.monitors.size() == desired_count_ || leader.get_consensus().is_view_unconfirmed()) {
      return false;
    }
    if (to_integer(leader.get_id()) >= desired_count_) {
      leader.resign_leadership();
      return false;
    }
    DesiredConfig desired = DesiredConfig::make_from_config(config);
    desired.monitors.resize(desired_count_);
    Result<Decision> decision = decide_monitor_count_change(view, leader.collect_current_evidence(),
                                                            desired, leader.get_stable_duration());
    if (decision) {
      proposed_count_ = std::max(proposed_count_, decision->view.monitors.size());
      leader.propose_decision(std::move(*decision));
    }
    return decision.has_value();
  }

  bool are_first_monitors_current(size_t count) {
    return std::ranges::all_of(std::span(config.monitors).first(count), [&](const auto& node) {
      return is_current(node.name) && !is_superseded(node.name);
    });
  }

  bool are_voters_current() {
    return are_first_monitors_current(find_monitor(find_leader())->get_view().monitors.size());
  }

  void inject_fault() {
    const std::string name = random_.draw_chance(0.5) ? random_.draw_element(config.monitors).name
                                                      : random_.draw_element(names_);
    const std::string& monitor_name = random_.draw_element(config.monitors).name;
    SimulatedMachine& machine = get_process(name).get_machine();
    SimulatedMachine& other = get_process(monitor_name).get_machine();
    SimulatedNetwork& network = simulator.get_network();
    switch (random_.draw_index(22)) {
      case 0:
        get_process(name).kill_process();
        break;
      case 1:
        machine.cut_power();
        break;
      case 2:
        get_process(name).pause_process();
        break;
      case 3:
        network.cut_link(machine, other);
        break;
      case 4:
        network.cut_both_links(machine, other);
        break;
      case 5:
        network.isolate_machine(machine);
        break;
      case 6:
        network.reset_connections(machine, other);
        break;
      case 7:
        machine.get_disk().set_conditions(
            {.max_latency = 800ms, .is_stalled = random_.draw_chance(0.5)});
        break;
      case 8:
        network.get_link(machine, other).conditions.max_latency = 150ms;
        break;
      case 9:
        replace_monitor_disk(monitor_name);
        break;
      case 10:
      case 11:
      case 12:
        request_fence();
        break;
      case 13:
        network.heal_all_links();
        break;
      case 15:
      case 16:
        switch_machine(monitor_name);
        break;
      case 14:
        heal_all_faults();
        break;
      default:
        heal_node(name);
    }
  }

  // The fault model: one monitor at a time has a stale disk, and it is not the only monitor.
  bool may_lose_monitor_disk() {
    return config.monitors.size() > 1 && are_first_monitors_current(proposed_count_);
  }

  // An old machine is current until it hears of its successor.
  bool is_superseded(const std::string& name) {
    const Monitor& monitor = *find_monitor(name);
    return std::ranges::any_of(config.monitors, [&](const NodeConfig& node) {
      const Monitor* other = find_monitor(node.name);
      return other != nullptr && other->get_consensus().get_generations().is_superseded(
                                     monitor.get_id(), monitor.get_consensus().get_generations());
    });
  }

  void replace_monitor_disk(const std::string& name) {
    SimulatedMachine& machine = get_process(name).get_machine();
    const DiskSnapshot old_disk =
        std::exchange(snapshots_[name], machine.get_disk().take_snapshot());
    if (may_lose_monitor_disk()) {
      get_process(name).kill_process();
      if (random_.draw_chance(0.5)) {
        machine.cut_power();
      }
      machine.get_disk().restore_snapshot(old_disk);
      restart_node(name);
    }
  }

  // Each monitor has two machines with one address. The idle one keeps its disk and its marker.
  void switch_machine(const std::string& name) {
    if (may_lose_monitor_disk()) {
      SimulatedProcess& process = get_process(name);
      process.kill_process();
      start_monitor_on(name, process.get_machine().get_name() == name ? name + "-spare" : name);
    }
  }

  void restart_node(const std::string& name) {
    if (name.starts_with("monitor")) {
      start_monitor_on(name, get_process(name).get_machine().get_name());
    } else {
      start_node(name);
    }
  }

  void request_fence() {
    const auto index = static_cast<uint32_t>(random_.draw_index(get_view().hosts.size()));
    for (const NodeConfig& node : config.monitors) {
      if (Monitor* monitor = find_monitor(node.name)) {
        monitor->request_fence({HostId{index}, get_view().hosts[index].epoch});
      }
    }
  }

  void heal_node(const std::string& name) {
    get_process(name).get_machine().get_disk().set_conditions({});
    if (get_process(name).is_alive()) {
      get_process(name).resume_process();
    } else {
      restart_node(name);
    }
  }

  void heal_all_faults() {
    simulator.get_network().heal_all_links();
    for (const std::string& name : names_) {
      heal_node(name);
    }
  }

  // Every host takes a new epoch, which needs a leader, all shards and the leases.
  void expect_recovery() {
    heal_all_faults();
    for (const NodeConfig& host : config.hosts) {
      get_process(host.name).kill_process();
      start_node(host.name);
    }
    EXPECT_TRUE(wait_until(
        [this] {
          return is_healthy() && std::ranges::all_of(config.monitors, [this](const auto& node) {
                   return is_current(node.name);
                 });
        },
        15s));
  }

  Random& random_;
  const std::vector<std::string> names_;
  std::map<std::string, DiskSnapshot> snapshots_;
  size_t proposed_count_ = config.monitors.size();  // The most monitors that a view has had.
  size_t desired_count_ = config.monitors.size();
};

constexpr uint64_t batch_count = 8;

// The parameter selects every batch_count-th seed, so that the batches can run in parallel.
class RandomFaultTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomFaultTest, ViewsAgreeAndNoLeaseOutlivesItsEpoch) {
  const uint64_t first_seed = read_environment("FENCEVOL_FIRST_SEED", 1);
  const uint64_t seed_count = read_environment("FENCEVOL_SEED_COUNT", 200);
  for (uint64_t seed = first_seed + GetParam(); seed < first_seed + seed_count;
       seed += batch_count) {
    FaultRun(seed).run_faults();
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
  }
}

TEST_P(RandomFaultTest, AddedAndRemovedMonitorsSplitNoViewAndProlongNoLease) {
  const uint64_t first_seed = read_environment("FENCEVOL_FIRST_SEED", 1);
  const uint64_t seed_count = read_environment("FENCEVOL_SEED_COUNT", 200) / 4;
  for (uint64_t seed = first_seed + GetParam(); seed < first_seed + seed_count;
       seed += batch_count) {
    FaultRun(seed, seed % 4 == 0 ? 7 : 5).run_faults_with_count_changes();
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Batches, RandomFaultTest, testing::Range<uint64_t>(0, batch_count));

}  // namespace
}  // namespace fencevol
