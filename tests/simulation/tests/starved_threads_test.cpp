// A node lacks processor time: its threads run late, and then not at all for longer than a timeout.
#include "base/counters.h"
#include "simulation/tests/scenario.h"

namespace fencevol {
namespace {

class StarvedThreads : public Scenario {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    holder = &open_client(0);
    waiter = &open_client(1);
    save_blocks(*holder, 0);
    simulator.run_for(2s);
    shards = get_view().shards;
  }

  const View& get_view() { return cluster.get_observer().get_view(); }

  void pause_node(ClusterNode& node, Duration duration) {
    node.process->pause_process();
    simulator.run_for(duration);
    node.process->resume_process();
    simulator.run_for(5ms);
  }

  void delay_node(ClusterNode& node) {
    for (int round = 0; round < 5; ++round) {
      pause_node(node, 250ms);
    }
  }

  PendingRequest read_held_block() {
    return send_request(*waiter, OperationKind::read, CellRange::make_blocks(0));
  }

  void expect_no_exclusion() {
    simulator.run_for(2s);
    for (size_t index = 0; index < shards.size(); ++index) {
      EXPECT_EQ(get_view().shards[index].revision, shards[index].revision) << "shard " << index;
    }
  }

  // Target 0 has just failed.
  void expect_exclusion_within(Duration duration) {
    simulator.run_for(duration);
    for (const ShardEntry& entry : get_view().shards) {
      EXPECT_EQ(entry.in_sync, std::vector{TargetId{1}});
    }
  }

  Client* holder = nullptr;
  Client* waiter = nullptr;
  std::vector<ShardEntry> shards;
};

TEST_F(StarvedThreads, OfATargetExcludeNobody) {
  delay_node(get_target(0));
  pause_node(get_target(0), 2s);
  expect_no_exclusion();
}

TEST_F(StarvedThreads, OfATargetAreNoSlowLink) {
  for (int round = 0; round < 10; ++round) {
    delay_node(get_target(0));
  }
  expect_no_exclusion();
}

TEST_F(StarvedThreads, ThatNeverRecoverGetTheirTargetExcluded) {
  for (const Duration end = simulator.get_time() + 60s; simulator.get_time() < end;) {
    delay_node(get_target(0));
  }
  EXPECT_EQ(get_view().get_target(TargetId{0}).slow_part, SlowPart::link);
  expect_exclusion_within({});
  simulator.run_for(40s);
  EXPECT_TRUE(get_view().is_fully_in_sync(TargetId{0}));
}

TEST_F(StarvedThreads, OfBothTargetsExcludeNobody) {
  for (const Duration end = simulator.get_time() + 60s; simulator.get_time() < end;) {
    get_target(1).process->pause_process();
    simulator.run_for(100ms);
    get_target(1).process->resume_process();
    delay_node(get_target(0));
  }
  expect_no_exclusion();
}

TEST_F(StarvedThreads, WithSinglePausesExcludeNobody) {
  for (int round = 0; round < 20; ++round) {
    pause_node(get_target(0), 250ms);
    simulator.run_for(3s);
  }
  expect_no_exclusion();
}

TEST_F(StarvedThreads, OfOneHostFenceNobody) {
  delay_node(get_host(0));
  const PendingRequest read = read_held_block();
  pause_node(get_host(0), 2s);
  EXPECT_EQ(wait_for_answer(read), Outcome::success);
  EXPECT_EQ(count_fences(), 0);
}

TEST_F(StarvedThreads, OfTheLeaderCauseNoElection) {
  const ClusterStatus status = fetch_status();
  const auto leader =
      std::ranges::find(status.monitors, MonitorState::leader, &MonitorStatus::state);
  ClusterNode& node = get_monitor(leader - status.monitors.begin());
  const uint64_t initial_count = named_counter<"membership.campaign">;
  delay_node(node);
  pause_node(node, 1500ms);
  simulator.run_for(2s);
  EXPECT_EQ(named_counter<"membership.campaign">, initial_count);
}

TEST_F(StarvedThreads, DelayTheExclusionOfAFailedTargetByAtMostTheStallTimeout) {
  for (Duration duration = 250ms; duration <= 2s; duration += 250ms) {
    pause_node(get_target(0), duration);
    pause_node(get_target(0), duration);
  }
  get_target(0).machine.cut_power();
  expect_exclusion_within(Settings{}.stall_timeout + 500ms);
  cluster.start_node(get_target(0));
}

TEST_F(StarvedThreads, DoNotDelayTheExclusionOfAKilledTarget) {
  delay_node(get_target(0));
  simulator.run_for(200ms);
  get_target(0).process->kill_process();
  expect_exclusion_within(100ms);
  cluster.start_node(get_target(0));
}

// The monitors receive the end of each connection that has timed out, but no new connection.
TEST_F(StarvedThreads, ATargetThatReplacesItsConnectionsHasNotExited) {
  const uint64_t initial_count = named_counter<"membership.excluded_disconnected">;
  network.cut_link(get_target(0).machine, get_target(1).machine);
  for (const ClusterNode* monitor : cluster.get_nodes(Role::monitor)) {
    network.cut_link(monitor->machine, get_target(0).machine);
  }
  simulator.run_for(3s);
  EXPECT_EQ(named_counter<"membership.excluded_disconnected">, initial_count);
  network.heal_all_links();
}

TEST_F(StarvedThreads, ThatHaveRecoveredDelayNoExclusion) {
  delay_node(get_target(0));
  simulator.run_for(2s);
  get_target(0).machine.cut_power();
  expect_exclusion_within(800ms);
  cluster.start_node(get_target(0));
}

TEST_F(StarvedThreads, AreNotInferredFromOnePause) {
  pause_node(get_target(0), 500ms);
  simulator.run_for(100ms);
  get_target(0).machine.cut_power();
  expect_exclusion_within(800ms);
  cluster.start_node(get_target(0));
}

}  // namespace
}  // namespace fencevol
