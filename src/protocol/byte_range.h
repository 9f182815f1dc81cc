// Copies between a byte range of an extent and the blocks that it overlaps.
#pragma once

#include <algorithm>
#include <cstring>

#include "protocol/geometry.h"

namespace fencevol {

// `length` > 0 bytes at `offset` of one extent.
struct ByteRange {
  bool is_valid() const {
    return length > 0 && offset < extent_size && length <= extent_size - offset;
  }

  BlockMask get_blocks() const { return BlockMask::make_covering(offset, length); }

  // The first and last block, if the range covers them only in part.
  BlockMask get_partial_blocks() const {
    BlockMask blocks;
    for (const uint32_t boundary : {offset, offset + length}) {
      if (boundary % block_size != 0) {
        blocks.set(boundary / block_size);
      }
    }
    return blocks;
  }

  // Copies the overlap from `block`, or zeros if it is null, to `range_bytes`.
  void copy_from_block(uint32_t block_offset, const uint8_t* block, uint8_t* range_bytes) const {
    const Overlap overlap = get_overlap(block_offset);
    if (block == nullptr) {
      std::memset(range_bytes + overlap.in_range, 0, overlap.length);
    } else {
      std::memcpy(range_bytes + overlap.in_range, block + overlap.in_block, overlap.length);
    }
  }

  void copy_to_block(uint32_t block_offset, const uint8_t* range_bytes, uint8_t* block) const {
    const Overlap overlap = get_overlap(block_offset);
    std::memcpy(block + overlap.in_block, range_bytes + overlap.in_range, overlap.length);
  }

  struct Overlap {
    uint32_t in_block = 0;
    uint32_t in_range = 0;
    uint32_t length = 0;
  };

  Overlap get_overlap(uint32_t block_offset) const {
    const uint32_t block_begin = block_offset * block_size;
    const uint32_t begin = std::max(offset, block_begin);
    const uint32_t end = std::min(offset + length, block_begin + block_size);
    return {begin - block_begin, begin - offset, end - begin};
  }

  uint32_t offset = 0;
  uint32_t length = 0;
};

// Copies one whole block, or zeros if `source` is null.
inline void copy_block(const uint8_t* source, uint8_t* destination) {
  ByteRange{0, block_size}.copy_from_block(0, source, destination);
}

// Calls `visit` with the offset and the bytes, or null for zeros, of each block in `blocks`.
template <class Visitor>
void for_each_block_data(const BlockData& contents, const BlockMask& blocks, Visitor visit) {
  const uint8_t* next = contents.data.data();
  (blocks | contents.mapped).for_each_block([&](uint32_t offset) {
    const bool is_mapped = contents.mapped.test(offset);
    if (blocks.test(offset)) {
      visit(offset, is_mapped ? next : nullptr);
    }
    next += is_mapped ? block_size : 0;
  });
}

// Returns `blocks`, ascending and packed, with zeros for those that are not mapped.
inline Bytes expand_blocks(const BlockData& contents, const BlockMask& blocks) {
  Bytes bytes(size_t{blocks.count_blocks()} * block_size);
  uint8_t* next = bytes.data();
  for_each_block_data(contents, blocks, [&](uint32_t, const uint8_t* block) {
    copy_block(block, next);
    next += block_size;
  });
  return bytes;
}

}  // namespace fencevol
