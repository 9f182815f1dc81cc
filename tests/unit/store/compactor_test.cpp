// Runs a Compactor without a log, so that a test can start a checkpoint between two of its steps.
#include "target/store/compaction/compactor.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/checksum.h"
#include "unit/store/store_harness.h"

namespace fencevol {
namespace {

constexpr uint64_t store_size = 512 * mebibyte;
constexpr uint32_t victim_block_count = blocks_per_extent;

// The log has taken every segment that it may, and the victim holds extent 0.
class CompactorTest : public testing::Test {
 protected:
  CompactorTest() {
    EXPECT_TRUE(harness_.format());
    EventLoop& loop = harness_.process->get_context().loop;
    context_.emplace(loop, shared_, 0, 0);
    context_->file = StoreFile::open(harness_.process->get_context()).value();
    contents_.emplace_back(metadata_shard, context_->segments, [](const CheckpointOperation&) {});
    checkpoints_.emplace(*context_, contents_, [] { return WritePositions{}; });
    compactor_.emplace(*context_, contents_, *checkpoints_);
    shared_.pool.finish_claims(
        std::vector<bool>(layout_.segment_count, true), [] {}, [] {});
    while (true) {
      const auto raw_segments = shared_.pool.begin_prewrite(1, true);
      if (raw_segments.empty()) {
        break;
      }
      shared_.pool.finish_prewrite(raw_segments, SegmentUse::compaction);
    }
    const std::vector<SegmentIndex> segments = allocate_free_segments(SegmentUse::log);
    victim_ = segments.at(0);
    destination_ = segments.at(1);
    fill_segment(victim_, 0);
    // The copy of the victim ends this segment, whose earlier blocks are all garbage.
    compactor_->get_destinations().resume_segment(layout_.get_summary_location(destination_) -
                                                  victim_block_count);
  }

  // Writes in flight use the buffers of the other members.
  ~CompactorTest() override { context_->file.reset(); }

  std::vector<SegmentIndex> allocate_free_segments(SegmentUse use) {
    std::vector<SegmentIndex> segments;
    while (shared_.pool.can_allocate_segment(use)) {
      segments.push_back(shared_.pool.allocate_segments(use, 1).front());
    }
    return segments;
  }

  void fill_segment(SegmentIndex segment, ExtentIndex extent) {
    std::vector<Version> versions(victim_block_count);
    std::iota(versions.begin(), versions.end(), 0);
    const Bytes data = make_block_data(versions);
    const AlignedBuffer buffer(data.size());
    std::ranges::copy(data, buffer.get_bytes().begin());
    const Location start = layout_.get_start(segment);
    simulator_.run_task(context_->file->write_blocks(start, buffer.get_bytes()));
    std::vector<StoredBlock> blocks(victim_block_count);
    for (uint32_t index = 0; index < victim_block_count; ++index) {
      blocks[index] = {start + index, compute_crc32c(get_blocks(buffer, index, 1))};
    }
    const BlockMask mask = BlockMask::make_full();
    contents_.front().apply_entry(
        InstallEntry{.blocks = {extent, mask}, .mapped = mask, .source_lsn = 1}, std::move(blocks));
    context_->segments.close_segment(segment, shared_.pool.get_clock());
  }

  // Starts the compactor, and returns once it has issued its read of the victim.
  void start_compaction() {
    compactor_->start();
    ASSERT_TRUE(
        simulator_.run_until([&] { return context_->statistics.compaction_read_bytes > 0; }));
  }

  void discard_leading_blocks(uint32_t block_count) {
    contents_.front().apply_entry(
        InstallEntry{.blocks = {0, BlockMask::make_range(0, block_count)}, .source_lsn = 2}, {});
  }

  // Begins a checkpoint before any other event, and returns the segments that are free after it.
  std::vector<SegmentIndex> run_first_checkpoint() {
    simulator_.run_task(checkpoints_->start());
    return allocate_free_segments(SegmentUse::checkpoint);
  }

  SegmentIndex get_segment_of(BlockIndex block) {
    return layout_.get_segment(contents_.front().get_index().find_block(block).value().location);
  }

  StoreHarness harness_{1, store_size, {0}};
  Simulator& simulator_ = harness_.simulator;
  const StoreLayout layout_ = StoreLayout::make_for_size(store_size, 1);
  SharedStoreState shared_{Superblock{.parameters = harness_.parameters, .layout = layout_}};
  std::optional<GroupContext> context_;
  GroupContents contents_;
  std::optional<CheckpointWriter> checkpoints_;
  std::optional<Compactor> compactor_;
  SegmentIndex victim_ = 0;
  SegmentIndex destination_ = 0;
};

// I17: a reused victim could receive the same block at the same location again, which the
// compactor would then replace with whatever it has read in between.
TEST_F(CompactorTest, VictimWithoutLiveBlocksIsNotFreedWhileItIsRead) {
  harness_.get_disk().set_conditions({.min_latency = 1s, .max_latency = 1s});
  ASSERT_NO_FATAL_FAILURE(start_compaction());
  harness_.get_disk().set_conditions({});
  discard_leading_blocks(victim_block_count);

  EXPECT_EQ(std::ranges::count(run_first_checkpoint(), victim_), 0);
  ASSERT_EQ(context_->statistics.compaction_bytes, 0U) << "the read has completed too early";
  EXPECT_TRUE(simulator_.run_until([&] { return context_->segments.get_pin_count(victim_) == 0; }));
}

// I17: the first slices relocate nothing, so no block refers to the closed destination yet.
TEST_F(CompactorTest, DestinationIsNotFreedBetweenTwoSlicesOfTheRelocation) {
  constexpr BlockIndex last_block = victim_block_count - 1;
  ASSERT_NO_FATAL_FAILURE(start_compaction());
  discard_leading_blocks(last_block);
  ASSERT_TRUE(simulator_.run_until(
      [&] { return context_->segments.get_state(destination_) == SegmentState::closed; }));
  ASSERT_EQ(get_segment_of(last_block), victim_) << "the relocation did not yield";

  EXPECT_EQ(std::ranges::count(run_first_checkpoint(), destination_), 0);
  EXPECT_TRUE(simulator_.run_until([&] { return get_segment_of(last_block) != victim_; }));
}

// I18: the first victim uses up the destination, and is never freed.
TEST_F(CompactorTest, DeadRunsOfAnUnreadableVictimMakeRoomForTheNextOne) {
  const SegmentIndex next_victim = allocate_free_segments(SegmentUse::compaction).at(0);
  harness_.get_file().make_unreadable(uint64_t{layout_.get_start(victim_)} * block_size);
  compactor_->start();
  ASSERT_TRUE(
      simulator_.run_until([&] { return context_->segments.get_failures(victim_).count > 0; }));
  fill_segment(next_victim, 1);
  simulator_.run_task(checkpoints_->start());
  compactor_->on_pool_change();
  EXPECT_TRUE(simulator_.run_until(
      [&] { return context_->segments.get_reference_count(next_victim) == 0; }, 60s));
  EXPECT_EQ(get_segment_of(0), victim_);
}

// I17: the checkpoint in progress still refers to the discarded blocks.
TEST_F(CompactorTest, DeadRunsWaitForACheckpointThatBeginsAfterThem) {
  DestinationQueue destinations(*context_);
  TaskScope tasks;
  tasks.spawn(checkpoints_->start());
  ASSERT_TRUE(simulator_.run_until([&] { return context_->started_generation == 1; }));
  discard_leading_blocks(1);
  destinations.add_dead_runs(victim_, {layout_.get_start(victim_)});
  ASSERT_TRUE(simulator_.run_until([&] { return context_->statistics.checkpoint_count == 1; }));
  EXPECT_EQ(destinations.count_writable_blocks(), 0U);

  checkpoints_->request_checkpoint();
  ASSERT_TRUE(simulator_.run_until([&] { return destinations.count_writable_blocks() == 1; }));
  EXPECT_EQ(context_->statistics.checkpoint_count, 2U);
}

// I17: the block that dies during the search makes up for the one that the summary lacks.
TEST_F(CompactorTest, LiveBlockThatTheSummaryLacksIsNeverTakenForDead) {
  const Location start = layout_.get_start(victim_);
  for (uint32_t block = 0; block + 1 < victim_block_count; ++block) {
    context_->summaries.record_block(start + block, metadata_shard, block);
  }
  CompactionPacer pacer(*context_);
  LiveBlockFinder finder(*context_, contents_, pacer);
  std::optional<std::vector<Location>> dead_locations;
  TaskScope tasks;
  tasks.spawn(finder.find_dead_blocks(victim_),
              [&](std::vector<Location> locations) { dead_locations = std::move(locations); });
  ASSERT_EQ(context_->segments.get_pin_count(victim_), 1U) << "the search is not in progress";
  discard_leading_blocks(1);
  ASSERT_TRUE(simulator_.run_until([&] { return dead_locations.has_value(); }));
  EXPECT_EQ(std::ranges::count(*dead_locations, start + victim_block_count - 1), 0);

  dead_locations = simulator_.run_task(finder.find_dead_blocks(victim_));
  ASSERT_GT(dead_locations->size(), 1U);
  EXPECT_EQ(dead_locations->at(0), start);
  EXPECT_EQ(dead_locations->at(1), start + victim_block_count);
}

TEST_F(CompactorTest, DeadBlocksAreFoundWhileOthersDie) {
  const Location start = layout_.get_start(victim_);
  for (uint32_t block = 0; block < victim_block_count; ++block) {
    context_->summaries.record_block(start + block, metadata_shard, block);
  }
  CompactionPacer pacer(*context_);
  LiveBlockFinder finder(*context_, contents_, pacer);
  std::vector<Location> dead_locations;
  TaskScope tasks;
  tasks.spawn(finder.find_dead_blocks(victim_),
              [&](std::vector<Location> locations) { dead_locations = std::move(locations); });
  discard_leading_blocks(victim_block_count / 2);
  ASSERT_TRUE(simulator_.run_until([&] { return !dead_locations.empty(); }));
  EXPECT_EQ(dead_locations.front(), start + victim_block_count);
}

// I18: the log waits for a segment, so no further event wakes the compactor.
TEST_F(CompactorTest, CancelledDestinationWithoutLiveBlocksIsFreed) {
  compactor_->get_destinations().add_dead_runs(victim_,
                                               {layout_.get_start(victim_) + victim_block_count});
  simulator_.run_task(checkpoints_->start());
  discard_leading_blocks(victim_block_count);
  compactor_->start();
  simulator_.run_for(10s);
  EXPECT_EQ(context_->segments.count_reclaimable_segments(), 0U);
  EXPECT_TRUE(shared_.pool.can_allocate_segment(SegmentUse::log));
}

// I17: format version 1 stores data in the last blocks of a segment.
TEST_F(CompactorTest, SummaryDoesNotOverwriteALiveBlock) {
  const BlockMask mask = BlockMask::make_single(0);
  contents_.front().apply_entry(InstallEntry{.blocks = {1, mask}, .mapped = mask, .source_lsn = 2},
                                {StoredBlock{layout_.get_summary_location(victim_)}});
  CompactionPacer pacer(*context_);
  LiveBlockFinder finder(*context_, contents_, pacer);
  ASSERT_FALSE(simulator_.run_task(finder.find_dead_blocks(victim_)).empty());
  simulator_.run_task(context_->summaries.write_summary(*context_->file, victim_));

  Bytes block(block_size);
  harness_.get_file().read_bytes(uint64_t{layout_.get_summary_location(victim_)} * block_size,
                                 block);
  EXPECT_TRUE(block == Bytes(block_size));
}

// A root of format version 1 can name such a location.
TEST_F(CompactorTest, LocationInTheSummaryIsNotResumed) {
  DestinationQueue destinations(*context_);
  destinations.resume_segment(layout_.get_summary_location(victim_));
  ASSERT_EQ(context_->segments.get_state(victim_), SegmentState::closed);
  EXPECT_EQ(destinations.get_resume_location(), no_location);
}

}  // namespace
}  // namespace fencevol
