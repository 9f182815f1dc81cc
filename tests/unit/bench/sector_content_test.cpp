#include "bench/verify/sector_content.h"

#include <gtest/gtest.h>

#include <bit>
#include <set>

namespace fencevol::bench {
namespace {

constexpr uint64_t seed = 7;
const DiskContent content(seed, 3);

Bytes generate_sector(const DiskContent& source, uint64_t sector_index, Version version) {
  Bytes data(sector_size);
  source.generate_sectors(sector_index, version, data);
  return data;
}

TEST(SectorContent, DecodesItsVersion) {
  EXPECT_EQ(
      content.decode_version(uint64_t{1} << 40, generate_sector(content, uint64_t{1} << 40, 9)),
      9U);
  EXPECT_EQ(content.decode_version(5, Bytes(sector_size)), 0U);
}

TEST(SectorContent, DetectsEveryFlippedBit) {
  for (Bytes data : {generate_sector(content, 5, 9), Bytes(sector_size)}) {
    for (uint32_t bit = 0; bit < sector_size * 8; ++bit) {
      data[bit / 8] ^= 1 << bit % 8;
      ASSERT_FALSE(content.decode_version(5, data)) << "bit " << bit;
      data[bit / 8] ^= 1 << bit % 8;
    }
  }
}

TEST(SectorContent, NamesTheOriginOfMisplacedData) {
  EXPECT_EQ(content.decode_version(5, generate_sector(content, 6, 9)).error().message,
            "misplaced data: sector 5 of disk 3 holds version 9 of sector 6 of disk 3");
  EXPECT_EQ(content.decode_version(5, generate_sector(DiskContent(seed, 4), 5, 9)).error().message,
            "misplaced data: sector 5 of disk 3 holds version 9 of sector 5 of disk 4");
}

TEST(SectorContent, RejectsDataOfAnotherSeed) {
  EXPECT_FALSE(content.decode_version(5, generate_sector(DiskContent(seed + 1, 3), 5, 9)));
}

TEST(SectorContent, HasNoRepeatedWordAndBalancedBits) {
  std::vector<uint64_t> words(32 * kibibyte);
  const MutableByteView bytes(reinterpret_cast<uint8_t*>(words.data()), words.size() * 8);
  content.generate_sectors(0, 1, bytes.first(bytes.size() / 2));
  content.generate_sectors(0, 2, bytes.last(bytes.size() / 2));
  EXPECT_EQ(std::set(words.begin(), words.end()).size(), words.size());
  double set_bit_count = 0;
  for (const uint64_t word : words) {
    set_bit_count += std::popcount(word);
  }
  EXPECT_NEAR(set_bit_count / static_cast<double>(words.size()), 32, 0.1);
}

}  // namespace
}  // namespace fencevol::bench
