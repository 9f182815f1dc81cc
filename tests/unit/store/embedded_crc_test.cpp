// Pages that end with their own CRC32C, as ext4's metadata does. All of them have the same CRC32C.
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/codec.h"
#include "unit/store/store_harness.h"

namespace fencevol {
namespace {

Bytes make_page(Version version) {
  Bytes page = make_block_data({&version, 1});
  constexpr size_t size = block_size - sizeof(uint32_t);
  encode_into(&page[size], compute_crc32c(ByteView(page).first(size)));
  return page;
}

class EmbeddedCrc : public testing::Test, public StoreHarness {
 protected:
  EmbeddedCrc() : StoreHarness(1, 16 * mebibyte, {0, 0}) {}

  void SetUp() override {
    ASSERT_EQ(compute_crc32c(make_page(1)), compute_crc32c(make_page(2)));
    ASSERT_TRUE(format());
    ASSERT_TRUE(open());
  }

  void append_page(uint32_t shard, Version version) {
    get_shard(shard).append({{ShardEpoch{1}, 1}, {}, WriteBlocks{{0}}}, make_page(version));
    ASSERT_TRUE(wait_until_durable(shard));
  }
};

TEST_F(EmbeddedCrc, StalePageDoesNotPassForATornWrite) {
  get_shard(0).append({{ShardEpoch{1}, 1}, {}, WriteBlocks{{0}}}, make_page(1));
  ASSERT_TRUE(simulator.run_until([&] { return get_shard(0).get_durable_lsn() == 1; }));
  cut_power();
  erase_data_parity(1);
  get_file().write_pages(find_version_offset(1), make_page(2), WriteMode::durable);
  ASSERT_TRUE(open());
  EXPECT_EQ(get_shard(0).get_durable_lsn(), 0U);
}

TEST_F(EmbeddedCrc, OtherPageIsNeitherReadNorAcceptedAsARepair) {
  append_page(0, 1);
  get_shard(0).commit(1);
  get_file().write_pages(find_version_offset(1), make_page(2), WriteMode::durable);
  EXPECT_EQ(read_extent(0, 0).corrupt, BlockMask::make_single(0));
  EXPECT_FALSE(get_shard(0).repair_block(0, make_page(2)));
  EXPECT_TRUE(get_shard(0).repair_block(0, make_page(1)));
}

TEST_F(EmbeddedCrc, DigestsDiffer) {
  for (const uint32_t shard : {0, 1}) {
    append_page(shard, 1 + shard);
    get_shard(shard).commit(1);
  }
  EXPECT_NE(get_shard(0).get_digest(), get_shard(1).get_digest());
}

}  // namespace
}  // namespace fencevol
