// How blocks are addressed. Each shard has its own sparse space of 4 KiB blocks, divided into
// extents of 256 blocks. No lock, read or zero operation crosses an extent boundary.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "base/bytes.h"
#include "base/identifiers.h"

namespace fencevol {

using BlockIndex = uint64_t;   // Within one shard; below max_block_count.
using ExtentIndex = uint64_t;  // Within one shard.

inline constexpr uint32_t block_size = 4096;
inline constexpr uint32_t blocks_per_extent = 256;
inline constexpr uint32_t extent_size = block_size * blocks_per_extent;
inline constexpr BlockIndex max_block_count = BlockIndex{1} << 48;
inline constexpr ExtentIndex max_extent_count = max_block_count / blocks_per_extent;

// Holds all metadata and no disk data. The data shards follow it.
inline constexpr ShardId metadata_shard{0};

// A set of the blocks of one extent.
struct BlockMask {
  static constexpr BlockMask make_full() { return ~BlockMask{}; }

  static constexpr BlockMask make_single(uint32_t offset) {
    BlockMask mask;
    mask.set(offset);
    return mask;
  }

  // Returns the blocks in [begin, end).
  static constexpr BlockMask make_range(uint32_t begin, uint32_t end) {
    BlockMask mask;
    for (uint32_t word = begin / 64; word * 64 < end; ++word) {
      const uint32_t base = word * 64;
      const uint64_t from_begin = begin > base ? ~uint64_t{0} << (begin - base) : ~uint64_t{0};
      const uint64_t from_end = end - base < 64 ? ~uint64_t{0} << (end - base) : 0;
      mask.words[word] = from_begin & ~from_end;
    }
    return mask;
  }

  // Returns the blocks that overlap `length` > 0 bytes at `byte_offset` of the extent.
  static constexpr BlockMask make_covering(uint32_t byte_offset, uint32_t length) {
    return make_range(byte_offset / block_size, (byte_offset + length - 1) / block_size + 1);
  }

  constexpr bool test(uint32_t offset) const { return (words[offset / 64] >> offset % 64) & 1; }
  constexpr void set(uint32_t offset) { words[offset / 64] |= uint64_t{1} << offset % 64; }
  constexpr void reset(uint32_t offset) { words[offset / 64] &= ~(uint64_t{1} << offset % 64); }
  constexpr bool is_empty() const { return (words[0] | words[1] | words[2] | words[3]) == 0; }
  constexpr bool intersects(const BlockMask& other) const { return !(*this & other).is_empty(); }
  constexpr bool contains(const BlockMask& other) const { return (other - *this).is_empty(); }

  constexpr uint32_t count_blocks() const {
    return std::popcount(words[0]) + std::popcount(words[1]) + std::popcount(words[2]) +
           std::popcount(words[3]);
  }

  // Calls `visit` with the offset of each block in the set, ascending.
  template <class Visitor>
  constexpr void for_each_block(Visitor visit) const {
    const auto snapshot = words;
    for (uint32_t word = 0; word < snapshot.size(); ++word) {
      for (uint64_t bits = snapshot[word]; bits != 0; bits &= bits - 1) {
        visit(word * 64 + static_cast<uint32_t>(std::countr_zero(bits)));
      }
    }
  }

  constexpr BlockMask operator~() const { return {{~words[0], ~words[1], ~words[2], ~words[3]}}; }
  constexpr BlockMask operator&(const BlockMask& other) const {
    return {{words[0] & other.words[0], words[1] & other.words[1], words[2] & other.words[2],
             words[3] & other.words[3]}};
  }
  constexpr BlockMask operator|(const BlockMask& other) const { return ~(~*this & ~other); }
  constexpr BlockMask operator-(const BlockMask& other) const { return *this & ~other; }
  constexpr BlockMask& operator&=(const BlockMask& other) { return *this = *this & other; }
  constexpr BlockMask& operator|=(const BlockMask& other) { return *this = *this | other; }
  constexpr BlockMask& operator-=(const BlockMask& other) { return *this = *this - other; }
  bool operator==(const BlockMask&) const = default;

  std::array<uint64_t, 4> words{};
};

// Some blocks of one extent of a shard.
struct BlockSet {
  static constexpr BlockSet make_single(BlockIndex block) {
    return {block / blocks_per_extent, BlockMask::make_single(block % blocks_per_extent)};
  }

  constexpr BlockIndex get_block(uint32_t offset) const {
    return extent * blocks_per_extent + offset;
  }

  ExtentIndex extent = 0;
  BlockMask mask;
};

struct ExtentAddress {
  ShardId shard{};
  ExtentIndex extent = 0;
  bool operator==(const ExtentAddress&) const = default;
};

// The contents of a BlockSet. Blocks outside `mapped` are zeros; `data` holds those in `mapped`,
// ascending and packed.
struct BlockData {
  BlockMask mapped;
  ByteView data;
};

}  // namespace fencevol
