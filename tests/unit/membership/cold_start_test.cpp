// Monitors that return with old disks, and with the disks that they had before those (I22).
#include "monitor/policy/reconfiguration.h"
#include "unit/membership/test_cluster.h"

namespace fencevol {
namespace {

using Disks = std::map<std::string, DiskSnapshot>;

// The parameter is the step of the monitors' wall clocks before their disks are restored.
class ColdStartTest : public testing::TestWithParam<int>, protected TestCluster {
 protected:
  void SetUp() override {
    start_cluster();
    simulator.run_for(1s);
    backup = copy_disks();
  }

  Disks copy_disks() {
    Disks disks;
    for (const NodeConfig& monitor : config.monitors) {
      disks[monitor.name] = get_machine(monitor.name).get_disk().take_snapshot();
    }
    return disks;
  }

  void cut_all_power() {
    for (const std::string& name : list_node_names()) {
      get_machine(name).cut_power();
    }
    checker = {};
  }

  void start_nodes(std::initializer_list<const char*> names) {
    for (const char* name : names) {
      start_node(name);
    }
  }

  void start_monitors(const Disks& disks) {
    for (const auto& [name, disk] : disks) {
      get_machine(name).get_disk().restore_snapshot(disk);
      start_node(name);
    }
  }

  void step_clocks() {
    for (const NodeConfig& monitor : config.monitors) {
      get_machine(monitor.name).get_clock().jump_wall_time(GetParam() * 1h);
    }
  }

  // Returns the view in which every node has a new epoch.
  View restart_cluster(const Disks& disks) {
    cut_all_power();
    start_monitors(disks);
    start_nodes({"target-0", "target-1", "host-0", "host-1", "host-2"});
    EXPECT_TRUE(wait_until([this] { return is_healthy(); }));
    simulator.run_for(1s);
    return get_view();
  }

  void restart_leader() {
    const std::string leader = find_leader();
    get_process(leader).kill_process();
    ASSERT_TRUE(wait_until([this] { return !find_leader().empty(); }));
    start_node(leader);
    simulator.run_for(1s);
  }

  void restart_host() {
    get_process("host-1").kill_process();
    start_node("host-1");
    ASSERT_TRUE(wait_until([this] { return is_healthy(); }));
    simulator.run_for(1s);
  }

  // Leaves host-0 paused with an abandoned view whose version exceeds that of the monitors.
  void abandon_view_of_paused_host() {
    for (size_t count = 0; count < 10; ++count) {
      restart_host();
    }
    const uint64_t abandoned_version = get_view().version;
    get_process("host-0").pause_process();
    for (const std::string& name : list_node_names()) {
      if (name != "host-0") {
        get_machine(name).cut_power();
      }
    }
    checker = {};
    step_clocks();
    start_monitors(backup);
    start_nodes({"target-0", "target-1", "host-1", "host-2"});
    ASSERT_TRUE(wait_until([this] { return get_host("host-1").has_lease(); }));
    ASSERT_TRUE(wait_until([this] { return get_entry("host-0").state == HostState::fenced; },
                           Settings{}.idle_fence_timeout + 15s));
    ASSERT_LT(get_view().version, abandoned_version);
  }

  void cut_power_of_monitors() {
    for (const NodeConfig& monitor : config.monitors) {
      get_machine(monitor.name).cut_power();
    }
  }

  void expect_catching_up(const DiskSnapshot& former_disk) {
    const View view = get_view();
    get_machine("monitor-0").cut_power();
    start_monitors({{"monitor-0", former_disk}});
    ASSERT_TRUE(wait_until([this] { return is_current("monitor-0"); }));
    EXPECT_EQ(find_monitor("monitor-0")->get_consensus().get_accepted_view()->hosts, view.hosts);
    restart_host();
    EXPECT_EQ(get_host("host-0").fence_count, 0U);
  }

  Disks backup;
};

TEST_P(ColdStartTest, RepeatsNoEpochOfTheLostViews) {
  get_process("target-0").kill_process();
  start_node("target-0");
  restart_host();
  std::vector<View> views{get_view()};
  for (size_t count = 0; count < 3; ++count) {
    step_clocks();
    const View view = restart_cluster(backup);
    for (const View& lost : views) {
      EXPECT_NE(view.shards[0].epoch, lost.shards[0].epoch);
      for (size_t index = 0; index < view.hosts.size(); ++index) {
        EXPECT_NE(view.hosts[index].epoch, lost.hosts[index].epoch);
      }
    }
    views.push_back(view);
  }
}

// The paused host's view has later moves than the restored one, by their versions.
TEST_P(ColdStartTest, HostWithALostViewFindsMonitorsAtNewAddresses) {
  for (NodeConfig& monitor : config.monitors) {
    get_process(monitor.name).kill_process();
    simulator.run_for(2s);
    monitor.address += "1";
    ASSERT_TRUE(wait_until([this] { return !find_leader().empty(); }));
    Monitor& leader = *find_monitor(find_leader());
    leader.propose_decision(decide_reconfiguration(leader.get_view(),
                                                   leader.collect_current_evidence(),
                                                   std::vector<bool>(config.monitors.size()),
                                                   DesiredConfig::make_from_config(config), false)
                                .value());
    simulator.run_for(1s);
    start_node(monitor.name);
    simulator.run_for(3s);
  }
  get_process("host-0").pause_process();
  for (const std::string& name : list_node_names()) {
    if (name != "host-0") {
      get_machine(name).cut_power();
    }
  }
  checker = {};
  step_clocks();
  for (NodeConfig& monitor : config.monitors) {
    monitor.address.back() = '2';
  }
  start_monitors(backup);
  start_nodes({"target-0", "target-1", "host-1", "host-2"});
  ASSERT_TRUE(wait_until([this] { return get_host("host-1").has_lease(); }));
  get_process("host-0").resume_process();
  simulator.run_for(1s);
  EXPECT_TRUE(wait_until([this] { return is_healthy(); }));
}

TEST_P(ColdStartTest, FormerDiskWithAHigherTermCatchesUp) {
  for (size_t count = 0; count < 4; ++count) {
    restart_leader();
  }
  const Disks former_disks = copy_disks();
  step_clocks();
  restart_cluster(backup);
  expect_catching_up(former_disks.at("monitor-0"));
}

TEST_P(ColdStartTest, FormerDiskWithAColdStartOfItsOwnCatchesUp) {
  restart_cluster(copy_disks());
  restart_cluster(copy_disks());
  const Disks former_disks = copy_disks();
  step_clocks();
  restart_cluster(backup);
  expect_catching_up(former_disks.at("monitor-0"));
}

TEST_P(ColdStartTest, CurrentDisksAreAcceptedOneAtATime) {
  restart_host();
  const Disks current_disks = copy_disks();
  const uint64_t version = get_view().version;
  cut_all_power();
  start_monitors(backup);
  ASSERT_TRUE(wait_until([this] { return !find_leader().empty(); }));
  restart_leader();
  step_clocks();
  for (const auto& [name, disk] : current_disks) {
    get_machine(name).cut_power();
    start_monitors({{name, disk}});
    simulator.run_for(3s);
    ASSERT_NE(find_leader(), "");
    EXPECT_EQ(find_monitor(find_leader())->get_view().version, version);
  }
}

TEST_P(ColdStartTest, CurrentDisksAreAcceptedWithoutAReboot) {
  restart_host();
  const Disks current_disks = copy_disks();
  const uint64_t version = get_view().version;
  cut_all_power();
  start_monitors(backup);
  simulator.run_for(3s);
  step_clocks();
  for (const NodeConfig& monitor : config.monitors) {
    get_process(monitor.name).kill_process();
  }
  start_monitors(current_disks);
  ASSERT_TRUE(wait_until([this] { return !find_leader().empty(); }));
  EXPECT_EQ(find_monitor(find_leader())->get_view().version, version);
}

TEST_P(ColdStartTest, HostWithAnAbandonedViewRejoins) {
  restart_cluster(copy_disks());
  get_process("host-0").pause_process();
  for (const std::string& name : list_node_names()) {
    if (name != "host-0") {
      get_machine(name).cut_power();
    }
  }
  checker = {};
  step_clocks();
  start_monitors(backup);
  start_nodes({"target-0", "target-1", "host-1", "host-2"});
  simulator.run_for(10s);
  get_process("host-0").resume_process();
  simulator.run_for(10s);
  EXPECT_TRUE(get_host("host-0").has_lease());
  EXPECT_EQ(get_host("host-0").fence_count, 1U);
  EXPECT_EQ(get_host("host-1").fence_count, 0U);
}

TEST_P(ColdStartTest, HostWithAnAbandonedViewDoesNotBlockALaterColdStart) {
  ASSERT_NO_FATAL_FAILURE(abandon_view_of_paused_host());
  cut_power_of_monitors();
  get_process("host-0").resume_process();
  start_nodes({"monitor-0", "monitor-1", "monitor-2"});
  ASSERT_TRUE(wait_until([this] { return is_healthy(); }));
  EXPECT_EQ(get_host("host-0").fence_count, 1U);
  EXPECT_EQ(get_host("host-1").fence_count, 0U);
}

TEST_P(ColdStartTest, ForcedMonitorDoesNotAdoptAnAbandonedView) {
  ASSERT_NO_FATAL_FAILURE(abandon_view_of_paused_host());
  const ViewId id = get_view().get_id();
  cut_power_of_monitors();
  get_process("host-0").resume_process();
  start_node("monitor-0");
  simulator.run_for(5s);
  ASSERT_TRUE(find_monitor("monitor-0")->force_recovery());
  EXPECT_EQ(find_monitor("monitor-0")->get_consensus().get_accepted_view()->get_id(), id);
}

TEST_P(ColdStartTest, HostDoesNotRestartAnEpochThatALostViewHasEnded) {
  const HostIdentity identity = *get_host("host-0").identity;
  get_machine("target-0").cut_power();
  get_machine("target-1").cut_power();
  find_monitor(find_leader())->request_fence(identity);
  ASSERT_TRUE(wait_until([this] { return !get_host("host-0").identity; }));
  get_process("host-0").pause_process();
  simulator.run_for(20ms);  // No host may read the lost view after the checker's reset.
  for (const char* name : {"host-1", "host-2"}) {
    get_process(name).pause_process();
  }
  for (const NodeConfig& monitor : config.monitors) {
    get_machine(monitor.name).cut_power();
  }
  checker = {};
  step_clocks();
  start_monitors(backup);
  start_nodes({"target-0", "target-1"});
  simulator.run_for(3s);
  get_process("host-0").resume_process();
  get_process("host-1").resume_process();  // A join needs the reports of half of the hosts.
  ASSERT_TRUE(wait_until([this] { return get_host("host-0").has_lease(); }));
  EXPECT_GT(get_host("host-0").identity->epoch, identity.epoch);
}

INSTANTIATE_TEST_SUITE_P(ClockStepInHours, ColdStartTest, testing::Values(0, -1));

}  // namespace
}  // namespace fencevol
