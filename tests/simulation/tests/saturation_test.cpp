// A saturated machine or link delays the messages of several running hosts by seconds.
#include "simulation/tests/scenario.h"

namespace fencevol {
namespace {

// The first late_host_count hosts are a minority, so that no primary counts as unreachable.
class Saturation : public Scenario {
 protected:
  static constexpr size_t late_host_count = 3;

  explicit Saturation(size_t host_count = 8) : Scenario(1 * gibibyte, host_count) {}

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

  void set_latency_to_monitors(size_t host, Duration latency) {
    for (const ClusterNode* monitor : cluster.get_nodes(Role::monitor)) {
      network.get_link(get_host(host).machine, monitor->machine).conditions = {latency, latency};
    }
  }

  void isolate_hosts(std::initializer_list<size_t> hosts) {
    for (const size_t host : hosts) {
      network.isolate_machine(get_host(host).machine);
    }
  }

  void expect_no_fence_during_isolation(std::initializer_list<size_t> hosts, Duration duration) {
    isolate_hosts(hosts);
    const PendingRequest read = read_block_of(0);
    simulator.run_for(duration);
    network.heal_all_links();
    EXPECT_EQ(wait_for_answer(read), Outcome::success);
    EXPECT_EQ(count_fences(), 0);
  }

  // Host 0 has just become silent.
  void expect_fence_within(Duration duration) {
    allow_fence(0);
    const PendingRequest read = read_block_of(0);
    simulator.run_for(duration);
    EXPECT_EQ(*read, Outcome::success);
    EXPECT_EQ(count_fences(), 1);
    network.heal_all_links();
  }

  std::vector<Client*> clients;
};

// A few late hosts are less than an eighth of these.
class LargeSaturation : public Saturation {
 protected:
  LargeSaturation() : Saturation(48) {}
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

// No report of host 1 shows all of its primaries reachable at once.
TEST_F(Saturation, TheRecoveryOfOneConnectionCounts) {
  cut_from_targets(0);
  const PendingRequest read = read_block_of(0);
  for (int round = 0; round < 8; ++round) {
    cut_from_targets(1);
    simulator.run_for(3s);
    const SimulatedMachine& target = get_target(round % 2).machine;
    network.heal_link(get_host(1).machine, target);
    network.heal_link(target, get_host(1).machine);
    simulator.run_for(300ms);
  }
  network.heal_all_links();
  EXPECT_EQ(wait_for_answer(read), Outcome::success);
  EXPECT_EQ(count_fences(), 0);
}

TEST_F(Saturation, AHostWhoseLinkKeepsRecoveringIsNotFenced) {
  cut_from_targets(0);
  simulator.run_for(1200ms);
  heal_links_to_targets(0);
  simulator.run_for(300ms);
  cut_from_targets(0);
  const PendingRequest read = read_block_of(0);
  simulator.run_for(10s);
  network.heal_all_links();
  EXPECT_EQ(wait_for_answer(read), Outcome::success);
  EXPECT_EQ(count_fences(), 0);
}

TEST_F(Saturation, AHostThatHasLostHeartbeatsIsNotFencedForALackOfProgress) {
  isolate_hosts({0});
  simulator.run_for(500ms);
  network.heal_all_links();
  simulator.run_for(3s);
  cut_from_targets(0);
  const PendingRequest read = read_block_of(0);
  simulator.run_for(5s);
  network.heal_all_links();
  EXPECT_EQ(wait_for_answer(read), Outcome::success);
  EXPECT_EQ(count_fences(), 0);
}

TEST_F(Saturation, AHostThatDiesAfterItsLinkHasRecoveredIsFencedAfterTheFenceTimeout) {
  isolate_hosts({0});
  simulator.run_for(1200ms);
  network.heal_all_links();
  simulator.run_for(3s);
  isolate_hosts({0});
  expect_fence_within(2s);
}

TEST_F(Saturation, AHostWhoseLinkNoLongerRecoversIsFencedAfterTheStallTimeout) {
  cut_from_targets(0);
  simulator.run_for(1200ms);
  heal_links_to_targets(0);
  simulator.run_for(300ms);
  cut_from_targets(0);
  expect_fence_within(16s);
}

TEST_F(LargeSaturation, HostsThatBecomeSilentTogetherAreNotFenced) {
  expect_no_fence_during_isolation({0, 1, 2, 4}, 3s);
}

TEST_F(LargeSaturation, TheLastOfTheSilentHostsHasLongerOnceTheOthersReturn) {
  isolate_hosts({0, 1, 2, 4});
  simulator.run_for(3s);
  network.heal_all_links();
  expect_no_fence_during_isolation({0}, 4500ms);
}

TEST_F(LargeSaturation, HostsThatHaveLostHeartbeatsMayBeSilentForLonger) {
  isolate_hosts({0, 1});
  simulator.run_for(700ms);
  network.heal_all_links();
  simulator.run_for(2s);
  expect_no_fence_during_isolation({0}, 4s);
}

TEST_F(LargeSaturation, AHostWithLateAnswersMayBeSilentForLonger) {
  for (Duration latency = 50ms; latency <= 400ms; latency += 50ms) {
    set_latency_to_monitors(0, latency);
    simulator.run_for(500ms);
  }
  expect_no_fence_during_isolation({0}, 3s);
  set_latency_to_monitors(0, 100us);
}

// The monitors receive the end of each connection that has timed out, but no new connection.
TEST_F(LargeSaturation, AHostThatReplacesItsConnectionsHasNotExited) {
  for (const size_t host : {0, 1, 2, 4}) {
    for (const ClusterNode* monitor : cluster.get_nodes(Role::monitor)) {
      network.cut_link(monitor->machine, get_host(host).machine);
      network.get_link(get_host(host).machine, monitor->machine).refuses_connections = true;
    }
  }
  cut_from_targets(0);
  const PendingRequest read = read_block_of(0);
  simulator.run_for(3s);
  network.heal_all_links();
  for (const size_t host : {0, 1, 2, 4}) {
    for (const ClusterNode* monitor : cluster.get_nodes(Role::monitor)) {
      network.get_link(get_host(host).machine, monitor->machine).refuses_connections = false;
    }
  }
  EXPECT_EQ(wait_for_answer(read), Outcome::success);
  EXPECT_EQ(count_fences(), 0);
}

TEST_F(LargeSaturation, AHostThatDiesBesideLateHostsIsFencedAfterTheFenceTimeout) {
  isolate_hosts({4, 5, 6, 7});
  simulator.run_for(3s);
  network.heal_all_links();
  simulator.run_for(2s);
  isolate_hosts({0});
  expect_fence_within(2s);
}

TEST_F(LargeSaturation, HostsThatExitTogetherAreFencedAfterTheFenceTimeout) {
  for (const size_t host : {0, 1, 2, 4}) {
    allow_fence(host);
    get_host(host).process->kill_process();
  }
  expect_fence_within(2s);
  for (const size_t host : {0, 1, 2, 4}) {
    cluster.start_node(get_host(host));
  }
}

TEST_F(LargeSaturation, HostsThatStaySilentTogetherAreFencedWithinFourSeconds) {
  isolate_hosts({0, 1, 2, 4});
  expect_fence_within(4s);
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
