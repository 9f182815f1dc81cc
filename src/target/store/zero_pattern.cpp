#include "target/store/zero_pattern.h"

#include <cstring>

#include "base/codec.h"

namespace fencevol {
namespace {

using Sector = std::array<uint8_t, store_sector_size>;

constexpr uint64_t pattern_magic = 0x534f52455a564546;  // "FEVZEROS"
constexpr size_t sectors_per_block = block_size / store_sector_size;
constexpr Sector zero_sector{};

// The first comparison is inlined, and decides for almost every sector.
bool is_sector_equal(const uint8_t* sector, const Sector& expected) {
  return std::memcmp(sector, expected.data(), sizeof(uint64_t)) == 0 &&
         std::memcmp(sector, expected.data(), expected.size()) == 0;
}

bool has_sector(ByteView blocks, const Sector& expected) {
  for (size_t offset = 0; offset < blocks.size(); offset += store_sector_size) {
    if (is_sector_equal(&blocks[offset], expected)) {
      return true;
    }
  }
  return false;
}

}  // namespace

ZeroPattern::ZeroPattern(StoreNonce nonce) {
  for (uint8_t* output = pattern_.data(); output != pattern_.data() + pattern_.size();) {
    output = encode_into(output, std::pair(pattern_magic, nonce));
  }
}

bool ZeroPattern::exchange_sectors(MutableByteView blocks) const {
  bool has_changed = false;
  for (size_t offset = 0; offset < blocks.size(); offset += store_sector_size) {
    const bool is_zero = is_sector_equal(&blocks[offset], zero_sector);
    if (is_zero || is_sector_equal(&blocks[offset], pattern_)) {
      copy_bytes(is_zero ? pattern_ : zero_sector, &blocks[offset]);
      has_changed = true;
    }
  }
  return has_changed;
}

bool ZeroPattern::has_exchanged_sector(ByteView blocks) const {
  return has_sector(blocks, zero_sector) || has_sector(blocks, pattern_);
}

SectorMask ZeroPattern::decode_block(MutableByteView block) const {
  SectorMask zero_sectors = 0;
  for (size_t index = 0; index < sectors_per_block; ++index) {
    uint8_t* sector = &block[index * store_sector_size];
    if (is_sector_equal(sector, pattern_)) {
      copy_bytes(zero_sector, sector);
    } else if (is_sector_equal(sector, zero_sector)) {
      zero_sectors |= 1U << index;
    }
  }
  return zero_sectors;
}

void ZeroPattern::fill_sectors(MutableByteView block, SectorMask sectors) const {
  for (size_t index = 0; index < sectors_per_block; ++index) {
    if ((sectors & (1U << index)) != 0) {
      copy_bytes(pattern_, &block[index * store_sector_size]);
    }
  }
}

bool has_zero_sector(ByteView blocks) {
  return has_sector(blocks, zero_sector);
}

}  // namespace fencevol
