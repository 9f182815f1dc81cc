// A cloned machine, with the name and address of a node that runs, must not displace that node.
#include "unit/membership/test_cluster.h"

namespace fencevol {
namespace {

// Connects to the other monitors as monitor-0. The simulator allows only one listener at an
// address, so this is not a whole Monitor.
class SecondMonitor final : private PeerLinks::Observer {
 public:
  explicit SecondMonitor(const NodeContext& context)
      : context_(context),
        links_(context_, {context.cluster.cluster_id, MonitorId{0}}, conflicts_, *this),
        timer_(context.loop.create_timer([this] { run_tick(); })) {
    run_tick();
  }

  bool was_accepted() const { return was_accepted_; }

 private:
  void run_tick() {
    timer_->start(50ms);
    links_.run_tick(peer_timeout);
    links_.send(MonitorId{1}, Heartbeat{});
    links_.send(MonitorId{2}, Heartbeat{});
  }

  void on_peer_message(MonitorId /*peer*/, PeerPayload& /*payload*/) override {
    was_accepted_ = true;
  }
  void on_peer_disconnect(MonitorId /*peer*/) override {}
  std::vector<std::string> list_peer_addresses(MonitorId peer) const override {
    if (to_integer(peer) >= context_.cluster.monitors.size()) {
      return {};
    }
    return {context_.cluster.monitors[to_integer(peer)].address};
  }

  bool is_peer_admitted(MonitorId /*peer*/, const std::string& /*address*/,
                        const ConsensusStatus& /*status*/) const override {
    return false;
  }

  const NodeContext context_;
  IdentityConflicts conflicts_;
  PeerLinks links_;
  std::unique_ptr<Timer> timer_;
  bool was_accepted_ = false;
};

class SecondProcessTest : public testing::Test, protected TestCluster {
 protected:
  void SetUp() override {
    start_cluster();
    simulator.run_for(3s);
    first_view = get_view();
  }

  template <class Node, class... Arguments>
  Node& start_clone(const NodeConfig& node, Arguments&... arguments) {
    SimulatedProcess& process = get_machine("clone").start_process(node.name);
    const NodeContext context = process.get_context();
    Node& clone = process.create_object<Node>(
        NodeContext{context.runtime, context.loop, config, node, context.events}, arguments...);
    simulator.run_for(1s);
    return clone;
  }

  // The pause is shorter than target_timeout and lease_timeout.
  void pause_briefly(SimulatedProcess& process) {
    process.pause_process();
    simulator.run_for(580ms);
    process.resume_process();
    simulator.run_for(3s);
  }

  void expect_first_target_to_serve() {
    EXPECT_EQ(get_view().targets[0].boot_id, first_view.targets[0].boot_id);
    EXPECT_EQ(get_view().shards[0].epoch, first_view.shards[0].epoch);
    for (const NodeConfig& monitor : config.monitors) {
      const Evidence evidence = find_monitor(monitor.name)->collect_current_evidence();
      EXPECT_EQ(evidence.targets[0].get_incarnation(), first_view.shards[0].primary_incarnation)
          << monitor.name;
    }
  }

  View first_view;
};

TEST_F(SecondProcessTest, ShortPauseOfTheFirstTargetChangesNothing) {
  start_clone<StubTarget>(config.targets[0], checker);
  pause_briefly(get_process("target-0"));
  expect_first_target_to_serve();
}

TEST_F(SecondProcessTest, RestartedMonitorThatHearsTheSecondTargetFirstReturnsToTheFirst) {
  start_clone<StubTarget>(config.targets[0], checker);
  for (const NodeConfig& monitor : config.monitors) {
    simulator.get_network().cut_link(get_machine("target-0"), get_machine(monitor.name));
    get_process(monitor.name).kill_process();
    start_node(monitor.name);
    simulator.run_for(150ms);
    simulator.get_network().heal_all_links();
    simulator.run_for(5s);
    expect_first_target_to_serve();
  }
}

TEST_F(SecondProcessTest, SecondTargetTakesOverIfTheFirstLosesPower) {
  start_clone<StubTarget>(config.targets[0], checker);
  get_machine("target-0").cut_power();
  EXPECT_TRUE(wait_until(
      [this] { return get_view().targets[0].boot_id != first_view.targets[0].boot_id; }, 1300ms));
}

TEST_F(SecondProcessTest, SecondMonitorIsAcceptedAfterAPowerLossButNotAfterAShortPause) {
  const SecondMonitor& clone = start_clone<SecondMonitor>(config.monitors[0]);
  pause_briefly(get_process("monitor-0"));
  EXPECT_FALSE(clone.was_accepted());
  get_machine("monitor-0").cut_power();
  EXPECT_TRUE(wait_until([&clone] { return clone.was_accepted(); }, 1300ms));
}

}  // namespace
}  // namespace fencevol
