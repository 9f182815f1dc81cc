#include "host/cache/block_cache.h"

#include <gtest/gtest.h>

namespace fencevol {
namespace {

constexpr ShardId shard{1};
constexpr uint64_t cache_size = 100 * block_size;

void scan_blocks(BlockCache& cache, BlockIndex begin, BlockIndex end) {
  for (BlockIndex block = begin; block < end; ++block) {
    cache.unpin_block(cache.insert_pinned_block(shard, block));
  }
}

TEST(BlockCache, StaysWithinItsSize) {
  BlockCache cache(cache_size, 0);
  scan_blocks(cache, 0, 1000);
  EXPECT_LE(cache.get_cached_bytes(), cache_size);
  EXPECT_GT(cache.get_cached_bytes(), cache_size * 9 / 10);
  EXPECT_TRUE(cache.get_contents(shard, 0).cached.is_empty());
}

TEST(BlockCache, MakesRoomForLocksAndExtentsInUpToHalfOfItsSize) {
  BlockCache cache(cache_size, 0);
  scan_blocks(cache, 0, 1000);
  cache.set_lock_memory(cache_size / 4);
  EXPECT_LE(cache.get_cached_bytes(), cache_size * 3 / 4);
  EXPECT_GT(cache.get_cached_bytes(), cache_size * 2 / 3);
  for (ExtentIndex extent = 100; extent < 10000; ++extent) {
    cache.add_zero_blocks(shard, {extent, BlockMask::make_full()});
  }
  scan_blocks(cache, 1000, 2000);
  EXPECT_LE(cache.get_cached_bytes(), cache_size / 2);
  EXPECT_GT(cache.get_cached_bytes(), cache_size * 4 / 10);
}

TEST(BlockCache, ReturnsTheMemoryOfEvictedBlocksWhenItShrinks) {
  BlockCache cache(10 * cache_size, 0);
  scan_blocks(cache, 0, 2000);
  EXPECT_LE(cache.get_pool().get_resident_count() * block_size, 10 * cache_size);
  cache.set_size(cache_size);
  EXPECT_LE(cache.get_pool().get_resident_count() * block_size, cache_size * 9 / 8);
}

TEST(BlockCache, KeepsReusedAndPinnedBlocksDuringAScan) {
  BlockCache cache(cache_size, 0);
  scan_blocks(cache, 0, 2);
  cache.touch_block(*cache.find_block(shard, 0));
  cache.insert_pinned_block(shard, 2);
  scan_blocks(cache, 1000, 2000);
  EXPECT_NE(cache.find_block(shard, 0), nullptr);
  EXPECT_EQ(cache.find_block(shard, 1), nullptr);
  EXPECT_NE(cache.find_block(shard, 2), nullptr);
}

TEST(BlockCache, KeepsABlockInUseWhileOtherReusedBlocksPass) {
  BlockCache cache(cache_size, 0);
  for (BlockIndex block = 0; block < 1000; ++block) {
    scan_blocks(cache, block, block + 1);
    cache.touch_block(*cache.find_block(shard, block));
    ASSERT_NE(cache.find_block(shard, 0), nullptr);
    cache.touch_block(*cache.find_block(shard, 0));
  }
  EXPECT_EQ(cache.find_block(shard, 1), nullptr);
}

TEST(BlockCache, EvictsABlockOnlyAfterItsLastPin) {
  BlockCache cache(cache_size, 0);
  scan_blocks(cache, 0, 1);
  CachedBlock& block = *cache.find_block(shard, 0);
  cache.pin_block(block);
  scan_blocks(cache, 1000, 2000);
  ASSERT_EQ(cache.find_block(shard, 0), &block);
  cache.unpin_block(block);
  scan_blocks(cache, 2000, 3000);
  EXPECT_EQ(cache.find_block(shard, 0), nullptr);
}

TEST(BlockCache, DropsKnownZerosWithTheBlocks) {
  BlockCache cache(cache_size, 0);
  cache.add_zero_blocks(shard, {0, BlockMask::make_range(0, 4)});
  scan_blocks(cache, 1, 2);
  cache.drop_blocks(shard, {0, BlockMask::make_range(0, 3)});
  EXPECT_EQ(cache.get_contents(shard, 0).zero, BlockMask::make_single(3));
  EXPECT_EQ(cache.get_cached_bytes(), 0);
}

}  // namespace
}  // namespace fencevol
