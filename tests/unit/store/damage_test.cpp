// Damages each block of a small store in turn, and then pairs of blocks.
#include <gtest/gtest.h>

#include <set>

#include "base/counters.h"
#include "target/store/checkpoint/checkpoint_format.h"
#include "target/store/checksummed_value.h"
#include "unit/store/store_harness.h"

namespace fencevol {
namespace {

constexpr uint64_t store_size = 6 * mebibyte;
constexpr uint32_t shard_count = 3;
constexpr ExtentIndex extent_count = 3;

enum class Damage : uint8_t { unreadable, flipped_bit, zeroed };

class DamageTest : public testing::TestWithParam<Damage>, public StoreHarness {
 protected:
  DamageTest() : StoreHarness(1, store_size, {1, 0, 1}) {}

  // Leaves compacted data, chunks of several pages, and batches of one and of several segments.
  void SetUp() override {
    ASSERT_TRUE(format());
    ASSERT_TRUE(open());
    while (get_store().get_statistics().compaction_bytes == 0) {
      write_random_blocks(simulator.get_random().draw_index(shard_count), 3);
    }
    // Compaction stops once there is free space, so that no checkpoint follows the next open.
    for (uint32_t shard = 0; shard < shard_count; ++shard) {
      discard_extent(shard, 1);
      discard_extent(shard, 2);
    }
    install_large_state(0);
    wait_for_commit_marks();
    simulator.run_for(1s);
    ASSERT_TRUE(open());
    const uint64_t checkpoint_count = get_store().get_statistics().checkpoint_count;
    for (const uint32_t block_count : {1, 8, 1}) {
      write_random_blocks(1, block_count);
      write_random_blocks(2, block_count);
    }
    install_large_state(2);
    discard_extent(1, 0);
    wait_for_commit_marks();
    ASSERT_EQ(get_store().get_statistics().checkpoint_count, checkpoint_count);
  }

  void write_random_blocks(uint32_t shard, uint32_t count) {
    constexpr BlockIndex stride = 4;
    const BlockIndex first =
        simulator.get_random().draw_index(extent_count * blocks_per_extent / stride - count);
    WriteBlocks write;
    std::vector<Version> versions;
    for (BlockIndex index = first; index < first + count; ++index) {
      write.blocks.push_back(index * stride);
      versions.push_back(versions_[shard][index * stride] = ++last_version_);
    }
    commit_record(shard, write, versions);
  }

  void discard_extent(uint32_t shard, ExtentIndex extent) {
    commit_record(shard, ZeroBlocks{{extent, BlockMask::make_full()}});
    std::erase_if(versions_[shard],
                  [=](const auto& entry) { return entry.first / blocks_per_extent == extent; });
  }

  void install_large_state(uint32_t shard) {
    ShardState state = get_shard(shard).get_committed_state();
    state.hosts[HostId{shard}].slots.assign(300, {last_version_, 5});
    get_shard(shard).install_state(state);
    ASSERT_TRUE(wait_until_durable(shard));
  }

  void wait_for_commit_marks() {
    for (uint32_t shard = 0; shard < shard_count; ++shard) {
      ASSERT_TRUE(wait_until_durable(shard));
    }
  }

  // Returns the disk, and records the states and positions that the store had.
  DiskSnapshot crash_target() {
    durable_positions.resize(shard_count);
    for (uint32_t shard = 0; shard < shard_count; ++shard) {
      durable_positions[shard] = get_shard(shard).get_appended_state().position;
      states_[shard] = encode(get_shard(shard).get_appended_state());
    }
    kill_process();
    return get_disk().take_snapshot();
  }

  void restore_disk(const DiskSnapshot& snapshot) {
    kill_process();
    get_disk().restore_snapshot(snapshot);
  }

  Bytes read_block(Location location) {
    Bytes block(block_size);
    get_file().read_bytes(uint64_t{location} * block_size, block);
    return block;
  }

  void damage_block(Location location) {
    const uint64_t offset = uint64_t{location} * block_size;
    if (GetParam() == Damage::unreadable) {
      get_file().make_unreadable(offset);
    } else if (GetParam() == Damage::flipped_bit) {
      // No checksum covers the padding after a superblock.
      const size_t range =
          location < superblock_copy_count
              ? sizeof(ChecksummedPrefix) + get_checksummed_payload(read_block(location)).size()
              : 2 * batch_header_size;
      get_file().flip_bit(offset + simulator.get_random().draw_index(range), 0);
    } else {
      get_file().write_pages(offset, Bytes(block_size), WriteMode::durable);
    }
  }

  Location find_batch_header(Version version) {
    return find_version_offset(version) / block_size - 1;
  }

  std::array<Location, 2> find_last_checkpoint_pages() {
    const auto layout = StoreLayout::make_for_size(store_size, parameters.get_group_count());
    const auto root =
        decode<CheckpointRoot>(get_checksummed_payload(read_block(layout.get_root_location(1, 0))))
            .value();
    return {root.locate_page(layout, root.end - 2), root.locate_page(layout, root.end - 1)};
  }

  static ErrorCode get_expected_error() {
    return GetParam() == Damage::unreadable ? ErrorCode::io_error : ErrorCode::corruption;
  }

  // Only the block with `damaged_version` must be corrupt.
  void expect_contents(std::optional<Version> damaged_version = std::nullopt) {
    for (uint32_t shard = 0; shard < shard_count; ++shard) {
      ASSERT_EQ(encode(get_shard(shard).get_appended_state()), states_[shard]);
      get_shard(shard).commit(get_shard(shard).get_durable_lsn());
      std::map<BlockIndex, Version> versions;
      for (ExtentIndex extent = 0; extent < extent_count; ++extent) {
        ExtentContents contents = read_extent(shard, extent);
        versions.merge(contents.versions);
        contents.corrupt.for_each_block([&](uint32_t offset) {
          versions[extent * blocks_per_extent + offset] = damaged_version.value_or(0);
        });
      }
      ASSERT_EQ(versions, versions_[shard]);
    }
  }

  void open_and_expect_contents(std::optional<Version> damaged_version = std::nullopt) {
    const Status status = open();
    ASSERT_TRUE(status) << status.error().message;
    expect_contents(damaged_version);
  }

  std::array<std::map<BlockIndex, Version>, shard_count> versions_;
  std::array<Bytes, shard_count> states_;
  Version last_version_ = 0;
};

TEST_P(DamageTest, EachBlockCostsAtMostItsOwnData) {
  const DiskSnapshot snapshot = crash_target();
  auto counters = get_counters();
  for (Location location = 0; location < store_size / block_size && !HasFailure(); ++location) {
    SCOPED_TRACE(fmt::format("location={}", location));
    restore_disk(snapshot);
    const std::optional<Version> version = peek_version(read_block(location));
    damage_block(location);
    open_and_expect_contents(version);
  }
  for (const char* name :
       {"store.superblock_copy_rewritten", "store.root_copy_rewritten",
        "store.checkpoint_page_rewritten", "store.batch_restored", "store.corrupt_block_read"}) {
    EXPECT_GT(get_counters()[name], counters[name]) << name;
  }
}

TEST_P(DamageTest, HeaderOfTheLastBatchCostsNothing) {
  ASSERT_TRUE(open());
  write_random_blocks(1, 1);
  crash_target();
  damage_block(find_batch_header(last_version_));
  open_and_expect_contents();
}

// Nothing else has its parity. The target waits for its peer or for `force` (I17).
TEST_P(DamageTest, HeaderAndEndMarkerOfTheLastBatchCostOnlyThatBatch) {
  ASSERT_TRUE(open());
  const Bytes state = encode(get_shard(1).get_appended_state());
  const Version version = ++last_version_;
  commit_record(1, WriteBlocks{{1}}, {&version, 1});
  crash_target();
  states_[1] = state;
  damage_block(find_batch_header(version));
  damage_block(find_batch_header(version) + 2);
  ASSERT_FALSE(open());
  accepts_data_loss = true;
  open_and_expect_contents();
  EXPECT_EQ(get_shard(1).get_log_end(), LogEnd::salvaged);
}

TEST_P(DamageTest, SalvageEndsTheLogBeforeTwoDamagedBatches) {
  ASSERT_TRUE(open());
  const Bytes state = encode(get_shard(1).get_appended_state());
  for (Version version = last_version_ + 1; version <= last_version_ + 3; ++version) {
    commit_record(1, WriteBlocks{{1}}, {&version, 1});
  }
  crash_target();
  states_[1] = state;
  damage_block(find_batch_header(last_version_ + 1));
  damage_block(find_batch_header(last_version_ + 2));
  const Status status = open();
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, get_expected_error());
  accepts_data_loss = true;
  ASSERT_NO_FATAL_FAILURE(open_and_expect_contents());

  accepts_data_loss = false;
  write_random_blocks(1, 1);
  crash_target();
  open_and_expect_contents();
}

TEST_P(DamageTest, RestoredCheckpointPageIsRewritten) {
  const DiskSnapshot snapshot = crash_target();
  const std::array locations = find_last_checkpoint_pages();
  for (const Location location : locations) {
    restore_disk(snapshot);
    const Bytes intact = read_block(location);
    damage_block(location);
    ASSERT_TRUE(open());
    EXPECT_TRUE(get_file().is_readable(0, store_size));
    EXPECT_EQ(read_block(location), intact);
  }
  restore_disk(snapshot);
  for (const Location location : locations) {
    damage_block(location);
  }
  const Status status = open();
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, get_expected_error());
}

// The opener formats a store whose error stays the same.
TEST_P(DamageTest, CheckpointErrorChangesWithTheFirstDamagedPage) {
  crash_target();
  const std::array locations = find_last_checkpoint_pages();
  damage_block(locations[1]);
  std::set<std::string> messages;
  for (const uint64_t offset : {0, 1}) {
    get_file().flip_bit(uint64_t{locations[0]} * block_size + offset, 0);
    for (int attempt = 0; attempt < 2; ++attempt) {
      const Status status = open();
      ASSERT_FALSE(status);
      EXPECT_EQ(status.error().code, get_expected_error());
      messages.insert(status.error().message);
    }
  }
  // An io_error never leads to a format.
  if (get_expected_error() == ErrorCode::corruption) {
    EXPECT_EQ(messages.size(), 2U);
  }
}

TEST_P(DamageTest, BothSuperblocksAreRestoredOnlyOnRequest) {
  crash_target();
  const Bytes intact = read_block(0);
  damage_block(0);
  damage_block(1);
  ASSERT_FALSE(open());
  StoreParameters other_parameters = parameters;
  other_parameters.shard_groups = {2, 0, 1};
  EXPECT_FALSE(simulator.run_task(restore_superblock(process->get_context(), other_parameters)));
  ASSERT_TRUE(simulator.run_task(restore_superblock(process->get_context(), parameters)));
  EXPECT_EQ(read_block(0), intact);
  open_and_expect_contents();
}

std::string get_damage_name(const testing::TestParamInfo<Damage>& parameter) {
  return std::array{"Unreadable", "FlippedBit", "Zeroed"}[parameter.index];
}

INSTANTIATE_TEST_SUITE_P(, DamageTest,
                         testing::Values(Damage::unreadable, Damage::flipped_bit, Damage::zeroed),
                         get_damage_name);

}  // namespace
}  // namespace fencevol
