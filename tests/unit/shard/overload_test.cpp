// Slow commits and long queues neither starve a disk nor make a primary unreachable.
#include "shard_fixture.h"

namespace fencevol {
namespace {

class Overload : public ShardFixture {
 protected:
  // Commits one record, after a delay that makes the commit slow.
  void run_slow_commit() {
    simulator.run_for(50ms);
    get_data_log().commit_records(1);
  }

  auto start_group_write(WriteGroup& group, ExtentIndex extent_index, uint32_t block_offset) {
    return start_operation<Status>([&](auto done) {
      hosts[0].volume->write(group, {data_shard, extent_index}, block_offset * block_size,
                             block_data, done);
    });
  }

  void write_extents(ExtentIndex count) {
    for (ExtentIndex index = 0; index < count; ++index) {
      ASSERT_TRUE(write_bytes(0, 0, Bytes(extent_size, 1), {data_shard, index}));
    }
  }

  const Bytes block_data = Bytes(block_size, 2);
};

TEST_F(Overload, ASmallFlushDoesNotWaitForTheBacklogOfAnotherDisk) {
  start_cluster();
  write_extents(16);
  const auto small_group = hosts[0].volume->create_write_group(nullptr);
  ASSERT_TRUE(wait_for_result(start_group_write(*small_group, 16, 0)));
  get_data_log().hold_commits(true);
  const auto large_flush = start_flush(0);
  simulator.run_for(50ms);
  const auto small_flush =
      start_operation([&](auto done) { hosts[0].volume->flush(*small_group, done); });
  for (int commit_count = 0; commit_count < 16; ++commit_count) {
    run_slow_commit();
  }
  EXPECT_FALSE(large_flush->has_value());
  EXPECT_TRUE(small_flush->has_value());
}

TEST_F(Overload, SimultaneousFlushesShareALimitOfWritesInFlight) {
  constexpr uint32_t group_count = 64;
  constexpr uint32_t window_blocks = 4;
  start_cluster({.writeback_window = window_blocks * block_size});
  std::vector<std::unique_ptr<WriteGroup>> groups;
  for (uint32_t index = 0; index < group_count; ++index) {
    groups.push_back(hosts[0].volume->create_write_group(nullptr));
    ASSERT_TRUE(wait_for_result(start_group_write(*groups.back(), 0, index)));
  }
  get_data_log().hold_commits(true);
  uint32_t flushed_count = 0;
  for (const auto& group : groups) {
    hosts[0].volume->flush(*group, [&] { ++flushed_count; });
  }
  simulator.run_for(50ms);
  EXPECT_EQ(get_data_log().count_uncommitted_bytes(), 2 * window_blocks * block_size);
  get_data_log().hold_commits(false);
  EXPECT_TRUE(simulator.run_until([&] { return flushed_count == group_count; }));
}

// Host 0 has dirty extents, of which one fills its limit of writes in flight. Commits are held.
class RecallBacklog : public Overload {
 protected:
  static constexpr ExtentIndex extent_count = 8;

  void SetUp() override {
    start_cluster({.dirty_timeout = 5s, .writeback_window = extent_size / 4});
    write_extents(extent_count);
    get_data_log().hold_commits(true);
  }

  // Host 1 reads the extents from `begin` to `end`.
  void start_reads(ExtentIndex begin = 0, ExtentIndex end = extent_count) {
    for (ExtentIndex index = begin; index < end; ++index) {
      hosts[1].volume->read({data_shard, index}, 0, outputs[index],
                            [this](const Status& status) { read_count += status ? 1 : 0; });
    }
    simulator.run_for(5ms);
  }

  void finish_reads() {
    get_data_log().hold_commits(false);
    // Sooner than host.dirty_timeout, after which the background write-back would send the blocks.
    EXPECT_TRUE(simulator.run_until([&] { return read_count == extent_count; }, 1s));
    EXPECT_TRUE(outputs == std::vector(extent_count, Bytes(extent_size, 1)));
  }

  std::vector<Bytes> outputs{extent_count, Bytes(extent_size)};
  uint32_t read_count = 0;
};

TEST_F(RecallBacklog, IsSentWithinTheLimitOfWritesInFlight) {
  start_reads();
  simulator.run_for(50ms);
  EXPECT_EQ(get_data_log().count_uncommitted_bytes(), extent_size);
  finish_reads();
}

TEST_F(RecallBacklog, DoesNotDelayTheEarlierFlushOfAnotherDisk) {
  const auto small_group = hosts[0].volume->create_write_group(nullptr);
  ASSERT_TRUE(wait_for_result(start_group_write(*small_group, extent_count, 0)));
  start_reads(0, 1);
  const auto small_flush =
      start_operation([&](auto done) { hosts[0].volume->flush(*small_group, done); });
  start_reads(1, extent_count);
  // The first extent's record, and the flush's.
  get_data_log().commit_records(2);
  simulator.run_for(5ms);
  EXPECT_TRUE(small_flush->has_value());
  finish_reads();
}

TEST_F(RecallBacklog, IsCoveredByAFlushOfItsDisk) {
  start_reads();
  const auto flush = start_flush(0);
  get_data_log().hold_commits(false);
  wait_for_result(flush);
  EXPECT_EQ(get_data_log().get_live_block_count(), extent_count * blocks_per_extent);
  finish_reads();
}

TEST_F(RecallBacklog, SurvivesAFailoverThatLosesTheWritesInFlight) {
  start_reads();
  restart_primary(data_shard, false);
  finish_reads();
}

TEST_F(RecallBacklog, SurvivesTheDestructionOfItsGroup) {
  start_reads();
  hosts[0].group.reset();
  finish_reads();
}

TEST_F(Overload, AHeavyWriterResumesWhileLightWritersKeepTheBudgetFull) {
  constexpr uint32_t limit_blocks = 256;
  start_cluster({.dirty_limit = limit_blocks * block_size, .writeback_window = 32 * block_size});
  get_data_log().hold_commits(true);
  ASSERT_TRUE(write_bytes(0, 0, Bytes(limit_blocks / 2 * block_size, 1)));

  // Each light write has a group of its own. They arrive as fast as the commits retire them.
  std::vector<std::unique_ptr<WriteGroup>> light_groups;
  const auto start_light_writes = [&](uint32_t count) {
    for (; count > 0; --count) {
      const size_t index = light_groups.size();
      light_groups.push_back(hosts[0].volume->create_write_group(nullptr));
      start_group_write(*light_groups.back(), 1 + index / blocks_per_extent,
                        index % blocks_per_extent);
    }
  };
  start_light_writes(limit_blocks);
  simulator.run_for(50ms);
  const auto heavy_write = start_group_write(*hosts[0].group, 0, blocks_per_extent - 1);
  for (int commit_count = 0; commit_count < 16; ++commit_count) {
    start_light_writes(64);
    simulator.run_for(50ms);
    get_data_log().commit_records(SIZE_MAX);  // Two windows.
  }
  EXPECT_TRUE(heavy_write->has_value());
}

// The first request may have been served before the write, so the later reads must not share it.
TEST_F(Overload, DirectReadsOfOneRangeShareTheNextRequest) {
  start_cluster();
  std::vector<Bytes> results;
  const auto start_read = [&] {
    hosts[0].volume->execute_direct(extent, {0, 1}, DirectRead{},
                                    [&](const Result<Bytes>& data) { results.push_back(*data); });
  };
  MemoryLog& log = get_data_log();
  start_read();
  ASSERT_TRUE(simulator.run_until([&] { return log.read_count == 1; }));
  log.get_blocks()[0] = Bytes(block_size, 7);
  for (int index = 0; index < 999; ++index) {
    start_read();
  }
  ASSERT_TRUE(simulator.run_until([&] { return results.size() == 1000; }));
  EXPECT_EQ(log.read_count, 2);
  EXPECT_EQ(results.front(), Bytes{0});
  EXPECT_EQ(std::ranges::count(results, Bytes{7}), 999);
}

TEST_F(Overload, APrimaryThatReadsABacklogOfWritesStaysReachable) {
  start_cluster({.writeback_window = 8 * mebibyte});
  write_extents(8);
  simulator.get_network()
      .get_link(simulator.get_machine("host-0"), target->get_machine())
      .conditions.bytes_per_second = 2 * mebibyte;
  get_data_log().hold_commits(true);
  start_flush(0);
  EXPECT_FALSE(simulator.run_until(
      [&] { return !hosts[0].volume->get_report().shards[to_integer(data_shard)].is_reachable; },
      5s));
}

}  // namespace
}  // namespace fencevol
