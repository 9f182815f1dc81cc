// A flush carries the blocks of other disks that are about to reach host.dirty_timeout.
#include "shard_fixture.h"

namespace fencevol {
namespace {

class ExpiringBlock : public ShardFixture {
 protected:
  // Returns how many blocks have committed after a saved write of another disk, which starts when
  // an unflushed block has the given `age`.
  uint64_t count_blocks_after_flush(Duration age) {
    start_cluster({.dirty_timeout = 1s});
    EXPECT_TRUE(write_bytes(0, 0, Bytes(block_size, 1)));
    wait_for_result(start_flush(0));
    EXPECT_TRUE(write_bytes(0, block_size, Bytes(block_size, 2)));
    unflushed_group = std::exchange(hosts[0].group, hosts[0].volume->create_write_group(nullptr));
    simulator.run_for(age);
    EXPECT_TRUE(write_bytes(0, 2 * block_size, Bytes(block_size, 3)));
    wait_for_result(start_flush(0));
    simulator.run_for(5ms);
    return get_data_log().count_data_blocks();
  }

  std::unique_ptr<WriteGroup> unflushed_group;
};

TEST_F(ExpiringBlock, CommitsWithTheFlushOfAnotherDisk) {
  EXPECT_EQ(count_blocks_after_flush(960ms), 3);
}

TEST_F(ExpiringBlock, AYoungerOneStaysDirty) {
  EXPECT_EQ(count_blocks_after_flush(900ms), 2);
}

}  // namespace
}  // namespace fencevol
