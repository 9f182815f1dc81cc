// What must continue while a host that is not fenced reaches no target, in simulated time.
#include "unit/disk/disk_cluster.h"

namespace fencevol {
namespace {

class UnreachableHost : public testing::Test {
 protected:
  // The result stays empty until the operation ends.
  template <class Value = Status, class Starter>
  std::shared_ptr<std::optional<Value>> start_operation(Starter starter) {
    auto result = std::make_shared<std::optional<Value>>();
    starter([result](Value value) { *result = std::move(value); });
    return result;
  }

  auto start_write(DiskHandle& disk, uint64_t offset) {
    return start_operation([&](auto done) { disk.write(offset, data, done); });
  }

  template <class Value>
  bool succeeds_soon(const std::shared_ptr<std::optional<Value>>& result) {
    return cluster.simulator.run_until([&] { return result->has_value(); }, 100ms) && **result;
  }

  const Bytes data = Bytes(block_size, 7);
  DiskCluster cluster;
};

TEST_F(UnreachableHost, AListingDoesNotWaitForTheCreatorOfADisk) {
  ASSERT_TRUE(cluster.create_disks(0, {"a", "b"}, gibibyte));
  ASSERT_TRUE(cluster.write_extents(cluster.open_disk(0, "a"), 0, 1, 1));
  cluster.simulator.run_for(100ms);
  cluster.crash_host(0);
  const auto disks = start_operation<Result<std::vector<DiskInfo>>>(
      [&](auto done) { cluster.get_manager(1).list_disks(done); });
  ASSERT_TRUE(succeeds_soon(disks));
  EXPECT_EQ((**disks)->size(), 2);
}

TEST_F(UnreachableHost, ACreationDoesNotWaitForItsPageOrItsFreeSlot) {
  ASSERT_TRUE(cluster.create_disks(1, {"a"}, gibibyte));
  ASSERT_TRUE(cluster.delete_disk(0, "a"));
  cluster.list_disks(0);
  cluster.simulator.run_for(100ms);
  cluster.crash_host(0);
  EXPECT_TRUE(succeeds_soon(start_operation([&](auto done) {
    cluster.get_manager(1).create_disks({"b"}, gibibyte, DiskPolicy::shared, done);
  })));
}

TEST_F(UnreachableHost, OnlyARequestBehindAnInspectionMakesItAwaited) {
  DiskHandle& disk = cluster.create_and_open_disk(1, "a", gibibyte);
  ASSERT_TRUE(cluster.write_extents(cluster.open_disk(0, "a"), 0, 1, 1));
  cluster.simulator.run_for(3s);
  cluster.crash_host(0);
  const auto description = start_operation<Result<DiskDescription>>(
      [&](auto done) { cluster.get_manager(1).describe_disk("a", done); });
  const auto report = start_operation<Result<DiskCheckReport>>(
      [&](auto done) { cluster.get_manager(2).check_metadata(done); });
  cluster.simulator.run_for(3s);
  EXPECT_FALSE(description->has_value() || report->has_value());
  EXPECT_TRUE(cluster.logs[0]->report.awaited_hosts.empty());

  Bytes output(block_size);
  const auto read = start_operation([&](auto done) { disk.read(0, output, done); });
  cluster.simulator.run_for(200ms);
  EXPECT_EQ(cluster.logs[0]->report.awaited_hosts.size(), 1);
  cluster.fence_host(0);
  EXPECT_TRUE(succeeds_soon(read) && succeeds_soon(description) && succeeds_soon(report));
}

class InspectedHost : public UnreachableHost {
 protected:
  InspectedHost() {
    EXPECT_TRUE(cluster.write_extents(cluster.create_and_open_disk(0, "a", gibibyte), 0, 1, 1));
    cluster.simulator.run_for(3s);
  }

  void start_inspection() {
    start_operation<Result<DiskDescription>>(
        [&](auto done) { cluster.get_manager(1).describe_disk("a", done); });
  }

  const FencingReport& get_report() const { return cluster.logs[0]->report; }
};

TEST_F(InspectedHost, IsAwaitedAfterTheStallTimeout) {
  cluster.isolate_host(0);
  start_inspection();
  cluster.simulator.run_for(Settings{}.stall_timeout - 1s);
  EXPECT_TRUE(get_report().awaited_hosts.empty());
  cluster.simulator.run_for(2s);
  EXPECT_EQ(get_report().awaited_hosts.size(), 1);
}

TEST_F(UnreachableHost, AScanThatWaitsForItsPageBlocksNoRenameAndIsRepeated) {
  ASSERT_TRUE(cluster.create_disks(1, {"a"}, gibibyte));
  cluster.simulator.run_for(100ms);
  ASSERT_TRUE(cluster.create_disks(0, {"c"}, gibibyte));
  cluster.crash_host(0);
  const auto disks = start_operation<Result<std::vector<DiskInfo>>>(
      [&](auto done) { cluster.get_manager(2).list_disks(done); });
  const auto report = start_operation<Result<DiskCheckReport>>(
      [&](auto done) { cluster.get_manager(2).check_metadata(done); });
  cluster.simulator.run_for(1s);
  EXPECT_TRUE(succeeds_soon(
      start_operation([&](auto done) { cluster.get_manager(1).rename_disk("a", "b", done); })));
  EXPECT_FALSE(disks->has_value() || report->has_value());
  EXPECT_TRUE(cluster.logs[0]->report.awaited_hosts.empty());

  cluster.fence_host(0);
  ASSERT_TRUE(succeeds_soon(disks) && succeeds_soon(report));
  ASSERT_EQ((**disks)->size(), 2);
  EXPECT_EQ((**disks)->front().name, "b");
  EXPECT_TRUE((**report)->problems.empty());
}

TEST_F(UnreachableHost, FirstWritesOfTwoHostsDelayNoOtherRequest) {
  DiskHandle& disk = cluster.create_and_open_disk(1, "a", gibibyte);
  DiskHandle& other = cluster.open_disk(2, "a");
  ASSERT_TRUE(cluster.write_extents(disk, 0, 2, 1));
  cluster.read_bytes(cluster.open_disk(0, "a"), 5 * extent_size, block_size);
  cluster.read_bytes(other, 5 * extent_size, block_size);
  cluster.crash_host(0);

  const auto first_write = start_write(other, 2 * extent_size);
  cluster.simulator.run_for(50ms);
  const auto second_write = start_write(disk, 3 * extent_size);
  cluster.simulator.run_for(5ms);
  for (int index = 0; index < 3; ++index) {
    ASSERT_TRUE(succeeds_soon(start_write(disk, 0)));
  }
  cluster.fence_host(0);
  EXPECT_TRUE(succeeds_soon(first_write) && succeeds_soon(second_write));
}

TEST_F(UnreachableHost, AFirstWriteThatWaitsForItDelaysNoOtherRequest) {
  DiskHandle& disk = cluster.create_and_open_disk(1, "a", gibibyte);
  ASSERT_TRUE(cluster.write_extents(disk, 0, 2, 1));
  cluster.read_bytes(cluster.open_disk(0, "a"), extent_size, block_size);
  ASSERT_TRUE(cluster.write_bytes(disk, 0, data));
  cluster.crash_host(0);

  const auto first_write = start_write(disk, 2 * extent_size);
  cluster.simulator.run_for(5ms);
  for (int index = 0; index < 3; ++index) {
    ASSERT_TRUE(succeeds_soon(start_write(disk, 0)));
  }
  EXPECT_FALSE(first_write->has_value());
  cluster.fence_host(0);
  EXPECT_TRUE(succeeds_soon(first_write));
}

TEST_F(UnreachableHost, APassedFirstWriteKeepsItsGrantUntilItRuns) {
  DiskHandle& disk = cluster.create_and_open_disk(1, "a", gibibyte);
  ASSERT_TRUE(cluster.write_extents(disk, 0, 2, 1));
  cluster.flush_disk(disk);
  DiskHandle& other = cluster.open_disk(2, "a");
  cluster.read_bytes(cluster.open_disk(0, "a"), extent_size, block_size);
  cluster.crash_host(0);
  const auto first_write = start_write(disk, 2 * extent_size);
  cluster.simulator.run_for(50ms);

  // This request keeps its shared pin of the map block beyond the grant.
  Simulator& simulator = cluster.simulator;
  for (size_t shard = 1; shard < cluster.logs.size(); ++shard) {
    cluster.logs[shard]->hold_commits(true);
  }
  const auto zeroing = start_operation([&](auto done) { disk.zero(0, block_size, false, done); });
  simulator.run_for(10ms);
  cluster.start_fence(0);
  simulator.run_for(10ms);
  cluster.view.hosts[0].state = HostState::fenced;
  cluster.view.hosts[0].epoch = get_next(cluster.view.hosts[0].epoch);
  cluster.publish_view();
  simulator.run_for(10ms);
  Bytes output(block_size);
  const auto read = start_operation([&](auto done) { other.read(2 * extent_size, output, done); });
  simulator.run_for(100ms);
  EXPECT_FALSE(read->has_value());
  for (const auto& log : cluster.logs) {
    log->hold_commits(false);
  }
  EXPECT_TRUE(succeeds_soon(zeroing));
  EXPECT_TRUE(succeeds_soon(first_write));
  EXPECT_TRUE(succeeds_soon(read));
}

TEST_F(UnreachableHost, AnotherHostFinishesAnInterruptedDelete) {
  cluster.simulator.run_for(10s);
  DiskHandle& disk = cluster.create_and_open_disk(1, "a", gibibyte);
  ASSERT_TRUE(cluster.write_extents(disk, 0, 1000, 1));
  cluster.close_disk(disk);
  // Host 0 is active again, but holds no lock.
  cluster.fence_host(0);
  cluster.view.hosts[0].state = HostState::active;
  cluster.publish_view();
  cluster.get_manager(1).delete_disks({"a"}, [](const Status&) { ADD_FAILURE(); });
  ASSERT_TRUE(cluster.simulator.run_until([&] { return cluster.count_data_blocks() < 800; }));
  cluster.fence_host(1);
  cluster.simulator.run_for(10s);
  EXPECT_EQ(cluster.count_data_blocks(), 0);
}

TEST_F(UnreachableHost, AFinishedCleanupIsNotRepeatedByOtherHosts) {
  cluster.simulator.run_for(20s);
  // A scan would have left host 2 with a lock of every catalog page.
  cluster.crash_host(2);
  EXPECT_TRUE(succeeds_soon(start_operation([&](auto done) {
    cluster.get_manager(1).create_disks({"a"}, gibibyte, DiskPolicy::shared, done);
  })));
}

}  // namespace
}  // namespace fencevol
