#include "base/codec.h"
#include "unit/disk/disk_cluster.h"

namespace fencevol {
namespace {

class CheckTest : public testing::Test {
 protected:
  CheckTest() {
    DiskHandle& disk = cluster.create_and_open_disk(0, "a", gibibyte);
    EXPECT_TRUE(cluster.write_extents(disk, 0, 2, 1));
    disk_id = disk.get_info().id;
    cluster.simulator.run_for(50ms);
    modify_block<MapEntry>(get_map_block(disk_id, 0), [&](MapEntry entry) { extent = entry - 1; });
  }

  // Changes the start of a block's payload without a transaction.
  template <class Value, class Modifier>
  void modify_block(BlockIndex block, Modifier modify) {
    Volume& volume = *cluster.hosts[2]->volume;
    auto pin = cluster.run_operation<Result<BlockPin>>(
        [&](auto done) { volume.pin_block(block, LockMode::exclusive, done); });
    Value value{};
    ASSERT_TRUE(Decoder(get_block_payload(pin->get_bytes())).read(value));
    modify(value);
    const auto group = volume.create_write_group(nullptr);
    encode_into(&pin->modify_bytes(*group)[metadata_header_size], value);
  }

  void expect_problem(std::string_view text) {
    const std::vector<std::string> problems = cluster.check_metadata(1).problems;
    ASSERT_EQ(problems.size(), 1) << testing::PrintToString(problems);
    EXPECT_NE(problems[0].find(text), std::string::npos) << problems[0];
  }

  using MapPrefix = std::array<MapEntry, 3>;

  DiskCluster cluster;
  VolumeGeometry geometry{4, 0};
  uint64_t disk_id = 0;
  VolumeExtent extent = 0;  // The disk's first.
};

TEST_F(CheckTest, CountsDisksAndExtents) {
  const DiskCheckReport report = cluster.check_metadata(1);
  EXPECT_EQ(report.disk_count, 1);
  EXPECT_EQ(report.mapped_extent_count, 2);
  EXPECT_GT(report.reserved_extent_count, 0);
  EXPECT_TRUE(report.problems.empty());
}

TEST_F(CheckTest, FindsALeakedExtent) {
  modify_block<MapPrefix>(get_map_block(disk_id, 0), [](MapPrefix& map) { map[0] = 0; });
  expect_problem(fmt::format("extent {} is leaked", extent));
}

TEST_F(CheckTest, FindsAnExtentThatIsMappedTwice) {
  modify_block<MapPrefix>(get_map_block(disk_id, 0), [](MapPrefix& map) { map[2] = map[0]; });
  expect_problem(fmt::format("extent {} is mapped more than once", extent));
}

TEST_F(CheckTest, FindsAMappedExtentThatIsFree) {
  modify_block<GroupBitmap>(get_bitmap_block(geometry.get_group(extent)),
                            [&](GroupBitmap& bitmap) { bitmap.free(geometry.get_bit(extent)); });
  expect_problem("free in the bitmap");
}

TEST_F(CheckTest, FindsAMappedExtentThatIsReserved) {
  modify_block<ReservationBatch>(get_batch_block(HostId{2}, 0), [&](ReservationBatch& batch) {
    batch = {1, HostEpoch{1}, geometry.get_group(extent)};
    batch.bits[0] = geometry.get_bit(extent);
  });
  expect_problem("is reserved, and also mapped");
}

TEST_F(CheckTest, FindsAHeaderOfAnotherDisk) {
  modify_block<DiskHeader>(get_header_block(disk_id), [](DiskHeader& header) { ++header.id; });
  expect_problem("does not own its header");
}

TEST_F(CheckTest, AnInvalidMapEntryIsAnErrorAndNotData) {
  modify_block<MapPrefix>(get_map_block(disk_id, 0), [](MapPrefix& map) { map[2] = ~0U; });
  expect_problem("invalid entry");
  EXPECT_EQ(get_error_code(cluster.write_extents(cluster.open_disk(1, "a"), 2, 3, 1)),
            ErrorCode::corruption);
}

TEST_F(CheckTest, ACreationThatFailsMidwayCommitsAndCountsTheEarlierDisks) {
  modify_block<DiskHeader>(get_header_block(get_pool_slot(0, 3)),
                           [](DiskHeader& header) { header.is_in_use = true; });
  const Status status = cluster.create_disks(0, {"b", "c", "d", "e"}, mebibyte);
  ASSERT_EQ(get_error_code(status), ErrorCode::corruption);
  EXPECT_TRUE(status.error().message.starts_with("only the first 2 of 4 disks were created"))
      << status.error().message;
  cluster.fence_host(0);
  EXPECT_EQ(cluster.list_disks(1).size(), 3);
}

TEST_F(CheckTest, AHostRefusesAVolumeWithAnUnknownRequiredFeature) {
  modify_block<VolumeSuperblock>(superblock_index,
                                 [](VolumeSuperblock& value) { value.required_features = 4; });
  cluster.stop_host(1);
  cluster.start_host(1);
  EXPECT_EQ(get_error_code(cluster.create_disks(1, {"b"}, mebibyte)), ErrorCode::unavailable);
}

}  // namespace
}  // namespace fencevol
