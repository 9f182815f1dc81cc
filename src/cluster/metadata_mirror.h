// Maps and stamps cannot be derived from other metadata, so the primary of the metadata shard
// stores a mirror of each such block. A mirror that is stored is current.
#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "protocol/geometry.h"

namespace fencevol {

inline constexpr BlockIndex mirrored_region_begin = BlockIndex{1} << 29;
inline constexpr BlockIndex mirrored_region_end = (BlockIndex{1} << 45) + (BlockIndex{1} << 30);
inline constexpr BlockIndex mirror_offset = BlockIndex{13} << 44;
static_assert(mirror_offset + mirrored_region_end <= max_block_count);

constexpr bool is_mirrored_block(BlockIndex block) {
  return block >= mirrored_region_begin && block < mirrored_region_end;
}

constexpr bool is_mirror_block(BlockIndex block) {
  return block >= mirror_offset && is_mirrored_block(block - mirror_offset);
}

constexpr BlockIndex get_mirror_block(BlockIndex block) {
  return block + mirror_offset;
}

// Converts a block to its mirror, and back. A device that deduplicates therefore stores both.
inline Bytes invert_bits(ByteView data) {
  Bytes inverted(data.size());
  std::ranges::transform(data, inverted.begin(), [](uint8_t byte) { return ~byte; });
  return inverted;
}

}  // namespace fencevol
