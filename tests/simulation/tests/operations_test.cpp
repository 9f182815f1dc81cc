// min_copies, drains and the replacement of nodes.
#include "base/counters.h"
#include "monitor/cluster_health.h"
#include "simulation/tests/scenario.h"

namespace fencevol {
namespace {

class Operations : public Scenario {
 protected:
  Result<std::vector<std::string>> apply_changes() {
    return simulator.run_task(apply_config(cluster.get_controller_loop(), config,
                                           DesiredConfig::make_from_config(config), false, 5s));
  }

  void set_drained(size_t target, bool is_drained) {
    ASSERT_TRUE(simulator.run_task(set_target_drained(
        cluster.get_controller_loop(), config, get_target(target).get_name(), is_drained, 5s)));
  }

  void require_two_copies() {
    config.min_copies = 2;
    ASSERT_TRUE(apply_changes());
  }

  ClusterConfig& config = simulator.get_cluster_config();
};

TEST_F(Operations, TwoCopiesLoseNothingWhenTheLastInSyncTargetIsDestroyed) {
  require_two_copies();
  Client& writer = open_client(0);
  Client& reader = open_client(1);
  const CellValue saved_value = save_blocks(writer, 0, 16);
  const CellValue other_value = save_blocks(writer, 256);
  EXPECT_EQ(read_block(reader, 0), saved_value);
  const CellValue pending_value = write_blocks(writer, 8);
  get_target(1).machine.cut_power();
  const PendingRequest flush = send_request(writer, OperationKind::flush);
  simulator.run_for(20s);
  EXPECT_FALSE(*flush);
  EXPECT_EQ(assess_health(fetch_status()).state, HealthState::writes_wait);
  EXPECT_EQ(read_block(reader, 256), other_value);

  get_target(0).machine.cut_power();
  get_target(0).machine.get_disk().restore_snapshot({});
  cluster.start_node(get_target(1));
  simulator.run_for(3s);
  ASSERT_TRUE(simulator.run_task(force_primary(cluster.get_controller_loop(), config, "target-1")));
  simulator.run_for(3s);
  EXPECT_FALSE(*flush);
  cluster.start_node(get_target(0));
  EXPECT_EQ(wait_for_answer(flush), Outcome::success);
  EXPECT_EQ(read_block(reader, 8), pending_value);
  EXPECT_EQ(read_block(reader, 15), saved_value);
  EXPECT_EQ(count_fences(), 0);
}

// The primary could not know of the change, and would acknowledge writes until its lease ends.
TEST_F(Operations, TwoCopiesAreRefusedWhileAPrimaryContinuesAlone) {
  get_target(1).machine.cut_power();
  simulator.run_for(2s);
  for (const ClusterNode* monitor : cluster.get_nodes(Role::monitor)) {
    network.cut_both_links(monitor->machine, get_target(0).machine);
  }
  config.min_copies = 2;
  const Result<std::vector<std::string>> changes = apply_changes();
  EXPECT_TRUE(!changes && changes.error().code == ErrorCode::busy);
  network.heal_all_links();
  cluster.start_node(get_target(1));
}

TEST_F(Operations, TwoCopiesAreInForceBeforeAnyPrimaryKnows) {
  Client& writer = open_client(0);
  save_blocks(writer, 0);
  for (const ClusterNode* monitor : cluster.get_nodes(Role::monitor)) {
    network.cut_link(monitor->machine, get_target(0).machine);
    network.cut_link(monitor->machine, get_target(1).machine);
  }
  config.min_copies = 2;
  std::optional<bool> is_applied;
  TaskScope command;
  command.spawn(apply_config(cluster.get_controller_loop(), config,
                             DesiredConfig::make_from_config(config), false, 10s),
                [&is_applied](const auto& changes) { is_applied = changes.has_value(); });
  simulator.run_for(10ms);
  ASSERT_EQ(fetch_status().view.min_copies, 2U);
  get_target(1).process->kill_process();
  write_blocks(writer, 0);
  const PendingRequest flush = send_request(writer, OperationKind::flush);
  simulator.run_for(300ms);
  EXPECT_FALSE(is_applied);  // No log has recorded it.
  network.heal_all_links();
  simulator.run_for(10s);
  EXPECT_EQ(is_applied, true);
  EXPECT_FALSE(*flush);
  cluster.start_node(get_target(1));
  EXPECT_EQ(wait_for_answer(flush), Outcome::success);
}

TEST_F(Operations, HostThatCannotWriteBackForMinCopiesIsNotFenced) {
  require_two_copies();
  Client& writer = open_client(0);
  Client& reader = open_client(1);
  save_blocks(writer, 0);
  const CellValue value = write_blocks(writer, 0);
  get_target(0).machine.cut_power();
  const PendingRequest read = send_request(reader, OperationKind::read, CellRange::make_blocks(0));
  simulator.run_for(40s);
  EXPECT_FALSE(*read);
  cluster.start_node(get_target(0));
  EXPECT_EQ(wait_for_answer(read), Outcome::success);
  EXPECT_EQ(read_block(reader, 0), value);
  EXPECT_EQ(count_fences(), 0);
}

TEST_F(Operations, DrainAndPowerLossDelayNoWriteBy100Milliseconds) {
  Client& client = open_client(0);
  const auto save_for = [&](Duration duration) {
    const Duration end = simulator.get_time() + duration;
    for (uint64_t index = 0; simulator.get_time() < end; ++index) {
      const Duration start = simulator.get_time();
      save_blocks(client, index % 512 * 2048);
      ASSERT_LT(simulator.get_time() - start, 100ms);
      simulator.run_for(10ms);
    }
  };
  set_drained(0, true);
  save_for(3s);
  ASSERT_EQ(fetch_status().targets[0].state, TargetState::drained);
  get_target(0).machine.cut_power();
  save_for(2s);
  cluster.start_node(get_target(0));
  set_drained(0, false);
  save_for(5s);
  EXPECT_EQ(assess_health(fetch_status()).state, HealthState::redundant);
}

TEST_F(Operations, ReplacedMachineIsRefusedWhenItReturns) {
  Client& client = open_client(0);
  for (auto [node, node_config] : {std::pair(&get_monitor(0), &config.monitors[0]),
                                   std::pair(&get_target(0), &config.targets[0])}) {
    node->process->kill_process();
    simulator.run_for(2s);
    const std::string old_address = std::exchange(node_config->address, node->get_name() + ":7001");
    ASSERT_TRUE(apply_changes());

    // Its disk and its marker are intact.
    const std::string new_address = std::exchange(node_config->address, old_address);
    cluster.start_node(*node);
    simulator.run_for(2s);
    save_blocks(client, 0);
    node_config->address = new_address;
    const ClusterStatus status = fetch_status();
    EXPECT_EQ(status.warnings.size(), 1);
    EXPECT_EQ(assess_health(status).details.at(0).find(node->get_name() + " is down"), 0);

    node->process->kill_process();
    cluster.start_node(*node);
    wait_until_healthy();
  }
}

TEST(MonitorReplacement, NodesThatMissedEveryMoveFindTheMonitors) {
  for (const size_t absent : {0, 2, 4}) {
    SimulatedCluster cluster(1, make_cluster_config(5, 2, 2));
    Simulator& simulator = cluster.get_simulator();
    ClusterConfig& config = simulator.get_cluster_config();
    ASSERT_TRUE(simulator.run_task(cluster.wait_until_healthy(30s)));
    for (const ClusterNode* node :
         {&cluster.get_node(Role::monitor, absent), &cluster.get_node(Role::target, 0),
          &cluster.get_node(Role::host, 0)}) {
      cluster.get_network().isolate_machine(node->machine);
    }
    for (ClusterNode* monitor : cluster.get_nodes(Role::monitor)) {
      if (monitor->index != absent) {
        monitor->process->kill_process();
        simulator.run_for(1s);
        config.monitors[monitor->index].address += "0";
        ASSERT_TRUE(
            simulator.run_task(apply_config(cluster.get_controller_loop(), config,
                                            DesiredConfig::make_from_config(config), false, 5s)));
        cluster.start_node(*monitor);
        simulator.run_for(2s);
      }
    }
    cluster.get_network().heal_all_links();
    const Status health = simulator.run_task(cluster.wait_until_healthy(30s));
    EXPECT_TRUE(health) << health.error().message;
  }
}

TEST(MonitorReplacement, MonitorThatMissedTheChangeFollowsTheMovedLeader) {
  for (const auto& [moved, absent] : {std::pair<size_t, size_t>(0, 4), {4, 0}}) {
    size_t moved_leader_count = 0;
    for (uint64_t seed = 1; moved_leader_count == 0; ++seed) {
      ASSERT_LT(seed, 100);
      SimulatedCluster cluster(seed, make_cluster_config(5, 2, 0));
      Simulator& simulator = cluster.get_simulator();
      ClusterConfig& config = simulator.get_cluster_config();
      ASSERT_TRUE(simulator.run_task(cluster.wait_until_healthy(30s)));
      cluster.get_node(Role::monitor, absent).process->kill_process();
      cluster.get_node(Role::monitor, moved).process->kill_process();
      simulator.run_for(1s);
      config.monitors[moved].address += "0";
      ASSERT_TRUE(
          simulator.run_task(apply_config(cluster.get_controller_loop(), config,
                                          DesiredConfig::make_from_config(config), false, 5s)));
      cluster.start_node(cluster.get_node(Role::monitor, moved));
      simulator.run_for(2s);

      // The restart causes an election.
      for (size_t index = 0; index < 5; ++index) {
        cluster.get_node(Role::monitor, index).process->kill_process();
        if (index != absent) {
          cluster.start_node(cluster.get_node(Role::monitor, index));
        }
      }
      simulator.run_for(1s);
      const ClusterStatus status = simulator.run_task(cluster.fetch_status()).value();
      moved_leader_count += status.monitors[moved].state == MonitorState::leader ? 1 : 0;
      cluster.start_node(cluster.get_node(Role::monitor, absent));
      const Status health = simulator.run_task(cluster.wait_until_healthy(30s));
      ASSERT_TRUE(health) << health.error().message;
      // The monitor counts as a follower from its first message, which precedes its first view.
      // The leader announces its address once a second, and each connection tries a random one of
      // the two addresses.
      simulator.run_for(2s);
      const ClusterStatus last = simulator.run_task(cluster.fetch_status()).value();
      EXPECT_GE(last.monitors[absent].view_version, last.view.monitors[moved].address_version);
    }
  }
}

TEST_F(Operations, ResyncProgressPredictsItsEnd) {
  Client& client = open_client(0);
  get_target(1).machine.cut_power();
  for (uint64_t extent = 0; extent < 32; ++extent) {
    save_blocks(client, extent * 256, 256);
  }
  network.get_link(get_target(0).machine, get_target(1).machine).conditions.bytes_per_second =
      8 * mebibyte;
  cluster.start_node(get_target(1));
  simulator.run_for(1500ms);
  const std::optional<ResyncProgress> progress = get_resync_progress(fetch_status().targets[1]);
  ASSERT_TRUE(progress && progress->remaining_time);
  const Duration start = simulator.get_time();
  while (get_resync_progress(fetch_status().targets[1])) {
    simulator.run_for(50ms);
  }
  const Duration actual = simulator.get_time() - start;
  EXPECT_GT(*progress->remaining_time, actual / 2);
  EXPECT_LT(*progress->remaining_time, actual * 2);
}

}  // namespace
}  // namespace fencevol
