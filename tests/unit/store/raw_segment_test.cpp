// A log with a backlog writes to segments that were not prewritten, and keeps its guarantees (I17).
#include <gtest/gtest.h>

#include <numeric>

#include "target/store/store_layout.h"
#include "unit/store/store_harness.h"

namespace fencevol {
namespace {

constexpr uint64_t store_size = gibibyte;
constexpr uint32_t record_block_count = 63;

// As after a reboot of both targets, no position is known and no peer serves.
class RawSegmentTest : public testing::TestWithParam<uint64_t>, public StoreHarness {
 protected:
  RawSegmentTest() : StoreHarness(GetParam(), store_size, {0}) { are_positions_exact = false; }

  void SetUp() override {
    ASSERT_TRUE(format());
    ASSERT_TRUE(open());
  }

  // Record N writes the start of extent N.
  void append_records(uint32_t record_count) {
    for (uint32_t index = 0; index < record_count; ++index) {
      WriteBlocks write;
      for (BlockIndex offset = 0; offset < record_block_count; ++offset) {
        write.blocks.push_back((last_lsn_ + 1) * blocks_per_extent + offset);
      }
      last_lsn_ = append_record(0, write, list_versions(last_lsn_ + 1));
    }
  }

  static std::vector<Version> list_versions(Lsn lsn) {
    std::vector<Version> versions(record_block_count);
    std::iota(versions.begin(), versions.end(), lsn * record_block_count);
    return versions;
  }

  void wait_until_lsn_is_durable(Lsn lsn) {
    ASSERT_TRUE(simulator.run_until([&] { return get_shard(0).get_durable_lsn() >= lsn; }));
  }

  void expect_records_after_start(Lsn min_lsn) {
    const Status status = open();
    ASSERT_TRUE(status) << status.error().message;
    const Lsn durable_lsn = get_shard(0).get_durable_lsn();
    ASSERT_GE(durable_lsn, min_lsn);
    get_shard(0).commit(durable_lsn);
    for (Lsn lsn = 1; lsn <= durable_lsn; ++lsn) {
      const ExtentContents contents = read_extent(0, lsn);
      ASSERT_EQ(contents.versions.size(), record_block_count) << "lsn=" << lsn;
      EXPECT_EQ(contents.versions.rbegin()->second, list_versions(lsn).back());
    }
  }

  // Returns the offset of the last data block of record `lsn`.
  uint64_t find_last_block_offset(Lsn lsn) {
    return find_version_offset(list_versions(lsn).back());
  }

  Lsn last_lsn_ = 0;
};

class RawSegmentPowerLossTest : public RawSegmentTest {};

TEST_P(RawSegmentTest, ANewStoreWritesABacklogOnlyOnce) {
  append_records(400);
  wait_until_lsn_is_durable(last_lsn_);
  const StoreStatistics statistics = get_store().get_statistics();
  EXPECT_LT(statistics.log_bytes + statistics.prewrite_bytes, statistics.appended_bytes * 3 / 2);
}

TEST_P(RawSegmentTest, OneBadMarkerOfAnIdleLogNeedsNoPeer) {
  append_records(40);
  wait_until_lsn_is_durable(last_lsn_);
  kill_process();
  get_file().make_unreadable(find_last_block_offset(last_lsn_) + block_size);
  expect_records_after_start(last_lsn_);
}

TEST_P(RawSegmentTest, ZerosInPlaceOfDurableBatchesDoNotCutTheLog) {
  append_records(60);
  wait_until_lsn_is_durable(44);
  kill_process();
  // From the middle of a batch in the third segment, which has a durable successor.
  const uint64_t offset = find_last_block_offset(38);
  const StoreLayout layout = StoreLayout::make_for_size(store_size, 1);
  Bytes intact(size_t{layout.count_remaining_blocks(offset / block_size)} * block_size);
  get_file().read_bytes(offset, intact);
  get_file().write_pages(offset, Bytes(intact.size()), WriteMode::durable);
  ASSERT_FALSE(open());
  kill_process();
  get_file().write_pages(offset, intact, WriteMode::durable);
  expect_records_after_start(44);
}

// The seed selects the batch, and the step of its write.
TEST_P(RawSegmentPowerLossTest, ATornWriteNeedsNoPeer) {
  append_records(40);
  const uint64_t seed = GetParam();
  wait_until_lsn_is_durable(4 * (1 + seed % 9));
  simulator.run_for(seed / 9 * 150us);
  const Lsn durable_lsn = get_shard(0).get_durable_lsn();
  cut_power();
  expect_records_after_start(durable_lsn);
}

INSTANTIATE_TEST_SUITE_P(Seed, RawSegmentTest, testing::Values(1));
INSTANTIATE_TEST_SUITE_P(Seeds, RawSegmentPowerLossTest, testing::Range<uint64_t>(0, 54));

}  // namespace
}  // namespace fencevol
