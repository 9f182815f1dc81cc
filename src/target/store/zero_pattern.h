// I17: a segment stores a pattern in place of each sector of zeros, so recovery can treat zeros in
// the log like a read error.
#pragma once

#include <array>

#include "base/bytes.h"
#include "target/store/store_layout.h"

namespace fencevol {

// The smallest unit that a torn write or a misread changes.
inline constexpr size_t store_sector_size = 512;

// One bit for each sector of a block.
using SectorMask = uint8_t;

class ZeroPattern {
 public:
  explicit ZeroPattern(StoreNonce nonce);

  // Exchanges sectors of zeros and of the pattern, so a second call restores `blocks`. Returns
  // whether it has changed any. Only a copy of the store's own bytes contains the pattern.
  bool exchange_sectors(MutableByteView blocks) const;
  // Whether exchange_sectors() would change `blocks`.
  bool has_exchanged_sector(ByteView blocks) const;
  // Replaces the pattern by zeros, and returns the sectors that were zeros before. Each of those is
  // misread, unwritten, zeros of format versions 1 to 3, or data that equals the pattern.
  SectorMask decode_block(MutableByteView block) const;
  void fill_sectors(MutableByteView block, SectorMask sectors) const;

 private:
  std::array<uint8_t, store_sector_size> pattern_{};
};

bool has_zero_sector(ByteView blocks);

}  // namespace fencevol
