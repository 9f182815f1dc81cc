// A monitor that returns at an address that the view lacks.
#include "cluster/monitor_locator.h"
#include "protocol/channels.h"
#include "simulation/tests/scenario.h"

namespace fencevol {
namespace {

class MovedMonitor : public Scenario {
 protected:
  void move_last_monitor() {
    get_monitor(2).machine.cut_power();
    get_monitor(2).machine.get_disk().erase_files();
    config.monitors[2].address += "0";
  }

  void expect_config_apply_to_restore_redundancy() {
    const auto changes = simulator.run_task(apply_config(
        cluster.get_controller_loop(), config, DesiredConfig::make_from_config(config), false, 5s));
    ASSERT_TRUE(changes) << changes.error().message;
    ASSERT_NO_FATAL_FAILURE(wait_until_healthy());
    get_monitor(1).machine.cut_power();
    simulator.run_for(3s);
    save_blocks(open_client(0), 0);
    cluster.start_node(get_monitor(1));
  }

  ClusterConfig& config = simulator.get_cluster_config();
};

// monitor-0 ends its recovery and closes its link to monitor-2 while that one still listens.
TEST_F(MovedMonitor, CountsAPeerThatHasClosedItsLinkDuringTheColdStart) {
  get_monitor(0).machine.cut_power();
  get_monitor(1).machine.cut_power();
  move_last_monitor();
  cluster.start_node(get_monitor(0));
  simulator.run_for(1500ms);
  cluster.start_node(get_monitor(2));
  simulator.run_for(500ms);
  cluster.start_node(get_monitor(1));
  simulator.run_for(6s);
  const ClusterStatus status = fetch_status();
  ASSERT_TRUE(status.has_quorum);
  EXPECT_EQ(status.monitors[2].state, MonitorState::down);
  expect_config_apply_to_restore_redundancy();
}

// The announcement stems from a view that was never committed.
TEST_F(MovedMonitor, ConfigApplyAcceptsAMonitorThatAlreadyVotesAtTheNewAddress) {
  move_last_monitor();
  const AddressAnnouncement announcement{
      {config.cluster_id, MonitorId{2}},
      {.name = config.monitors[2].name, .address = config.monitors[2].address}};
  for (const size_t index : {0, 1}) {
    ASSERT_TRUE(simulator.run_task(call_remote<std::monostate>(
        cluster.get_controller_loop(), {config.monitors[index].address, announcement_channel},
        announcement, 1s)));
  }
  cluster.start_node(get_monitor(2));
  simulator.run_for(6s);
  ASSERT_NE(fetch_status().monitors[2].state, MonitorState::down);
  expect_config_apply_to_restore_redundancy();
}

}  // namespace
}  // namespace fencevol
