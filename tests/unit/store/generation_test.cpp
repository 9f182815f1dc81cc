// What compaction copies under different traffic, in a store whose segments hold their summaries.
#include <gtest/gtest.h>

#include <numeric>

#include "base/counters.h"
#include "target/store/compaction/destination_queue.h"
#include "target/store/store_layout.h"
#include "unit/store/store_harness.h"

namespace fencevol {
namespace {

constexpr uint64_t store_size = 64 * mebibyte;
constexpr uint64_t store_block_count = store_size / block_size;
constexpr uint32_t record_block_count = 8;

class GenerationTest : public testing::Test, public StoreHarness {
 protected:
  explicit GenerationTest(uint64_t size = store_size) : StoreHarness(1, size, {0}) {
    set_cache_size(size / 8);
  }

  void SetUp() override {
    ASSERT_TRUE(format());
    ASSERT_TRUE(open());
  }

  void write_blocks(const std::set<BlockIndex>& blocks) {
    std::vector<Version> versions;
    versions.reserve(blocks.size());
    for (const BlockIndex block : blocks) {
      versions.push_back(versions_[block] = ++last_version_);
    }
    commit_record(0, WriteBlocks{{blocks.begin(), blocks.end()}}, versions);
  }

  void write_sequentially(uint64_t block_count) {
    std::array<BlockIndex, record_block_count> blocks{};
    for (BlockIndex first = 0; first < block_count; first += blocks.size()) {
      std::iota(blocks.begin(), blocks.end(), first);
      write_blocks({blocks.begin(), blocks.end()});
    }
  }

  void overwrite_uniformly(uint64_t block_count) {
    for (uint64_t count = 0; count < block_count; count += record_block_count) {
      std::set<BlockIndex> blocks;
      while (blocks.size() < record_block_count) {
        blocks.insert(simulator.get_random().draw_index(versions_.size()));
      }
      write_blocks(blocks);
    }
  }

  void expect_contents() {
    std::map<BlockIndex, Version> found;
    for (const ExtentIndex extent : list_changed_extents(get_shard(0), 0)) {
      found.merge(read_extent(0, extent).versions);
    }
    EXPECT_TRUE(found == versions_) << found.size() << " of " << versions_.size() << " are intact";
  }

  void expect_contents_across_power_loss() {
    expect_contents();
    cut_power();
    ASSERT_TRUE(open());
    get_shard(0).commit(get_shard(0).get_durable_lsn());
    expect_contents();
  }

  static uint64_t count_index_scans() { return get_counters().at("store.summaries_rebuilt"); }

  std::map<BlockIndex, Version> versions_;
  Version last_version_ = 0;
};

TEST_F(GenerationTest, SkewedOverwritesReuseASmallAreaAndReadNothing) {
  for (BlockIndex survivor = 10; survivor < store_block_count / 4; ++survivor) {
    write_blocks({0, 1, 2, 3, 4, 5, 6, survivor});
  }
  const StoreStatistics statistics = get_store().get_statistics();
  ASSERT_GT(statistics.log_bytes, 2 * store_size);
  EXPECT_LT(get_file().list_nonzero_pages().size(), store_block_count / 2);
  EXPECT_LE(statistics.compaction_bytes, versions_.size() * block_size);
  EXPECT_EQ(statistics.compaction_read_bytes, 0U);
  expect_contents_across_power_loss();
}

TEST_F(GenerationTest, SequentialOverwritesAreNotCopied) {
  for (int pass = 0; pass < 4; ++pass) {
    write_sequentially(store_block_count / 2);
  }
  EXPECT_EQ(get_store().get_statistics().compaction_bytes, 0U);
  expect_contents_across_power_loss();
}

// Half of the blocks outlives the young generation, but each old segment then dies as a whole.
TEST_F(GenerationTest, StreamBesideHotBlocksIsMostlyNotCopied) {
  for (BlockIndex index = 0; index < 2 * store_block_count; index += 4) {
    const BlockIndex first = 4 + index % (store_block_count * 5 / 16);
    write_blocks({0, 1, 2, first, first + 1, first + 2, first + 3});
  }
  EXPECT_LT(get_store().get_statistics().compaction_bytes, store_size / 8);
}

// A quarter of the blocks outlives the young generation.
TEST_F(GenerationTest, UniformOverwritesOfASmallRangeAreMostlyNotCopied) {
  write_sequentially(1280);
  overwrite_uniformly(store_block_count);
  EXPECT_LT(get_store().get_statistics().compaction_bytes, store_size / 8);
}

TEST_F(GenerationTest, FullStoreCopiesAboutWhatItReceivesAndScansNoIndex) {
  const uint64_t scan_count = count_index_scans();
  write_sequentially(get_store().get_statistics().capacity_block_count - record_block_count);
  overwrite_uniformly(store_block_count / 2);
  const uint64_t earlier_bytes = get_store().get_statistics().compaction_bytes;
  overwrite_uniformly(store_block_count);
  EXPECT_LT(get_store().get_statistics().compaction_bytes - earlier_bytes, store_size * 5 / 4);
  EXPECT_EQ(count_index_scans(), scan_count);
  expect_contents_across_power_loss();
}

// Its segments are large enough for summaries and checkpoints to take few requests.
class LargeGenerationTest : public GenerationTest {
 protected:
  static constexpr uint64_t block_count = 8 * store_block_count;

  LargeGenerationTest() : GenerationTest(block_count * block_size) {}

  // Two thirds of the writes go to hot blocks, as in the main job.
  void overwrite_with_skew(uint64_t written_count, uint32_t record_size = 30) {
    for (uint64_t count = 0; count < written_count; count += record_size) {
      std::set<BlockIndex> blocks;
      while (blocks.size() < record_size) {
        const bool is_hot = blocks.size() < record_size * 2 / 3;
        blocks.insert(
            simulator.get_random().draw_index(is_hot ? record_size / 30 * 64 : versions_.size()));
      }
      write_blocks(blocks);
    }
  }

  uint64_t count_background_writes() {
    return get_disk().get_statistics().write_count - get_store().get_statistics().log_write_count;
  }
};

TEST_F(LargeGenerationTest, HalfFullStoreFillsOnlyLongDeadRuns) {
  write_sequentially(block_count / 2);
  overwrite_with_skew(2 * block_count);
  const uint64_t earlier_count = count_background_writes();
  const uint64_t earlier_bytes = get_store().get_statistics().compaction_bytes;
  overwrite_with_skew(block_count);
  const uint64_t copied_count =
      (get_store().get_statistics().compaction_bytes - earlier_bytes) / block_size;
  EXPECT_GT(copied_count, block_count / 4);
  // With all dead runs it is 42%.
  EXPECT_LT(count_background_writes() - earlier_count, copied_count * 39 / 100);
  expect_contents_across_power_loss();
}

// K1470: each filled segment takes several serial requests, which then bound the log's throughput.
TEST_F(LargeGenerationTest, CompactionThatFallsBehindFillsAllDeadRuns) {
  write_sequentially(block_count / 2);
  overwrite_with_skew(block_count, 240);
  const uint64_t earlier_count = get_counters().at("store.dead_runs_filled");
  const uint64_t earlier_bytes = get_store().get_statistics().compaction_bytes;
  overwrite_with_skew(block_count, 240);
  const uint64_t filled_count = get_counters().at("store.dead_runs_filled") - earlier_count;
  const uint64_t copied_count =
      (get_store().get_statistics().compaction_bytes - earlier_bytes) / block_size;
  ASSERT_GT(filled_count, 0U);
  const auto layout = StoreLayout::make_for_size(block_count * block_size, 1);
  EXPECT_GT(copied_count / filled_count, layout.segment_block_count / 3);
  expect_contents_across_power_loss();
}

TEST(DeadRunSelection, TakesAllRunsOfTheLengthThatReachesTheCount) {
  using Locations = std::vector<Location>;
  const Locations locations{1, 3, 4, 6, 7, 8, 10, 11, 13};
  EXPECT_EQ(select_longest_runs(locations, 3), (Locations{6, 7, 8}));
  EXPECT_EQ(select_longest_runs(locations, 4), (Locations{3, 4, 6, 7, 8, 10, 11}));
  EXPECT_EQ(select_longest_runs(locations, 8), locations);
  EXPECT_EQ(select_longest_runs(locations, 100), locations);
  EXPECT_EQ(select_longest_runs({}, 3), Locations{});
}

// I17: the copies are not synced, and they overwrite blocks that an earlier checkpoint needs.
TEST_F(GenerationTest, PowerLossesWhileDeadRunsAreFilledLoseNothing) {
  const uint64_t filled_count = get_counters().at("store.dead_runs_filled");
  write_sequentially(store_block_count * 7 / 10);
  for (int round = 0; round < 20 && !HasFailure(); ++round) {
    overwrite_uniformly(simulator.get_random().draw_between(100, 2000));
    expect_contents_across_power_loss();
  }
  EXPECT_GT(get_counters().at("store.dead_runs_filled"), filled_count);
}

TEST_F(GenerationTest, WrongSummariesCostOnlyAnIndexScan) {
  const uint64_t scan_count = count_index_scans();
  write_sequentially(store_block_count * 7 / 10);
  simulator.run_for(1s);
  const auto layout = StoreLayout::make_for_size(store_size, 1);
  for (BlockIndex block = 0; block < store_block_count / 2; block += layout.segment_block_count) {
    const SegmentIndex segment =
        layout.get_segment(find_version_offset(versions_[block]) / block_size);
    const uint64_t offset = uint64_t{layout.get_summary_location(segment)} * block_size;
    if (segment % 3 == 0) {
      get_file().flip_bit(offset + 3 * summary_entry_size, 0);
    } else if (segment % 3 == 1) {
      get_file().write_pages(offset, make_block_data(std::array<Version, 1>{0}),
                             WriteMode::durable);
    } else {
      get_file().make_unreadable(offset);
    }
  }
  overwrite_uniformly(store_block_count);
  EXPECT_GT(count_index_scans(), scan_count);
  expect_contents_across_power_loss();
}

TEST_F(GenerationTest, SlowReadKeepsItsDeadBlock) {
  write_sequentially(store_block_count * 7 / 10);
  const BlockSet blocks{0, BlockMask::make_full()};
  const ExtentContents expected = read_extent(0, blocks.extent);
  std::optional<ExtentContents> contents;
  get_shard(0).drop_cached_blocks(blocks);
  get_disk().set_conditions({.min_latency = 30s, .max_latency = 30s});
  get_shard(0).read(blocks, [&](const StoreReadResult& result) {
    contents = parse_read_result(blocks.extent, result);
  });
  get_disk().set_conditions({});
  overwrite_uniformly(store_block_count);
  ASSERT_FALSE(contents);
  ASSERT_TRUE(simulator.run_until([&] { return contents.has_value(); }));
  EXPECT_EQ(contents->versions, expected.versions);
}

}  // namespace
}  // namespace fencevol
