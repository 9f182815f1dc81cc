// The longest round trip to and between the monitors that docs/internals/membership.md allows.
#include "cluster/floor_client.h"
#include "unit/membership/test_cluster.h"

namespace fencevol {
namespace {

TEST(ElectionTest, FinishesWithinTheDocumentedRoundTrip) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    TestCluster cluster(3, 1, seed);
    cluster.start_cluster();
    for (const NodeConfig& source : cluster.config.monitors) {
      for (const NodeConfig& destination : cluster.config.monitors) {
        cluster.simulator.get_network()
            .get_link(cluster.get_machine(source.name), cluster.get_machine(destination.name))
            .conditions = {120ms, 120ms};
      }
    }
    cluster.simulator.run_for(2s);
    cluster.get_process(cluster.find_leader()).kill_process();
    EXPECT_TRUE(cluster.wait_until([&] { return !cluster.find_leader().empty(); }, 10s)) << seed;
  }
}

TEST(FloorClientTest, SavesAFloorWithinTheDocumentedRoundTrip) {
  TestCluster cluster;
  cluster.start_cluster();
  SimulatedNetwork& network = cluster.simulator.get_network();
  SimulatedMachine& machine = cluster.get_machine("target-0");
  for (const NodeConfig& monitor : cluster.config.monitors) {
    network.get_link(machine, cluster.get_machine(monitor.name)).conditions = {120ms, 120ms};
    network.get_link(cluster.get_machine(monitor.name), machine).conditions = {120ms, 120ms};
  }
  const ViewPointer view = cluster.checker.get_newest_view();
  FloorClient client(cluster.get_process("target-0").get_main_loop(), view, metadata_shard,
                     view->get_shard(metadata_shard).epoch, [] {});
  client.request_floor({view->get_shard(ShardId{0}).epoch, 7});
  // The simulated handshake has fewer round trips than TLS, so the timeout is shorter too.
  for (size_t count = 0; count < 100 && client.get_saved_lsn() == 0; ++count) {
    client.maintain_links(300ms, Settings{}.lease_timeout);
    cluster.simulator.run_for(50ms);
  }
  EXPECT_EQ(client.get_saved_lsn(), 7U);
}

// K401: the tail of an earlier epoch gets a floor, which no later record inherits.
TEST(FloorClientTest, HigherFloorOfAnEarlierEpochCoversOnlyTheRequestedPosition) {
  TestCluster cluster;
  cluster.start_cluster();
  const ViewPointer view = cluster.checker.get_newest_view();
  const ShardEpoch epoch = view->get_shard(metadata_shard).epoch;
  const auto save_floor = [&](ShardEpoch primary_epoch, Lsn lsn) {
    FloorClient client(cluster.get_process("target-0").get_main_loop(), view, metadata_shard,
                       primary_epoch, [] {});
    client.request_floor({epoch, lsn});
    cluster.simulator.run_for(100ms);
    return client.get_saved_lsn();
  };
  EXPECT_EQ(save_floor(epoch, 20), 20U);
  EXPECT_EQ(save_floor(get_next(epoch), 7), 7U);
  EXPECT_EQ(save_floor(ShardEpoch{}, 30), 0U);
}

TEST(FloorClientTest, FormerLeaseTimeoutDoesNotProlongASilentHandshake) {
  TestCluster cluster;
  cluster.start_cluster();
  cluster.simulator.get_network().cut_both_links(cluster.get_machine("target-0"),
                                                 cluster.get_machine("host-0"));
  View current_view = cluster.get_view();
  current_view.max_lease_timeout = 10min;
  View former_view = current_view;
  for (MonitorEntry& monitor : former_view.monitors) {
    monitor.address = cluster.config.hosts[0].address;
  }
  ViewPointer view = std::make_shared<const View>(former_view);
  FloorClient client(cluster.get_process("target-0").get_main_loop(), view, metadata_shard,
                     view->get_shard(metadata_shard).epoch, [] {});
  client.request_floor({view->get_shard(ShardId{0}).epoch, 7});
  view = std::make_shared<const View>(current_view);
  for (size_t count = 0; count < 40 && client.get_saved_lsn() == 0; ++count) {
    client.maintain_links(300ms, 1s);
    cluster.simulator.run_for(50ms);
  }
  EXPECT_EQ(client.get_saved_lsn(), 7U);
}

}  // namespace
}  // namespace fencevol
