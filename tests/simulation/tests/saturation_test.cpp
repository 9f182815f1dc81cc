// A saturated machine or link delays the messages of several running hosts by seconds.
#include "simulation/tests/scenario.h"

namespace fencevol {
namespace {

// The first late_host_count hosts are a minority, so that no primary counts as unreachable.
class Saturation : public Scenario {
 protected:
  static constexpr size_t late_host_count = 3;

  Saturation() : Scenario(1 * gibibyte, 8) {}

  void SetUp() override {
    Scenario::SetUp();
    for (size_t host = 0; host <= late_host_count; ++host) {
      clients.push_back(&open_client(host));
      save_blocks(*clients.back(), host * blocks_per_extent);
    }
    simulator.run_for(2s);
  }

  void cut_from_targets(size_t host) {
    for (const ClusterNode* target : cluster.get_nodes(Role::target)) {
      network.cut_both_links(get_host(host).machine, target->machine);
    }
  }

  void heal_links_to_targets(size_t host) {
    for (const ClusterNode* target : cluster.get_nodes(Role::target)) {
      network.heal_link(get_host(host).machine, target->machine);
      network.heal_link(target->machine, get_host(host).machine);
    }
  }

  void set_latency_to_targets(size_t host, Duration latency) {
    for (const ClusterNode* target : cluster.get_nodes(Role::target)) {
      network.get_link(get_host(host).machine, target->machine).conditions = {latency, latency};
      network.get_link(target->machine, get_host(host).machine).conditions = {latency, latency};
    }
  }

  // Host late_host_count then waits for a lock of `holder`.
  PendingRequest read_block_of(size_t holder) {
    return send_request(*clients[late_host_count], OperationKind::read,
                        CellRange::make_blocks(holder * blocks_per_extent));
  }

  std::vector<Client*> clients;
};

TEST_F(Saturation, HostsThatAreLateTogetherAreNotFenced) {
  for (int round = 0; round < 3; ++round) {
    for (size_t host = 0; host < late_host_count; ++host) {
      write_blocks(*clients[host], host * blocks_per_extent);
      cut_from_targets(host);
    }
    const PendingRequest read = read_block_of(round);
    simulator.run_for(6s);
    network.heal_all_links();
    EXPECT_EQ(wait_for_answer(read), Outcome::success);
    ASSERT_EQ(count_fences(), 0);
  }
}

TEST_F(Saturation, AHostOutlastsTheStallTimeoutWhileOtherLateHostsGetThrough) {
  write_blocks(*clients[0], 0);
  cut_from_targets(0);
  const PendingRequest read = read_block_of(0);
  for (int round = 0; round < 10; ++round) {
    cut_from_targets(1);
    simulator.run_for(2500ms);
    heal_links_to_targets(1);
    simulator.run_for(500ms);
  }
  network.heal_all_links();
  EXPECT_EQ(wait_for_answer(read), Outcome::success);
  EXPECT_EQ(count_fences(), 0);
}

TEST_F(Saturation, HostsThatAreCutOffTogetherAreFencedAfterTheStallTimeout) {
  cut_from_targets(0);
  cut_from_targets(1);
  const PendingRequest read = read_block_of(0);
  simulator.run_for(14s);
  EXPECT_EQ(count_fences(), 0);
  allow_fence(0);
  simulator.run_for(3s);
  EXPECT_EQ(*read, Outcome::success);
  EXPECT_EQ(count_fences(), 1);
  network.heal_all_links();
}

TEST_F(Saturation, AHostThatIsCutOffAloneIsFencedAfterTheFenceTimeout) {
  allow_fence(0);
  cut_from_targets(0);
  const PendingRequest read = read_block_of(0);
  simulator.run_for(2s);
  EXPECT_EQ(*read, Outcome::success);
  EXPECT_EQ(count_fences(), 1);
  network.heal_all_links();
}

TEST_F(Saturation, SessionsAreEstablishedAtRoundTripsOfSeconds) {
  for (const Duration latency : {400ms, 1000ms, 1500ms}) {
    set_latency_to_targets(0, latency);
    for (const ClusterNode* target : cluster.get_nodes(Role::target)) {
      network.reset_connections(get_host(0).machine, target->machine);
    }
    save_blocks(*clients[0], 0);
  }
  set_latency_to_targets(0, 100us);
  EXPECT_EQ(count_fences(), 0);
}

}  // namespace
}  // namespace fencevol
