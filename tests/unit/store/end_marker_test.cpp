// Damage at the end of a log that no later batch reveals (I17).
#include <gtest/gtest.h>

#include "base/codec.h"
#include "target/store/log/log_format.h"
#include "target/store/store_layout.h"
#include "unit/store/store_harness.h"

namespace fencevol {
namespace {

constexpr uint64_t store_size = 64 * mebibyte;

// As after a reboot, no position is known.
class EndMarkerTest : public testing::Test, public StoreHarness {
 protected:
  EndMarkerTest() : StoreHarness(1, store_size, {0}) { are_positions_exact = false; }

  void SetUp() override {
    ASSERT_TRUE(format());
    ASSERT_TRUE(open());
  }

  // Returns the location of the block before the batch's data, which holds its header.
  Location write_batch(uint32_t block_count = 1) {
    WriteBlocks write;
    std::vector<Version> versions;
    for (BlockIndex block = 0; block < block_count; ++block) {
      write.blocks.push_back(block);
      versions.push_back(++last_version_);
    }
    last_lsn_ = append_record(0, write, versions);
    EXPECT_TRUE(wait_until_durable_lsn());
    return find_version_offset(versions.front()) / block_size - 1;
  }

  // Unlike wait_until_durable(), this adds no batch.
  bool wait_until_durable_lsn() {
    return simulator.run_until([this] { return get_shard(0).get_durable_lsn() == last_lsn_; });
  }

  void erase_blocks(Location location, uint32_t block_count) {
    get_file().write_pages(uint64_t{location} * block_size, Bytes(size_t{block_count} * block_size),
                           WriteMode::durable);
  }

  // Leaves earlier bytes there, as a torn write does.
  void tear_blocks(Location location, uint32_t block_count) {
    get_file().write_pages(uint64_t{location} * block_size,
                           Bytes(size_t{block_count} * block_size, 0x5a), WriteMode::durable);
  }

  void restore_blocks(const FileImage& old_image, Location location, uint32_t block_count) {
    Bytes old_bytes(size_t{block_count} * block_size);
    old_image.read_bytes(uint64_t{location} * block_size, old_bytes);
    get_file().write_pages(uint64_t{location} * block_size, old_bytes, WriteMode::durable);
  }

  // Returns the offset of the end marker with the highest sequence number.
  uint64_t find_end_marker_offset() {
    std::map<uint64_t, uint64_t> offsets;
    Bytes block(block_size);
    for (uint64_t offset = 0; offset < store_size; offset += block_size) {
      get_file().read_bytes(offset, block);
      const StoreNonce nonce = *decode<StoreNonce>(ByteView(block).first(sizeof(StoreNonce)));
      if (const std::optional<EndMarker> marker = decode_end_marker(block, nonce)) {
        offsets[marker->sequence] = offset;
      }
    }
    return offsets.rbegin()->second;
  }

  void damage_block(uint64_t offset, bool is_unreadable) {
    if (is_unreadable) {
      get_file().make_unreadable(offset);
    } else {
      get_file().flip_bit(offset + 20, 0);
    }
  }

  // A start during the fault must neither succeed nor cut the log.
  void expect_wait_during_zeros(Location start, uint32_t block_count,
                                ErrorCode expected_code = ErrorCode::inconclusive) {
    kill_process();
    Bytes intact(size_t{block_count} * block_size);
    get_file().read_bytes(uint64_t{start} * block_size, intact);
    erase_blocks(start, block_count);
    const Status status = open();
    ASSERT_FALSE(status);
    EXPECT_EQ(status.error().code, expected_code);
    kill_process();
    get_file().write_pages(uint64_t{start} * block_size, intact, WriteMode::durable);
    expect_whole_log();
  }

  void expect_whole_log() {
    const Status status = open();
    ASSERT_TRUE(status) << status.error().message;
    ASSERT_EQ(get_shard(0).get_durable_lsn(), last_lsn_);
    get_shard(0).commit(last_lsn_);
    const ExtentContents contents = read_extent(0, 0);
    EXPECT_EQ(contents.corrupt.count_blocks(), 0);
    EXPECT_TRUE(std::ranges::any_of(
        contents.versions, [this](const auto& entry) { return entry.second == last_version_; }));
  }

  void expect_reported_loss() {
    ASSERT_TRUE(open());
    EXPECT_LT(get_shard(0).get_durable_lsn(), last_lsn_);
    EXPECT_EQ(get_shard(0).get_log_end(), LogEnd::torn);
  }

  void write_uniform_block(uint8_t value) {
    WriteBlocks write;
    write.blocks.push_back(mebibyte / block_size);  // Extent 0 holds only versioned data.
    get_shard(0).append({{ShardEpoch{1}, ++last_lsn_}, {}, write}, Bytes(block_size, value));
    EXPECT_TRUE(wait_until_durable_lsn());
  }

  // Writes a batch of one block, with only the commit marks.
  void write_commit_marks() {
    get_shard(0).commit(last_lsn_);
    simulator.run_for(100ms);
  }

  void expect_wait_for_erased_batches(uint32_t intact_block_count = 0) {
    const Location start = write_batch() + intact_block_count;
    write_batch();
    expect_wait_during_zeros(start, layout_.count_remaining_blocks(start));
  }

  const StoreLayout layout_ = StoreLayout::make_for_size(store_size, 1);
  Version last_version_ = 0;
  Lsn last_lsn_ = 0;
};

TEST_F(EndMarkerTest, ErasedHeaderOfTheLastBatchIsRestored) {
  write_batch();
  const Location header = write_batch();
  kill_process();
  erase_blocks(header, 1);
  expect_whole_log();
  EXPECT_EQ(get_shard(0).get_log_end(), LogEnd::complete);
}

TEST_F(EndMarkerTest, OneBadDataBlockOfTheLastBatchIsRestored) {
  for (const uint32_t block_count : {1, 3, 256}) {
    for (const bool is_unreadable : {false, true}) {
      SCOPED_TRACE(fmt::format("block_count={} is_unreadable={}", block_count, is_unreadable));
      write_batch(block_count);
      kill_process();
      const uint64_t offset = find_version_offset(last_version_ - block_count / 2);
      if (is_unreadable) {
        get_file().make_unreadable(offset);
      } else {
        get_file().flip_bit(offset + 100, 0);
      }
      ASSERT_NO_FATAL_FAILURE(expect_whole_log());
    }
  }
}

TEST_F(EndMarkerTest, BadDataBlockAndEndMarkerOfTheLastBatchAreRestored) {
  for (const uint32_t block_count : {1, 3, 256}) {
    SCOPED_TRACE(block_count);
    write_batch(block_count);
    kill_process();
    tear_blocks(find_version_offset(last_version_) / block_size, 2);
    ASSERT_NO_FATAL_FAILURE(expect_whole_log());
  }
}

TEST_F(EndMarkerTest, ErasedHeadersOfTheLastSegmentAreRestored) {
  // The first segment of a process, one after a full one, and one after a continuation segment.
  for (const uint32_t previous_block_count : {0, 50, 100}) {
    SCOPED_TRACE(previous_block_count);
    if (previous_block_count > 0) {
      write_batch(previous_block_count);
    }
    const Location header = write_batch(20);
    ASSERT_EQ(header % layout_.segment_block_count, 1);
    kill_process();
    erase_blocks(header - 1, 2);
    expect_whole_log();
  }
}

TEST_F(EndMarkerTest, ErasedDescriptionOfABatchThatSpansSegmentsIsRestored) {
  // The end marker takes each position around the end of the first segment, and of a later one.
  for (const uint32_t block_count : {60, 61, 62, 63, 100, 251, 252, 253, 254, 256}) {
    SCOPED_TRACE(block_count);
    const Location description = write_batch(block_count);
    kill_process();
    erase_blocks(description, 1);
    ASSERT_NO_FATAL_FAILURE(expect_whole_log());
  }
}

TEST_F(EndMarkerTest, MisreadHeadersOfTheLastSegmentDoNotCutTheLog) {
  const Location marker = write_batch(50) + 51;
  const Location header = write_batch(20);
  kill_process();
  const auto flip_bits = [&](std::initializer_list<Location> locations) {
    for (const Location location : locations) {
      get_file().flip_bit(uint64_t{location} * block_size + 20, 0);
    }
  };
  flip_bits({marker, marker + 1, header - 1, header});
  EXPECT_FALSE(open());
  flip_bits({marker + 1});
  expect_whole_log();
}

TEST_F(EndMarkerTest, BadMarkerAndZerosInTheSegmentThatItNamesDoNotCutTheLog) {
  // From 59 on, the marker takes each position around the end of its segment.
  for (const uint32_t block_count : {50, 59, 60, 61, 62, 63, 100, 124, 125, 126}) {
    for (const bool is_unreadable : {false, true}) {
      SCOPED_TRACE(fmt::format("block_count={} is_unreadable={}", block_count, is_unreadable));
      write_batch(block_count);
      const uint64_t marker_offset = find_end_marker_offset();
      const Location header = write_batch(60);
      ASSERT_EQ(header % layout_.segment_block_count, 1);
      kill_process();
      damage_block(marker_offset, is_unreadable);
      ASSERT_NO_FATAL_FAILURE(
          expect_wait_during_zeros(header - 1, layout_.segment_block_count,
                                   is_unreadable ? ErrorCode::io_error : ErrorCode::inconclusive));
      get_file().make_all_readable();
    }
  }
}

TEST_F(EndMarkerTest, TwoBadMarkerCopiesAndZerosInTheirSegmentDoNotCutTheLog) {
  const Location marker = write_batch(50) + 51;
  const Location header = write_batch(20);
  for (const Location location : {marker, marker + 1}) {
    damage_block(uint64_t{location} * block_size, false);
  }
  expect_wait_during_zeros(header - 1, layout_.segment_block_count);
}

TEST_F(EndMarkerTest, OneBadMarkerNeedsNoPeerAtAnyPositionOfItsSegment) {
  for (const uint32_t block_count : {1, 59, 60, 61, 62, 63, 124, 125, 126}) {
    for (const bool is_unreadable : {false, true}) {
      SCOPED_TRACE(fmt::format("block_count={} is_unreadable={}", block_count, is_unreadable));
      write_batch(block_count);
      kill_process();
      damage_block(find_end_marker_offset(), is_unreadable);
      ASSERT_NO_FATAL_FAILURE(expect_whole_log());
      get_file().make_all_readable();
    }
  }
}

TEST_F(EndMarkerTest, TornLastBatchIsReported) {
  write_batch();
  const Location header = write_batch();
  kill_process();
  tear_blocks(header, layout_.count_remaining_blocks(header));
  expect_reported_loss();
}

TEST_F(EndMarkerTest, TornLastSegmentIsReported) {
  write_batch(50);
  const Location header = write_batch(20);
  kill_process();
  tear_blocks(header - 1, layout_.segment_block_count);
  expect_reported_loss();
}

TEST_F(EndMarkerTest, ReadOfZerosDoesNotCutKnownRecords) {
  const Location first_header = write_batch();
  write_batch();
  write_batch();
  durable_positions = {get_shard(0).get_appended_state().position};
  kill_process();
  const DiskSnapshot intact_disk = get_disk().take_snapshot();
  for (Location location = first_header; location < first_header + 6; ++location) {
    SCOPED_TRACE(location);
    kill_process();
    get_disk().restore_snapshot(intact_disk);
    const uint32_t block_count = layout_.count_remaining_blocks(location);
    Bytes intact(size_t{block_count} * block_size);
    get_file().read_bytes(uint64_t{location} * block_size, intact);
    erase_blocks(location, block_count);
    open().map_error([](const Error& error) { EXPECT_EQ(error.code, ErrorCode::inconclusive); });
    kill_process();
    get_file().write_pages(uint64_t{location} * block_size, intact, WriteMode::durable);
    expect_whole_log();
  }
}

TEST_F(EndMarkerTest, ZerosFromAnyBlockOfABusyLogAreNotTakenForTorn) {
  for (uint32_t intact_count = 0; intact_count < 10; ++intact_count) {
    SCOPED_TRACE(intact_count);
    write_batch(4);
    const Location start = write_batch(4) + intact_count;
    write_batch(4);
    ASSERT_NO_FATAL_FAILURE(expect_wait_during_zeros(start, layout_.count_remaining_blocks(start)));
  }
}

TEST_F(EndMarkerTest, ZerosInPlaceOfTheLastSegmentAreNotTakenForTorn) {
  write_batch(50);
  expect_wait_during_zeros(write_batch(20) - 1, layout_.segment_block_count);
}

TEST_F(EndMarkerTest, ZerosInTwoDataBlocksOfTheLastBatchAreNotTakenForTorn) {
  expect_wait_during_zeros(write_batch(5) + 2, 2);
}

TEST_F(EndMarkerTest, ZerosAtTheCursorOfTheCheckpointAreNotTakenForTorn) {
  write_batch();
  expect_whole_log();
  expect_wait_for_erased_batches();
}

TEST_F(EndMarkerTest, ZerosAfterABatchWithAKnownPositionAreNotTakenForTorn) {
  write_batch();
  durable_positions = {get_shard(0).get_appended_state().position};
  expect_wait_for_erased_batches();
}

TEST_F(EndMarkerTest, ZerosAfterCommitMarksAreNotTakenForTorn) {
  write_batch(3);
  write_commit_marks();
  expect_wait_for_erased_batches();
}

TEST_F(EndMarkerTest, ZerosAfterTwoBatchesWithoutDataAreNotTakenForTorn) {
  write_batch();
  ASSERT_TRUE(wait_until_durable(0));
  write_commit_marks();
  expect_wait_for_erased_batches();
}

TEST_F(EndMarkerTest, ZerosFromTheFirstDataBlockAreNotTakenForTorn) {
  write_batch();
  expect_wait_for_erased_batches(1);
}

TEST_F(EndMarkerTest, ZerosAcrossASegmentBoundaryDoNotHideALaterBatch) {
  const Location first_header = write_batch(50);
  const Location second_header = write_batch(20);
  write_batch();
  kill_process();
  erase_blocks(second_header - 1, 10);
  for (const Location start : {first_header + 51, first_header + 40}) {
    SCOPED_TRACE(start);
    erase_blocks(start, layout_.count_remaining_blocks(start));
    ASSERT_FALSE(open());
  }
}

TEST_F(EndMarkerTest, UnreadableBlockOfAnUnusedSegmentAfterATornBatchNeedsNoPeer) {
  const Location header = write_batch(4);
  kill_process();
  tear_blocks(header + 2, 3 + max_end_marker_block_count);
  for (SegmentIndex distance = 3; distance < 8; ++distance) {
    const Location location = layout_.get_start(layout_.get_segment(header) + distance) + 20;
    get_file().make_unreadable(uint64_t{location} * block_size);
  }
  expect_reported_loss();
}

TEST_F(EndMarkerTest, BatchThatIsTornAfterItsHeaderNeedsNoPeer) {
  for (const uint8_t value : {0x01, 0xff}) {
    SCOPED_TRACE(int{value});
    write_batch();
    write_uniform_block(value);
    const FileImage old_image = get_file();
    const Location data = write_batch() + 1;
    kill_process();
    restore_blocks(old_image, data, 1 + max_end_marker_block_count);
    ASSERT_NO_FATAL_FAILURE(expect_reported_loss());
  }
}

TEST_F(EndMarkerTest, CommitMarksWithATornEndMarkerNeedNoPeer) {
  // The data parity of a block of ones is zero.
  for (const uint8_t value : {0x00, 0x01, 0xff}) {
    SCOPED_TRACE(int{value});
    const Location header = write_batch() + 2;
    write_uniform_block(value);
    const FileImage old_image = get_file();
    write_commit_marks();
    kill_process();
    restore_blocks(old_image, header + 3, 1);
    ASSERT_NO_FATAL_FAILURE(expect_whole_log());
    EXPECT_EQ(get_shard(0).get_log_end(), LogEnd::torn);
  }
}

TEST_F(EndMarkerTest, ScrubReplacesADamagedEndMarker) {
  const Location marker = write_batch() + 2;
  get_file().flip_bit(uint64_t{marker} * block_size + 20, 0);
  bool is_rewritten = false;
  get_shard(0).rewrite_structures([&] { is_rewritten = true; });
  ASSERT_TRUE(simulator.run_until([&] { return is_rewritten; }));
  expect_whole_log();
  EXPECT_EQ(get_shard(0).get_log_end(), LogEnd::complete);
}

TEST_F(EndMarkerTest, OneUnreadableBlockAfterTheDataNeedsNoPeer) {
  const Location end = write_batch() + 2;
  kill_process();
  get_file().make_unreadable(uint64_t{end} * block_size);
  expect_whole_log();
}

TEST_F(EndMarkerTest, UnreadableBlocksBeyondTheEndNeedNoPeer) {
  const Location end = write_batch() + 2;
  kill_process();
  const Location last_segment = layout_.get_start(layout_.segment_count - 1);
  for (const Location location : {end + 2, end + 3, last_segment, last_segment + 1}) {
    get_file().make_unreadable(uint64_t{location} * block_size);
  }
  expect_whole_log();
  EXPECT_EQ(get_shard(0).get_log_end(), LogEnd::complete);
}

TEST_F(EndMarkerTest, UnreadableBlocksOutsideATornBatchNeedNoPeer) {
  const Location earlier_segment_block = write_batch(50) + 1;
  const Location same_segment_block = write_batch(20) + 1;
  const Location header = write_batch(4);
  kill_process();
  tear_blocks(header + 2, 3 + max_end_marker_block_count);
  for (const Location location : {earlier_segment_block, same_segment_block, header + 20}) {
    get_file().make_unreadable(uint64_t{location} * block_size);
  }
  expect_reported_loss();
  EXPECT_EQ(get_shard(0).get_durable_lsn(), last_lsn_ - 1);
}

TEST_F(EndMarkerTest, HeaderOfATornDescriptionTellsWhichBlocksAreOutside) {
  write_batch();
  const Location header = write_batch(4);
  kill_process();
  get_file().flip_bit(uint64_t{header} * block_size + batch_header_size, 0);
  tear_blocks(header + 1, 4 + max_end_marker_block_count);
  get_file().make_unreadable(uint64_t{header + 5} * block_size);  // Of the end marker.
  EXPECT_FALSE(open());
  get_file().make_all_readable();
  get_file().make_unreadable(uint64_t{header + 20} * block_size);
  expect_reported_loss();
}

TEST_F(EndMarkerTest, UnreadableDataOfTheLastBatchIsNotTakenForTorn) {
  write_batch();
  const Location header = write_batch(4);
  kill_process();
  for (const Location location : {header + 1, header + 2}) {
    get_file().make_unreadable(uint64_t{location} * block_size);
  }
  EXPECT_FALSE(open());
  get_file().make_all_readable();
  expect_whole_log();
}

// An interrupted start can put its marker into the segment that the last one names.
TEST_F(EndMarkerTest, StartCanBeInterruptedAfterATornFirstBatchOfASegment) {
  write_batch(50);
  const Location header = write_batch(20);
  kill_process();
  tear_blocks(header - 1, layout_.segment_block_count);
  const DiskSnapshot torn_disk = get_disk().take_snapshot();
  uint64_t step_count = 0;
  begin_open();
  ASSERT_TRUE(simulator.run_until([&] { return ++step_count > 0 && is_open_finished(); }));
  // The start writes nothing to a segment before it has read the headers of all.
  for (uint64_t last_step = step_count - std::min<uint64_t>(step_count, 100);
       last_step < step_count; ++last_step) {
    SCOPED_TRACE(last_step);
    kill_process();
    get_disk().restore_snapshot(torn_disk);
    begin_open();
    uint64_t count = 0;
    ASSERT_TRUE(simulator.run_until([&] { return ++count > last_step; }));
    expect_reported_loss();
  }
}

}  // namespace
}  // namespace fencevol
