// Scripted cases: format, damage, space and change tracking.
#include <gtest/gtest.h>

#include <numeric>

#include "base/codec.h"
#include "target/store/log/log_format.h"
#include "unit/store/store_harness.h"

namespace fencevol {
namespace {

using VersionMap = std::map<BlockIndex, Version>;

constexpr uint32_t data_shard = 1;

class StoreTest : public testing::Test, public StoreHarness {
 protected:
  StoreTest() : StoreHarness(1, 16 * mebibyte, {1, 0, 1}) {}

  void SetUp() override {
    ASSERT_TRUE(format());
    ASSERT_TRUE(open());
  }

  ShardStore& get_data_shard() { return get_shard(data_shard); }

  void write_block(BlockIndex block, Version version) {
    commit_record(data_shard, WriteBlocks{{block}}, {&version, 1});
  }

  // Writes `count` blocks from `first` on; the version of each is its index plus `version_offset`.
  void write_blocks(uint32_t shard, BlockIndex first, uint32_t count, Version version_offset) {
    std::vector<BlockIndex> blocks(count);
    std::vector<Version> versions(count);
    std::iota(blocks.begin(), blocks.end(), first);
    std::iota(versions.begin(), versions.end(), first + version_offset);
    commit_record(shard, WriteBlocks{blocks}, versions);
  }

  // Makes compaction evacuate or fill every segment of the data shard's group.
  void churn_segments() {
    for (BlockIndex round = 1; round <= 800; ++round) {
      write_blocks(data_shard, 1000 * blocks_per_extent, 8, round << 32);
      write_blocks(data_shard, 1001 * blocks_per_extent + round * 2, 2, 0);
    }
    ASSERT_GT(get_store().get_statistics().compaction_bytes, 0);
  }

  ErrorCode get_open_error() {
    const Status status = open();
    EXPECT_FALSE(status);
    return status ? ErrorCode::timeout : status.error().code;
  }
};

TEST_F(StoreTest, FormatRefusesToOverwriteAStore) {
  write_block(1, 7);
  EXPECT_EQ(format().error().code, ErrorCode::already_exists);
  ASSERT_TRUE(open());
  EXPECT_EQ(get_data_shard().get_durable_lsn(), 1);
}

TEST_F(StoreTest, FormatRefusesToOverwriteOtherData) {
  kill_process();
  get_file().write_pages(0, Bytes(2 * block_size), WriteMode::durable);
  EXPECT_EQ(get_open_error(), ErrorCode::unavailable);
  EXPECT_EQ(format(FormatMode::reinitialize).error().code, ErrorCode::already_exists);
  EXPECT_EQ(format().error().code, ErrorCode::already_exists);
}

TEST_F(StoreTest, FormatRejectsASmallStoreWithoutCreatingIt) {
  get_disk().erase_files();
  simulator.get_cluster_config().targets.front().settings.target.store_size = mebibyte;
  EXPECT_EQ(format().error().code, ErrorCode::invalid_argument);
  EXPECT_TRUE(get_disk().list_files().empty());
}

TEST_F(StoreTest, InterruptedFormatLeavesABlankOrUsableStore) {
  std::optional<Status> status;
  for (Duration duration{}; !status; duration += 100us) {
    SCOPED_TRACE(fmt::format("duration={} us", duration / 1us));
    restart_process();
    get_disk().erase_files();
    process->create_object<TaskScope>().spawn(
        format_store(process->get_context(), parameters, FormatMode::reinitialize),
        [&](Status result) { status = std::move(result); });
    simulator.run_for(duration);
    restart_process();
    const auto stored = simulator.run_task(read_store_parameters(process->get_context()));
    if (!stored) {
      ASSERT_EQ(stored.error().code, ErrorCode::not_found);
      ASSERT_FALSE(status);
      ASSERT_TRUE(format());
    }
    ASSERT_TRUE(open());
  }
}

TEST_F(StoreTest, MissingStoreIsNotFound) {
  get_disk().erase_files();
  EXPECT_EQ(get_open_error(), ErrorCode::not_found);
}

TEST_F(StoreTest, StoreOfAnotherTargetIsNeitherOpenedNorReinitialized) {
  parameters.target = TargetId{1};
  EXPECT_EQ(get_open_error(), ErrorCode::invalid_argument);
  EXPECT_EQ(format(FormatMode::reinitialize).error().code, ErrorCode::already_exists);
}

TEST_F(StoreTest, ReinitializedStoreIgnoresItsOldLog) {
  write_block(1, 7);
  ASSERT_TRUE(format(FormatMode::reinitialize));
  ASSERT_TRUE(open());
  EXPECT_EQ(get_data_shard().get_appended_state().position, LogPosition{});
}

TEST_F(StoreTest, AppendsOfOneIterationShareOneWrite) {
  const uint64_t write_count = get_disk().get_statistics().write_count;
  for (Version version = 1; version <= 5; ++version) {
    append_record(0, WriteBlocks{{version}}, {&version, 1});
    append_record(2, WriteBlocks{{version}}, {&version, 1});
  }
  ASSERT_TRUE(simulator.run_until([&] { return get_shard(0).get_durable_lsn() == 5; }));
  EXPECT_EQ(get_shard(2).get_durable_lsn(), 5);
  EXPECT_EQ(get_disk().get_statistics().write_count, write_count + 1);
}

TEST_F(StoreTest, CommitBecomesDurableWhenIdle) {
  write_block(1, 7);
  simulator.run_for(1s);
  const uint64_t write_count = get_disk().get_statistics().write_count;
  simulator.run_for(10s);
  EXPECT_EQ(get_disk().get_statistics().write_count, write_count);
  cut_power(PowerLossMode::drop_all);
  ASSERT_TRUE(open());
  EXPECT_EQ(get_data_shard().get_committed_state().position.lsn, 1);
}

TEST_F(StoreTest, DamagedLastBatchLowersThePosition) {
  write_block(1, 7);
  write_block(2, 8);
  kill_process();
  erase_data_parity(8);
  get_file().flip_bit(find_version_offset(8) + 100, 0);
  ASSERT_TRUE(open());
  EXPECT_EQ(get_data_shard().get_appended_state().position.lsn, 1);
}

TEST_F(StoreTest, DamagedLastBatchIsKeptOnlyIfItIsKnownToHaveBeenDurable) {
  write_block(2, 7);
  write_blocks(data_shard, 1, 3, 100);
  kill_process();
  erase_data_parity(103);
  get_file().flip_bit(find_version_offset(102) + 100, 0);
  const DiskSnapshot snapshot = get_disk().take_snapshot();
  const LogPosition damaged_position{ShardEpoch{1}, 2};

  durable_positions = {damaged_position, {ShardEpoch{1}, 1}, damaged_position};
  ASSERT_TRUE(open());
  EXPECT_EQ(get_data_shard().get_durable_lsn(), 1);

  kill_process();
  get_disk().restore_snapshot(snapshot);
  durable_positions = {{}, damaged_position};
  ASSERT_TRUE(open());
  ASSERT_TRUE(open());
  EXPECT_EQ(position_query_count, 2);
  ASSERT_EQ(get_data_shard().get_durable_lsn(), 2);
  get_data_shard().commit(2);
  const ExtentContents contents = read_extent(data_shard, 0);
  EXPECT_EQ(contents.versions, (VersionMap{{1, 101}, {3, 103}}));
  EXPECT_EQ(contents.corrupt, BlockMask::make_single(2));
}

TEST_F(StoreTest, TornLastBatchOfAnOldCopyIsDropped) {
  write_block(2, 7);
  write_block(2, 8);
  kill_process();
  erase_data_parity(8);
  get_file().flip_bit(find_version_offset(8) + 100, 0);
  durable_positions = {{}, {ShardEpoch{1}, 3}};
  ASSERT_TRUE(open());
  ASSERT_EQ(get_data_shard().get_durable_lsn(), 1);
  get_data_shard().commit(1);
  EXPECT_EQ(read_extent(data_shard, 0).versions, (VersionMap{{2, 7}}));
}

TEST_F(StoreTest, DamagedMetadataOfTwoBatchesBeforeTheLastIsCorruption) {
  for (const Version damaged : {7, 8}) {  // The first batch of a segment, and another.
    ASSERT_TRUE(format(FormatMode::reinitialize));
    ASSERT_TRUE(open());
    for (const Version version : {7, 8, 9, 10}) {
      write_block(version, version);
    }
    kill_process();
    for (const Version version : {damaged, damaged + 1}) {
      get_file().write_pages(find_version_offset(version) - block_size, Bytes(block_size),
                             WriteMode::durable);
    }
    EXPECT_EQ(get_open_error(), ErrorCode::corruption) << "damaged=" << damaged;
  }
}

TEST_F(StoreTest, EitherCopyOfARedundantBlockSuffices) {
  write_block(1, 7);
  simulator.run_for(1s);
  kill_process();
  const DiskSnapshot snapshot = get_disk().take_snapshot();
  const uint64_t header_copy = find_version_offset(7) / block_size - 2;
  for (const uint64_t location : std::vector<uint64_t>{0, 1, 2, 3, 4, 5, header_copy}) {
    kill_process();
    get_disk().restore_snapshot(snapshot);
    get_file().flip_bit(location * block_size + 20, 3);
    ASSERT_TRUE(open()) << "location=" << location;
    EXPECT_EQ(read_extent(data_shard, 0).versions, (VersionMap{{1, 7}}));
  }
}

TEST_F(StoreTest, DataThatImitatesABatchIsIgnored) {
  write_block(1, 7);
  Bytes block(block_size);
  get_file().read_bytes(find_version_offset(7) - block_size, block);
  BatchHeader header;
  ASSERT_TRUE(Decoder(block).read(header));
  ++header.sequence;
  // A tenant can guess every field but the nonce.
  header.nonce = get_next(header.nonce);
  encode_batch_header(header, block);
  kill_process();
  get_file().write_pages(find_version_offset(7) + block_size, block, WriteMode::durable);
  ++header.sequence;
  encode_batch_header(header, block);
  get_file().write_pages(find_version_offset(7) + 2 * block_size, block, WriteMode::durable);
  ASSERT_TRUE(open());
  EXPECT_EQ(get_data_shard().get_appended_state().position.lsn, 1);
}

TEST_F(StoreTest, CorruptBlockSurvivesCompactionUntilItIsRepaired) {
  set_cache_size(mebibyte);  // A young segment is evacuated, and never filled.
  ASSERT_TRUE(open());
  write_blocks(data_shard, 1, 3, 100);
  get_data_shard().drop_cached_blocks({0, BlockMask::make_full()});
  const uint64_t offset = find_version_offset(102);
  get_file().flip_bit(offset + 100, 0);
  churn_segments();
  ASSERT_GT(get_store().get_statistics().corrupt_block_count, 0);
  ASSERT_TRUE(open());
  ExtentContents contents = read_extent(data_shard, 0);
  EXPECT_EQ(contents.versions, (VersionMap{{1, 101}, {3, 103}}));
  EXPECT_EQ(contents.corrupt, BlockMask::make_single(2));

  EXPECT_FALSE(get_data_shard().repair_block(2, make_block_data(std::array<Version, 1>{5})));
  EXPECT_TRUE(get_data_shard().repair_block(2, make_block_data(std::array<Version, 1>{102})));
  ASSERT_TRUE(wait_until_durable(data_shard));
  contents = read_extent(data_shard, 0);
  EXPECT_EQ(contents.versions, (VersionMap{{1, 101}, {2, 102}, {3, 103}}));
}

// The log does not hold the move, so the restart finds the block at its earlier location.
TEST_F(StoreTest, RepairOfAMovedBlockSurvivesARestart) {
  // With a young generation of this size, one evacuation causes no checkpoint.
  get_disk().erase_files();
  simulator.get_cluster_config().targets.front().settings.target.store_size = 256 * mebibyte;
  set_cache_size(72 * mebibyte);
  ASSERT_TRUE(format());
  ASSERT_TRUE(open());
  write_blocks(data_shard, 1, 3, 100);
  uint64_t checkpoint_count = 0;
  for (Version round = 1; get_store().get_statistics().compaction_bytes == 0; ++round) {
    ASSERT_LT(round, 1000U);
    // Each later segment keeps a live block, and so stays in the young generation.
    write_blocks(data_shard, 1000 * blocks_per_extent, 40, round << 32);
    write_blocks(data_shard, 1001 * blocks_per_extent + round, 1, 0);
    checkpoint_count = get_store().get_statistics().checkpoint_count;
    simulator.run_for(10ms);
  }
  for (int copy = 0; copy < 2; ++copy) {
    get_file().write_pages(find_version_offset(102), Bytes(block_size), WriteMode::durable);
  }
  ASSERT_TRUE(get_data_shard().repair_block(2, make_block_data(std::array<Version, 1>{102})));
  ASSERT_TRUE(wait_until_durable(data_shard));
  ASSERT_EQ(get_store().get_statistics().checkpoint_count, checkpoint_count);
  ASSERT_TRUE(open());
  EXPECT_EQ(read_extent(data_shard, 0).versions, (VersionMap{{1, 101}, {2, 102}, {3, 103}}));
}

TEST_F(StoreTest, CachedCopyServesReadsUntilItIsDropped) {
  set_cache_size(mebibyte);
  ASSERT_TRUE(open());
  write_block(1, 7);
  get_file().flip_bit(find_version_offset(7) + 100, 0);
  EXPECT_EQ(read_extent(data_shard, 0).versions, (VersionMap{{1, 7}}));
  get_data_shard().drop_cached_blocks(BlockSet::make_single(1));
  EXPECT_EQ(read_extent(data_shard, 0).corrupt, BlockMask::make_single(1));
}

TEST_F(StoreTest, CompactionCopiesCachedBlocksWithoutReadingThem) {
  set_cache_size(64 * mebibyte);
  ASSERT_TRUE(open());
  churn_segments();
  const StoreStatistics statistics = get_store().get_statistics();
  EXPECT_LT(statistics.compaction_read_bytes, statistics.compaction_bytes / 2);
}

TEST_F(StoreTest, SlowReadKeepsItsSegment) {
  write_block(1, 7);
  std::optional<ExtentContents> contents;
  get_disk().set_conditions({.min_latency = 30s, .max_latency = 30s});
  get_data_shard().read(BlockSet::make_single(1), [&](const StoreReadResult& result) {
    contents = parse_read_result(0, result);
  });
  get_disk().set_conditions({});
  write_block(1, 8);
  churn_segments();
  ASSERT_FALSE(contents);
  ASSERT_TRUE(simulator.run_until([&] { return contents.has_value(); }));
  EXPECT_EQ(contents->versions, (VersionMap{{1, 7}}));
}

TEST_F(StoreTest, UnreadableBlocksAreCorrupt) {
  write_blocks(data_shard, 0, 5, 1);
  get_disk().set_conditions({.read_failure_probability = 1});
  EXPECT_EQ(read_extent(data_shard, 0).corrupt, BlockMask::make_range(0, 5));
}

TEST_F(StoreTest, ReadErrorsDoNotShortenTheLog) {
  write_block(1, 7);
  write_block(2, 8);
  for (int attempt = 0; attempt < 600; ++attempt) {
    are_positions_exact = attempt < 300;
    durable_positions = {
        {}, are_positions_exact ? get_data_shard().get_appended_state().position : LogPosition{}};
    get_disk().set_conditions({.read_failure_probability = 0.01 * (attempt % 30)});
    if (const Status status = open()) {
      ASSERT_EQ(get_data_shard().get_durable_lsn(), 2 + attempt);
    } else {
      ASSERT_EQ(status.error().code, ErrorCode::io_error);
    }
    get_disk().set_conditions({});
    ASSERT_TRUE(open());
    write_block(3, 9);
  }
}

TEST_F(StoreTest, FailedWriteEndsTheProcess) {
  get_disk().set_conditions({.write_failure_probability = 1});
  get_data_shard().set_durable_handler([] { ADD_FAILURE() << "a failed write became durable"; });
  append_record(data_shard, StartEpoch{});
  ASSERT_TRUE(simulator.run_until([&] { return !process->is_alive(); }));
  EXPECT_EQ(process->get_exit_error()->code, ErrorCode::io_error);
}

TEST_F(StoreTest, BatchOfAFailedWriteIsWrittenAgainBeforeItIsDurable) {
  get_disk().set_conditions({.write_failure_probability = 1, .caches_failed_writes = true});
  append_record(data_shard, WriteBlocks{{1}}, std::array<Version, 1>{7});
  ASSERT_TRUE(simulator.run_until([&] { return !process->is_alive(); }));
  get_disk().set_conditions({});
  ASSERT_TRUE(open());
  ASSERT_EQ(get_data_shard().get_durable_lsn(), 1);
  cut_power();
  ASSERT_TRUE(open());
  get_data_shard().commit(1);
  EXPECT_EQ(read_extent(data_shard, 0).versions, (VersionMap{{1, 7}}));
}

TEST_F(StoreTest, StalledDiskIsReported) {
  get_disk().set_conditions({.is_stalled = true});
  append_record(data_shard, StartEpoch{});
  simulator.run_for(1s);
  EXPECT_GE(get_data_shard().get_write_stall(), 900ms);
  get_disk().set_conditions({});
  ASSERT_TRUE(wait_until_durable(data_shard));
  EXPECT_EQ(get_data_shard().get_write_stall(), 0s);
}

TEST_F(StoreTest, IdleStorePrewritesOnlyFreeSegments) {
  write_block(1, 7);
  get_disk().set_conditions({.reports_unwritten_space = true});
  ASSERT_TRUE(open());
  const uint64_t free_count = get_store().get_statistics().free_segment_count;
  ASSERT_TRUE(simulator.run_until([&] {
    return get_file().get_written_end() == get_file().get_size() &&
           get_store().get_statistics().free_segment_count == free_count;
  }));
  ASSERT_TRUE(open());
  EXPECT_EQ(get_data_shard().get_durable_lsn(), 1);
}

TEST_F(StoreTest, LargeStateSpansSegments) {
  ShardState state{.position = {ShardEpoch{3}, 90}};
  for (uint32_t host = 0; host < 8; ++host) {
    state.hosts[HostId{host}].slots.assign(request_slot_count, {host, 5});
  }
  get_data_shard().install_state(state);
  ASSERT_TRUE(wait_until_durable(data_shard));
  EXPECT_EQ(get_data_shard().get_durable_lsn(), 90);
  for (int restart = 0; restart < 2; ++restart) {  // From the log, then from the checkpoint.
    ASSERT_TRUE(open());
    EXPECT_EQ(encode(get_data_shard().get_committed_state()), encode(state));
  }
}

TEST_F(StoreTest, QuotasShareTheCapacityAndKeepTheMetadataReserve) {
  const uint64_t capacity = get_store().get_statistics().capacity_block_count;
  const uint64_t reserve = capacity - get_shard(1).get_quota_limit();
  EXPECT_GT(reserve, 0);
  commit_record(1, ShardQuota{0, capacity});
  EXPECT_EQ(get_shard(0).get_quota_limit(), reserve);
  EXPECT_EQ(get_shard(2).get_quota_limit(), 0);
  write_blocks(1, 0, 5, 1);
  commit_record(1, ShardQuota{});
  commit_record(0, ShardQuota{0, reserve + 10});
  EXPECT_EQ(get_shard(2).get_quota_limit(), capacity - reserve - 15);
}

TEST_F(StoreTest, AQuotaIsReservedFromItsAppendUntilALowerOneCommits) {
  const uint64_t limit = get_shard(2).get_quota_limit();
  const auto expect_reservation = [&](uint64_t block_count) {
    for (int restart = 0; restart < 3; ++restart) {  // In memory, in the log, in the checkpoint.
      EXPECT_EQ(get_shard(2).get_quota_limit(), limit - block_count) << "restart=" << restart;
      simulator.run_for(1s);
      ASSERT_TRUE(open());
    }
  };
  append_record(data_shard, ShardQuota{100, 100});
  expect_reservation(100);
  append_record(data_shard, ShardQuota{10, 10});
  expect_reservation(100);
  get_data_shard().commit(1);
  expect_reservation(100);
  get_data_shard().commit(2);
  expect_reservation(10);
  append_record(data_shard, ShardQuota{10, 50});
  get_data_shard().truncate(2, [] {});
  expect_reservation(10);
}

TEST_F(StoreTest, AJoinerLearnsWhatAllRefusedShardsLack) {
  const uint64_t capacity = get_data_shard().get_data_capacity();
  EXPECT_EQ(get_shard(1).reserve_joiner_quota(capacity + 10, 0), 10);
  EXPECT_EQ(get_shard(2).reserve_joiner_quota(capacity + 5, 0), capacity + 15);
  EXPECT_EQ(get_shard(1).reserve_joiner_quota(20, 0), 0);
  EXPECT_EQ(get_shard(2).reserve_joiner_quota(capacity, 0), 20);
}

TEST_F(StoreTest, ClearedShardGivesUpItsQuota) {
  const uint64_t limit = get_shard(2).get_quota_limit();
  commit_record(data_shard, ShardQuota{10, 10});
  write_blocks(data_shard, 0, 5, 1);
  get_data_shard().clear();
  ASSERT_TRUE(wait_until_durable(data_shard));
  EXPECT_EQ(get_shard(2).get_quota_limit(), limit);
}

TEST_F(StoreTest, FullStoreAcceptsOverwritesAndGivesItsSpaceToAnotherGroup) {
  const uint64_t record_count = get_store().get_statistics().capacity_block_count / 4;
  for (const uint32_t shard : {1, 2}) {
    for (uint64_t index = 0; index < 2 * record_count; ++index) {
      const uint64_t record =
          index < record_count ? index : simulator.get_random().draw_index(record_count);
      write_blocks(shard, record * 4, 4, index << 32);
    }
    ASSERT_EQ(get_shard(shard).get_live_block_count(), record_count * 4);
    for (const ExtentIndex extent : list_changed_extents(get_shard(shard), 0)) {
      commit_record(shard, ZeroBlocks{{extent, BlockMask::make_full()}});
    }
    EXPECT_EQ(get_shard(shard).get_live_block_count(), 0);
  }
}

TEST(StoreRestartTest, RestartsDoNotExhaustTheStore) {
  StoreHarness harness(1, min_store_size, {1, 0});
  ASSERT_TRUE(harness.format());
  for (Version version = 1; version <= 2 * min_store_size / block_size; ++version) {
    ASSERT_TRUE(harness.open()) << "restart=" << version;
    harness.get_shard(1).commit(version - 1);
    harness.commit_record(1, WriteBlocks{{1}}, {&version, 1});
  }
}

TEST_F(StoreTest, DigestDependsOnlyOnTheContents) {
  write_blocks(1, 0, 4, 10);
  write_blocks(2, 2, 5, 10);
  write_blocks(2, 0, 2, 10);
  EXPECT_NE(get_shard(1).get_digest(), get_shard(2).get_digest());
  commit_record(2, ZeroBlocks{{0, BlockMask::make_range(4, 9)}});
  EXPECT_EQ(get_shard(1).get_digest(), get_shard(2).get_digest());
  write_blocks(2, 0, 1, 11);
  EXPECT_NE(get_shard(1).get_digest(), get_shard(2).get_digest());
}

TEST_F(StoreTest, ChangesAfterTheFloorAreExact) {
  write_blocks(data_shard, 0, 10, 1);
  write_block(blocks_per_extent, 1);
  get_data_shard().set_change_floor(2);
  write_block(3, 50);
  commit_record(data_shard, ZeroBlocks{{0, BlockMask::make_range(9, 20)}});
  commit_record(data_shard, ZeroBlocks{{5, BlockMask::make_full()}});
  simulator.run_for(1s);
  ASSERT_TRUE(open());
  EXPECT_EQ(list_changed_extents(get_data_shard(), 2), std::vector<ExtentIndex>{0});
  EXPECT_EQ(get_data_shard().get_changed_blocks(0, 2),
            BlockMask::make_single(3) | BlockMask::make_single(9));
  EXPECT_EQ(list_changed_extents(get_data_shard(), 0), (std::vector<ExtentIndex>{0, 1}));
}

TEST_F(StoreTest, TombstonesAreBounded) {
  constexpr ExtentIndex extent_count = 3000;
  for (ExtentIndex extent = 0; extent < extent_count; ++extent) {
    write_block(extent * blocks_per_extent, 1);
    commit_record(data_shard, ZeroBlocks{{extent, BlockMask::make_full()}});
  }
  EXPECT_LT(list_changed_extents(get_data_shard(), 0).size(), extent_count / 4);
  EXPECT_GT(get_data_shard().get_oldest_tracked_lsn(), 0);
}

TEST(StoreLayoutTest, MainJobFits) {
  const auto layout = StoreLayout::make_for_size(16 * gibibyte, 2);
  const uint64_t reserve = layout.get_metadata_reserve_block_count();
  EXPECT_GE(reserve * block_size, (70 + 2 * 64) * mebibyte);
  EXPECT_GE((layout.get_capacity_block_count() - reserve) * block_size, 12 * gibibyte);
}

TEST(StoreLayoutTest, EveryLocationOfTheLargestStoreIsRepresentable) {
  const auto layout = StoreLayout::make_for_size(64 * tebibyte, 2);
  EXPECT_LE(layout.get_block_count(), UINT32_MAX);
  EXPECT_GT(layout.get_size(), 15 * tebibyte);
}

}  // namespace
}  // namespace fencevol
