// I15: a joiner gets back each extent that it has dropped for its stamp.
#include <gtest/gtest.h>

#include "cluster/metadata_mirror.h"
#include "idle_cluster.h"
#include "protocol/stamp_table.h"
#include "target/replication/resync/restamped_extents.h"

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
      EXPECT_TRUE(comparison.unknown_extents.empty());
    }
  }
}

// The parameter is whether the source restarts during the copy.
class UnknownStamps : public testing::TestWithParam<bool> {};

TEST_P(UnknownStamps, DropNoExtentAndInvalidateTheOutdatedBlocks) {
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
  const uint64_t invalidated_count = get_counter("replication.outdated_blocks_invalidated");
  cluster.start_target(0);
  cluster.run_for(4s);
  ASSERT_EQ(cluster.get_entry(data_shard).in_sync.size(), 1U);
  EXPECT_EQ(get_counter("replication.outdated_blocks_invalidated"),
            invalidated_count + extent_count);
  EXPECT_FALSE(cluster.find_block_copies(0, data_shard, stamp_block).empty());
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

// Gives the store another key, so that its next start converts every checksum to that of the view.
void restart_with_other_checksum_key(TestCluster& cluster, size_t target) {
  Simulator& simulator = cluster.get_simulator();
  SimulatedProcess& process = simulator.start_process(cluster.get_machine(target).get_name());
  const NodeContext context = process.get_context();
  Store& store = process.adopt_object(
      simulator.run_task(open_store(context, static_cast<TargetId>(target), {&context.loop}))
          .value());
  ASSERT_TRUE(simulator.run_task(store.set_checksum_key(1)));
  ShardStore& shard = store.get_shard(ShardId{data_shard});
  ASSERT_TRUE(cluster.wait_until([&] { return shard.is_converted(); }));
  cluster.run_for(1s);  // The checkpoint ends.
  process.kill_process();
  // Both copies of this block are unreadable, so the conversion stays in its extent for 10 s.
  cluster.make_block_unreadable(0, data_shard, 0);
  cluster.make_block_unreadable(1, data_shard, 0);
  cluster.start_target(target);
}

// K1224. The parameter is the target that converts its checksums; target 0 is the joiner.
class UnknownStampsDuringAConversion : public testing::TestWithParam<size_t> {};

TEST_P(UnknownStampsDuringAConversion, InvalidateOnlyTheChangedBlocks) {
  constexpr uint32_t extent_count = 4;
  constexpr BlockIndex stamp_block = first_stamp_extent * blocks_per_extent;
  constexpr ExtentIndex last_extent = extent_count - 1;
  TestCluster cluster(make_idle_options(extent_count, 256 * mebibyte));
  write_blocks(cluster, stamp_block, 1);
  write_blocks(cluster, 0, extent_count * blocks_per_extent);
  cluster.run_for(1s);
  cluster.kill_target(GetParam());
  ASSERT_NO_FATAL_FAILURE(restart_with_other_checksum_key(cluster, GetParam()));
  ASSERT_TRUE(cluster.wait_until_healthy());

  // The source counts every block of an extent as changed after an old disk.
  SimulatedDisk& disk = cluster.get_machine(0).get_disk();
  const DiskSnapshot old_disk = disk.take_snapshot();
  for (const uint32_t offset : {1, 2}) {
    write_blocks(cluster, last_extent * blocks_per_extent + offset, 1);
    cluster.run_for(200ms);
  }
  exclude_target_0(cluster);
  cluster.get_machine(0).cut_power();
  disk.restore_snapshot(old_disk);
  cluster.corrupt_block(0, data_shard, stamp_block);
  write_blocks(cluster, stamp_block, 1);
  cluster.get_network()
      .get_link(cluster.get_machine(1), cluster.get_machine(0))
      .conditions.bytes_per_second = 4 * mebibyte;

  const uint64_t invalidated_count = get_counter("replication.outdated_blocks_invalidated");
  cluster.start_target(0);
  ASSERT_TRUE(cluster.wait_until(
      [&] { return get_counter("replication.outdated_blocks_invalidated") > invalidated_count; }));
  cluster.kill_target(1);
  cluster.run_for(100ms);
  const Result<FetchedBlocks> blocks = cluster.get_simulator().run_task(call_peer<FetchedBlocks>(
      cluster.get_process(0).get_context().loop,
      get_peer_endpoint(cluster.get_view(), ShardId{data_shard}, TargetId{0}),
      FetchBlocks{{last_extent, BlockMask::make_full()}}, 1s));
  ASSERT_TRUE(blocks) << blocks.error().message;
  // The copy may already have replaced the two changed blocks.
  EXPECT_GE(blocks->mapped.count_blocks(), blocks_per_extent - 2);
}

INSTANTIATE_TEST_SUITE_P(, UnknownStampsDuringAConversion, testing::Values(0, 1));

// Target 0 has saved a stamp block, and is paused.
class UnreadableStamps : public testing::Test {
 protected:
  static constexpr BlockIndex stamp_block = first_stamp_extent * blocks_per_extent;

  void SetUp() override {
    write_blocks(cluster_, stamp_block, 1);
    exclude_target_0(cluster_);
    cluster_.start_target(0);  // With an empty cache.
    ASSERT_TRUE(cluster_.wait_until_healthy());
    cluster_.get_process(0).pause_process();
    ASSERT_TRUE(cluster_.wait_until([&] { return !is_in_sync(); }));
  }

  // Target 0 lacks a new version of the stamp block and of extent 0.
  void start_resync() {
    write_blocks(cluster_, stamp_block, 1);
    write_blocks(cluster_, 0, blocks_per_extent);
    cluster_.get_process(0).resume_process();
  }

  bool is_in_sync() const { return cluster_.get_entry(data_shard).in_sync.size() == 2; }

  TestCluster cluster_{make_idle_options(1, 64 * mebibyte)};
};

TEST_F(UnreadableStamps, AreReplacedDespiteAMinuteOfReadErrors) {
  SimulatedDisk& disk = cluster_.get_machine(0).get_disk();
  disk.set_conditions({.read_failure_probability = 1});
  start_resync();
  cluster_.run_for(5s);
  EXPECT_FALSE(cluster_.find_block_copies(0, data_shard, stamp_block).empty());
  cluster_.run_for(55s);
  disk.set_conditions({});
  cluster_.verify_replicas();
}

TEST_F(UnreadableStamps, OnABadSectorDoNotDelayTheResync) {
  cluster_.make_block_unreadable(0, data_shard, stamp_block);
  start_resync();
  EXPECT_TRUE(cluster_.wait_until([&] { return is_in_sync(); }, 5s));
  cluster_.verify_replicas();
}

}  // namespace
}  // namespace fencevol
