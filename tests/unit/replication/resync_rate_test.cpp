// A resync shares a full link with a writer that obeys the granted rate, as a host does.
#include <gtest/gtest.h>

#include <numeric>

#include "idle_cluster.h"

namespace fencevol {
namespace {

struct Load {
  uint64_t link_bytes_per_second = 0;
  bool writes_new_blocks = false;
  // What both targets have in the writer's range before the resync.
  enum class Range : uint8_t { holes, reserved, written } range = Range::holes;
};

class ResyncBesideABulkWriter : public testing::TestWithParam<Load> {
 protected:
  static constexpr uint32_t initial_extent_count = 32;
  static constexpr uint32_t extent_count = 400;
  static constexpr uint64_t blocks_per_write = 64;

  void SetUp() override {
    constexpr BlockIndex first_block = BlockIndex{initial_extent_count} * blocks_per_extent;
    if (GetParam().range == Load::Range::written) {
      write_blocks(cluster, first_block, uint64_t{extent_count} * blocks_per_extent - first_block);
    } else if (GetParam().range == Load::Range::reserved) {
      for (ExtentIndex extent = initial_extent_count; extent < extent_count; ++extent) {
        get_service(cluster).reserve_blocks({extent, BlockMask::make_full()});
      }
      wait_for_last_commit(cluster);
    }
    exclude_target_0(cluster);
    write_blocks(cluster, 0, initial_extent_count * blocks_per_extent);
    cluster.get_network()
        .get_link(cluster.get_machine(1), cluster.get_machine(0))
        .conditions.bytes_per_second = GetParam().link_bytes_per_second;
    cluster.start_target(0);
    ASSERT_TRUE(cluster.wait_until(
        [&] { return cluster.collect_statistics(1)[data_shard].resync_sent_bytes > mebibyte; }));
  }

  Duration get_time() { return cluster.get_simulator().get_time(); }
  bool is_in_sync() { return cluster.get_view().shards[data_shard].in_sync.size() == 2; }

  // Waits for the commit, and then for the granted rate or at least for that of 500 MB/s.
  void write_next_blocks() {
    const uint64_t end_block =
        (GetParam().writes_new_blocks ? extent_count : 1) * blocks_per_extent;
    std::vector<BlockIndex> blocks(blocks_per_write);
    std::iota(blocks.begin(), blocks.end(),
              (initial_extent_count * blocks_per_extent + written_count) % end_block);
    written_count += blocks_per_write;
    const TimePoint start_time(get_time());
    get_service(cluster).write_blocks(blocks);
    const PrimaryLog& log = get_service(cluster).get_log();
    ASSERT_TRUE(cluster.get_simulator().run_until(
        [&] { return log.get_committed_position() == log.get_state().position; }));
    const Duration commit_delay = TimePoint(get_time()) - start_time;
    max_commit_delay = std::max(max_commit_delay, commit_delay);
    const Duration interval = std::max<Duration>(log.get_block_interval(), 8us);
    cluster.run_for(std::max<Duration>(interval * blocks_per_write - commit_delay, 0s));
  }

  TestCluster cluster{make_idle_options(extent_count, gibibyte)};
  uint64_t written_count = 0;
  Duration max_commit_delay{};
};

TEST_P(ResyncBesideABulkWriter, EndsAndDelaysNoCommit) {
  const Duration start_time = get_time();
  while (!is_in_sync() &&
         written_count < (extent_count - initial_extent_count) * blocks_per_extent) {
    write_next_blocks();
  }
  const double seconds = std::chrono::duration<double>(get_time() - start_time).count();
  const double link_bytes = seconds * static_cast<double>(GetParam().link_bytes_per_second);
  RecordProperty("duration_ms", static_cast<int>(1000 * seconds));
  ASSERT_TRUE(is_in_sync());
  EXPECT_LT(max_commit_delay / 1ms, 100);
  EXPECT_LT(link_bytes, 4 * initial_extent_count * extent_size);
  EXPECT_GT(written_count * block_size, link_bytes / 6) << "half of the writer's share of a third";
  cluster.verify_replicas();
}

INSTANTIATE_TEST_SUITE_P(Resync, ResyncBesideABulkWriter,
                         testing::Values(Load{10'000'000, true}, Load{10'000'000, false},
                                         Load{30'000'000, true}, Load{30'000'000, false},
                                         Load{125'000'000, true}, Load{125'000'000, false}));

// K986. These writes add to the copy, but not to the live blocks.
INSTANTIATE_TEST_SUITE_P(MappedRange, ResyncBesideABulkWriter,
                         testing::Values(Load{30'000'000, true, Load::Range::reserved},
                                         Load{30'000'000, true, Load::Range::written}));

class ResyncWithAPausingJoiner : public ResyncBesideABulkWriter {};

// K1430. The first acknowledgement after a pause shows a low rate, although the joiner is fast.
TEST_P(ResyncWithAPausingJoiner, KeepsTheRateOfASmallWriter) {
  const PrimaryLog& log = get_service(cluster).get_log();
  Duration max_interval{};
  const auto write_for = [&](Duration duration) {
    for (Duration time{}; time < duration; time += 100us) {
      get_service(cluster).write_blocks({written_count++ % blocks_per_extent});
      cluster.run_for(100us);
      max_interval = std::max(max_interval, log.get_block_interval());
    }
  };
  write_for(20ms);
  ASSERT_FALSE(is_in_sync());
  SimulatedDisk& disk = cluster.get_machine(0).get_disk();
  disk.set_conditions({.is_stalled = true});
  write_for(200ms);
  disk.set_conditions({});
  write_for(200ms);
  EXPECT_LT(max_interval / 1us, 500) << "a disk may write 2,000 blocks per second";
  cluster.verify_replicas();
}

INSTANTIATE_TEST_SUITE_P(Resync, ResyncWithAPausingJoiner,
                         testing::Values(Load{125'000'000}, Load{250'000'000}));

// K58. Without a limit, the writer keeps 4 MiB uncommitted, which take the link 2.8 s.
TEST(FailBack, WaitsForAShortLogOnAFullLinkWithoutAPause) {
  constexpr uint64_t record_block_count = 32;
  constexpr Lsn window_record_count = 32;
  TestCluster cluster(make_idle_options(1, 64 * mebibyte));
  cluster.kill_target(1);
  ASSERT_TRUE(
      cluster.wait_until([&] { return cluster.get_entry(data_shard).in_sync.size() == 1; }));
  cluster.start_target(1);
  ASSERT_TRUE(
      cluster.wait_until([&] { return cluster.get_entry(data_shard).in_sync.size() == 2; }));
  cluster.get_network()
      .get_link(cluster.get_machine(0), cluster.get_machine(1))
      .conditions.bytes_per_second = 1'500'000;
  const uint64_t abandoned_count = get_counter("replication.hand_over_abandoned");
  const ShardEpoch epoch = cluster.get_entry(data_shard).epoch;
  const uint64_t request_count = get_counter("replication.hand_over_requested");
  std::vector<BlockIndex> blocks(record_block_count);
  std::iota(blocks.begin(), blocks.end(), 0);
  const auto write_until_hand_over = [&] {
    if (get_counter("replication.hand_over_requested") != request_count) {
      return true;
    }
    OracleService& service = *cluster.get_oracle(data_shard).service;
    const PrimaryLog& log = service.get_log();
    while (!service.is_paused() && log.get_block_interval() == Duration::zero() &&
           log.get_state().position.lsn < log.get_committed_position().lsn + window_record_count) {
      service.write_blocks(blocks);
    }
    return false;
  };
  ASSERT_TRUE(cluster.wait_until(write_until_hand_over, 20s));
  EXPECT_EQ(get_counter("replication.hand_over_abandoned"), abandoned_count);
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_entry(data_shard).epoch > epoch; }));
  cluster.verify_replicas();
}

}  // namespace
}  // namespace fencevol
