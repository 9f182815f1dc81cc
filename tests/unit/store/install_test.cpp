// The log entries of a resync's discards.
#include <gtest/gtest.h>

#include "unit/store/store_harness.h"

namespace fencevol {
namespace {

class InstallTest : public testing::Test, public StoreHarness {
 protected:
  InstallTest() : StoreHarness(1, 16 * mebibyte, {0, 0}) {}

  void SetUp() override {
    ASSERT_TRUE(format());
    ASSERT_TRUE(open());
  }

  void install_block(BlockIndex block, Version version) {
    const BlockSet blocks = BlockSet::make_single(block);
    get_shard(1).install_blocks(blocks, {blocks.mask, make_block_data({&version, 1})}, {}, 1);
  }

  void discard_extent(ExtentIndex extent) {
    get_shard(1).install_blocks({extent, BlockMask::make_full()}, {}, {}, 2);
  }
};

// K830, K984: a blank joiner discards every extent whose stamp it receives.
TEST_F(InstallTest, DiscardsOfEmptyExtentsShareOneBatch) {
  const uint64_t sequence = get_shard(1).get_log_sequence();
  for (ExtentIndex extent = 0; extent < 20'000; ++extent) {
    discard_extent(extent);
  }
  ASSERT_TRUE(wait_until_durable(1));
  EXPECT_EQ(get_shard(1).get_log_sequence(), sequence + 1);
}

TEST_F(InstallTest, DiscardRemovesDurableAndPendingBlocks) {
  install_block(0, 7);
  ASSERT_TRUE(wait_until_durable(1));
  install_block(blocks_per_extent, 8);
  get_shard(1).install_reserved_blocks(BlockSet::make_single(2 * blocks_per_extent), 1);
  for (const ExtentIndex extent : {0, 1, 2}) {
    discard_extent(extent);
  }
  ASSERT_TRUE(wait_until_durable(1));
  EXPECT_EQ(get_shard(1).get_live_block_count(), 0);
  ASSERT_TRUE(open());
  EXPECT_EQ(get_shard(1).get_live_block_count(), 0);
}

}  // namespace
}  // namespace fencevol
