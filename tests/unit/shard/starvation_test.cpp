// Every writer gets its turn at the dirty budget, the send window and the store's space.
#include "shard_fixture.h"

namespace fencevol {
namespace {

class Starvation : public ShardFixture {
 protected:
  // Writes and flushes the extent, until the test ends.
  void start_flush_loop(WriteGroup& group, ExtentIndex extent_index) {
    hosts[0].volume->write(
        group, {data_shard, extent_index}, 0, data, [=, this, &group](const Status&) {
          hosts[0].volume->flush(group,
                                 [=, this, &group] { start_flush_loop(group, extent_index); });
        });
  }

  void run_slow_commits(int commit_count) {
    for (; commit_count > 0; --commit_count) {
      simulator.run_for(50ms);
      get_data_log().commit_records(1);
    }
  }

  WriteGroup& add_group() {
    return *groups.emplace_back(hosts[0].volume->create_write_group(nullptr));
  }

  const Bytes data = Bytes(extent_size, 1);
  std::vector<std::unique_ptr<WriteGroup>> groups;
};

TEST_F(Starvation, FlushesOnSlowDisksLeaveTheWriteBackATurn) {
  start_cluster({.dirty_timeout = 1s, .writeback_window = 128 * block_size});
  ASSERT_TRUE(write_bytes(0, 0, Bytes(block_size, 2)));
  get_data_log().hold_commits(true);
  for (ExtentIndex index = 1; index <= 3; ++index) {
    start_flush_loop(add_group(), index);
  }
  run_slow_commits(200);
  EXPECT_TRUE(get_data_log().get_blocks().contains(0));
}

TEST_F(Starvation, AFloodLeavesTheDirtyBudgetToALargeWriteOfAnotherDisk) {
  start_cluster({.dirty_limit = 4 * mebibyte, .writeback_window = 64 * block_size});
  get_data_log().hold_commits(true);
  WriteGroup& flood = add_group();
  for (ExtentIndex index = 1; index <= 256; ++index) {
    hosts[0].volume->write(flood, {data_shard, index}, 0, ByteView(data).first(64 * block_size),
                           [](const Status&) {});
    simulator.run_for(1ms);
  }
  const auto write = start_write(0, 0, data);
  run_slow_commits(32);
  EXPECT_TRUE(write->has_value());
}

TEST_F(Starvation, WritesOfOneBlockFailTogetherOnAFullStore) {
  start_cluster();
  get_data_log().capacity = 0;
  std::vector<std::shared_ptr<std::optional<Status>>> writes;
  writes.reserve(500);
  for (uint32_t index = 0; index < 500; ++index) {
    writes.push_back(start_write(0, index, Bytes(512, 1)));
  }
  simulator.run_for(2s);
  for (const auto& write : writes) {
    ASSERT_TRUE(write->has_value());
    EXPECT_EQ(write->value().error().code, ErrorCode::no_space);
  }
  get_data_log().capacity = 1024;
  EXPECT_TRUE(write_bytes(0, 0, Bytes(512, 1)));
}

}  // namespace
}  // namespace fencevol
