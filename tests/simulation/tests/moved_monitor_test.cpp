// A monitor that returns at an address that the view lacks.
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

// monitor-0 ends its recovery while monitor-2 still listens.
TEST_F(MovedMonitor, KeepsVotingAfterAColdStartWithTheNewFile) {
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
  EXPECT_NE(status.monitors[2].state, MonitorState::down);
  EXPECT_EQ(status.view.monitors[2].address, config.monitors[2].address);
  expect_config_apply_to_restore_redundancy();
}

// The disk and the marker are intact, so it is the same generation.
TEST_F(MovedMonitor, VotesAtAnotherAddressIfTheQuorumNeedsIt) {
  for (const size_t moved : {0, 2}) {
    get_monitor(1).process->kill_process();
    get_monitor(moved).process->kill_process();
    config.monitors[moved].address += "0";
    cluster.start_node(get_monitor(moved));
    simulator.run_for(6s);
    EXPECT_EQ(fetch_status().view.monitors[moved].address, config.monitors[moved].address);
    save_blocks(open_client(0), 0);
    cluster.start_node(get_monitor(1));
    ASSERT_NO_FATAL_FAILURE(wait_until_healthy());
  }
}

// A recovery would supersede the machine at the address in the view.
TEST_F(MovedMonitor, NewGenerationAtAnotherAddressWaitsForConfigApply) {
  move_last_monitor();
  cluster.start_node(get_monitor(2));
  simulator.run_for(6s);
  const ClusterStatus status = fetch_status();
  EXPECT_EQ(status.monitors[2].state, MonitorState::down);
  EXPECT_NE(status.view.monitors[2].address, config.monitors[2].address);
  expect_config_apply_to_restore_redundancy();
}

}  // namespace
}  // namespace fencevol
