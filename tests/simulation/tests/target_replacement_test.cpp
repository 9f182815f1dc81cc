// I16 for a replaced target whose old machine returns with its store and its markers.
#include "simulation/tests/scenario.h"

namespace fencevol {
namespace {

// The machine "spare" replaces the machine "target-1". That one is drained first, so that its log
// is complete and reaches every committed floor.
class TargetReplacement : public Scenario {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    writer = &open_client(0);
    reader = &open_client(1);
    save_blocks(*writer, 0, 256);
    set_drained(true);
    wait_for_state(TargetState::drained);
    get_target(1).process->kill_process();
    simulator.run_for(1s);
  }

  void set_drained(bool is_drained) {
    ASSERT_TRUE(simulator.run_task(
        set_target_drained(cluster.get_controller_loop(), config, "target-1", is_drained, 5s)));
  }

  void wait_for_state(TargetState state) {
    const Duration deadline = simulator.get_time() + 30s;
    while (fetch_status().targets[1].state != state) {
      ASSERT_LT(simulator.get_time(), deadline);
      simulator.run_for(10ms);
    }
  }

  void set_address(const std::string& address) {
    config.targets[1].address = address;
    ASSERT_TRUE(
        simulator.run_task(apply_config(cluster.get_controller_loop(), config,
                                        DesiredConfig::make_from_config(config), false, 5s)));
  }

  void start_replacement() {
    SimulatedProcess& process = spare.start_process("target-1");
    const auto& file = process.create_object<ClusterConfig>(config);
    const NodeContext context = process.get_context();
    process.adopt_object(
        start_target_node({context.runtime, context.loop, file, file.targets[1], context.events}));
  }

  // The monitors never hear of the last write, so only the old machine's proof decides.
  void expect_old_machine_to_wait() {
    const CellValue value = save_blocks(*writer, 0);
    get_target(0).machine.cut_power();
    spare.cut_power();
    cluster.start_node(get_target(1));
    simulator.run_for(10s);
    for (const ShardStatus& shard : fetch_status().shards) {
      EXPECT_FALSE(shard.is_serving);
    }
    cluster.start_node(get_target(0));
    wait_until_healthy();
    EXPECT_EQ(read_block(*reader, 0), value);
  }

  ClusterConfig& config = simulator.get_cluster_config();
  SimulatedMachine& spare = simulator.get_machine("spare");
  Client* writer = nullptr;
  Client* reader = nullptr;
};

TEST_F(TargetReplacement, OldMachineAtTheSameAddressIsNotProven) {
  start_replacement();
  set_drained(false);
  wait_for_state(TargetState::in_sync);
  expect_old_machine_to_wait();
}

TEST_F(TargetReplacement, ResyncThatEndsAfterAMoveDoesNotProveTheNextMachine) {
  const std::string old_address = config.targets[1].address;
  set_address("spare:7000");
  start_replacement();
  set_drained(false);
  wait_for_state(TargetState::in_sync);
  set_drained(true);
  wait_for_state(TargetState::drained);
  for (const ClusterNode* monitor : cluster.get_nodes(Role::monitor)) {
    network.cut_both_links(monitor->machine, spare);
  }
  simulator.run_for(500ms);
  LinkConditions& conditions = network.get_link(spare, get_target(0).machine).conditions;
  conditions.min_latency = conditions.max_latency = 100ms;
  set_drained(false);
  simulator.run_for(150ms);
  const View& view = cluster.get_observer().get_view();
  const auto is_redundant = [](const ShardEntry& entry) { return entry.in_sync.size() == 2; };
  set_address(old_address);
  ASSERT_TRUE(simulator.run_until([&] { return std::ranges::all_of(view.shards, is_redundant); }));
  conditions = {};
  simulator.run_for(200ms);
  expect_old_machine_to_wait();
}

using MovedTarget = Scenario;

// The monitor that has run since before the move has read the old address from its file.
TEST_F(MovedTarget, BlankStoreEndsAColdStartUnderALeaderThatHasAppliedTheMove) {
  ClusterConfig& config = simulator.get_cluster_config();
  const CellValue value = save_blocks(open_client(0), 0);
  get_target(1).machine.cut_power();
  get_target(1).machine.get_disk().erase_files();
  ASSERT_TRUE(simulator.run_until(
      [&] { return !cluster.get_observer().get_view().is_in_any_sync_set(TargetId{1}); }));
  config.targets[1].address += "0";
  ASSERT_TRUE(simulator.run_task(apply_config(cluster.get_controller_loop(), config,
                                              DesiredConfig::make_from_config(config), false, 5s)));
  const std::vector<ClusterNode*>& monitors = cluster.get_nodes(Role::monitor);
  for (ClusterNode* node : {monitors[1], monitors[2], &get_target(0)}) {
    node->machine.cut_power();
    cluster.start_node(*node);
  }
  simulator.run_for(3s);
  for (size_t count = 0; fetch_status().monitors[0].state != MonitorState::leader; ++count) {
    ASSERT_LT(count, 50U);
    SimulatedProcess& process = *monitors[1 + count % 2]->process;
    process.pause_process();
    simulator.run_for(2s);
    process.resume_process();
    simulator.run_for(1s);
  }
  cluster.start_node(get_target(1));
  ASSERT_NO_FATAL_FAILURE(wait_until_healthy());
  EXPECT_EQ(read_block(open_client(1), 0), value);
}

}  // namespace
}  // namespace fencevol
