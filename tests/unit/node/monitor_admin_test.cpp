#include "monitor/monitor_admin.h"

#include "cluster/node.h"
#include "known_bugs/known_bug.h"
#include "unit/membership/test_cluster.h"

namespace fencevol {
namespace {

class MonitorAdminTest : public testing::Test, protected TestCluster {
 protected:
  void SetUp() override {
    start_monitor = [](SimulatedProcess& process) {
      process.adopt_object(start_monitor_node(process.get_context()));
    };
    start_cluster();
    simulator.run_for(2s);
  }

  ClusterStatus fetch_status() {
    return simulator.run_task(fetch_cluster_status(loop, config)).value();
  }

  void delay_operator_links(Duration latency) {
    for (const NodeConfig& monitor : config.monitors) {
      simulator.get_network()
          .get_link(simulator.get_machine("operator"), get_machine(monitor.name))
          .conditions = {.min_latency = latency, .max_latency = latency};
    }
  }

  EventLoop& loop = simulator.start_process("operator").get_main_loop();
};

TEST_F(MonitorAdminTest, StatusDescribesEveryNode) {
  get_host("host-1").get_member().set_report({.lock_count = 7});
  get_process("target-1").kill_process();
  simulator.run_for(200ms);
  const ClusterStatus status = fetch_status();
  EXPECT_TRUE(status.has_quorum);
  EXPECT_EQ(std::ranges::count(status.monitors, MonitorState::follower, &MonitorStatus::state), 2);
  const HostStatus& host = *std::ranges::find(status.hosts, "host-1", &HostStatus::name);
  EXPECT_TRUE(host.has_lease);
  EXPECT_EQ(host.report.lock_count, 7U);
  EXPECT_EQ(status.targets[0].state, TargetState::in_sync);
  EXPECT_EQ(status.targets[1].state, TargetState::down);
  EXPECT_TRUE(status.shards[0].is_serving);
  EXPECT_TRUE(status.shards[1].waiting_reason.starts_with("primary target-1 is down"));
}

TEST_F(MonitorAdminTest, StatusShowsNoShardAsServingWhoseTargetHasNoLease) {
  for (const NodeConfig& monitor : config.monitors) {
    for (const NodeConfig& target : config.targets) {
      simulator.get_network().cut_link(get_machine(monitor.name), get_machine(target.name));
    }
  }
  simulator.run_for(5s);
  simulator.get_network().heal_all_links();
  EXPECT_TRUE(wait_until([this] {
    const ClusterStatus status = fetch_status();
    EXPECT_TRUE(status.targets[0].has_lease || !status.shards[0].is_serving);
    return status.shards[0].is_serving;
  }));
}

TEST_F(MonitorAdminTest, StatusWithoutQuorumNamesWhatAMonitorWaitsFor) {
  get_machine("monitor-2").cut_power();
  get_machine("monitor-0").cut_power();
  start_node("monitor-0");
  simulator.run_for(2s);
  const ClusterStatus status = fetch_status();
  EXPECT_FALSE(status.has_quorum);
  EXPECT_EQ(status.hosts.size(), 3U);
  EXPECT_EQ(status.monitors[0].state, MonitorState::waiting);
  EXPECT_TRUE(status.monitors[0].waiting_reason.ends_with("monitor-2"));
  EXPECT_EQ(status.monitors[2].state, MonitorState::down);

  EXPECT_FALSE(simulator.run_task(force_monitor(loop, config, "monitor-1")));
  ASSERT_TRUE(simulator.run_task(force_monitor(loop, config, "monitor-0")));
  EXPECT_TRUE(wait_until([this] { return fetch_status().has_quorum; }));
}

TEST_F(MonitorAdminTest, StatusFailsIfNoMonitorAnswers) {
  for (const NodeConfig& monitor : config.monitors) {
    get_process(monitor.name).kill_process();
  }
  EXPECT_FALSE(simulator.run_task(fetch_cluster_status(loop, config)));
}

TEST_F(MonitorAdminTest, FenceSurvivesALeaderChangeAndEndsOneEpoch) {
  get_process("host-1").pause_process();
  SimulatedProcess& leader = get_process(fetch_status().monitor_name);
  const auto timer = loop.create_timer([&leader] { leader.pause_process(); });
  timer->start(300ms);
  EXPECT_EQ(simulator.run_task(fence_host(loop, config, "host-1")).value(), HostEpoch{2});
  EXPECT_EQ(get_entry("host-1").state, HostState::fenced);
  EXPECT_EQ(simulator.run_task(fence_host(loop, config, "host-1")).value(), HostEpoch{2});

  leader.resume_process();
  std::vector<Event> events;
  for (const NodeConfig& monitor : config.monitors) {
    std::ranges::copy(simulator
                          .run_task(call_monitor<std::vector<Event>>(loop, monitor.address,
                                                                     GetMonitorEvents{}, 2s))
                          .value(),
                      std::back_inserter(events));
  }
  std::ranges::sort(events, {}, &Event::wall_time);
  const auto fencing = std::ranges::find(events, "fencing", &Event::kind);
  const auto fenced = std::ranges::find(events, "fenced", &Event::kind);
  ASSERT_LT(fencing, fenced);
  ASSERT_NE(fenced, events.end());
  EXPECT_EQ(fencing->detail, "epoch 1: requested by the operator");
}

TEST_F(MonitorAdminTest, DelayedFenceRequestEndsNoLaterEpoch) {
  const FenceHostRequest request{*get_host("host-1").identity};
  get_process("host-1").kill_process();
  start_node("host-1");
  simulator.run_for(5s);
  const HostEntry expected = get_entry("host-1");
  ASSERT_EQ(expected.get_last_started_epoch(), HostEpoch{2});
  for (const NodeConfig& monitor : config.monitors) {
    EXPECT_FALSE(
        simulator.run_task(call_monitor<FenceOutcome>(loop, monitor.address, request, 2s)));
  }
  simulator.run_for(5s);
  EXPECT_EQ(get_entry("host-1"), expected);
}

TEST_F(MonitorAdminTest, FenceEndsAnEpochThatStartsDuringTheCommand) {
  get_process("host-1").kill_process();
  simulator.run_for(5s);
  delay_operator_links(100ms);
  for (Duration delay = 0ms; delay < 600ms; delay += 50ms) {
    const auto timer = loop.create_timer([this] { start_node("host-1"); });
    timer->start(delay);
    const HostEpoch epoch = simulator.run_task(fence_host(loop, config, "host-1")).value();
    simulator.run_for(5s);
    EXPECT_EQ(get_entry("host-1").epoch, epoch);
    EXPECT_EQ(get_next(get_entry("host-1").revoked_epoch), epoch);
    get_process("host-1").kill_process();
    simulator.run_for(5s);
  }
}

TEST_F(MonitorAdminTest, FenceDoesNotStartAfterItsTimeout) {
  const HostEntry expected = get_entry("host-1");
  delay_operator_links(100ms);
  EXPECT_FALSE(simulator.run_task(fence_host(loop, config, "host-1", 50ms)));
  simulator.run_for(5s);
  EXPECT_EQ(get_entry("host-1"), expected);
}

TEST_F(MonitorAdminTest, UnknownNamesAreNotFound) {
  EXPECT_EQ(simulator.run_task(fence_host(loop, config, "x")).error().code, ErrorCode::not_found);
  EXPECT_EQ(simulator.run_task(force_monitor(loop, config, "x")).error().code,
            ErrorCode::not_found);
  EXPECT_EQ(simulator.run_task(force_primary(loop, config, "x")).error().code,
            ErrorCode::not_found);
}

TEST_F(MonitorAdminTest, ForcePrimaryPromotesATargetThatIsNotInSync) {
  get_process("target-1").kill_process();
  get_target("target-0").is_peer_lost = true;
  get_target("target-0").send_reports();
  simulator.run_for(1s);
  get_process("target-0").kill_process();
  start_node("target-1");
  simulator.run_for(5s);
  EXPECT_EQ(fetch_status().targets[1].state, TargetState::resyncing);
  EXPECT_EQ(get_view().shards[0].primary, TargetId{0});

  EXPECT_EQ(simulator.run_task(force_primary(loop, config, "target-1")).value().size(),
            get_view().shards.size());
  EXPECT_TRUE(wait_until([this] { return fetch_status().shards[0].is_serving; }));
}

TEST_F(MonitorAdminTest, DelayedRequestOfAFailedForceHasNoEffect) {
  get_process("target-1").kill_process();
  get_target("target-0").is_peer_lost = true;
  get_target("target-0").send_reports();
  simulator.run_for(1s);
  get_process("target-0").kill_process();
  start_node("target-1");
  simulator.run_for(5s);
  const std::string address =
      std::ranges::find(config.monitors, fetch_status().monitor_name, &NodeConfig::name)->address;
  const OverrideTicket ticket =
      simulator.run_task(call_monitor<OverrideTicket>(loop, address, GetOverrideTicket{}, 1s))
          .value();
  simulator.run_for(3s);  // The command's timeout.
  const ForcePrimaryRequest request{"target-1", ticket, fetch_status().view.get_id()};
  const auto response = simulator.run_task(call_monitor<ForcedShards>(loop, address, request, 3s));
  ASSERT_FALSE(response);
  EXPECT_EQ(response.error().code, ErrorCode::outdated);
  EXPECT_EQ(fetch_status().view.shards[0].primary, TargetId{0});
}

// target-0 serves shard 0, and reaches only a majority of the monitors.
TEST_F(MonitorAdminTest, ForceAfterAnElectionLeavesOutTheShardsOfARunningPeer) {
  simulator.get_network().cut_both_links(get_machine("target-0"), get_machine("monitor-0"));
  size_t request_count = 0;
  while (request_count < 20) {
    simulator.run_for(2s);
    const std::string previous_leader = fetch_status().monitor_name;
    get_process(previous_leader).kill_process();
    start_node(previous_leader);
    while (!fetch_status().has_quorum) {
      simulator.run_for(1ms);
    }
    if (const ClusterStatus status = fetch_status(); status.monitor_name == "monitor-0") {
      ++request_count;
      const std::string& address = config.monitors[0].address;
      const auto ticket =
          simulator.run_task(call_monitor<OverrideTicket>(loop, address, GetOverrideTicket{}, 1s));
      const ForcePrimaryRequest request{"target-1", ticket.value(), status.view.get_id()};
      ASSERT_FALSE(simulator.run_task(call_monitor<ForcedShards>(loop, address, request, 3s)));
      const auto shards = simulator.run_task(force_primary(loop, config, "target-1"));
      ASSERT_FALSE(shards);
      EXPECT_EQ(shards.error().message, "every shard that target-1 reports has a serving primary");
    }
  }
}

enum class MonitorFault : uint8_t { follower_disks, leader_pause, leader_kill, power_cut };

// Only target-0 is in sync, and only target-1 runs.
class OverrideCluster : public TestCluster {
 public:
  OverrideCluster(uint64_t seed, bool is_cold_start) : TestCluster(3, 1, seed) {
    start_monitor = [](SimulatedProcess& process) {
      process.adopt_object(start_monitor_node(process.get_context()));
    };
    start_cluster();
    get_process("target-1").kill_process();
    get_target("target-0").is_peer_lost = true;
    get_target("target-0").send_reports();
    simulator.run_for(2s);
    get_process("target-0").kill_process();
    start_node("target-1");
    simulator.run_for(1s);
    if (is_cold_start) {
      set_fault(MonitorFault::power_cut, true);
      set_fault(MonitorFault::power_cut, false);
      simulator.run_for(5s);
    }
  }

  void set_fault(MonitorFault fault, bool is_active) {
    for (const NodeConfig& monitor : config.monitors) {
      const bool is_leader = monitor.name == leader_name_;
      SimulatedProcess& process = get_process(monitor.name);
      if (fault == MonitorFault::follower_disks) {
        get_machine(monitor.name)
            .get_disk()
            .set_conditions({.is_stalled = is_active && !is_leader});
      } else if (fault == MonitorFault::power_cut) {
        is_active ? get_machine(monitor.name).cut_power() : start_node(monitor.name);
      } else if (is_leader && fault == MonitorFault::leader_kill) {
        is_active ? process.kill_process() : start_node(monitor.name);
      } else if (is_leader) {
        is_active ? process.pause_process() : process.resume_process();
      }
    }
  }

  void start_force(OverrideCallbacks callbacks = {}) {
    leader_name_ = simulator.run_task(fetch_cluster_status(loop_, config)).value().monitor_name;
    tasks_.spawn(force_primary(loop_, config, "target-1", nullptr, callbacks),
                 [this](const auto& shards) { has_succeeded = shards.has_value(); });
  }

  bool is_forced() const { return get_view().shards[0].override_epoch != ShardEpoch{}; }

  std::optional<bool> has_succeeded;

 private:
  EventLoop& loop_ = simulator.start_process("operator").get_main_loop();
  std::string leader_name_;
  TaskScope tasks_;
};

// The fault begins `delay` after the first request, or after the second one for an odd `seed`.
void check_reported_outcome(MonitorFault fault, uint64_t seed, Duration delay) {
  static size_t poll_count = 0;
  static bool is_interrupted = false;
  poll_count = 0;
  is_interrupted = false;
  OverrideCluster cluster(seed, (seed & 2) != 0);
  cluster.start_force({[] {
    ++poll_count;
    return is_interrupted;
  }});
  // The command polls before and after each request.
  while (poll_count < ((seed & 1) != 0 ? 3U : 1U) && !cluster.has_succeeded) {
    cluster.simulator.run_for(50us);
  }
  cluster.simulator.run_for(delay);
  cluster.set_fault(fault, true);
  is_interrupted = (seed & 4) != 0;
  cluster.simulator.run_for(15s);
  cluster.set_fault(fault, false);
  cluster.simulator.run_for(6s);
  EXPECT_TRUE(cluster.has_succeeded.has_value() || is_interrupted);
  cluster.start_node("target-0");
  cluster.simulator.run_for(2s);
  EXPECT_EQ(cluster.has_succeeded, cluster.is_forced());
}

TEST(PendingOverride, ForceSucceedsExactlyIfItsOverrideIsCommitted) {
  for (const MonitorFault fault : {MonitorFault::follower_disks, MonitorFault::leader_pause,
                                   MonitorFault::leader_kill, MonitorFault::power_cut}) {
    for (uint32_t seed = 0; seed < 64; ++seed) {
      SCOPED_TRACE(fmt::format("fault {}, seed {}", to_integer(fault), seed));
      check_reported_outcome(fault, seed, seed * 50us);
    }
  }
}

TEST(PendingOverride, ForceSucceedsWithSlowMonitorDisks) {
  OverrideCluster cluster(1, false);
  for (const NodeConfig& monitor : cluster.config.monitors) {
    cluster.get_machine(monitor.name).get_disk().set_conditions({200ms, 300ms});
  }
  cluster.start_force();
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.has_succeeded.has_value(); }));
  EXPECT_EQ(cluster.has_succeeded, true);
}

TEST(PendingOverride, ForceSucceedsWhileAMonitorIsPausedRepeatedly) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    OverrideCluster cluster(seed, true);
    for (int cycle = 0; cycle < 40; ++cycle) {
      if (cycle == 5) {
        cluster.start_force();
      }
      cluster.get_process("monitor-2").pause_process();
      cluster.simulator.run_for(350ms);
      cluster.get_process("monitor-2").resume_process();
      cluster.simulator.run_for(100ms);
    }
    EXPECT_EQ(cluster.has_succeeded, cluster.is_forced());
    EXPECT_TRUE(cluster.is_forced()) << "seed " << seed;
  }
}

TEST(PendingOverride, RepeatedlyPausedMonitorReportsOnlyASilentTargetAsAbsent) {
  TimePoint now{};
  MemberRegistry registry(Settings{}, 1, now);
  Heartbeat heartbeat{.incarnation = Incarnation{1}, .member = TargetHeartbeat{}};
  const auto is_absent_after = [&](Duration duration) {
    now += duration;
    registry.advance_time(now);
    return registry.make_observation(View{}, now).targets[0].is_absent;
  };
  for (int cycle = 0; cycle < 20; ++cycle) {
    EXPECT_EQ(is_absent_after(350ms), cycle > 12);
    if (cycle < 10) {
      ++heartbeat.sequence;
      registry.record_heartbeat(heartbeat, true, now);
    }
    EXPECT_EQ(is_absent_after(100ms), cycle >= 12);
  }
  EXPECT_FALSE(is_absent_after(10s));
  EXPECT_FALSE(is_absent_after(200ms));
  EXPECT_TRUE(is_absent_after(200ms));
  EXPECT_FALSE(is_absent_after(350ms));
}

TEST(PendingOverride, ForceSucceedsIfEachMonitorWriteTakesASecond) {
  OverrideCluster cluster(1, false);
  for (const NodeConfig& monitor : cluster.config.monitors) {
    cluster.get_machine(monitor.name).get_disk().set_conditions({1s, 1500ms});
  }
  cluster.start_force();
  cluster.simulator.run_for(120s);
  ASSERT_EQ(cluster.has_succeeded, cluster.is_forced());
  expect_bug("K523", !cluster.is_forced(), "the election has outlasted the command's timeout");
}

TEST_F(MonitorAdminTest, DelayedRequestDoesNotForceALaterProcessOfAMonitor) {
  const std::string address = config.monitors[0].address;
  const OverrideTicket ticket =
      simulator.run_task(call_monitor<OverrideTicket>(loop, address, GetOverrideTicket{}, 1s))
          .value();
  get_machine("monitor-2").cut_power();
  get_machine("monitor-0").cut_power();
  start_node("monitor-0");
  simulator.run_for(2100ms);
  const auto response = simulator.run_task(
      call_monitor<std::monostate>(loop, address, ForceMonitorRequest{ticket}, 3s));
  ASSERT_FALSE(response);
  EXPECT_EQ(response.error().code, ErrorCode::outdated);
  EXPECT_FALSE(fetch_status().has_quorum);
}

TEST_F(MonitorAdminTest, ForcePrimaryWaitsForAnElection) {
  get_process("target-0").kill_process();
  simulator.run_for(2s);
  get_process(fetch_status().monitor_name).kill_process();
  const auto shards = simulator.run_task(force_primary(loop, config, "target-0"));
  ASSERT_FALSE(shards);
  EXPECT_EQ(shards.error().message, "target-0 sends no heartbeats");
}

TEST_F(MonitorAdminTest, TargetsAreSelectedByName) {
  ClusterConfig reordered = config;
  std::ranges::reverse(reordered.targets);
  ASSERT_TRUE(simulator.run_task(set_target_drained(loop, reordered, "target-0", true, 5s)));
  EXPECT_TRUE(fetch_status().view.targets[0].is_drained);

  get_process("target-0").kill_process();
  get_process("target-1").pause_process();
  simulator.run_for(2s);
  const auto shards = simulator.run_task(force_primary(loop, reordered, "target-0"));
  ASSERT_FALSE(shards);
  EXPECT_EQ(shards.error().message, "target-0 sends no heartbeats");
}

TEST_F(MonitorAdminTest, StatusShowsAMonitorThatIsCutFromTheOthersAsDown) {
  SimulatedNetwork& network = simulator.get_network();
  for (const char* name : {"monitor-1", "monitor-2"}) {
    network.cut_both_links(get_machine("monitor-0"), get_machine(name));
    network.get_link(get_machine(name), get_machine("operator")).conditions = {5ms, 5ms};
  }
  simulator.run_for(3s);
  EXPECT_EQ(fetch_status().monitors[0].state, MonitorState::down);
}

TEST_F(MonitorAdminTest, HoldSucceedsOnlyOnceTheMetadataShardHasRecordedIt) {
  get_process("target-0").pause_process();
  get_process("target-1").pause_process();
  const HoldChange hold{"host-7", true};
  EXPECT_FALSE(simulator.run_task(set_host_hold(loop, config, hold, 3s)));
  EXPECT_FALSE(simulator.run_task(set_host_hold(loop, config, hold, 3s)));
  get_process("target-0").resume_process();
  get_process("target-1").resume_process();
  EXPECT_TRUE(simulator.run_task(set_host_hold(loop, config, hold, 3s)));
}

TEST_F(MonitorAdminTest, CommandsChangeNoUnconfirmedView) {
  for (const std::string& name : list_node_names()) {
    get_machine(name).cut_power();
  }
  for (const NodeConfig& monitor : config.monitors) {
    start_node(monitor.name);
  }
  simulator.run_for(3s);
  const uint64_t version = fetch_status().view.version;
  EXPECT_FALSE(simulator.run_task(
      apply_config(loop, config, DesiredConfig::make_from_config(config), false, 1s)));
  EXPECT_FALSE(simulator.run_task(fence_host(loop, config, "host-1", 1s)));
  EXPECT_EQ(fetch_status().view.version, version);
}

}  // namespace
}  // namespace fencevol
