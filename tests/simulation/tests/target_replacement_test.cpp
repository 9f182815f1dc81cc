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

}  // namespace
}  // namespace fencevol
