// grow_store(): the sizes that it accepts, and its interruption at each step.
#include <gtest/gtest.h>

#include <numeric>

#include "target/store/store_ownership.h"
#include "unit/store/store_harness.h"

namespace fencevol {
namespace {

constexpr uint64_t old_size = 8 * mebibyte;
constexpr uint64_t new_size = 24 * mebibyte;
constexpr uint32_t data_shard = 1;
constexpr uint32_t record_block_count = 16;

class GrowthTest : public testing::Test, public StoreHarness {
 protected:
  GrowthTest() : StoreHarness(1, old_size, {0, 0}) {}

  void SetUp() override {
    ASSERT_TRUE(format());
    ASSERT_TRUE(open());
    write_extents(0, 2);
    kill_process();
  }

  // The version of each block is its index plus one.
  void write_extents(ExtentIndex begin, ExtentIndex end) {
    std::vector<BlockIndex> blocks(record_block_count);
    std::vector<Version> versions(record_block_count);
    for (BlockIndex first = begin * blocks_per_extent; first < end * blocks_per_extent;
         first += record_block_count) {
      std::iota(blocks.begin(), blocks.end(), first);
      std::iota(versions.begin(), versions.end(), first + 1);
      commit_record(data_shard, WriteBlocks{blocks}, versions);
    }
  }

  // Opens the store, and expects every block that write_extents(0, end) writes.
  void expect_extents_after_open(ExtentIndex end) {
    const Status status = open();
    ASSERT_TRUE(status) << status.error().message;
    get_shard(data_shard).commit(get_shard(data_shard).get_durable_lsn());
    for (ExtentIndex extent = 0; extent < end; ++extent) {
      const ExtentContents contents = read_extent(data_shard, extent);
      ASSERT_EQ(contents.versions.size(), blocks_per_extent) << "extent=" << extent;
      for (const auto& [block, version] : contents.versions) {
        ASSERT_EQ(version, block + 1);
      }
    }
  }

  // Requires an open store.
  bool has_grown() {
    const StoreStatistics statistics = get_store().get_statistics();
    return statistics.segment_count * statistics.segment_size > old_size;
  }

  static void copy_pages(const FileImage& source, FileImage& destination) {
    Bytes page(block_size);
    for (const uint64_t offset : source.list_nonzero_pages()) {
      source.read_bytes(offset, page);
      destination.write_pages(offset, page, WriteMode::durable);
    }
  }

  void extend_file(uint64_t size) {
    DiskSnapshot snapshot = get_disk().take_snapshot();
    FileImage& file = snapshot.begin()->second;
    copy_pages(std::exchange(file, FileImage(size)), file);
    get_disk().restore_snapshot(snapshot);
  }

  // The result stays empty if the process ends first.
  std::shared_ptr<std::optional<Result<uint64_t>>> start_growth(std::optional<uint64_t> size) {
    kill_process();
    process = &simulator.start_process("target-0");
    auto result = std::make_shared<std::optional<Result<uint64_t>>>();
    const auto extend = [this, size]() -> Status {
      extend_file(size.value());
      return {};
    };
    process->create_object<TaskScope>().spawn(
        grow_store(process->get_context(), size, extend),
        [result](Result<uint64_t> grown_size) { *result = std::move(grown_size); });
    return result;
  }

  Result<uint64_t> run_growth(std::optional<uint64_t> size) {
    const auto result = start_growth(size);
    EXPECT_TRUE(simulator.run_until([&] { return result->has_value(); }));
    return result->value();
  }

  uint64_t count_writes_and_syncs() {
    return get_disk().get_statistics().write_count + get_disk().get_statistics().sync_count;
  }

  // Returns false if the growth completes before it starts `step_count` writes and syncs.
  bool run_growth_steps(uint64_t step_count) {
    const uint64_t end = count_writes_and_syncs() + step_count;
    const auto result = start_growth(new_size);
    EXPECT_TRUE(simulator.run_until([&] { return *result || count_writes_and_syncs() >= end; }));
    return count_writes_and_syncs() >= end;
  }

  // Runs `check` after an interruption at each step of a growth of the present disk.
  void interrupt_each_step(const Function<void() const>& check) {
    const DiskSnapshot snapshot = get_disk().take_snapshot();
    for (const std::optional<PowerLossMode> mode : std::vector<std::optional<PowerLossMode>>{
             std::nullopt, PowerLossMode::drop_all, PowerLossMode::keep_all,
             PowerLossMode::tear_sectors}) {
      uint64_t step_count = 0;
      for (; !HasFailure(); ++step_count) {
        SCOPED_TRACE(fmt::format("step_count={} has_power_loss={}", step_count, mode.has_value()));
        kill_process();
        get_disk().restore_snapshot(snapshot);
        if (!run_growth_steps(step_count)) {
          break;
        }
        mode ? cut_power(*mode) : kill_process();
        check();
      }
      EXPECT_GT(step_count, superblock_copy_count);
    }
  }

  void damage_superblock(Location copy) {
    kill_process();
    get_file().flip_bit(copy * block_size + 20, 0);
  }

  Bytes read_superblock_copy(Location copy) {
    Bytes block(block_size);
    get_file().read_bytes(copy * block_size, block);
    return block;
  }
};

// A new format of a grown store has larger segments.
TEST_F(GrowthTest, ReinitializedStoreHasNoDataOutsideItsSegments) {
  constexpr uint64_t size = 64 * old_size;
  extend_file(size);
  ASSERT_TRUE(format(FormatMode::reinitialize));
  const auto layout = StoreLayout::make_for_size(size, parameters.get_group_count());
  Bytes block(block_size);
  for (Location location = 0; location < layout.get_start(layout.get_first_segment()); ++location) {
    get_file().read_bytes(uint64_t{location} * block_size, block);
    ASSERT_FALSE(peek_version(block)) << "location=" << location;
  }
}

TEST_F(GrowthTest, SuperblockOfAFailedWriteIsWrittenAgainBeforeTheSpaceIsUsed) {
  extend_file(new_size);
  const FileImage old_file = get_file();
  ASSERT_TRUE(run_growth(new_size));
  Bytes grown(block_size);
  get_file().read_bytes(0, grown);
  get_file() = old_file;
  get_file().write_to_cache_only(0, grown);
  ASSERT_TRUE(open());
  ASSERT_TRUE(has_grown());
  cut_power();
  expect_extents_after_open(2);
  EXPECT_TRUE(has_grown());
}

TEST_F(GrowthTest, GrownStoreHoldsMoreThanItsOldSize) {
  ASSERT_EQ(run_growth(new_size), new_size);
  expect_extents_after_open(2);
  write_extents(2, 12);
  cut_power();
  expect_extents_after_open(12);
}

TEST_F(GrowthTest, SuperblockOfAGrownStoreCanBeRestored) {
  ASSERT_TRUE(run_growth(new_size));
  const Bytes intact = read_superblock_copy(0);
  get_file().write_pages(0, Bytes(superblock_copy_count * block_size), WriteMode::durable);
  ASSERT_TRUE(simulator.run_task(restore_superblock(process->get_context(), parameters)));
  EXPECT_EQ(read_superblock_copy(0), intact);
}

TEST_F(GrowthTest, DataInTheMiddleOrAtTheEndOfALargeAddedSpaceIsRefused) {
  constexpr uint64_t device_size = 64 * gibibyte;
  extend_file(device_size);
  const DiskSnapshot snapshot = get_disk().take_snapshot();
  for (const auto& [offset, size] : {std::pair(5 * gibibyte, 65 * mebibyte),
                                     std::pair(device_size - 9 * mebibyte, 4 * kibibyte)}) {
    kill_process();
    get_disk().restore_snapshot(snapshot);
    get_file().write_pages(offset, Bytes(size, 1), WriteMode::durable);
    process = &simulator.start_process("target-0");
    const auto file = StoreFile::open(process->get_context()).value();
    const Status status = simulator.run_task(check_range_is_blank(*file, old_size, device_size));
    ASSERT_FALSE(status) << "offset=" << offset;
    EXPECT_EQ(status.error().code, ErrorCode::already_exists);
  }
}

TEST_F(GrowthTest, SizeOutsideTheLayoutsRangeIsRefusedWithoutAChange) {
  const uint64_t step_count = count_writes_and_syncs();
  for (const uint64_t size : {old_size - 1, 1 * tebibyte}) {
    EXPECT_EQ(run_growth(size).error().code, ErrorCode::invalid_argument) << "size=" << size;
  }
  EXPECT_EQ(count_writes_and_syncs(), step_count);
  EXPECT_EQ(get_file().get_size(), old_size);
}

TEST_F(GrowthTest, DeviceBeyondTheLayoutsRangeIsUsedInPart) {
  const auto layout = StoreLayout::make_for_size(old_size, parameters.get_group_count());
  extend_file(1 * tebibyte);
  EXPECT_EQ(run_growth(std::nullopt),
            uint64_t{layout.get_max_segment_count()} * layout.segment_block_count * block_size);
  expect_extents_after_open(2);
}

TEST_F(GrowthTest, InterruptedGrowthCanBeRepeated) {
  interrupt_each_step([this] {
    ASSERT_EQ(run_growth(new_size), new_size);
    cut_power(PowerLossMode::drop_all);
    expect_extents_after_open(2);
    EXPECT_TRUE(has_grown());
  });
}

// Whichever size the store has after the interruption, both copies of the superblock must agree on
// it before a segment is written.
TEST_F(GrowthTest, EitherSuperblockCopySufficesAfterAnInterruptedGrowth) {
  for (Location copy = 0; copy < superblock_copy_count; ++copy) {
    const DiskSnapshot snapshot = get_disk().take_snapshot();
    interrupt_each_step([this, copy] {
      ASSERT_NO_FATAL_FAILURE(expect_extents_after_open(2));
      const bool was_grown = has_grown();
      const ExtentIndex end = was_grown ? 9 : 3;
      write_extents(2, end);
      damage_superblock(copy);
      ASSERT_NO_FATAL_FAILURE(expect_extents_after_open(end));
      EXPECT_EQ(has_grown(), was_grown);
    });
    kill_process();
    get_disk().restore_snapshot(snapshot);
  }
}

// A write that fails can destroy its block.
TEST_F(GrowthTest, GrowthNeverOverwritesTheOnlyIntactSuperblock) {
  const Bytes intact = read_superblock_copy(0);
  const DiskSnapshot snapshot = get_disk().take_snapshot();
  for (Location damaged = 0; damaged < superblock_copy_count; ++damaged) {
    kill_process();
    get_disk().restore_snapshot(snapshot);
    damage_superblock(damaged);
    const Bytes damaged_bytes = read_superblock_copy(damaged);
    start_growth(new_size);
    ASSERT_TRUE(
        simulator.run_until([&] { return read_superblock_copy(damaged) != damaged_bytes; }));
    EXPECT_EQ(read_superblock_copy(1 - damaged), intact) << "damaged=" << damaged;
  }
}

TEST_F(GrowthTest, FailedWriteOrSyncIsReportedAndLosesNothing) {
  for (const DiskConditions& conditions : {DiskConditions{.write_failure_probability = 1},
                                           DiskConditions{.sync_failure_probability = 1}}) {
    get_disk().set_conditions(conditions);
    const Result<uint64_t> size = run_growth(new_size);
    ASSERT_FALSE(size);
    EXPECT_EQ(size.error().code, ErrorCode::io_error);
    get_disk().set_conditions({});
    cut_power();
    expect_extents_after_open(2);
  }
}

TEST_F(GrowthTest, LogOfAnEarlierGrowthIsNotAddedToARestoredImage) {
  const FileImage image = get_file();
  ASSERT_TRUE(run_growth(new_size));
  expect_extents_after_open(2);
  write_extents(2, 12);
  kill_process();
  get_file().write_pages(0, Bytes(old_size), WriteMode::durable);
  copy_pages(image, get_file());

  const Result<uint64_t> refusal = run_growth(std::nullopt);
  expect_extents_after_open(2);
  ASSERT_FALSE(refusal);
  EXPECT_EQ(refusal.error().code, ErrorCode::invalid_argument);
  kill_process();
  get_file().write_pages(old_size, Bytes(new_size - old_size), WriteMode::durable);
  EXPECT_EQ(run_growth(std::nullopt), new_size);
  expect_extents_after_open(2);
}

}  // namespace
}  // namespace fencevol
