// A resync can stage blocks beside a shard's committed blocks, and publish them all at once.
#pragma once

#include "protocol/record.h"

namespace fencevol {

// The blocks of extent N are staged in extent first_staging_extent + N, which no record can name.
// A truncation or the first record of a shard epoch drops them.
inline constexpr ExtentIndex first_staging_extent = max_extent_count;

// Discards blocks, moves the staged blocks to their extents, and installs `state`.
struct StagedPublication {
  ShardState state;
  bool discards_all_blocks = false;
  std::map<ExtentIndex, BlockMask> discarded_blocks;
};

}  // namespace fencevol
