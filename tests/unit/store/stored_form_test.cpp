// The zero pattern and the checksum key.
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "target/store/checksummed_value.h"
#include "target/store/superblock.h"
#include "unit/store/store_harness.h"

namespace fencevol {
namespace {

constexpr uint64_t secret_key = 0x5ec7e7;

class StoredFormTest : public testing::Test, public StoreHarness {
 protected:
  StoredFormTest() : StoreHarness(1, 8 * mebibyte, {0}) { are_positions_exact = false; }

  void SetUp() override {
    ASSERT_TRUE(format());
    ASSERT_TRUE(open());
  }

  Lsn append_block(BlockIndex block, ByteView data) {
    const Lsn lsn = get_shard(0).get_appended_state().position.lsn + 1;
    get_shard(0).append({{ShardEpoch{1}, lsn}, {}, WriteBlocks{{block}}}, data);
    EXPECT_TRUE(simulator.run_until([&] { return get_shard(0).get_durable_lsn() == lsn; }));
    return lsn;
  }

  // Returns no bytes if the block is corrupt.
  Bytes read_block(BlockIndex block) {
    std::optional<Bytes> data;
    get_shard(0).read(BlockSet::make_single(block), [&](const StoreReadResult& result) {
      data.emplace(result.blocks.data.begin(), result.blocks.data.end());
    });
    EXPECT_TRUE(simulator.run_until([&] { return data.has_value(); }));
    return data.value_or(Bytes());
  }

  StoreNonce read_nonce() {
    Bytes block(block_size);
    get_file().read_bytes(0, block);
    return decode<std::pair<StoreFormatTag, Superblock>>(get_checksummed_payload(block))
        .value()
        .second.nonce;
  }

  void write_versions() {
    for (Version version = 0; version < 20; ++version) {
      commit_record(0, WriteBlocks{{version * 50}}, {&version, 1});
    }
  }

  std::optional<uint64_t> convert_to_key(uint64_t key) {
    EXPECT_TRUE(simulator.run_task(get_store().set_checksum_key(key)));
    EXPECT_TRUE(simulator.run_until([&] { return get_shard(0).is_converted(); }));
    return get_shard(0).get_digest();
  }

  std::pair<Version, Version> find_collision_for_cluster_id() const {
    std::map<uint32_t, Version> versions;
    for (Version version = 1;; ++version) {
      const auto checksum = static_cast<uint32_t>(compute_keyed_checksum(
          make_block_data({&version, 1}), to_integer(parameters.cluster_id)));
      if (const auto [entry, is_new] = versions.emplace(checksum, version); !is_new) {
        return {entry->second, version};
      }
    }
  }
};

TEST_F(StoredFormTest, EveryMixOfZerosAndOfThePatternSurvivesCompactionAndARestart) {
  const ZeroPattern pattern(read_nonce());
  std::vector<Bytes> blocks(256, Bytes(block_size));
  for (BlockIndex block = 0; block < blocks.size(); ++block) {
    pattern.fill_sectors(blocks[block], static_cast<SectorMask>(block));
    get_shard(0).commit(append_block(block, blocks[block]));
  }
  for (Version version = 1; version < 3000; ++version) {
    commit_record(0, WriteBlocks{{blocks.size() + simulator.get_random().draw_index(900)}},
                  {&version, 1});
  }
  ASSERT_GT(get_store().get_statistics().compaction_read_bytes, blocks.size() * block_size);
  ASSERT_TRUE(open());
  for (BlockIndex block = 0; block < blocks.size(); ++block) {
    EXPECT_EQ(read_block(block), blocks[block]) << block;
  }
}

TEST_F(StoredFormTest, PowerCutsInSegmentsThatHeldZerosNeedNoOperator) {
  const Bytes zeros(4 * block_size);
  for (int round = 0; round < 300; ++round) {
    SCOPED_TRACE(round);
    get_shard(0).commit(get_shard(0).get_durable_lsn());
    for (int index = 0; index < 10; ++index) {
      const Lsn lsn = get_shard(0).get_appended_state().position.lsn + 1;
      get_shard(0).append({{ShardEpoch{1}, lsn}, {}, WriteBlocks{{0, 1, 2, 3}}}, zeros);
    }
    uint64_t step_count = simulator.get_random().draw_index(60);
    ASSERT_TRUE(simulator.run_until([&] { return step_count-- == 0; }, 1h));
    cut_power(PowerLossMode::tear_sectors);
    const Status status = open();
    ASSERT_TRUE(status) << status.error().message;
  }
}

TEST_F(StoredFormTest, CollisionForTheClusterIdDoesNotHideALostWrite) {
  const auto [stale_version, version] = find_collision_for_cluster_id();
  convert_to_key(secret_key);
  commit_record(0, WriteBlocks{{0}}, {&version, 1});
  get_file().write_pages(find_version_offset(version), make_block_data({&stale_version, 1}),
                         WriteMode::durable);
  EXPECT_EQ(read_extent(0, 0).corrupt, BlockMask::make_single(0));
}

TEST_F(StoredFormTest, DigestDependsOnlyOnTheLastKey) {
  write_versions();
  const std::optional<uint64_t> first_digest = convert_to_key(secret_key + 1);
  const std::optional<uint64_t> converted_digest = convert_to_key(secret_key);
  EXPECT_NE(first_digest, converted_digest);
  write_versions();
  EXPECT_EQ(get_shard(0).get_digest(), converted_digest);
}

Task<> change_key_twice(Store& store) {
  EXPECT_TRUE(co_await store.set_checksum_key(secret_key + 1));
  EXPECT_TRUE(co_await store.set_checksum_key(secret_key));
}

TEST_F(StoredFormTest, ChangesOfTheKeySurviveAPowerCutAtAnyStep) {
  write_versions();
  ASSERT_TRUE(wait_until_durable(0));
  const DiskSnapshot old_disk = get_disk().take_snapshot();
  const std::optional<uint64_t> expected_digest = convert_to_key(secret_key);
  for (uint64_t last_step = 0, converted_count = 0; converted_count < 20; ++last_step) {
    SCOPED_TRACE(last_step);
    kill_process();
    get_disk().restore_snapshot(old_disk);
    ASSERT_TRUE(open());
    process->create_object<TaskScope>().spawn(change_key_twice(get_store()));
    uint64_t step = 0;
    ASSERT_TRUE(simulator.run_until([&] { return ++step > last_step; }, 1h));
    converted_count += get_shard(0).get_digest() == expected_digest ? 1 : 0;
    cut_power();
    ASSERT_TRUE(open());
    ASSERT_EQ(convert_to_key(secret_key), expected_digest);
  }
}

}  // namespace
}  // namespace fencevol
