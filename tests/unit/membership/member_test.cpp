// Hosts and targets against real monitors. Durations are simulated time.
#include "monitor/policy/reconfiguration.h"
#include "unit/membership/test_cluster.h"

namespace fencevol {
namespace {

class MemberTest : public testing::Test, protected TestCluster {
 protected:
  void SetUp() override {
    start_cluster();
    simulator.run_for(3s);
  }

  void expect_nobody_fenced() {
    ASSERT_TRUE(wait_until([this] { return is_healthy(); }));
    simulator.run_for(20s);
    for (const HostEntry& host : get_view().hosts) {
      EXPECT_EQ(host.state, HostState::active) << host.name;
      EXPECT_EQ(host.epoch, HostEpoch{1}) << host.name;
    }
  }

  bool wait_for_epoch(const std::string& name, uint64_t epoch, Duration timeout) {
    return wait_until([&] { return get_entry(name).epoch == HostEpoch{epoch}; }, timeout);
  }

  bool is_only_replica(TargetId target) const {
    return std::ranges::all_of(get_view().shards, [target](const ShardEntry& shard) {
      return shard.primary == target && shard.in_sync == std::vector{target};
    });
  }

  void report_lost_peer(const std::string& name) {
    get_target(name).is_peer_lost = true;
    get_target(name).send_reports();
  }
};

TEST_F(MemberTest, LosingTheLeaderInterruptsNoLease) {
  const std::string leader = find_leader();
  get_machine(leader).cut_power();
  simulator.run_for(5s);
  EXPECT_GT(get_host("host-0").get_lease_held_duration(), 7s);
  EXPECT_NE(find_leader(), "");
}

TEST_F(MemberTest, StalledMonitorDisksInterruptNoLease) {
  for (const NodeConfig& monitor : config.monitors) {
    get_machine(monitor.name).get_disk().set_conditions({.is_stalled = true});
  }
  find_monitor(find_leader())->request_fence(*get_host("host-1").identity);
  simulator.run_for(10s);
  EXPECT_GT(get_host("host-0").get_lease_held_duration(), 12s);
}

TEST_F(MemberTest, LeaderWithStalledDiskIsReplaced) {
  get_machine(find_leader()).get_disk().set_conditions({.is_stalled = true});
  get_process("host-1").kill_process();
  start_node("host-1");
  EXPECT_TRUE(wait_for_epoch("host-1", 2, 3s));
}

TEST_F(MemberTest, LeaderWhoseDiskCompletesEachWriteInTimeStays) {
  const Consensus& leader = find_monitor(find_leader())->get_consensus();
  const uint64_t term = leader.get_term();
  for (const NodeConfig& monitor : config.monitors) {
    get_machine(monitor.name).get_disk().set_conditions({350ms, 351ms});
  }
  get_process("host-1").kill_process();
  start_node("host-1");
  ASSERT_TRUE(wait_for_epoch("host-1", 2, 20s));
  EXPECT_EQ(leader.get_term(), term);
}

TEST_F(MemberTest, AwaitedSilentHostIsFencedAfterFenceTimeout) {
  set_awaited_host("host-1");
  get_process("host-1").pause_process();
  simulator.run_for(1350ms);
  EXPECT_EQ(get_entry("host-1").state, HostState::active);
  ASSERT_TRUE(wait_for_epoch("host-1", 2, 300ms));

  get_process("host-1").resume_process();
  EXPECT_FALSE(get_host("host-1").has_lease());
  ASSERT_TRUE(wait_until([this] { return get_host("host-1").has_lease(); }));
  EXPECT_EQ(get_host("host-1").identity->epoch, HostEpoch{2});
  EXPECT_EQ(get_host("host-1").fence_count, 1U);
}

TEST_F(MemberTest, IdleSilentHostIsFencedAfterIdleFenceTimeout) {
  get_machine("host-1").cut_power();
  simulator.run_for(Settings{}.idle_fence_timeout - 1s);
  EXPECT_EQ(get_entry("host-1").state, HostState::active);
  EXPECT_TRUE(wait_for_epoch("host-1", 2, 2s));
}

TEST_F(MemberTest, HostThatWakesAfterALongPauseIsFencedOnce) {
  get_process("host-1").pause_process();
  simulator.run_for(2 * Settings{}.idle_fence_timeout);
  get_process("host-1").resume_process();
  simulator.run_for(5s);
  EXPECT_TRUE(get_host("host-1").has_lease());
  EXPECT_EQ(get_entry("host-1").epoch, HostEpoch{2});
}

TEST_F(MemberTest, HostThatReachesOnlyTheLeaderDoesNotRejoin) {
  for (const NodeConfig& monitor : config.monitors) {
    if (monitor.name != find_leader()) {
      simulator.get_network().cut_both_links(get_machine(monitor.name), get_machine("host-1"));
    }
  }
  simulator.run_for(Settings{}.idle_fence_timeout + 45s);
  EXPECT_EQ(get_entry("host-1").state, HostState::fenced);
  EXPECT_EQ(get_entry("host-1").epoch, HostEpoch{2});
}

TEST_F(MemberTest, FencingOfAnIsolatedHostWaitsForItsLease) {
  simulator.get_network().isolate_machine(get_machine("host-1"));
  find_monitor(find_leader())->request_fence(*get_host("host-1").identity);
  simulator.run_for(800ms);
  EXPECT_EQ(get_entry("host-1").state, HostState::fencing);
  EXPECT_TRUE(get_host("host-1").has_lease());
  EXPECT_TRUE(wait_for_epoch("host-1", 2, 500ms));
}

TEST_F(MemberTest, ConfirmationEndsFencingAtOnce) {
  find_monitor(find_leader())->request_fence(*get_host("host-1").identity);
  EXPECT_TRUE(wait_for_epoch("host-1", 2, 20ms));
}

TEST_F(MemberTest, RestartedHostJoinsAfterItsPredecessorIsFenced) {
  get_process("host-1").kill_process();
  start_node("host-1");
  ASSERT_TRUE(wait_until([this] { return get_host("host-1").has_lease(); }, 1300ms));
  EXPECT_EQ(get_host("host-1").identity->epoch, HostEpoch{2});
}

TEST_F(MemberTest, SecondProcessWithTheSameNameWaits) {
  StubHost& first = get_host("host-1");
  SimulatedProcess& first_process = get_process("host-1");
  start_node("host-1");
  simulator.run_for(30s);
  EXPECT_TRUE(first.has_lease());
  EXPECT_EQ(get_entry("host-1").epoch, HostEpoch{1});

  first_process.pause_process();
  ASSERT_TRUE(wait_until([this] { return get_host("host-1").has_lease(); }));
  first_process.resume_process();
  simulator.run_for(30s);
  EXPECT_FALSE(first.has_lease());
  EXPECT_EQ(get_entry("host-1").epoch, HostEpoch{2});
}

TEST_F(MemberTest, CleanLeaveStopsTheHostWithoutRejoining) {
  std::optional<Status> status;
  get_host("host-1").get_member().leave([&status](Status result) { status = std::move(result); });
  EXPECT_FALSE(get_host("host-1").has_lease());
  ASSERT_TRUE(wait_until([&status] { return status.has_value(); }, 20ms));
  EXPECT_TRUE(*status);
  simulator.run_for(5s);
  EXPECT_EQ(get_entry("host-1").state, HostState::stopped);
  EXPECT_EQ(get_host("host-1").fence_count, 0U);
}

// The process leaves later in each attempt, from before its request until after its epoch's start.
TEST_F(MemberTest, LeaveDuringAJoinStopsTheHost) {
  const auto stop_host = [this] {
    bool has_left = false;
    HostMember& member = get_host("host-1").get_member();
    member.stop_joining();
    member.leave([&has_left](const Status& status) { has_left = status.has_value(); });
    ASSERT_TRUE(simulator.run_until([&has_left] { return has_left; }));
    get_process("host-1").kill_process();
    simulator.run_for(1s);
  };
  stop_host();
  bool has_started_epoch = false;
  for (Duration delay{}; !has_started_epoch; delay += 100us) {
    ASSERT_LT(delay, 1s);
    start_node("host-1");
    simulator.run_for(delay);
    has_started_epoch = get_host("host-1").identity.has_value();
    stop_host();
    ASSERT_EQ(get_entry("host-1").state, HostState::stopped) << delay / 1us << " us";
  }
}

// The last heartbeat that the next leader has of the host is from the time of its crash drain.
TEST_F(MemberTest, HeartbeatFromBeforeADeferredJoinIsNoRequestToLeave) {
  for (const NodeConfig& next_leader : config.monitors) {
    get_process("host-1").kill_process();
    start_node("host-1", {.is_join_deferred = true});
    simulator.run_for(1s);
    StubHost& host = get_host("host-1");
    ASSERT_FALSE(host.identity);
    SimulatedNetwork& network = simulator.get_network();
    network.cut_link(get_machine("host-1"), get_machine(next_leader.name));
    host.get_member().start_joining();
    ASSERT_TRUE(wait_until([&] { return host.has_lease(); }));
    const HostEpoch epoch = host.identity->epoch;
    find_monitor(next_leader.name)->start_election();
    simulator.run_for(1s);
    EXPECT_EQ(get_entry("host-1").epoch, epoch) << next_leader.name;
    network.heal_all_links();
  }
}

TEST_F(MemberTest, HostThatResumesIsNoLongerRemoved) {
  get_process("host-1").pause_process();
  simulator.run_for(2s);
  DesiredConfig desired = DesiredConfig::make_from_config(config);
  std::erase(desired.host_names, "host-1");
  ASSERT_TRUE(wait_until([this] { return !find_leader().empty(); }));
  Monitor& leader = *find_monitor(find_leader());
  leader.propose_decision(
      decide_reconfiguration(leader.get_view(), leader.collect_current_evidence(),
                             std::vector<bool>(config.monitors.size()), desired, false)
          .value());
  simulator.run_for(1s);
  ASSERT_TRUE(get_entry("host-1").is_removed);
  get_process("host-1").resume_process();
  EXPECT_TRUE(wait_until([this] { return !get_entry("host-1").is_removed; }));
  EXPECT_EQ(get_host("host-1").fence_count, 0U);
}

TEST_F(MemberTest, LeaveAfterFencingIsStale) {
  set_awaited_host("host-1");
  simulator.get_network().isolate_machine(get_machine("host-1"));
  std::optional<Status> status;
  get_host("host-1").get_member().leave([&status](Status result) { status = std::move(result); });
  ASSERT_TRUE(wait_for_epoch("host-1", 2, 5s));
  simulator.get_network().heal_all_links();
  ASSERT_TRUE(wait_until([&status] { return status.has_value(); }));
  ASSERT_FALSE(*status);
  EXPECT_EQ(status->error().code, ErrorCode::stale);
}

TEST_F(MemberTest, StuckMainLoopStopsHeartbeats) {
  set_awaited_host("host-1");
  get_process("host-1").get_main_loop().pause_loop();
  EXPECT_TRUE(wait_for_epoch("host-1", 2, 3s));
}

TEST_F(MemberTest, ShortPausesFenceNobodyAndFailNothingOver) {
  set_awaited_host("host-1");
  for (const std::string& name : list_node_names()) {
    get_process(name).pause_process();
    simulator.run_for(500ms);
    get_process(name).resume_process();
    simulator.run_for(1130ms);
  }
  EXPECT_GT(get_host("host-1").get_lease_held_duration(), 10s);
  expect_nobody_fenced();
  for (const ShardEntry& shard : get_view().shards) {
    EXPECT_EQ(shard.in_sync.size(), 2U);
  }
}

TEST_F(MemberTest, LostQuorumFencesNobody) {
  set_awaited_host("host-1");
  get_process("monitor-0").pause_process();
  get_process("monitor-1").pause_process();
  simulator.run_for(60s);
  EXPECT_FALSE(get_host("host-0").has_lease());
  get_process("monitor-0").resume_process();
  get_process("monitor-1").resume_process();
  expect_nobody_fenced();
}

TEST_F(MemberTest, FirstHostBackFromAnOutageFencesNobody) {
  set_awaited_host("host-1");
  for (const NodeConfig& host : config.hosts) {
    get_process(host.name).pause_process();
  }
  simulator.run_for(60s);
  for (const NodeConfig& host : config.hosts) {
    get_process(host.name).resume_process();
    simulator.run_for(1200ms);
  }
  expect_nobody_fenced();
}

TEST_F(MemberTest, HeartbeatThatAnOutageDelayedProvesNoLease) {
  set_awaited_host("host-1");
  for (const NodeConfig& host : config.hosts) {
    simulator.get_network().isolate_machine(get_machine(host.name));
  }
  simulator.run_for(150ms);
  get_process("host-0").pause_process();  // Its last heartbeat stays in the network.
  get_process("host-1").pause_process();
  simulator.run_for(6s);
  simulator.get_network().heal_all_links();
  simulator.run_for(500ms);
  get_process("host-0").resume_process();
  get_process("host-1").resume_process();
  expect_nobody_fenced();
}

TEST_F(MemberTest, OutageOfBothTargetsFencesNobody) {
  set_awaited_host("host-1");
  for (const char* name : {"target-0", "target-1", "host-1"}) {
    get_process(name).pause_process();
  }
  simulator.run_for(60s);
  get_process("target-0").resume_process();
  get_process("target-1").resume_process();
  simulator.run_for(1s);
  get_process("host-1").resume_process();
  expect_nobody_fenced();
}

// The leader's proposal stays uncommitted, and every lease is still renewed.
class UncommittedProposalTest : public MemberTest {
 protected:
  void SetUp() override {
    MemberTest::SetUp();
    leader_ = find_leader();
    set_follower_disks({.is_stalled = true});
    get_host("host-2").get_member().leave([](const Status&) {});
    ASSERT_TRUE(wait_until([this] { return find_leader().empty(); }));
  }

  void commit_proposal() {
    set_follower_disks({});
    ASSERT_TRUE(wait_until([this] { return find_leader() == leader_; }, 100ms));
  }

  void set_follower_disks(const DiskConditions& conditions) {
    for (const NodeConfig& monitor : config.monitors) {
      if (monitor.name != leader_) {
        get_machine(monitor.name).get_disk().set_conditions(conditions);
      }
    }
  }

  void report_unresponsive_host(Duration commit_stall) {
    StubTarget& target = get_target("target-0");
    target.unresponsive_hosts = {*get_host("host-1").identity};
    target.commit_stall = commit_stall;
    target.send_reports();
  }

 private:
  std::string leader_;
};

TEST_F(UncommittedProposalTest, OutageExemptsAnUnresponsiveHost) {
  report_unresponsive_host(1s);
  simulator.run_for(5s);
  report_unresponsive_host(0s);
  simulator.run_for(200ms);
  commit_proposal();
  EXPECT_FALSE(wait_for_epoch("host-1", 2, 1s));
  EXPECT_TRUE(wait_for_epoch("host-1", 2, 1s));
}

TEST_F(UncommittedProposalTest, OutageRestartsTheSilenceTimer) {
  set_awaited_host("host-1");
  get_process("target-1").pause_process();
  get_process("host-1").pause_process();
  simulator.run_for(5s);
  get_process("target-1").resume_process();
  simulator.run_for(200ms);
  commit_proposal();
  EXPECT_FALSE(wait_for_epoch("host-1", 2, 1s));
  EXPECT_TRUE(wait_for_epoch("host-1", 2, 1s));
}

// Otherwise slow monitor disks would keep such a host for ever.
TEST_F(UncommittedProposalTest, DoesNotItselfExemptAnUnresponsiveHost) {
  report_unresponsive_host(0s);
  simulator.run_for(5s);
  commit_proposal();
  EXPECT_TRUE(wait_for_epoch("host-1", 2, 500ms));
}

TEST_F(MemberTest, HostThatOnlyTheLeaderCannotHearJoinsAndIsNotFenced) {
  set_awaited_host("host-1");
  simulator.get_network().cut_both_links(get_machine(find_leader()), get_machine("host-1"));
  expect_nobody_fenced();
  get_process("host-1").kill_process();
  start_node("host-1");
  EXPECT_TRUE(wait_until([this] { return get_host("host-1").has_lease(); }, 3s));
}

TEST_F(MemberTest, KilledTargetIsExcludedAtOnce) {
  get_process("target-0").kill_process();
  report_lost_peer("target-1");
  EXPECT_TRUE(wait_until([this] { return is_only_replica(TargetId{1}); }, 20ms));
}

TEST_F(MemberTest, SilentPrimaryIsReplacedWithoutARequest) {
  get_machine("target-0").cut_power();
  EXPECT_TRUE(wait_until([this] { return get_view().shards[0].primary == TargetId{1}; }, 850ms));
}

TEST_F(MemberTest, TargetsThatLoseEachOtherEndWithOneReplica) {
  report_lost_peer("target-1");
  simulator.run_for(100ms);
  report_lost_peer("target-0");
  EXPECT_TRUE(wait_until([this] { return is_only_replica(TargetId{0}); }, 20ms));
}

TEST(MemberConfigurationTest, LongerLeaseTimeoutOfAHostIsNotGranted) {
  TestCluster cluster;
  cluster.config.hosts[1].settings.lease_timeout = 60s;
  cluster.start_cluster();
  cluster.simulator.get_network().isolate_machine(cluster.get_machine("host-1"));
  cluster.simulator.run_for(1010ms);
  EXPECT_FALSE(cluster.get_host("host-1").has_lease());
}

TEST(MemberConfigurationTest, MonitorsRestartedWithAShorterLeaseTimeoutWaitForTheOldOne) {
  TestCluster cluster;
  const auto set_lease_timeout = [](std::vector<NodeConfig>& nodes, Duration lease_timeout) {
    for (NodeConfig& node : nodes) {
      node.settings.lease_timeout = lease_timeout;
    }
  };
  set_lease_timeout(cluster.config.monitors, 8s);
  set_lease_timeout(cluster.config.hosts, 8s);
  cluster.start_cluster();
  cluster.simulator.get_network().isolate_machine(cluster.get_machine("host-1"));
  set_lease_timeout(cluster.config.monitors, 1s);
  for (const NodeConfig& monitor : cluster.config.monitors) {
    cluster.get_process(monitor.name).kill_process();
    cluster.start_node(monitor.name);
  }
  ASSERT_TRUE(cluster.wait_until([&] { return !cluster.find_leader().empty(); }));
  cluster.find_monitor(cluster.find_leader())->request_fence(*cluster.get_host("host-1").identity);
  ASSERT_TRUE(
      cluster.wait_until([&] { return cluster.get_entry("host-1").state == HostState::fenced; }));
  EXPECT_FALSE(cluster.get_host("host-1").has_lease());
}

TEST(MemberConfigurationTest, HostOfAnotherClusterIsRejected) {
  TestCluster cluster;
  cluster.start_cluster();
  ClusterConfig foreign = cluster.config;
  foreign.cluster_id = get_next(foreign.cluster_id);
  const NodeConfig node = make_node_config("host-foreign");
  SimulatedProcess& process = cluster.simulator.start_process(node.name);
  const NodeContext own = process.get_context();
  process.adopt_object(create_host_member({own.runtime, own.loop, foreign, node, own.events},
                                          cluster.get_host("host-0")));
  cluster.simulator.run_for(5s);
  EXPECT_EQ(cluster.get_view().hosts.size(), cluster.config.hosts.size());
  process.kill_process();
}

// Returns the bytes that host-0 and monitor-0 exchange in one second with a view change.
uint64_t measure_heartbeat_bytes(size_t host_count) {
  TestCluster cluster(3, host_count);
  cluster.start_cluster();
  EXPECT_LT(cluster.simulator.get_time(), 1s);
  cluster.simulator.run_for(1s);
  const auto count_bytes = [&cluster] {
    SimulatedNetwork& network = cluster.simulator.get_network();
    SimulatedMachine& host = cluster.get_machine("host-0");
    SimulatedMachine& monitor = cluster.get_machine("monitor-0");
    return network.get_link(host, monitor).sent_bytes + network.get_link(monitor, host).sent_bytes;
  };
  const uint64_t start_bytes = count_bytes();
  cluster.get_host("host-1").get_member().leave([](const Status&) {});
  cluster.simulator.run_for(1s);
  return count_bytes() - start_bytes;
}

TEST(MemberScaleTest, TrafficOfAHostDoesNotDependOnTheHostCount) {
  EXPECT_LE(measure_heartbeat_bytes(1024), measure_heartbeat_bytes(4) * 11 / 10);
}

}  // namespace
}  // namespace fencevol
