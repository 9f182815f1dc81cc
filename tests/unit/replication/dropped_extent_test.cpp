// I15: a joiner gets back each extent that it has dropped for its stamp.
#include <gtest/gtest.h>

#include "cluster/metadata_mirror.h"
#include "idle_cluster.h"
#include "protocol/stamp_table.h"
#include "target/replication/restamped_extents.h"

namespace fencevol {
namespace {

// The source tracks the changes after an old disk coarsely, and more exactly after its restart.
TEST(DroppedExtents, AreCopiedInFullAfterARestartOfTheSource) {
  constexpr uint32_t extent_count = 16;
  constexpr BlockIndex stamp_block = first_stamp_extent * blocks_per_extent;
  TestCluster cluster(make_idle_options(extent_count, 256 * mebibyte));
  write_blocks(cluster, stamp_block, 1);
  write_blocks(cluster, 0, extent_count * blocks_per_extent);
  cluster.run_for(1s);
  SimulatedDisk& disk = cluster.get_machine(0).get_disk();
  const DiskSnapshot old_disk = disk.take_snapshot();
  for (const uint32_t offset : {1, 2}) {
    for (ExtentIndex extent = 0; extent < extent_count; ++extent) {
      write_blocks(cluster, extent * blocks_per_extent + offset, 1);
    }
    cluster.run_for(200ms);
  }
  write_blocks(cluster, stamp_block, 1);
  write_blocks(cluster, 1000 * blocks_per_extent, 9 * blocks_per_extent);  // Causes a checkpoint.
  exclude_target_0(cluster);
  cluster.get_machine(0).cut_power();
  disk.restore_snapshot(old_disk);

  LinkConditions& link =
      cluster.get_network().get_link(cluster.get_machine(1), cluster.get_machine(0)).conditions;
  link.bytes_per_second = mebibyte;
  const uint64_t dropped_count = get_counter("replication.restamped_extent_dropped");
  cluster.start_target(0);
  cluster.run_for(2s);
  ASSERT_GT(get_counter("replication.restamped_extent_dropped"), dropped_count);
  cluster.kill_target(1);
  link = {};
  cluster.start_target(1);
  cluster.verify_replicas();
}

// Of the extents 2 and 3, only the second gets a new stamp.
TEST(DroppedExtents, FollowTheMirrorOfACorruptOrLostStampBlock) {
  const BlockMask block_mask = BlockMask::make_range(0, 1);
  const BlockMask mirror_mask = BlockMask::make_range(stamp_mirror_offset, stamp_mirror_offset + 1);
  const BlockMask both = block_mask | mirror_mask;
  const Bytes old_block(block_size, 1);
  const Bytes old_mirror = invert_bits(old_block);
  Bytes new_block = old_block;
  encode_into(&new_block[3 * sizeof(ExtentStamp)], ExtentStamp{7});
  const Bytes new_mirror = invert_bits(new_block);
  Bytes new_pair = new_block;
  new_pair.insert(new_pair.end(), new_mirror.begin(), new_mirror.end());
  for (CopyBlocks copy : std::initializer_list<CopyBlocks>{
           {.blocks = {first_stamp_extent, both}, .contents = {both, new_pair}},
           {.blocks = {first_stamp_extent, block_mask}, .contents = {block_mask, new_block}},
           {.blocks = {first_stamp_extent, mirror_mask}, .contents = {mirror_mask, new_mirror}},
           {.blocks = {first_stamp_extent, both}, .contents = {mirror_mask, new_mirror}}}) {
    copy.lost = copy.blocks.mask - copy.contents.mapped;
    copy.rewritten_extents = {2, 3};
    for (const StoreReadResult& old_stamps : std::initializer_list<StoreReadResult>{
             {.blocks = {mirror_mask, old_mirror}, .corrupt = block_mask},
             {.blocks = {block_mask, old_block}, .corrupt = mirror_mask},
             {.blocks = {block_mask, old_block}}}) {
      const StampComparison comparison = compare_stamps(copy, old_stamps);
      EXPECT_EQ(comparison.restamped_extents, std::vector<ExtentIndex>{3});
      EXPECT_TRUE(comparison.unknown_blocks.is_empty());
    }
  }
}

// The parameter is whether the source restarts during the copy.
class UnknownStamps : public testing::TestWithParam<bool> {};

TEST_P(UnknownStamps, DropNoExtentAndAreCopiedLast) {
  constexpr uint32_t extent_count = 16;
  constexpr BlockIndex stamp_block = first_stamp_extent * blocks_per_extent;
  TestCluster cluster(make_idle_options(extent_count, 256 * mebibyte));
  const auto write_all_blocks = [&] {
    write_blocks(cluster, stamp_block, 1);
    write_blocks(cluster, 0, extent_count * blocks_per_extent);
  };
  write_all_blocks();
  exclude_target_0(cluster);
  cluster.corrupt_block(0, data_shard, stamp_block);
  write_all_blocks();

  LinkConditions& link =
      cluster.get_network().get_link(cluster.get_machine(1), cluster.get_machine(0)).conditions;
  link.bytes_per_second = mebibyte;
  const uint64_t dropped_count = get_counter("replication.restamped_extent_dropped");
  cluster.start_target(0);
  cluster.run_for(4s);
  ASSERT_EQ(cluster.get_entry(data_shard).in_sync.size(), 1U);
  EXPECT_TRUE(cluster.find_block_copies(0, data_shard, stamp_block).empty());
  if (GetParam()) {
    cluster.kill_target(1);
    cluster.start_target(1);
  }
  link = {};
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_FALSE(cluster.find_block_copies(0, data_shard, stamp_block).empty());
  EXPECT_EQ(get_counter("replication.restamped_extent_dropped"), dropped_count);
  cluster.verify_replicas();
}

INSTANTIATE_TEST_SUITE_P(, UnknownStamps, testing::Bool());

}  // namespace
}  // namespace fencevol
