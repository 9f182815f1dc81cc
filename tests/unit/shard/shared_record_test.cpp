// The small writes that a primary receives in one loop iteration share a record.
#include "shard_fixture.h"

namespace fencevol {
namespace {

class SharedRecord : public ShardFixture {
 protected:
  void SetUp() override {
    start_cluster({.dirty_timeout = 1h});
    ASSERT_TRUE(write_bytes(0, 0, Bytes(block_size, 1)));
    wait_for_result(start_flush(0));
    simulator.run_for(1s);
    get_data_log().hold_commits(true);
  }

  // The write is cached at once, so the messages of consecutive calls arrive together.
  void start_saved_write(uint32_t block, uint8_t value) {
    ASSERT_TRUE(start_write(0, block * block_size, Bytes(block_size, value))->has_value());
    last_flush = start_flush(0);
  }

  // Runs `action` on the primary after it has received the writes of blocks 1 and 2, and before it
  // has appended them.
  void run_with_open_batch(Callback<> action) {
    get_data_log().on_block_read = [&](BlockIndex) {
      EXPECT_EQ(get_data_log().count_uncommitted_records(), 0);
      action();
    };
    start_saved_write(1, 2);
    start_saved_write(2, 3);
    const uint64_t read_count = get_data_log().read_count;
    read_bytes(0, 9 * block_size, block_size);
    EXPECT_EQ(get_data_log().read_count, read_count + 1);
    get_data_log().on_block_read = nullptr;
  }

  void expect_committed_blocks(const std::vector<uint8_t>& values) {
    get_data_log().hold_commits(false);
    wait_for_result(last_flush);
    for (BlockIndex block = 0; block < values.size(); ++block) {
      EXPECT_EQ(get_data_log().get_blocks()[block], Bytes(block_size, values[block])) << block;
    }
  }

  std::shared_ptr<std::optional<std::monostate>> last_flush;
};

TEST_F(SharedRecord, NoWriteIsAcknowledgedBeforeItsRecordCommits) {
  run_with_open_batch([this] { get_data_log().commit_records(0); });
  simulator.run_for(10ms);
  EXPECT_EQ(get_data_log().count_uncommitted_records(), 1);
  EXPECT_FALSE(last_flush->has_value());
  expect_committed_blocks({1, 2, 3});
}

TEST_F(SharedRecord, ASecondVersionOfABlockStartsANewRecord) {
  start_saved_write(1, 2);
  start_saved_write(1, 3);
  simulator.run_for(10ms);
  EXPECT_EQ(get_data_log().count_uncommitted_records(), 2);
  expect_committed_blocks({1, 3});
}

TEST_F(SharedRecord, AZeroFollowsTheEarlierWrites) {
  start_saved_write(1, 2);
  const auto zero = start_operation(
      [&](auto done) { hosts[0].volume->zero(extent, BlockMask::make_single(1), done); });
  get_data_log().hold_commits(false);
  wait_for_result(zero);
  EXPECT_FALSE(get_data_log().get_blocks().contains(1));
}

TEST_F(SharedRecord, APausedPrimaryAppendsItOnlyAfterThePause) {
  run_with_open_batch([this] { get_data_log().service->set_paused(true); });
  simulator.run_for(10ms);
  EXPECT_EQ(get_data_log().count_uncommitted_records(), 0);
  get_data_log().service->set_paused(false);
  expect_committed_blocks({1, 2, 3});
}

TEST_F(SharedRecord, ANewPrimaryGetsItsWritesAgain) {
  run_with_open_batch([this] { get_data_log().service->set_paused(true); });
  restart_primary(data_shard, /*keeps_tail=*/true);
  expect_committed_blocks({1, 2, 3});
}

TEST_F(SharedRecord, ItPrecedesTheFenceOfItsHost) {
  run_with_open_batch([this] { get_data_log().service->set_paused(true); });
  set_host_state(0, HostState::fencing);
  get_data_log().service->set_paused(false);
  simulator.run_for(10ms);
  ASSERT_EQ(get_data_log().count_uncommitted_records(), 2);
  get_data_log().commit_records(1);
  EXPECT_TRUE(get_data_log().get_blocks().contains(2));
}

}  // namespace
}  // namespace fencevol
