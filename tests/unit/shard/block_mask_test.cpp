// Volume::get_mapped_blocks() and WriteIfAbsent.
#include "unit/shard/shard_fixture.h"

namespace fencevol {
namespace {

class BlockMaskTest : public ShardFixture {
 public:
  BlockMask get_mask(size_t host) {
    return wait_for_result(start_operation<BlockMask>([&](auto done) {
      hosts[host].volume->get_mapped_blocks(extent, BlockMask::make_full(), false, done);
    }));
  }

  std::optional<BlockMask> try_get_mask(size_t host) {
    return hosts[host].volume->try_get_mapped_blocks(extent, BlockMask::make_full());
  }

  void write_block(size_t host, uint32_t index, uint8_t value) {
    ASSERT_TRUE(wait_for_result(start_write(host, index * block_size, Bytes(block_size, value))));
  }

  auto start_write_if_absent(size_t host, uint8_t value) {
    return start_operation<Result<Bytes>>([&](auto done) {
      hosts[host].volume->execute_direct(extent, {0, block_size},
                                         WriteIfAbsent{Bytes(block_size, value)}, done);
    });
  }

  Bytes get_stored_block() { return logs[to_integer(data_shard)]->get_blocks().at(0); }
};

TEST_F(BlockMaskTest, MaskFollowsDirtyBlocksZeroingAndOtherHosts) {
  start_cluster();
  write_block(0, 1, 0);
  EXPECT_EQ(get_mask(0), BlockMask::make_single(1));
  write_block(0, 2, 7);
  EXPECT_EQ(try_get_mask(0), BlockMask::make_range(1, 3));
  write_block(1, 3, 7);
  EXPECT_FALSE(try_get_mask(0));
  EXPECT_EQ(get_mask(0), BlockMask::make_range(1, 4));
  EXPECT_EQ(get_mask(2), BlockMask::make_range(1, 4));
  wait_for_result(start_operation(
      [&](auto done) { hosts[0].volume->zero(extent, BlockMask::make_single(1), done); }));
  EXPECT_EQ(get_mask(0), BlockMask::make_range(2, 4));
  EXPECT_EQ(get_mask(2), BlockMask::make_range(2, 4));
}

TEST_F(BlockMaskTest, MaskOutlivesTheEvictionOfItsBlocks) {
  start_cluster({.cache_size = 256 * kibibyte});
  write_block(0, 0, 1);
  EXPECT_EQ(get_mask(0), BlockMask::make_single(0));
  for (uint32_t index = 1; index < 200; ++index) {
    write_block(0, index, 1);
    wait_for_result(start_flush(0));
  }
  EXPECT_EQ(try_get_mask(0), BlockMask::make_range(0, 200));
}

TEST_F(BlockMaskTest, WriteIfAbsentKeepsADirtyBlockOfZeros) {
  start_cluster();
  write_block(0, 0, 0);
  EXPECT_TRUE(wait_for_result(start_write_if_absent(1, 9)));
  EXPECT_EQ(get_stored_block(), Bytes(block_size, 0));
}

TEST_F(BlockMaskTest, WriteIfAbsentKeepsAnUncommittedOne) {
  start_cluster();
  logs[to_integer(data_shard)]->hold_commits(true);
  const auto first = start_write_if_absent(0, 1);
  simulator.run_for(10ms);
  const auto second = start_write_if_absent(1, 2);
  simulator.run_for(10ms);
  EXPECT_FALSE(first->has_value() || second->has_value());
  logs[to_integer(data_shard)]->hold_commits(false);
  EXPECT_TRUE(wait_for_result(first) && wait_for_result(second));
  EXPECT_EQ(get_stored_block(), Bytes(block_size, 1));
  EXPECT_EQ(get_mask(2), BlockMask::make_single(0));
}

}  // namespace
}  // namespace fencevol
