// Space that no disk or snapshot needs returns, and a merge takes none that a client needs.
#include "unit/disk/snapshot_cluster.h"

namespace fencevol {
namespace {

class SpaceReturn : public testing::Test, public SnapshotCluster {
 protected:
  void SetUp() override {
    ASSERT_TRUE(create_disks(0, {"a"}, 2 * extent_size));
    write_values(0, "a", offsets, 1);
    ASSERT_TRUE(create_snapshots(0, {"a@first"}));
  }

  void zero_blocks(const std::string& name, uint64_t offset, uint64_t length, bool deallocate) {
    DiskHandle& handle = open_disk(1, name);
    ASSERT_TRUE(zero_range(handle, offset, length, deallocate));
    destroy_handle(1, handle);
  }

  const std::vector<uint64_t> offsets{0, block_size, 2 * block_size, 3 * block_size};
};

// K1004.
TEST_F(SpaceReturn, PartialTrimIsFreedWithTheLastSnapshotThatHoldsIt) {
  zero_blocks("a", 0, 2 * block_size, /*deallocate=*/true);
  ASSERT_TRUE(create_snapshots(0, {"a@second"}));
  zero_blocks("a", 2 * block_size, block_size, /*deallocate=*/true);
  ASSERT_TRUE(delete_snapshots(0, {"a@second"}));
  EXPECT_EQ(read_values(2, "a@first", offsets), (std::vector{1, 1, 1, 1}));
  EXPECT_EQ(read_values(2, "a", offsets), (std::vector{0, 0, 0, 1}));
  ASSERT_TRUE(delete_snapshots(0, {"a@first"}));
  EXPECT_EQ(read_values(2, "a", offsets), (std::vector{0, 0, 0, 1}));
  EXPECT_EQ(count_data_blocks(), 1);
  expect_deletion_of_all_frees_everything();
}

TEST_F(SpaceReturn, MergeKeepsLaterWritesAndReservationsOfTrimmedBlocks) {
  zero_blocks("a", 0, 4 * block_size, /*deallocate=*/true);
  write_values(0, "a", {0}, 2);
  zero_blocks("a", block_size, block_size, /*deallocate=*/false);
  ASSERT_TRUE(create_snapshots(0, {"a@second"}));
  zero_blocks("a", 2 * block_size, block_size, /*deallocate=*/false);
  ASSERT_TRUE(delete_snapshots(0, {"a@second"}));
  ASSERT_TRUE(delete_snapshots(0, {"a@first"}));
  EXPECT_EQ(read_values(2, "a", offsets), (std::vector{2, 0, 0, 0}));
  EXPECT_EQ(count_data_blocks(), 3);
}

TEST_F(SpaceReturn, WrittenZerosKeepTheirSpace) {
  write_values(0, "a", {0}, 0);
  zero_blocks("a", block_size, block_size, /*deallocate=*/true);
  ASSERT_TRUE(delete_snapshots(0, {"a@first"}));
  EXPECT_EQ(count_data_blocks(), 3);
}

TEST_F(SpaceReturn, CloneKeepsOnlyTheZerosThatHideItsTemplate) {
  ASSERT_TRUE(clone_snapshot(0, "a@first", {"clone"}));
  write_values(0, "clone", {4 * block_size}, 2);
  ASSERT_TRUE(create_snapshots(0, {"clone@backup"}));
  zero_blocks("clone", 3 * block_size, 2 * block_size, /*deallocate=*/true);
  ASSERT_TRUE(delete_snapshots(0, {"clone@backup"}));
  EXPECT_EQ(read_values(2, "clone", {0, 3 * block_size, 4 * block_size}), (std::vector{1, 0, 0}));
  EXPECT_EQ(count_data_blocks(), 5);
}

// Each day the guest writes four new blocks, and trims those of a week before. The second site
// imports the same changes.
TEST_F(SpaceReturn, YearOfIncrementalBackupsHasBoundedSpaceAndLayers) {
  constexpr uint64_t file_size = 4 * block_size;
  constexpr uint64_t disk_size = 366 * file_size;
  constexpr uint64_t kept_file_count = 7;
  expect_deletion_of_all_frees_everything();
  ASSERT_TRUE(create_disks(0, {"vm", "copy"}, disk_size));
  ASSERT_TRUE(create_snapshots(0, {"vm@0", "copy@0"}));
  const auto apply_changes = [&](const std::string& name, uint64_t day) {
    DiskHandle& handle = open_disk(0, name);
    EXPECT_TRUE(write_bytes(handle, day * file_size, Bytes(file_size, 1 + day % 255)));
    if (day > kept_file_count) {
      EXPECT_TRUE(zero_range(handle, (day - kept_file_count) * file_size, file_size, true));
    }
    destroy_handle(0, handle);
  };
  const std::vector<SnapshotInfo> first_snapshots = list_snapshots(0);
  uint64_t base_id = std::ranges::find(first_snapshots, "copy", &SnapshotInfo::disk)->content_id;
  for (uint64_t day = 1; day <= 365; ++day) {
    apply_changes("vm", day);
    ASSERT_TRUE(create_snapshots(0, {fmt::format("vm@{}", day)}));
    ImportDifferenceRequest request{.snapshot = fmt::format("copy@{}", day),
                                    .content_id = day,
                                    .size = disk_size,
                                    .base_name = std::to_string(day - 1),
                                    .base_content_id = std::exchange(base_id, day),
                                    .temporary_name = "temporary"};
    ASSERT_TRUE(run_request(0, &DiskManager::import_difference, request));
    apply_changes(request.temporary_name, day);
    request.is_commit = true;
    ASSERT_TRUE(run_request(0, &DiskManager::import_difference, request));
    ASSERT_TRUE(
        delete_snapshots(0, {fmt::format("vm@{}", day - 1), fmt::format("copy@{}", day - 1)}));
    ASSERT_EQ(count_data_blocks() * block_size, 2 * std::min(day, kept_file_count) * file_size);
  }
  for (const char* name : {"vm", "copy"}) {
    EXPECT_EQ(describe_disk(name).layer_count, 2);
    EXPECT_EQ(read_values(1, name, {358 * file_size, 359 * file_size, 365 * file_size}),
              (std::vector{0, 105, 111}));
  }
}

// K1005.
TEST_F(SpaceReturn, DeletedTemplateIsMergedIntoItsLastClone) {
  ASSERT_TRUE(clone_snapshot(0, "a@first", {"clone", "sibling"}));
  write_values(1, "clone", {0}, 2);
  zero_blocks("clone", block_size, block_size, /*deallocate=*/true);
  DiskHandle& handle = open_disk(1, "clone");
  ASSERT_TRUE(write_bytes(handle, 2 * block_size, Bytes(block_size, 3)));
  ASSERT_TRUE(delete_snapshots(0, {"a@first"}));
  ASSERT_TRUE(delete_disk(0, "a"));
  EXPECT_EQ(describe_disk("clone").layer_count, 2);
  ASSERT_TRUE(delete_disk(0, "sibling"));
  EXPECT_EQ(describe_disk("clone").layer_count, 1);
  EXPECT_EQ(read_bytes(handle, 3 * block_size, block_size), Bytes(block_size, 1));
  destroy_handle(1, handle);
  EXPECT_EQ(read_values(2, "clone", offsets), (std::vector{2, 0, 3, 1}));
  EXPECT_EQ(count_data_blocks(), 3);
  expect_deletion_of_all_frees_everything();
}

// K1371: without the opaque flag, a freed block would read as the snapshot's.
TEST_F(SpaceReturn, TrimInADegradedPairFreesOnlyBlocksThatHideNothing) {
  write_values(0, "a", {0, 4 * block_size}, 2);
  set_second_target_in_sync(false);
  for (const uint64_t length :
       {uint64_t{extent_size}, uint64_t{block_size}, uint64_t{extent_size}}) {
    zero_blocks("a", 0, length, /*deallocate=*/true);
    EXPECT_EQ(count_data_blocks(), 5);
  }
  EXPECT_EQ(read_values(2, "a", {0, block_size, 4 * block_size}), (std::vector{0, 0, 0}));
  ASSERT_TRUE(delete_snapshots(0, {"a@first"}));
  EXPECT_EQ(describe_disk("a").layer_count, 2);
  set_second_target_in_sync(true);
  simulator.run_for(10s);
  EXPECT_EQ(count_data_blocks(), 0);
}

}  // namespace
}  // namespace fencevol
