#include "unit/disk/disk_cluster.h"

namespace fencevol {
namespace {

const std::vector<std::string> no_problems;

// Returns how many extents were written before the volume was full.
Task<uint64_t> fill_disk(DiskHandle& disk) {
  for (uint64_t extent = 0; extent < disk.get_info().size / extent_size; ++extent) {
    if (const Status status = co_await write_block(disk, extent * extent_size, 1); !status) {
      EXPECT_EQ(status.error().code, ErrorCode::no_space);
      co_return extent;
    }
  }
  co_return disk.get_info().size / extent_size;
}

TEST(GeometryTest, GroupsPartitionTheVolume) {
  const VolumeGeometry geometry{3, 3 * extents_per_group + 2};
  std::vector<bool> is_seen(geometry.extent_count);
  for (GroupIndex group = 0; group < geometry.get_group_count(); ++group) {
    for (uint32_t bit = 0; bit < geometry.get_group_size(group); ++bit) {
      const VolumeExtent extent = geometry.get_extent(group, bit);
      ASSERT_FALSE(is_seen.at(extent));
      is_seen[extent] = true;
      ASSERT_EQ(geometry.get_group(extent), group);
      ASSERT_EQ(geometry.get_bit(extent), bit);
    }
  }
  EXPECT_EQ(std::count(is_seen.begin(), is_seen.end(), false), 0);
}

TEST(AllocationTest, ADiskStaysInItsHomeShard) {
  DiskCluster cluster;
  for (const char* name : {"a", "b"}) {
    DiskHandle& disk = cluster.create_and_open_disk(0, name, gibibyte);
    ASSERT_TRUE(cluster.write_extents(disk, 0, 100, 1));
    cluster.flush_disk(disk);
  }
  EXPECT_EQ(std::ranges::count_if(cluster.logs,
                                  [](const auto& log) { return log->count_data_blocks() == 100; }),
            2);
}

TEST(AllocationTest, OneHostFillsTheVolumeDespiteOtherHostsReservations) {
  constexpr uint64_t extent_count = 1001;
  DiskCluster cluster({.volume_size = extent_count * extent_size});
  DiskHandle& disk = cluster.create_and_open_disk(0, "a", cluster.view.volume_size);
  DiskHandle& other_disk = cluster.create_and_open_disk(1, "b", mebibyte);
  cluster.open_disk(2, "b");
  ASSERT_GT(cluster.check_metadata(0).reserved_extent_count, 16);
  ASSERT_TRUE(cluster.write_extents(disk, 0, extent_count, 1));
  EXPECT_EQ(get_error_code(cluster.write_extents(other_disk, 0, 1, 2)), ErrorCode::no_space);

  ASSERT_TRUE(cluster.zero_range(disk, 0, extent_size, true));
  ASSERT_TRUE(cluster.write_bytes(other_disk, 1, {2}));
  EXPECT_EQ(cluster.read_bytes(other_disk, 0, 3), (Bytes{0, 2, 0}));
  EXPECT_EQ(cluster.check_metadata(2).problems, no_problems);
}

TEST(AllocationTest, CompetingHostsGetNoSpaceOnlyWhenEveryExtentIsMapped) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    constexpr uint64_t extent_count = 600;
    DiskCluster cluster({.seed = seed,
                         .host_count = 6,
                         .volume_size = extent_count * extent_size,
                         .settings = {.cache_size = 4 * mebibyte}});
    std::vector<DiskHandle*> disks(cluster.hosts.size());
    for (size_t host = 0; host < disks.size(); ++host) {
      disks[host] =
          &cluster.create_and_open_disk(host, std::to_string(host), cluster.view.volume_size);
    }
    std::vector<uint64_t> counts;
    for (size_t host = 0; host < disks.size(); ++host) {
      cluster.hosts[host]->tasks.spawn(fill_disk(*disks[host]),
                                       [&](uint64_t count) { counts.push_back(count); });
    }
    ASSERT_TRUE(cluster.simulator.run_until([&] { return counts.size() == disks.size(); }));
    const DiskCheckReport report = cluster.check_metadata(0);
    EXPECT_EQ(report.mapped_extent_count, extent_count) << seed;
    EXPECT_EQ(report.problems, no_problems) << seed;
  }
}

TEST(AllocationTest, GrowthOfTheVolumeEndsNoSpace) {
  DiskCluster cluster({.volume_size = 10 * extent_size});
  ASSERT_TRUE(cluster.write_extents(cluster.create_and_open_disk(0, "a", 10 * mebibyte), 0, 10, 1));
  DiskHandle& disk = cluster.create_and_open_disk(1, "b", 10 * mebibyte);
  EXPECT_EQ(cluster.simulator.run_task(fill_disk(disk)), 0);
  cluster.view.volume_size += 3 * extent_size;
  cluster.publish_view();
  EXPECT_EQ(cluster.simulator.run_task(fill_disk(disk)), 3);
}

TEST(AllocationTest, AnIdleHostReturnsItsLargeBatches) {
  DiskCluster cluster;
  ASSERT_TRUE(cluster.write_extents(cluster.create_and_open_disk(0, "a", gibibyte), 0, 1000, 1));
  EXPECT_GT(cluster.check_metadata(1).reserved_extent_count, 100);
  cluster.simulator.run_for(40s);
  EXPECT_LE(cluster.check_metadata(1).reserved_extent_count, 16);
}

TEST(AllocationTest, ACleanLeaveNeedsNoReplayAndKeepsNoReservation) {
  DiskCluster cluster;
  DiskHandle& disk = cluster.create_and_open_disk(1, "a", gibibyte);
  ASSERT_TRUE(cluster.write_extents(disk, 0, 50, 1));
  cluster.close_disk(disk);
  cluster.stop_host(1);
  const DiskCheckReport report = cluster.check_metadata(0);
  EXPECT_EQ(report.mapped_extent_count, 50);
  EXPECT_EQ(report.reserved_extent_count, 0);
  EXPECT_EQ(report.problems, no_problems);
}

TEST(RecoveryTest, ReplaysTenThousandTransactionsAndReturnsTheReservations) {
  constexpr uint64_t extent_count = 10000;
  DiskCluster cluster({.settings = {.dirty_timeout = 60s}});
  DiskHandle& disk = cluster.create_and_open_disk(1, "a", extent_count * extent_size);
  ASSERT_TRUE(cluster.write_extents(disk, 0, extent_count, 1));
  cluster.flush_disk(disk);
  ASSERT_GE(cluster.get_manager(1).get_journal_transaction_count(), extent_count);
  cluster.fence_host(1);
  cluster.simulator.run_for(2s);
  const DiskCheckReport report = cluster.check_metadata(2);
  EXPECT_EQ(report.mapped_extent_count, extent_count);
  EXPECT_EQ(report.reserved_extent_count, 0);
  EXPECT_EQ(report.problems, no_problems);
}

TEST(RecoveryTest, DataWhoseMappingWasLostIsReleasedAndNeverExposed) {
  DiskCluster cluster({.host_count = 1, .volume_size = 8 * extent_size});
  DiskHandle& disk = cluster.create_and_open_disk(0, "a", 8 * mebibyte);
  ASSERT_TRUE(cluster.write_extents(disk, 0, 1, 0));
  ASSERT_TRUE(cluster.zero_range(disk, 0, extent_size, true));
  cluster.simulator.run_for(50ms);
  cluster.logs[0]->hold_commits(true);
  ASSERT_TRUE(cluster.write_extents(disk, 0, 1, 7));
  disk.flush([](const Status&) {});
  ASSERT_TRUE(cluster.simulator.run_until([&] { return cluster.count_data_blocks() == 1; }));
  cluster.crash_host(0);
  cluster.restart_primary(metadata_shard, false);
  cluster.fence_host(0);
  cluster.start_host(0);
  ASSERT_TRUE(cluster.simulator.run_until([&] { return cluster.count_data_blocks() == 0; }));

  DiskHandle& next_disk = cluster.create_and_open_disk(0, "b", 8 * mebibyte);
  ASSERT_TRUE(cluster.zero_range(next_disk, 0, 8 * mebibyte, false));
  EXPECT_EQ(cluster.check_metadata(0).problems, no_problems);
}

TEST(RecoveryTest, AnotherHostFinishesAnInterruptedDelete) {
  DiskCluster cluster;
  DiskHandle& disk = cluster.create_and_open_disk(1, "a", gibibyte);
  ASSERT_TRUE(cluster.write_extents(disk, 0, 1000, 1));
  cluster.close_disk(disk);
  cluster.get_manager(1).delete_disks({"a"}, [](const Status&) { ADD_FAILURE(); });
  ASSERT_TRUE(cluster.simulator.run_until([&] { return cluster.count_data_blocks() < 800; }));
  cluster.fence_host(1);
  EXPECT_TRUE(cluster.list_disks(2).empty());
  EXPECT_TRUE(cluster.create_disks(2, {"a"}, gibibyte));
  cluster.simulator.run_for(2s);
  EXPECT_EQ(cluster.count_data_blocks(), 0);
  const DiskCheckReport report = cluster.check_metadata(2);
  EXPECT_EQ(report.mapped_extent_count, 0);
  EXPECT_EQ(report.problems, no_problems);
}

// The volume has one bitmap and one stamp block, so only the second host's batch block is new.
TEST(AllocationTest, AHostsFirstReservationNeedsMetadataSpace) {
  DiskCluster cluster({.volume_size = 256 * mebibyte, .data_shard_count = 1});
  DiskHandle& first = cluster.create_and_open_disk(0, "a", 64 * mebibyte);
  ASSERT_TRUE(cluster.write_extents(first, 0, 1, 1));
  cluster.close_disk(first);
  cluster.stop_host(0);
  cluster.logs[0]->peer_capacity = 0;
  cluster.logs[0]->request_quota(0);

  DiskHandle& second = cluster.open_disk(1, "a");
  EXPECT_EQ(get_error_code(cluster.write_extents(second, 1, 2, 2)), ErrorCode::no_space);
  cluster.logs[0]->peer_capacity = UINT64_MAX;
  EXPECT_TRUE(cluster.write_extents(second, 1, 2, 2));
}

TEST(RecoveryTest, DeletingADiskEmptiesAFullStore) {
  DiskCluster cluster({.data_shard_count = 1});
  cluster.logs[1]->capacity = 300;
  DiskHandle& disk = cluster.create_and_open_disk(0, "a", gibibyte);
  ASSERT_LE(cluster.simulator.run_task(fill_disk(disk)), 300);
  cluster.close_disk(disk);
  ASSERT_TRUE(cluster.delete_disk(1, "a"));
  EXPECT_TRUE(cluster.write_extents(cluster.create_and_open_disk(2, "b", gibibyte), 0, 200, 1));
}

}  // namespace
}  // namespace fencevol
