// Reads that fail, or return other bytes, for some time, although the stored bytes are intact.
#include <gtest/gtest.h>

#include "unit/store/store_harness.h"

namespace fencevol {
namespace {

class CompactionReadError : public testing::TestWithParam<uint64_t>, public StoreHarness {
 protected:
  CompactionReadError() : StoreHarness(GetParam(), 16 * mebibyte, {0}) {}

  void SetUp() override {
    ASSERT_TRUE(format());
    ASSERT_TRUE(open());
    block_count_ = get_store().get_statistics().capacity_block_count;
    for (BlockIndex block = 0; block < block_count_; ++block) {
      commit_record(0, WriteBlocks{{block}}, {&(versions_[block] = ++last_version_), 1});
    }
    get_shard(0).set_damage_handler([this](BlockIndex block) { reported_blocks_.insert(block); });
  }

  // Overwrites random blocks from `first_block` on. Returns early if the log waits for `timeout`.
  bool overwrite_blocks(BlockIndex first_block, int record_count, Duration timeout = 60s) {
    for (int index = 0; index < record_count; ++index) {
      const BlockIndex block = simulator.get_random().draw_between(first_block, block_count_ - 1);
      const Lsn lsn =
          append_record(0, WriteBlocks{{block}}, {&(versions_[block] = ++last_version_), 1});
      if (!simulator.run_until([&] { return get_shard(0).get_durable_lsn() == lsn; }, timeout)) {
        return false;
      }
      get_shard(0).commit(lsn);
    }
    return true;
  }

  void flip_bits(std::span<const uint64_t> block_offsets) {
    for (const uint64_t offset : block_offsets) {
      get_file().flip_bit(offset + 100, 0);
    }
  }

  void expect_contents() {
    ASSERT_TRUE(wait_until_durable(0));
    get_shard(0).commit(get_shard(0).get_durable_lsn());
    std::map<BlockIndex, Version> found;
    for (const ExtentIndex extent : list_changed_extents(get_shard(0), 0)) {
      found.merge(read_extent(0, extent).versions);
    }
    EXPECT_EQ(found.size(), versions_.size());
    EXPECT_TRUE(found == versions_);
  }

  // Returns the offsets of all copies of the block's current version.
  std::vector<uint64_t> find_copies(BlockIndex block) {
    std::vector<uint64_t> offsets = get_file().list_nonzero_pages();
    Bytes bytes(block_size);
    std::erase_if(offsets, [&](uint64_t offset) {
      get_file().read_bytes(offset, bytes);
      return peek_version(bytes) != versions_.at(block);
    });
    return offsets;
  }

  uint64_t block_count_ = 0;
  std::map<BlockIndex, Version> versions_;
  Version last_version_ = 0;
  std::set<BlockIndex> reported_blocks_;
};

TEST_P(CompactionReadError, FailedReadsLoseNoBlockAndNoSpace) {
  for (const double probability : {1.0, 0.3, 0.02}) {
    get_disk().set_conditions({.read_failure_probability = probability});
    overwrite_blocks(0, 1000, 2s);
    get_disk().set_conditions({});
    ASSERT_NO_FATAL_FAILURE(expect_contents());
    ASSERT_TRUE(overwrite_blocks(0, 1000));
  }
  EXPECT_FALSE(reported_blocks_.empty());
  ASSERT_TRUE(open());
  expect_contents();
}

TEST_P(CompactionReadError, BadSectorsStayInPlaceAndDoNotStopTheLog) {
  constexpr BlockIndex bad_block_count = 40;
  for (BlockIndex block = 0; block < bad_block_count; ++block) {
    for (const uint64_t offset : find_copies(block)) {
      get_file().make_unreadable(offset);
    }
  }
  ASSERT_TRUE(overwrite_blocks(bad_block_count, 5000));
  ASSERT_FALSE(reported_blocks_.empty());
  EXPECT_LT(*reported_blocks_.rbegin(), bad_block_count);
  get_file().make_all_readable();
  expect_contents();
}

TEST_P(CompactionReadError, MisreadBlockIsNotMovedWhileTheLogHasSpace) {
  const std::vector<uint64_t> offsets = find_copies(0);
  for (ExtentIndex extent = 0; extent * blocks_per_extent < block_count_; ++extent) {
    const BlockMask kept = extent == 0 ? BlockMask::make_single(0) : BlockMask{};
    commit_record(0, ZeroBlocks{{extent, ~kept}});
  }
  versions_ = {{0, versions_.at(0)}};
  flip_bits(offsets);
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(overwrite_blocks(block_count_ / 8, 500));
    simulator.run_for(1s);
  }
  ASSERT_TRUE(reported_blocks_.contains(0));
  flip_bits(offsets);
  expect_contents();
}

TEST_P(CompactionReadError, MisreadBlockIsNotMovedWhileOtherSegmentsHaveGarbage) {
  const std::vector<uint64_t> offsets = find_copies(0);
  flip_bits(offsets);
  for (int round = 0; round < 20; ++round) {
    // Each burst of records outruns compaction.
    for (int burst = 0; burst < 10; ++burst) {
      for (int index = 0; index < 100; ++index) {
        const BlockIndex block = simulator.get_random().draw_between(1, block_count_ - 1);
        append_record(0, WriteBlocks{{block}}, {&(versions_[block] = ++last_version_), 1});
      }
      ASSERT_TRUE(overwrite_blocks(1, 1));
    }
    simulator.run_for(200ms);
  }
  ASSERT_TRUE(reported_blocks_.contains(0));
  flip_bits(offsets);
  expect_contents();
}

TEST_P(CompactionReadError, CorruptBlocksInEverySegmentDoNotStopTheLog) {
  Bytes page(block_size);
  for (const uint64_t offset : get_file().list_nonzero_pages()) {
    get_file().read_bytes(offset, page);
    if (peek_version(page).value_or(1) % 8 == 0) {
      get_file().flip_bit(offset + 100, 0);
    }
  }
  EXPECT_TRUE(overwrite_blocks(0, 3000));
}

TEST_P(CompactionReadError, MisreadBlocksInEverySegmentAreKeptAndDoNotStopTheLog) {
  const BlockIndex misread_block_count = block_count_ / 4;
  // The overwrites spread those blocks over all segments.
  for (BlockIndex block = 0; block < misread_block_count; ++block) {
    commit_record(0, WriteBlocks{{block}}, {&(versions_[block] = ++last_version_), 1});
    ASSERT_TRUE(overwrite_blocks(misread_block_count, 3));
  }
  ASSERT_TRUE(open());
  get_shard(0).commit(get_shard(0).get_durable_lsn());
  simulator.run_for(1s);
  std::set<Version> misread_versions;
  for (BlockIndex block = 0; block < misread_block_count; ++block) {
    misread_versions.insert(versions_.at(block));
  }
  std::map<uint64_t, Bytes> misread_pages;
  Bytes page(block_size);
  for (const uint64_t offset : get_file().list_nonzero_pages()) {
    get_file().read_bytes(offset, page);
    if (misread_versions.contains(peek_version(page).value_or(0))) {
      get_file().flip_bit(offset + 100, 0);
      get_file().read_bytes(offset, misread_pages[offset] = Bytes(block_size));
    }
  }
  for (int round = 0; round < 6; ++round) {
    ASSERT_TRUE(overwrite_blocks(misread_block_count, 700)) << "round=" << round;
    simulator.run_for(4s);
    if (round == 3) {
      ASSERT_TRUE(open());
    }
  }
  for (const auto& [offset, misread_page] : misread_pages) {
    if (get_file().read_bytes(offset, page); page == misread_page) {
      get_file().flip_bit(offset + 100, 0);
    }
  }
  expect_contents();
}

TEST_P(CompactionReadError, MisreadBlockIsNotMoved) {
  constexpr BlockIndex misread_block_count = 200;
  std::map<uint64_t, Bytes> misread_pages;
  for (BlockIndex block = 0; block < misread_block_count; ++block) {
    for (const uint64_t offset : find_copies(block)) {
      get_file().flip_bit(offset + 100, 0);
      get_file().read_bytes(offset, misread_pages[offset] = Bytes(block_size));
    }
  }
  while (reported_blocks_.empty()) {
    ASSERT_TRUE(overwrite_blocks(misread_block_count, 1));
  }
  overwrite_blocks(misread_block_count, 200, 1s);
  Bytes page(block_size);
  for (const auto& [offset, misread_page] : misread_pages) {
    if (get_file().read_bytes(offset, page); page == misread_page) {
      get_file().flip_bit(offset + 100, 0);
    }
  }
  expect_contents();
}

TEST_P(CompactionReadError, EarlierReadErrorsDoNotMakeAMisreadBlockCorrupt) {
  get_disk().set_conditions({.read_failure_probability = 1});
  ASSERT_FALSE(overwrite_blocks(0, 5000, 2500ms));
  std::map<uint64_t, Bytes> misread_pages;
  Bytes page(block_size);
  for (const uint64_t offset : get_file().list_nonzero_pages()) {
    get_file().read_bytes(offset, page);
    if (peek_version(page)) {
      get_file().flip_bit(offset + 100, 0);
      get_file().read_bytes(offset, misread_pages[offset] = Bytes(block_size));
    }
  }
  get_disk().set_conditions({});
  simulator.run_for(2s);
  for (const auto& [offset, misread_page] : misread_pages) {
    if (get_file().read_bytes(offset, page); page == misread_page) {
      get_file().flip_bit(offset + 100, 0);
    }
  }
  expect_contents();
}

TEST_P(CompactionReadError, EveryUnreadableSegmentIsDeferred) {
  get_disk().set_conditions({.read_failure_probability = 1});
  ASSERT_FALSE(overwrite_blocks(0, 5000, 20s));
  const StoreStatistics statistics = get_store().get_statistics();
  // The doubling delay permits 8 attempts on each segment.
  EXPECT_LT(statistics.compaction_read_bytes,
            8 * statistics.segment_count * statistics.segment_size);
}

INSTANTIATE_TEST_SUITE_P(, CompactionReadError, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace fencevol
