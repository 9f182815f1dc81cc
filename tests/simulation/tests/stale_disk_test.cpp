// I16: each role with storage returns with an empty disk, an old copy, or another cluster's disk.
#include "simulation/tests/scenario.h"

namespace fencevol {
namespace {

enum class DiskKind : uint8_t { empty, old_copy, foreign };

class StaleDisk : public Scenario, public testing::WithParamInterface<DiskKind> {
 protected:
  // Returns what the node's disk will be replaced with.
  DiskSnapshot make_replacement(const ClusterNode& node) {
    if (GetParam() != DiskKind::foreign) {
      return GetParam() == DiskKind::empty ? DiskSnapshot{}
                                           : node.machine.get_disk().take_snapshot();
    }
    ClusterConfig config = cluster.get_config();
    config.cluster_id = get_next(config.cluster_id);
    return SimulatedCluster(2, config)
        .get_node(node.role, node.index)
        .machine.get_disk()
        .take_snapshot();
  }

  void restart_with_disk(ClusterNode& node, const DiskSnapshot& replacement) {
    node.machine.cut_power();
    node.machine.get_disk().restore_snapshot(replacement);
    cluster.start_node(node);
    node.may_exit = GetParam() == DiskKind::foreign;
  }

  // Another cluster's data is never overwritten, so the operator has to erase it.
  void erase_foreign_disk(ClusterNode& node) {
    if (GetParam() == DiskKind::foreign) {
      restart_with_disk(node, {});
    }
  }
};

using OldMonitorDisks = Scenario;

// In the old view, target-0 has the only copy. No running process remembers a later one.
TEST_F(OldMonitorDisks, LogOfATargetExposesThemAfterAFullPowerCut) {
  Client& client = open_client(0);
  save_blocks(client, 0);
  get_target(1).machine.cut_power();
  simulator.run_for(3s);
  std::vector<DiskSnapshot> disks;
  for (const ClusterNode* monitor : cluster.get_nodes(Role::monitor)) {
    disks.push_back(monitor->machine.get_disk().take_snapshot());
  }
  cluster.start_node(get_target(1));
  wait_until_healthy();
  get_target(0).machine.cut_power();
  const CellValue value = save_blocks(client, 0);

  for (ClusterNode& node : cluster.get_all_nodes()) {
    node.machine.cut_power();
  }
  for (size_t index = 0; index < disks.size(); ++index) {
    get_monitor(index).machine.get_disk().restore_snapshot(disks[index]);
  }
  cluster.get_observer().set_views_may_be_lost(true);
  for (ClusterNode& node : cluster.get_all_nodes()) {
    cluster.start_node(node);
  }
  for (size_t host = 0; host < 3; ++host) {
    allow_fence(host);
  }
  simulator.run_for(20s);
  for (const ShardStatus& shard : fetch_status().shards) {
    EXPECT_NE(shard.waiting_reason.find("the monitors' state is old"), std::string::npos);
  }
  cluster.get_observer().allow_rollback(never);
  ASSERT_TRUE(simulator.run_task(
      force_primary(cluster.get_controller_loop(), cluster.get_config(), "target-1")));
  wait_until_healthy();
  EXPECT_EQ(read_block(open_client(1), 0), value);
}

// target-0 stops before the fail-back, so its log shows nothing that the old view lacks.
TEST_F(OldMonitorDisks, ServeNothingWhileAnExcludedTargetIsDown) {
  Client& client = open_client(0);
  get_target(1).machine.cut_power();
  save_blocks(client, 0);
  simulator.run_for(3s);
  const std::array disks{get_monitor(0).machine.get_disk().take_snapshot(),
                         get_monitor(1).machine.get_disk().take_snapshot(), DiskSnapshot{}};
  cluster.start_node(get_target(1));
  while (!cluster.get_observer().get_view().is_fully_in_sync(TargetId{1})) {
    ASSERT_LT(simulator.get_time(), 60s);
    simulator.run_for(10ms);
  }
  get_target(0).machine.cut_power();
  const CellValue value = save_blocks(client, 0);

  for (ClusterNode& node : cluster.get_all_nodes()) {
    node.machine.cut_power();
    if (node.role == Role::monitor) {
      node.machine.get_disk().restore_snapshot(disks.at(node.index));
    } else if (node.role == Role::host) {
      allow_fence(node.index);
    }
  }
  cluster.get_observer().set_views_may_be_lost(true);
  for (ClusterNode& node : cluster.get_all_nodes()) {
    if (&node != &get_target(1)) {
      cluster.start_node(node);
    }
  }
  simulator.run_for(20s);
  for (const ShardStatus& shard : fetch_status().shards) {
    EXPECT_NE(shard.waiting_reason.find("target-1 to compare logs"), std::string::npos);
  }
  cluster.start_node(get_target(1));
  simulator.run_for(20s);
  for (const ShardStatus& shard : fetch_status().shards) {
    EXPECT_NE(shard.waiting_reason.find("state is old: target-1"), std::string::npos);
  }
  cluster.get_observer().allow_rollback(never);
  ASSERT_TRUE(simulator.run_task(
      force_primary(cluster.get_controller_loop(), cluster.get_config(), "target-1")));
  wait_until_healthy();
  EXPECT_EQ(read_block(open_client(1), 0), value);
}

using LostPair = Scenario;

TEST_F(LostPair, ResetNeedsTwoBlankStoresAndRefusesTheFormerOnes) {
  const auto reset_volume = [this] {
    return simulator.run_task(force_primary(cluster.get_controller_loop(), cluster.get_config(),
                                            "target-0", nullptr, {}, VolumeId{7}));
  };
  const auto restart_target = [this](size_t index, const DiskSnapshot& disk) {
    get_target(index).machine.cut_power();
    get_target(index).machine.get_disk().restore_snapshot(disk);
    cluster.start_node(get_target(index));
    simulator.run_for(5s);
  };
  save_blocks(open_client(0), 0);
  std::vector<DiskSnapshot> former_disks;
  for (const size_t index : {0, 1}) {
    get_target(index).machine.cut_power();
    former_disks.push_back(get_target(index).machine.get_disk().take_snapshot());
  }
  restart_target(0, {});
  EXPECT_EQ(reset_volume().error().code, ErrorCode::busy);

  restart_target(1, {});
  for (size_t host = 0; host < 3; ++host) {
    allow_fence(host);
  }
  cluster.get_observer().allow_rollback(never);
  const Duration reset_time = cluster.get_time();
  ASSERT_TRUE(reset_volume());
  wait_until_healthy();
  history.disks[disk].truncations.push_back({0, reset_time, cluster.get_time()});  // A deletion.

  std::vector<DiskSnapshot> new_disks;
  for (const size_t index : {0, 1}) {
    get_target(index).machine.cut_power();
    new_disks.push_back(get_target(index).machine.get_disk().take_snapshot());
  }
  for (const size_t index : {0, 1}) {
    restart_target(index, former_disks[index]);
  }
  simulator.run_for(30s);
  EXPECT_TRUE(std::ranges::none_of(fetch_status().shards, &ShardStatus::is_serving));
  for (const size_t index : {0, 1}) {
    restart_target(index, new_disks[index]);
  }
  wait_until_healthy();
}

TEST_P(StaleDisk, TargetWaitsForItsPeerAndThenCatchesUp) {
  Client& writer = open_client(0);
  Client& reader = open_client(1);
  const DiskSnapshot replacement = make_replacement(get_target(0));
  const CellValue value = save_blocks(writer, 0, 16);
  get_target(1).machine.cut_power();
  restart_with_disk(get_target(0), replacement);

  const PendingRequest pending_read =
      send_request(reader, OperationKind::read, CellRange::make_blocks(0));
  simulator.run_for(20s);
  EXPECT_FALSE(*pending_read);
  for (const ShardStatus& shard : fetch_status().shards) {
    EXPECT_FALSE(shard.is_serving);
    EXPECT_NE(shard.waiting_reason, "");
  }

  erase_foreign_disk(get_target(0));
  cluster.start_node(get_target(1));
  EXPECT_EQ(wait_for_answer(pending_read), Outcome::success);
  wait_until_healthy();
  get_target(1).machine.cut_power();
  EXPECT_EQ(read_block(open_client(2), 15), value);
  cluster.start_node(get_target(1));
}

TEST_P(StaleDisk, MonitorDoesNotVoteUntilItHasCaughtUp) {
  const DiskSnapshot replacement = make_replacement(get_monitor(0));
  // Only monitors 0 and 1 learn of the fence, and then monitor 0 forgets it.
  get_monitor(2).process->kill_process();
  allow_fence(0);
  const HostEpoch epoch =
      simulator.run_task(fence_host(cluster.get_controller_loop(), cluster.get_config(), "host-0"))
          .value();
  get_monitor(1).process->kill_process();
  restart_with_disk(get_monitor(0), replacement);
  cluster.start_node(get_monitor(2));

  simulator.run_for(20s);
  const ClusterStatus status = fetch_status();
  EXPECT_FALSE(status.has_quorum);
  if (GetParam() != DiskKind::foreign) {
    EXPECT_EQ(status.monitors[0].state, MonitorState::waiting);
    EXPECT_NE(status.monitors[0].waiting_reason, "");
  }

  erase_foreign_disk(get_monitor(0));
  cluster.start_node(get_monitor(1));
  wait_until_healthy();
  EXPECT_EQ(fetch_status().hosts.at(get_host_id(0)).epoch, epoch);
}

std::string get_disk_kind_name(const testing::TestParamInfo<DiskKind>& parameter) {
  return std::array{"Empty", "OldCopy", "Foreign"}.at(static_cast<size_t>(parameter.param));
}

INSTANTIATE_TEST_SUITE_P(Disks, StaleDisk,
                         testing::Values(DiskKind::empty, DiskKind::old_copy, DiskKind::foreign),
                         get_disk_kind_name);

}  // namespace
}  // namespace fencevol
