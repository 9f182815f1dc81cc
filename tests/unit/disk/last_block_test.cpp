// The last block of a disk whose size is no multiple of the block size.
#include "unit/disk/disk_cluster.h"

namespace fencevol {
namespace {

constexpr uint64_t disk_size = 2 * block_size + 512;

class UnreadableLastBlock : public testing::Test {
 protected:
  UnreadableLastBlock() {
    DiskHandle& writer = cluster.create_and_open_disk(0, "a", disk_size);
    EXPECT_TRUE(cluster.write_bytes(writer, 0, Bytes(disk_size, 1)));
    cluster.close_disk(writer);
    cluster.stop_host(0);
    cluster.start_host(0);
  }

  void damage_last_block() {
    MemoryLog& log = *cluster.logs[1];
    for (const auto& [block, data] : log.get_blocks()) {
      if (block < first_stamp_extent * blocks_per_extent && block % blocks_per_extent == 2) {
        log.unreadable_blocks.insert(block);
      }
    }
    ASSERT_EQ(log.unreadable_blocks.size(), 1);
  }

  DiskCluster cluster{{.data_shard_count = 1}};
};

TEST_F(UnreadableLastBlock, AWriteToTheEndReplacesIt) {
  damage_last_block();
  DiskHandle& disk = cluster.open_disk(1, "a");
  EXPECT_FALSE(cluster.write_bytes(disk, disk_size - 511, Bytes(511, 2)));
  const Bytes data(disk_size, 2);
  ASSERT_TRUE(cluster.write_bytes(disk, 0, data));
  cluster.flush_disk(disk);
  EXPECT_EQ(cluster.read_bytes(cluster.open_disk(2, "a"), 0, disk_size), data);
}

TEST_F(UnreadableLastBlock, ADiscardToTheEndRemovesIt) {
  damage_last_block();
  ASSERT_TRUE(cluster.zero_range(cluster.open_disk(1, "a"), 0, disk_size, true));
  EXPECT_EQ(cluster.count_data_blocks(), 0);
}

TEST_F(UnreadableLastBlock, AClientFromBeforeAGrowthDoesNotReplaceIt) {
  DiskHandle& disk = cluster.open_disk(1, "a");
  ASSERT_TRUE(cluster.resize_disk(2, "a", extent_size));
  cluster.stop_host(2);
  damage_last_block();
  EXPECT_FALSE(cluster.write_bytes(disk, 2 * block_size, Bytes(512, 2)));
  EXPECT_FALSE(cluster.zero_range(disk, 2 * block_size, 512, true));
}

}  // namespace
}  // namespace fencevol
