// A large write is written back before its flush.
#include "shard_fixture.h"

namespace fencevol {
namespace {

class LargeWrite : public ShardFixture {
 protected:
  // Returns how many blocks have committed 10 ms after a write of `size` bytes.
  uint64_t count_blocks_after_write(size_t size) {
    EXPECT_TRUE(write_bytes(0, 0, Bytes(size, 1)));
    simulator.run_for(10ms);
    return get_data_log().count_data_blocks();
  }
};

TEST_F(LargeWrite, CommitsWithoutAFlush) {
  start_cluster();
  EXPECT_EQ(count_blocks_after_write(extent_size), blocks_per_extent);
  EXPECT_TRUE(start_flush(0)->has_value());
}

TEST_F(LargeWrite, ASmallerOneStaysDirty) {
  start_cluster();
  EXPECT_EQ(count_blocks_after_write(60 * kibibyte), 0);
}

TEST_F(LargeWrite, StaysDirtyWithALongDirtyTimeout) {
  start_cluster({.dirty_timeout = 1s});
  EXPECT_EQ(count_blocks_after_write(extent_size), 0);
}

}  // namespace
}  // namespace fencevol
