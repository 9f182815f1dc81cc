#include "host/disk/access/flush_predictor.h"
#include "unit/disk/disk_cluster.h"

namespace fencevol {
namespace {

std::vector<std::pair<uint64_t, bool>> get_runs(DiskCluster& cluster, DiskHandle& disk,
                                                uint64_t offset, uint64_t length) {
  const auto runs = cluster.run_operation<Result<std::vector<AllocationRun>>>(
      [&](auto done) { disk.get_allocation(offset, length, done); });
  std::vector<std::pair<uint64_t, bool>> pairs;
  for (const AllocationRun& run : runs.value()) {
    pairs.emplace_back(run.length, run.is_allocated);
  }
  return pairs;
}

TEST(DiskIoTest, UnalignedRequestsOfAllHostsMatchAModel) {
  DiskCluster cluster;
  // The range spans two map blocks.
  constexpr uint64_t base = (entries_per_map_block - 3) * uint64_t{extent_size};
  Bytes model(6 * extent_size + 777);
  ASSERT_TRUE(cluster.create_disks(0, {"a"}, base + model.size()));
  const std::array disks{&cluster.open_disk(0, "a"), &cluster.open_disk(1, "a"),
                         &cluster.open_disk(2, "a")};
  Random random(1);
  for (int step = 0; step < 400; ++step) {
    DiskHandle& disk = *random.draw_element(disks);
    const uint64_t offset = random.draw_index(model.size());
    const auto limit = random.draw_one_of<uint64_t>({100, 3 * block_size, 3 * extent_size});
    const uint64_t length = random.draw_between(1, std::min(limit, model.size() - offset));
    const MutableByteView range = MutableByteView(model).subspan(offset, length);
    if (random.draw_chance(0.4)) {
      ASSERT_TRUE(std::ranges::equal(cluster.read_bytes(disk, base + offset, length), range))
          << step;
    } else if (random.draw_chance(0.6)) {
      std::ranges::generate(range, [&] { return static_cast<uint8_t>(random.draw_bits()); });
      ASSERT_TRUE(cluster.write_bytes(disk, base + offset, {range.begin(), range.end()}));
    } else {
      std::ranges::fill(range, 0);
      ASSERT_TRUE(cluster.zero_range(disk, base + offset, length, random.draw_chance(0.5)));
    }
  }
  EXPECT_EQ(cluster.check_metadata(0).problems, std::vector<std::string>{});
}

TEST(DiskIoTest, ZeroAllocatesOrFreesTheExtentsThatItCovers) {
  DiskCluster cluster;
  DiskHandle& disk = cluster.create_and_open_disk(0, "a", 8 * mebibyte);
  ASSERT_TRUE(cluster.zero_range(disk, mebibyte + 1, 4 * mebibyte, false));
  ASSERT_TRUE(cluster.zero_range(disk, mebibyte + 1, 3 * mebibyte, true));
  const std::vector<std::pair<uint64_t, bool>> expected{{mebibyte - 5, false},
                                                        {mebibyte, true},
                                                        {2 * mebibyte, false},
                                                        {2 * mebibyte, true},
                                                        {5, false}};
  EXPECT_EQ(get_runs(cluster, disk, 5, 6 * mebibyte), expected);
}

TEST(DiskIoTest, CloseDrainsQueuedLargeZeroRequests) {
  constexpr uint64_t request_count = 200;
  DiskCluster cluster;
  DiskHandle& disk = cluster.create_and_open_disk(0, "a", gibibyte);
  ASSERT_TRUE(cluster.write_extents(disk, 0, 2 * request_count, 1));
  cluster.flush_disk(disk);
  uint64_t completed_count = 0;
  for (uint64_t index = 0; index < request_count; ++index) {
    disk.zero(index * 2 * mebibyte, 2 * mebibyte, true,
              [&](const Status& status) { completed_count += status ? 1 : 0; });
  }
  cluster.close_disk(disk);
  EXPECT_EQ(completed_count, request_count);
  EXPECT_EQ(cluster.count_data_blocks(), 0);
}

TEST(DiskIoTest, FirstWritesAndEmptyFlushesNeedNoRoundTrip) {
  DiskCluster cluster;
  DiskHandle& disk = cluster.create_and_open_disk(0, "a", gibibyte);
  ASSERT_TRUE(cluster.write_extents(disk, 0, 1, 1));
  cluster.flush_disk(disk);
  cluster.simulator.run_for(50ms);

  int completed_count = 0;
  const auto count_completion = [&](const Status& status) { completed_count += status ? 1 : 0; };
  const Bytes data(block_size, 2);
  disk.flush(count_completion);
  disk.write(extent_size, data, count_completion);
  EXPECT_EQ(completed_count, 2);
}

TEST(DiskIoTest, FlushCommitsTheJournalOnlyForTheDisksOwnMappings) {
  DiskCluster cluster;
  DiskHandle& old_disk = cluster.create_and_open_disk(0, "old", gibibyte);
  DiskHandle& new_disk = cluster.create_and_open_disk(0, "new", gibibyte);
  DiskHandle& second_handle = cluster.open_disk(0, "new");
  ASSERT_TRUE(cluster.write_extents(old_disk, 0, 1, 1));
  cluster.flush_disk(old_disk);

  cluster.logs[0]->hold_commits(true);
  ASSERT_TRUE(cluster.write_extents(new_disk, 0, 1, 2));
  ASSERT_TRUE(cluster.write_extents(old_disk, 0, 1, 3));
  cluster.flush_disk(old_disk);
  bool is_flushed = false;
  second_handle.flush([&](const Status&) { is_flushed = true; });
  cluster.simulator.run_for(100ms);
  EXPECT_FALSE(is_flushed);
  cluster.logs[0]->hold_commits(false);
  ASSERT_TRUE(cluster.simulator.run_until([&] { return is_flushed; }));

  cluster.fence_host(0);
  EXPECT_EQ(cluster.read_bytes(cluster.open_disk(1, "new"), 0, 1), Bytes{2});
}

TEST(DiskIoTest, AnAtomicOperationOnAHoleSurvivesACrash) {
  DiskCluster cluster;
  DiskHandle& disk = cluster.create_and_open_disk(0, "a", gibibyte);
  EXPECT_EQ(cluster.run_operation<Result<uint64_t>>([&](auto done) {
    disk.execute_atomic(extent_size + 9, AssignBit{3, true}, done);
  }),
            0);
  cluster.fence_host(0);
  EXPECT_EQ(cluster.read_bytes(cluster.open_disk(1, "a"), extent_size + 9, 1), Bytes{8});
}

TEST(DiskIoTest, NothingCompletesWithoutALease) {
  DiskCluster cluster;
  DiskHandle& disk = cluster.create_and_open_disk(0, "a", gibibyte);
  ASSERT_TRUE(cluster.write_extents(disk, 0, 1, 1));
  cluster.flush_disk(disk);

  cluster.hosts[0]->lease->is_on = false;
  int completed_count = 0;
  const auto count_completion = [&](const auto&...) { ++completed_count; };
  Bytes buffer(block_size);
  disk.flush(count_completion);
  disk.read(0, buffer, count_completion);
  disk.read(extent_size, buffer, count_completion);
  disk.write(0, buffer, count_completion);
  disk.get_allocation(0, 1, count_completion);
  cluster.get_manager(0).find_disk("a", count_completion);
  disk.close(count_completion);
  cluster.simulator.run_for(1s);
  EXPECT_EQ(completed_count, 0);
  cluster.hosts[0]->lease->is_on = true;
  EXPECT_TRUE(cluster.simulator.run_until([&] { return completed_count == 7; }));
}

TEST(DiskIoTest, CloseDrainsAndFlushesAndMayDestroyTheHandle) {
  DiskCluster cluster;
  DiskHandle& disk = cluster.create_and_open_disk(0, "a", gibibyte);
  const Bytes data(3 * extent_size, 7);
  disk.write(1, data, [](const Status&) {});
  disk.close([&] { cluster.hosts[0]->handles.clear(); });
  ASSERT_TRUE(cluster.simulator.run_until([&] { return cluster.hosts[0]->handles.empty(); }));
  cluster.fence_host(0);
  EXPECT_TRUE(cluster.read_bytes(cluster.open_disk(1, "a"), 1, data.size()) == data);
}

TEST(DiskIoTest, WriteBackStartsEarlyOnlyWhileEachWriteIsFlushed) {
  DiskCluster cluster;
  DiskHandle& disk = cluster.create_and_open_disk(0, "a", mebibyte);
  uint64_t written_count = 0;
  const auto write_and_count_uncommitted_blocks = [&] {
    EXPECT_TRUE(cluster.write_bytes(disk, written_count++ * block_size, Bytes(block_size, 7)));
    cluster.simulator.run_for(100ms);
    return written_count - cluster.count_data_blocks();
  };
  for (int round = 0; round < 2; ++round) {
    for (uint32_t index = 0; index < FlushPredictor::required_flush_count; ++index) {
      EXPECT_EQ(write_and_count_uncommitted_blocks(), 1);
      cluster.flush_disk(disk);
      cluster.flush_disk(disk);
    }
    EXPECT_EQ(write_and_count_uncommitted_blocks(), 0);
    EXPECT_EQ(write_and_count_uncommitted_blocks(), 1);
    cluster.flush_disk(disk);
  }
}

TEST(DiskIoTest, ADiskThatShrinksAndGrowsReadsZerosBeyondItsSmallestSize) {
  DiskCluster cluster;
  constexpr uint64_t small_size = mebibyte + 5000;
  Bytes expected(3 * mebibyte, 7);
  DiskHandle& disk = cluster.create_and_open_disk(0, "a", expected.size());
  ASSERT_TRUE(cluster.write_bytes(disk, 0, expected));
  cluster.close_disk(disk);
  ASSERT_TRUE(cluster.resize_disk(1, "a", small_size));
  EXPECT_EQ(cluster.count_data_blocks(), divide_round_up(small_size, block_size));
  ASSERT_TRUE(cluster.resize_disk(2, "a", expected.size()));
  cluster.fence_host(2);
  std::fill(expected.begin() + small_size, expected.end(), 0);
  EXPECT_TRUE(cluster.read_bytes(cluster.open_disk(0, "a"), 0, expected.size()) == expected);
}

}  // namespace
}  // namespace fencevol
