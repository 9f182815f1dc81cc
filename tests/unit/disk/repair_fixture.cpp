#include "unit/disk/repair_fixture.h"

namespace fencevol {

RepairFixture::RepairFixture(uint64_t seed)
    : DiskCluster({.seed = seed,
                   .volume_size = 2 * gibibyte,
                   .settings = {.cache_size = 4 * mebibyte, .dirty_limit = 2 * mebibyte}}) {
  EXPECT_TRUE(create_disks(0, {"deleted", "other", "victim"}, victim_size));
  deleted_id = list_disks(0).front().id;
  victim_id = list_disks(0).back().id;
  EXPECT_TRUE(delete_disk(0, "deleted"));
  for (const auto& [name, value] : {std::pair{"victim", victim_value}, {"other", other_value}}) {
    DiskHandle& disk = open_disk(1, name);
    EXPECT_TRUE(write_extents(disk, 0, written_extent_count, value));
    EXPECT_TRUE(write_extents(disk, entries_per_map_block, entries_per_map_block + 1, value));
    close_disk(disk);
  }
  restart_hosts();
}

// A fence leaves the reservation batches filled until the host's restart returns them.
void RepairFixture::restart_hosts() {
  for (size_t host = 0; host < hosts.size(); ++host) {
    fence_host(host);
  }
  for (size_t host = 0; host < hosts.size(); ++host) {
    start_host(host);
  }
}

void RepairFixture::lose_block(BlockIndex block) {
  ASSERT_TRUE(logs[0]->get_blocks().contains(block)) << describe_metadata_block(block);
  logs[0]->unreadable_blocks.insert(block);
  if (is_mirrored_block(block)) {
    logs[0]->unreadable_blocks.insert(get_mirror_block(block));
  }
}

void RepairFixture::make_block_unavailable(BlockIndex block) {
  logs[0]->unavailable_blocks.insert(block);
  if (is_mirrored_block(block)) {
    logs[0]->unavailable_blocks.insert(get_mirror_block(block));
  }
}

void RepairFixture::damage_stamp_copy(StampBlock block,
                                      std::set<BlockIndex> MemoryLog::*damaged_blocks) {
  const ExtentAddress address = VolumeGeometry{4, 0}.get_stamp_extent(block.group);
  const BlockIndex index = address.extent * blocks_per_extent + block.index;
  (*logs[to_integer(address.shard)].*damaged_blocks).insert({index, index + stamp_mirror_offset});
}

void RepairFixture::lose_journal(size_t host) {
  for (const BlockIndex block : list_stored_blocks(BlockKind::journal)) {
    if (to_integer(get_ring_owner(block)) == host) {
      lose_block(block);
    }
  }
}

std::vector<BlockIndex> RepairFixture::list_stored_blocks(BlockKind kind) {
  std::vector<BlockIndex> blocks;
  for (const auto& [block, data] : logs[0]->get_blocks()) {
    if (!is_mirror_block(block) && get_block_kind(block) == kind) {
      blocks.push_back(block);
    }
  }
  return blocks;
}

std::vector<BlockIndex> RepairFixture::list_damaged_blocks() {
  std::set<BlockIndex> blocks;
  for (const auto& [block, data] : logs[0]->get_blocks()) {
    if (logs[0]->unreadable_blocks.contains(block) || is_block_damaged(data)) {
      blocks.insert(is_mirror_block(block) ? block - mirror_offset : block);
    }
  }
  return {blocks.begin(), blocks.end()};
}

Result<RepairReport> RepairFixture::run_repair(size_t host, const RepairOptions& options) {
  return run_operation<Result<RepairReport>>(
      [&](auto done) { get_manager(host).repair_metadata(options, done); });
}

std::vector<DiskRange> RepairFixture::repair_and_check(std::vector<std::string> zeroed_disks) {
  for (size_t host = 0; host < hosts.size(); ++host) {
    EXPECT_TRUE(!hosts[host] || run_repair(host, {list_damaged_blocks(), true}));
  }
  const auto report = run_repair(0, {list_damaged_blocks(), false, std::move(zeroed_disks)});
  EXPECT_TRUE(report) << report.error().message;
  EXPECT_EQ(list_damaged_blocks(), std::vector<BlockIndex>());
  EXPECT_EQ(check_metadata(0).problems, std::vector<std::string>());
  return list_lost_ranges();
}

std::vector<DiskRange> RepairFixture::list_lost_ranges() {
  std::vector<DiskRange> ranges;
  for (const LostData& lost : check_metadata(0).lost_data) {
    EXPECT_EQ(lost.disk_name, "victim");
    ranges = lost.ranges;
  }
  return ranges;
}

std::optional<uint8_t> RepairFixture::read_value(DiskHandle& disk, uint64_t offset) {
  Bytes data(block_size, 0xEE);
  const auto status = run_operation<Status>([&](auto done) { disk.read(offset, data, done); });
  if (!status) {
    EXPECT_EQ(status.error().code, ErrorCode::corruption);
    return std::nullopt;
  }
  EXPECT_EQ(data, Bytes(block_size, data[0]));
  return data[0];
}

void RepairFixture::expect_other_disks_work(size_t host) {
  DiskHandle& other = open_disk(host, "other");
  EXPECT_TRUE(zero_range(other, 0, extent_size, true));
  EXPECT_TRUE(write_extents(other, 0, 1, other_value));
  EXPECT_TRUE(write_extents(other, 10, 40, 3));
  EXPECT_TRUE(zero_range(other, 10 * mebibyte, 30 * mebibyte, true));
  for (uint64_t extent = 0; extent < 12; ++extent) {
    EXPECT_EQ(read_value(other, extent * extent_size),
              extent < written_extent_count ? other_value : 0);
  }
  close_disk(other);
  DiskHandle& added = create_and_open_disk(host, "added", 8 * mebibyte);
  EXPECT_NE(added.get_info().id, deleted_id);
  EXPECT_EQ(read_value(added, 0), 0);
  EXPECT_TRUE(write_extents(added, 0, 8, 4));
  close_disk(added);
  EXPECT_TRUE(delete_disk(host, "added"));
}

void RepairFixture::expect_deletion_frees_everything() {
  restart_hosts();
  for (const DiskInfo& disk : list_disks(0)) {
    EXPECT_TRUE(delete_disk(0, disk.name));
  }
  simulator.run_for(100ms);
  const DiskCheckReport report = check_metadata(0);
  EXPECT_EQ(report.problems, std::vector<std::string>());
  EXPECT_EQ(report.mapped_extent_count, 0);
  EXPECT_EQ(count_data_blocks(), 0);
}

}  // namespace fencevol
