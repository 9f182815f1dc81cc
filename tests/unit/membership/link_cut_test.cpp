// Which hosts the monitors fence when links are cut.
//
// A host that is reachable again within fence_timeout is not fenced, although its old connections
// stay silent, as in TCP's retransmission backoff.
#include "unit/membership/test_cluster.h"

namespace fencevol {
namespace {

class LinkCut : public testing::Test, protected TestCluster {
 protected:
  void SetUp() override {
    simulator.get_network().get_options().max_retransmission_delay = 60s;
    start_cluster();
    for (const NodeConfig& target : config.targets) {
      StubTarget& stub = get_target(target.name);
      for (const NodeConfig& host : config.hosts) {
        stub.awaited_hosts.push_back(get_host(host.name).identity.value());
      }
      stub.send_reports();
    }
  }
};

TEST_F(LinkCut, OfOneHostFencesNobody) {
  for (Duration length = 20ms; length <= 1200ms; length += 20ms) {
    simulator.get_network().isolate_machine(get_machine("host-0"));
    simulator.run_for(length);
    simulator.get_network().heal_all_links();
    simulator.run_for(3s + 7ms);
    ASSERT_EQ(get_host("host-0").fence_count, 0) << length / 1ms << " ms";
  }
}

TEST_F(LinkCut, StalledCommitsDoNotExemptADeadHost) {
  for (const NodeConfig& target : config.targets) {
    get_target(target.name).commit_stall = 1s;
    get_target(target.name).send_reports();
  }
  const HostIdentity host = get_host("host-0").identity.value();
  simulator.run_for(2s);
  get_machine("host-0").cut_power();
  simulator.run_for(2s);
  EXPECT_NE(checker.get_newest_view()->find_host(host.host)->state, HostState::active);
}

TEST_F(LinkCut, HostsThatReachNoTargetAreFencedAlthoughTheyAreTheMajority) {
  const HostIdentity holder = get_host("host-1").identity.value();
  for (size_t index = 1; index < config.hosts.size(); ++index) {
    const std::vector<HostShardReport> shards(config.data_shard_count + 1, {.is_reachable = false});
    get_host(config.hosts[index].name).get_member().set_report({.shards = shards});
  }
  simulator.run_for(2s);
  for (const NodeConfig& target : config.targets) {
    get_target(target.name).unresponsive_hosts = {holder};
    get_target(target.name).send_reports();
  }
  simulator.run_for(10s);
  EXPECT_EQ(get_host("host-1").fence_count, 0);
  simulator.run_for(10s);
  EXPECT_GT(get_host("host-1").fence_count, 0);
}

TEST_F(LinkCut, WaitsForAMajorityWithoutTargetsAddUp) {
  const HostIdentity holder = get_host("host-1").identity.value();
  for (size_t index = 1; index < config.hosts.size(); ++index) {
    const std::vector<HostShardReport> shards(config.data_shard_count + 1, {.is_reachable = false});
    get_host(config.hosts[index].name).get_member().set_report({.shards = shards});
  }
  simulator.run_for(2s);
  for (const bool has_waiter : {false, true, false, true}) {
    EXPECT_EQ(get_host("host-1").fence_count, 0);
    for (const NodeConfig& target : config.targets) {
      StubTarget& stub = get_target(target.name);
      stub.awaited_hosts = stub.unresponsive_hosts =
          has_waiter ? std::vector{holder} : std::vector<HostIdentity>{};
      stub.send_reports();
    }
    simulator.run_for(10s);
  }
  EXPECT_GT(get_host("host-1").fence_count, 0);
}

TEST(RollingChange, AHostWithALongerHeartbeatIntervalKeepsItsLease) {
  TestCluster cluster;
  Settings& settings = cluster.config.hosts[0].settings;
  settings.heartbeat_interval = 3s;
  settings.lease_timeout = 12s;
  cluster.start_cluster();
  cluster.simulator.run_for(5s);
  EXPECT_FALSE(
      cluster.simulator.run_until([&] { return !cluster.get_host("host-0").has_lease(); }, 30s));
}

}  // namespace
}  // namespace fencevol
