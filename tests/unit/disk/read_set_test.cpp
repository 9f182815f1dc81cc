#include "host/disk/access/read_set.h"

#include <gtest/gtest.h>

#include <cstring>

#include "base/checksum.h"

namespace fencevol {
namespace {

bool try_add_read(ReadSet& reads, uint64_t offset, ByteView content) {
  return reads.try_add_read(offset, content, 77);
}

TEST(ReadSetTest, RefusesLongAndExcessReads) {
  ReadSet reads;
  EXPECT_FALSE(try_add_read(reads, 0, Bytes((1 << 20) + 1)));
  for (size_t index = 0; index < reads.entries.size(); ++index) {
    EXPECT_TRUE(try_add_read(reads, 1 + index, Bytes(1)));
  }
  EXPECT_FALSE(try_add_read(reads, 1, Bytes(1)));
}

// As the superblock of ext4.
TEST(ReadSetTest, DistinguishesBlocksThatEndInTheirOwnCrc32c) {
  ReadSet reads;
  for (const uint8_t value : {1, 2}) {
    Bytes block(1024, value);
    const uint32_t checksum = compute_crc32c(ByteView(block).first(1020));
    std::memcpy(&block[1020], &checksum, sizeof(checksum));
    EXPECT_TRUE(try_add_read(reads, 1024, block));
  }
  EXPECT_NE(reads.entries[0].checksum, reads.entries[1].checksum);
}

TEST(ReadSetTest, DistinguishesBlocksThatEndInTheirOwnCrc64) {
  ReadSet reads;
  std::vector<uint64_t> crcs;
  for (const uint8_t value : {1, 2}) {
    Bytes block(1024, value);
    const uint64_t checksum = compute_crc64(ByteView(block).first(1016));
    std::memcpy(&block[1016], &checksum, sizeof(checksum));
    crcs.push_back(compute_crc64(block));
    EXPECT_TRUE(try_add_read(reads, 1024, block));
  }
  ASSERT_EQ(crcs[0], crcs[1]);
  EXPECT_NE(reads.entries[0].checksum, reads.entries[1].checksum);
}

}  // namespace
}  // namespace fencevol
