// The mirrors of map and stamp blocks.
#include "target/fencing/mirrored_io.h"
#include "target/replication/resync/restamped_extents.h"
#include "unit/disk/repair_fixture.h"

namespace fencevol {
namespace {

class MirrorTest : public testing::Test, public RepairFixture {
 protected:
  std::map<BlockIndex, Bytes>& get_blocks() { return logs[0]->get_blocks(); }

  void expect_mirrors_are_current() {
    for (const auto& [block, data] : get_blocks()) {
      if (is_mirrored_block(block)) {
        EXPECT_EQ(get_blocks().at(get_mirror_block(block)), invert_bits(data)) << block;
      }
    }
  }

  // Returns the data shards' blocks of stamps that are mirrors, or those that are not.
  std::vector<std::pair<MemoryLog*, BlockIndex>> list_stamp_copies(bool are_mirrors) {
    std::vector<std::pair<MemoryLog*, BlockIndex>> copies;
    for (size_t shard = 1; shard < logs.size(); ++shard) {
      for (const auto& [block, data] : logs[shard]->get_blocks()) {
        if (is_stamp_extent(block / blocks_per_extent) &&
            (block % blocks_per_extent >= stamp_mirror_offset) == are_mirrors) {
          copies.emplace_back(logs[shard].get(), block);
        }
      }
    }
    return copies;
  }

  void damage_stamp_copies() {
    for (const auto& [log, block] : list_stamp_copies(false)) {
      log->unreadable_blocks.insert(block);
    }
  }

  void erase_stamp_mirrors() {
    for (const auto& [log, block] : list_stamp_copies(true)) {
      log->get_blocks().erase(block);
    }
  }

  std::optional<uint8_t> read_after_rollback() {
    ++view.volume_epoch;
    restart_hosts();
    return read_value(open_disk(2, "victim"), 0);
  }

  const BlockIndex map = get_map_block(victim_id, 0);
};

TEST_F(MirrorTest, AReplayAppliesTheJournalToTheMirrorOfAnUnreadableMap) {
  DiskHandle& disk = open_disk(1, "victim");
  for (uint64_t extent = 10; extent < 14; ++extent) {
    EXPECT_TRUE(write_extents(disk, extent, extent + 1, 7));
  }
  close_disk(disk);
  logs[0]->unavailable_blocks.insert(map);
  fence_host(1);
  expect_mirrors_are_current();
  logs[0]->unreadable_blocks.insert(map);
  EXPECT_EQ(read_value(open_disk(2, "victim"), 13 * mebibyte), 7);
  EXPECT_EQ(repair_and_check(), std::vector<DiskRange>());
}

TEST_F(MirrorTest, ABlockIsNotLostWhileItsMirrorIsUnavailable) {
  logs[0]->unreadable_blocks.insert(map);
  logs[0]->unavailable_blocks.insert(get_mirror_block(map));
  EXPECT_EQ(get_error_code(run_repair(0, {{map}})), ErrorCode::unavailable);
}

TEST_F(MirrorTest, AMissingMirrorIsNoCopy) {
  get_blocks().erase(get_mirror_block(map));
  logs[0]->unreadable_blocks.insert(map);
  EXPECT_EQ(read_value(open_disk(2, "victim"), 0), std::nullopt);
}

TEST_F(MirrorTest, AMissingMirrorOfStampsProvesNothing) {
  erase_stamp_mirrors();
  damage_stamp_copies();
  EXPECT_EQ(read_after_rollback(), std::nullopt);
}

TEST_F(MirrorTest, ARepairAddsTheMirrorsThatAnEarlierReleaseLacks) {
  get_blocks().erase(get_mirror_block(map));
  erase_stamp_mirrors();
  EXPECT_EQ(check_metadata(0).problems, std::vector<std::string>());
  EXPECT_TRUE(run_repair(0, {{map}}));
  expect_mirrors_are_current();
  damage_stamp_copies();
  EXPECT_EQ(check_metadata(0).problems.size(), 1);
  EXPECT_EQ(read_after_rollback(), victim_value);
  EXPECT_EQ(check_metadata(0).problems, std::vector<std::string>());
}

TEST_F(MirrorTest, AFullStoreKeepsNoOutdatedMirror) {
  const BlockIndex block = get_map_block(deleted_id, 0);
  logs[0]->hold_commits(true);
  append_with_mirrors(*logs[0], {}, std::array{block}, Bytes(block_size, 1));
  logs[0]->refuses_writes = true;
  append_with_mirrors(*logs[0], {}, std::array{block, map}, Bytes(2 * block_size, 2));
  logs[0]->hold_commits(false);
  simulator.run_for(10ms);
  EXPECT_FALSE(get_blocks().contains(get_mirror_block(block)));
  EXPECT_EQ(get_blocks().at(get_mirror_block(map)), invert_bits(Bytes(block_size, 2)));
}

TEST_F(MirrorTest, TheLargestWriteHasAllItsMirrors) {
  std::vector<BlockIndex> blocks;
  Bytes data;
  for (uint32_t index = 0; index < max_record_block_count; ++index) {
    blocks.push_back(get_map_block(deleted_id, 0) + index);
    data.insert(data.end(), block_size, index);
  }
  append_with_mirrors(*logs[0], {}, blocks, data);
  simulator.run_for(10ms);
  EXPECT_EQ(get_blocks().at(blocks.back()), Bytes(block_size, blocks.size() - 1));
  expect_mirrors_are_current();
}

TEST(MirrorResyncTest, AMirrorThatPrecedesItsBlockDropsTheRestampedExtents) {
  Bytes stamps(block_size);
  const Bytes old_mirror = invert_bits(stamps);
  encode_into(&stamps[3 * sizeof(ExtentStamp)], ExtentStamp{7});
  const Bytes mirror = invert_bits(stamps);
  const BlockMask mask = BlockMask::make_range(stamp_mirror_offset, stamp_mirror_offset + 1);
  const CopyBlocks copy{.blocks = {first_stamp_extent, mask},
                        .contents = {mask, mirror},
                        .rewritten_extents = {2, 3}};
  EXPECT_EQ(compare_stamps(copy, {.blocks = {mask, old_mirror}}).restamped_extents,
            std::vector<ExtentIndex>{3});
}

}  // namespace
}  // namespace fencevol
