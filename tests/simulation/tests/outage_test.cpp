// Outages that delay I/O, after which the same clients continue and no host has been fenced.
#include "simulation/tests/scenario.h"

namespace fencevol {
namespace {

class Outage : public Scenario {
 protected:
  // Expects that a cached read and a saved write wait from `begin_outage` until `end_outage`.
  void expect_delay(Callback<> begin_outage, Duration duration, Callback<> end_outage,
                    bool blocks_cached_reads = true) {
    Client& client = open_client(0);
    Client& other_client = open_client(1);
    const CellValue dirty_value = write_blocks(client, 0);
    simulator.run_for(2s);
    begin_outage();
    simulator.run_for(2s);
    const std::array requests{
        send_request(client, OperationKind::write, CellRange::make_blocks(1), true),
        send_request(other_client, OperationKind::read, CellRange::make_blocks(0))};
    const PendingRequest cached_read =
        send_request(client, OperationKind::read, CellRange::make_blocks(0));
    simulator.run_for(duration - 2s);
    EXPECT_FALSE(*requests[0] || *requests[1]);
    EXPECT_FALSE(blocks_cached_reads && *cached_read);
    end_outage();
    for (const PendingRequest& request : {requests[0], requests[1], cached_read}) {
      EXPECT_EQ(wait_for_answer(request), Outcome::success);
    }
    EXPECT_EQ(read_block(other_client, 0), dirty_value);
    simulator.run_for(20s);
  }

  void lose_monitor_majority(Duration duration) {
    expect_delay(
        [&] {
          get_monitor(0).machine.cut_power();
          get_monitor(1).machine.cut_power();
        },
        duration,
        [&] {
          EXPECT_FALSE(fetch_status().has_quorum);
          cluster.start_node(get_monitor(0));
          cluster.start_node(get_monitor(1));
        });
  }

  void set_target_disks(const DiskConditions& conditions) {
    for (const ClusterNode* target : cluster.get_nodes(Role::target)) {
      target->machine.get_disk().set_conditions(conditions);
    }
  }
};

TEST_F(Outage, MonitorMajorityLostFor5Seconds) {
  lose_monitor_majority(5s);
}

TEST_F(Outage, MonitorMajorityLostFor60Seconds) {
  lose_monitor_majority(60s);
}

TEST_F(Outage, AllHostsCutOffFor5Seconds) {
  expect_delay(
      [&] {
        for (const ClusterNode* host : cluster.get_nodes(Role::host)) {
          network.isolate_machine(host->machine);
        }
      },
      5s, [&] { network.heal_all_links(); });
}

TEST_F(Outage, BothTargetsStalledFor60Seconds) {
  expect_delay([&] { set_target_disks({.is_stalled = true}); }, 60s, [&] { set_target_disks({}); },
               false);
}

TEST_F(Outage, LossOfAnyOneMonitorPausesNoRequest) {
  Client& client = open_client(0);
  save_blocks(client, 0);
  for (ClusterNode* monitor : cluster.get_nodes(Role::monitor)) {
    monitor->process->kill_process();
    for (int count = 0; count < 100; ++count) {
      const Duration start_time = simulator.get_time();
      save_blocks(client, 0);
      EXPECT_LT(simulator.get_time() - start_time, 20ms);
      simulator.run_for(30ms);
    }
    cluster.start_node(*monitor);
    wait_until_healthy();
    simulator.run_for(2s);
  }
}

TEST_F(Outage, MinorityWithATargetAndAHostServesNothing) {
  Client& minority_client = open_client(0);
  Client& majority_client = open_client(1);
  save_blocks(minority_client, 0);
  simulator.run_for(2s);
  allow_fence(0);
  for (const ClusterNode& inside : cluster.get_all_nodes()) {
    for (const ClusterNode& outside : cluster.get_all_nodes()) {
      if (inside.index == 0 && outside.index != 0) {
        network.cut_both_links(inside.machine, outside.machine);
      }
    }
  }
  const CellValue value = save_blocks(majority_client, 0);
  const PendingRequest minority_read =
      send_request(minority_client, OperationKind::read, CellRange::make_blocks(0));
  simulator.run_for(10s);
  EXPECT_FALSE(*minority_read);
  network.heal_all_links();
  EXPECT_EQ(wait_for_answer(minority_read), Outcome::failure);
  EXPECT_EQ(read_block(open_client(0), 0), value);
}

}  // namespace
}  // namespace fencevol
