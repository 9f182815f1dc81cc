// The connection that a host's heartbeats of all pairs share.
#include "simulation/tests/pair_scenario.h"

namespace fencevol {
namespace {

class PairHeartbeats : public PairScenario {
 protected:
  void SetUp() override {
    PairScenario::SetUp();
    for (size_t pair = 0; pair < pair_count; ++pair) {
      simulator.run_task(cluster.get_pair(pair).create_disk(0, mebibyte, 10s));
      clients.push_back(&cluster.get_pair(pair).start_client(0, 0));
      ASSERT_EQ(simulator.run_task(clients.back()->open_disk()), Outcome::success);
    }
    simulator.run_for(5s);
  }

  // A write needs the lease of its pair.
  Duration time_saved_writes() {
    const Duration start_time = simulator.get_time();
    for (Client* client : clients) {
      EXPECT_EQ(simulator.run_task(client->execute_request(OperationKind::write,
                                                           CellRange::make_blocks(0, 1), true)),
                Outcome::success);
    }
    return simulator.get_time() - start_time;
  }

  SimulatedMachine& get_machine(Role role, size_t index) {
    return cluster.get_node(role, index).machine;
  }

  SimulatedNetwork& network = simulator.get_network();
  std::vector<Client*> clients;
  size_t batch_count = 0;
};

TEST_F(PairHeartbeats, HostSendsOneBatchToAMonitorInEachInterval) {
  network.add_output_observer([this](const OutputBatch& batch) {
    if (&batch.source == &get_machine(Role::host, 0) &&
        &batch.destination == &get_machine(Role::monitor, 0)) {
      ++batch_count;
    }
  });
  simulator.run_for(10s);
  EXPECT_GE(batch_count, 90U);
  EXPECT_LE(batch_count, 110U);
}

TEST_F(PairHeartbeats, LeasesOutlastResets) {
  for (int round = 0; round < 10; ++round) {
    for (size_t monitor = 0; monitor < 3; ++monitor) {
      network.reset_connections(get_machine(Role::host, 0), get_machine(Role::monitor, monitor));
    }
    simulator.run_for(700ms);
    EXPECT_LT(time_saved_writes(), 100ms);
  }
}

TEST_F(PairHeartbeats, LeasesReturnBeforeTcpRetransmits) {
  network.get_options().max_retransmission_delay = 5s;
  for (const Duration outage : {400ms, 1100ms, 3000ms}) {
    for (size_t monitor = 0; monitor < 3; ++monitor) {
      network.cut_both_links(get_machine(Role::host, 0), get_machine(Role::monitor, monitor));
    }
    simulator.run_for(outage);
    network.heal_all_links();
    for (int round = 0; round < 50; ++round) {
      EXPECT_LT(time_saved_writes(), 300ms) << outage / 1ms << " ms, round " << round;
      simulator.run_for(100ms);
    }
  }
}

}  // namespace
}  // namespace fencevol
