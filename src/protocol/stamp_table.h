// Where a data shard stores the stamps of its extents (I23).
//
// Each reservation gives its extents a new random stamp, and an extent is mapped at most once per
// reservation. On every copy of a data shard, at every instant, the blocks of an extent were all
// written under the stamp that the same copy holds for it.
#pragma once

#include <algorithm>
#include <cstring>

#include "protocol/geometry.h"

namespace fencevol {

// Zero until the extent's first stamped reservation.
using ExtentStamp = uint64_t;

inline constexpr uint32_t extents_per_group = 8192;
inline constexpr uint32_t stamps_per_block = 510;  // The payload of a metadata block.
inline constexpr uint32_t stamp_blocks_per_group =
    divide_round_up(extents_per_group, stamps_per_block);

// The last extents of a data shard hold the stamps: one extent for each group, in its first blocks.
inline constexpr ExtentIndex stamp_extent_count = ExtentIndex{1} << 17;
inline constexpr ExtentIndex first_stamp_extent = max_extent_count - stamp_extent_count;
// Each of those blocks has a mirror this many blocks later; see
// host/disk/allocation/extent_stamps.h.
inline constexpr uint32_t stamp_mirror_offset = blocks_per_extent / 2;

constexpr bool is_stamp_extent(ExtentIndex extent) {
  return extent >= first_stamp_extent;
}

// Returns how many of `block_count` blocks remain for data if all of it is in full extents.
constexpr uint64_t subtract_stamp_blocks(uint64_t block_count, size_t shard_count) {
  const uint64_t stamp_block_count =
      shard_count + divide_round_up(block_count * stamp_blocks_per_group,
                                    uint64_t{extents_per_group} * blocks_per_extent);
  return block_count - std::min(block_count, 2 * stamp_block_count);  // With their mirrors.
}

inline ExtentStamp get_stamp(ByteView stamps, uint32_t index) {
  ExtentStamp stamp = 0;
  std::memcpy(&stamp, &stamps[index * sizeof(stamp)], sizeof(stamp));
  return stamp;
}

}  // namespace fencevol
