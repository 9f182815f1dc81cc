// Stores that commit a6518d9 wrote through StoreHarness, in format version 1. The version of each
// block is its index.
//
//   ordinary.store       Shard 1 has a fence and blocks 0 to 99 in the checkpoint, a discard of the
//                        last ten in the log, and an uncommitted write of blocks 90 to 93. Shard 2
//                        has an installed state in the log.
//   overcommitted.store  Shards 1 and 2 were written until no record became durable any more.
#include <gtest/gtest.h>

#include <fstream>

#include "base/codec.h"
#include "known_bugs/known_bug.h"
#include "target/replication/log_history.h"
#include "target/store/checksummed_value.h"
#include "unit/store/store_harness.h"

namespace fencevol {
namespace {

class StoreVersion1 : public testing::Test, public StoreHarness {
 protected:
  StoreVersion1() : StoreHarness(1, min_store_size, {1, 0, 1}) {}

  void load_fixture(const std::string& name) {
    std::ifstream input(fmt::format("{}/{}", FENCEVOL_FIXTURE_DIRECTORY, name), std::ios::binary);
    const Bytes contents(std::istreambuf_iterator<char>(input), {});
    ASSERT_TRUE(get_disk().create_file(simulator.get_cluster_config().targets[0].store_path,
                                       contents.size()));
    get_file().write_pages(0, contents, WriteMode::durable);
    ASSERT_EQ(read_format_version(0), 1U);
  }

  uint32_t read_format_version(uint32_t copy) {
    Bytes block(block_size);
    get_file().read_bytes(uint64_t{copy} * block_size, block);
    std::pair<uint64_t, uint32_t> tag;
    EXPECT_TRUE(Decoder(get_checksummed_payload(block)).read(tag));
    return tag.second;
  }

  // The shard holds exactly the blocks below `block_count`.
  void expect_blocks(uint32_t shard, uint64_t block_count) {
    EXPECT_EQ(get_shard(shard).get_live_block_count(), block_count);
    std::map<BlockIndex, Version> versions;
    for (const ExtentIndex extent : list_changed_extents(get_shard(shard), 0)) {
      versions.merge(read_extent(shard, extent).versions);
    }
    for (BlockIndex block = 0; block < block_count; ++block) {
      ASSERT_EQ(versions.at(block), block);
    }
  }
};

TEST_F(StoreVersion1, ConversionSurvivesAPowerCutAtAnyStep) {
  ASSERT_NO_FATAL_FAILURE(load_fixture("ordinary.store"));
  are_positions_exact = false;
  const DiskSnapshot old_disk = get_disk().take_snapshot();
  for (uint64_t last_step = 0, converted_count = 0; converted_count < 10; ++last_step) {
    SCOPED_TRACE(last_step);
    kill_process();
    get_disk().restore_snapshot(old_disk);
    begin_open();
    uint64_t step = 0;
    ASSERT_TRUE(simulator.run_until([&] { return ++step > last_step; }, 1h));
    converted_count += is_open_finished() && get_shard(2).is_converted() ? 1 : 0;
    cut_power();
    ASSERT_TRUE(open());
    get_shard(1).commit(get_shard(1).get_durable_lsn());
    ASSERT_NO_FATAL_FAILURE(expect_blocks(1, 94));
  }
}

TEST_F(StoreVersion1, OpensWithItsStatesAndItsUncommittedTail) {
  ASSERT_NO_FATAL_FAILURE(load_fixture("ordinary.store"));
  for (int restart = 0; restart < 3; ++restart) {
    ASSERT_TRUE(open());
    EXPECT_EQ(read_format_version(0), 4U);
    EXPECT_EQ(read_format_version(1), 4U);
    expect_blocks(1, 90);
    EXPECT_TRUE(get_shard(1).get_committed_state().is_fenced(HostId{2}, HostEpoch{7}));
    EXPECT_EQ(get_shard(1).get_committed_state().position.lsn, 22U);
    const ShardState& installed = get_shard(2).get_committed_state();
    EXPECT_TRUE(contains_position(installed, {ShardEpoch{3}, 90}));
    EXPECT_TRUE(installed.is_fenced(HostId{1}, HostEpoch{4}));
  }
  commit_record(1, ShardQuota{100, 100});
  simulator.run_for(1s);
  ASSERT_TRUE(open());
  expect_blocks(1, 94);
  EXPECT_EQ(get_shard(1).get_committed_state().quota.granted_count, 100U);
}

TEST_F(StoreVersion1, CrcIsKnownToPrecedeTheRecordsAfterTheUpgrade) {
  ASSERT_NO_FATAL_FAILURE(load_fixture("ordinary.store"));
  constexpr Version version = 5;
  const Bytes data = make_block_data({&version, 1});
  get_file().flip_bit(find_version_offset(version) + 100, 0);
  ASSERT_TRUE(open());
  const Lsn upgrade_lsn = get_shard(1).get_durable_lsn();
  commit_record(1, ShardQuota{100, 100});
  ASSERT_TRUE(open());
  EXPECT_TRUE(get_shard(1).has_crc_from_before(version, data, upgrade_lsn));
  EXPECT_FALSE(get_shard(1).has_crc_from_before(version, data, upgrade_lsn - 1));
  EXPECT_FALSE(get_shard(1).has_crc_from_before(version + 1, data, upgrade_lsn));
}

// Shard 0 gets the same blocks as shard 1, with the checksums of the current version.
TEST_F(StoreVersion1, ConvertedChecksumsGiveTheDigestOfNewBlocks) {
  ASSERT_NO_FATAL_FAILURE(load_fixture("ordinary.store"));
  constexpr Version corrupt_version = 5;
  get_file().flip_bit(find_version_offset(corrupt_version) + 100, 0);
  get_file().make_unreadable(find_version_offset(6));
  ASSERT_TRUE(open());
  simulator.run_for(1s);
  EXPECT_FALSE(get_shard(1).get_digest()) << "the tail still has CRC32Cs";
  get_shard(1).commit(get_shard(1).get_durable_lsn());
  for (BlockIndex block = 0; block < 94; ++block) {
    commit_record(0, WriteBlocks{{block}}, {&block, 1});
  }
  simulator.run_for(2s);
  get_file().make_all_readable();
  ASSERT_TRUE(simulator.run_until([&] { return get_shard(1).get_digest().has_value(); }));
  std::set<BlockIndex> damaged_blocks;
  get_shard(1).set_damage_handler([&](BlockIndex block) { damaged_blocks.insert(block); });
  EXPECT_TRUE(damaged_blocks.contains(corrupt_version));
  ASSERT_TRUE(get_shard(1).repair_block(corrupt_version, make_block_data({&corrupt_version, 1})));
  ASSERT_TRUE(wait_until_durable(1));
  simulator.run_for(1s);
  for (int start = 0; start < 2; ++start) {
    EXPECT_EQ(get_shard(1).get_digest().value(), get_shard(0).get_digest().value());
    expect_blocks(1, 94);
    cut_power();
    ASSERT_TRUE(open());
  }
}

TEST_F(StoreVersion1, CorruptBlockDoesNotRepeatTheConversionAtARestart) {
  ASSERT_NO_FATAL_FAILURE(load_fixture("ordinary.store"));
  get_file().flip_bit(find_version_offset(5) + 100, 0);
  ASSERT_TRUE(open());
  get_shard(1).commit(get_shard(1).get_durable_lsn());
  ASSERT_TRUE(simulator.run_until([&] { return get_shard(1).get_digest().has_value(); }));
  simulator.run_for(10s);
  cut_power();
  ASSERT_TRUE(open());
  ASSERT_TRUE(get_shard(2).get_digest()) << "shard 2 has no corrupt block";
  expect_bug("K636", !get_shard(1).get_digest(), "shard 1 is scanned again");
}

TEST_F(StoreVersion1, ConversionSurvivesPowerCuts) {
  const auto finish_conversion = [&] {
    for (const uint32_t shard : {1, 2}) {
      get_shard(shard).commit(get_shard(shard).get_durable_lsn());
    }
    EXPECT_TRUE(simulator.run_until(
        [&] { return get_shard(1).get_digest() && get_shard(2).get_digest(); }));
    return std::pair(get_shard(1).get_digest(), get_shard(2).get_digest());
  };
  ASSERT_NO_FATAL_FAILURE(load_fixture("overcommitted.store"));
  const DiskSnapshot snapshot = get_disk().take_snapshot();
  ASSERT_TRUE(open());
  const auto digests = finish_conversion();
  for (const uint32_t shard : {1, 2}) {
    for (const ExtentIndex extent : list_changed_extents(get_shard(shard), 0)) {
      read_extent(shard, extent);  // Would convert a block that was left out.
    }
  }
  ASSERT_EQ(finish_conversion(), digests);
  for (int round = 0; round < 10; ++round) {
    kill_process();
    get_disk().restore_snapshot(snapshot);
    for (int start = 0; start < 3; ++start) {
      ASSERT_TRUE(open());
      for (const uint32_t shard : {1, 2}) {
        get_shard(shard).commit(get_shard(shard).get_durable_lsn());
      }
      simulator.run_for(simulator.get_random().draw_duration(0ms, 130ms));
      cut_power();
    }
    ASSERT_TRUE(open());
    ASSERT_EQ(finish_conversion(), digests);
  }
}

// I18. The first discards leave a live block in every segment, so only compaction frees any.
TEST_F(StoreVersion1, AnOvercommittedStoreCanBeEmptied) {
  ASSERT_NO_FATAL_FAILURE(load_fixture("overcommitted.store"));
  ASSERT_TRUE(open());
  expect_blocks(1, 3512);
  expect_blocks(2, 3520);
  BlockMask odd_blocks;
  for (uint32_t offset = 1; offset < blocks_per_extent; offset += 2) {
    odd_blocks.set(offset);
  }
  Version journal_version = 0;
  for (const BlockMask& mask : {odd_blocks, BlockMask::make_full()}) {
    for (const uint32_t shard : {1, 2}) {
      commit_record(shard, FenceHost{HostId{0}, HostEpoch{1}});
      for (const ExtentIndex extent : list_changed_extents(get_shard(shard), 0)) {
        commit_record(0, WriteBlocks{{0}}, {&++journal_version, 1});
        commit_record(shard, ZeroBlocks{{extent, mask}});
        if (extent % 4 == 0) {
          ASSERT_TRUE(open());
        }
      }
    }
  }
  for (const uint32_t shard : {1, 2}) {
    get_shard(shard).commit(get_shard(shard).get_durable_lsn());
    expect_blocks(shard, 0);
  }
}

}  // namespace
}  // namespace fencevol
