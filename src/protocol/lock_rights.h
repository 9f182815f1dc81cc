// A host's rights on the blocks of one extent, and on a region of adjacent extents.
#pragma once

#include <vector>

#include "protocol/geometry.h"
#include "protocol/operations.h"

namespace fencevol {

// Two independent rights per block. The master only adds rights and the host only removes them,
// so a grant and a release that cross commute, and the host's rights are a subset of the master's
// record at all times. An exclusive right includes the right to read.
struct LockRights {
  BlockMask get_readable() const { return shared | exclusive; }
  BlockMask get_blocks(LockMode mode) const {
    return mode == LockMode::exclusive ? exclusive : get_readable();
  }
  // The blocks on which these rights exclude another host's use in `mode`.
  BlockMask get_conflicting(LockMode mode) const {
    return mode == LockMode::exclusive ? get_readable() : exclusive;
  }
  void add_blocks(const BlockMask& blocks, LockMode mode) {
    (mode == LockMode::exclusive ? exclusive : shared) |= blocks;
  }
  bool is_empty() const { return get_readable().is_empty(); }

  LockRights operator|(const LockRights& other) const {
    return {shared | other.shared, exclusive | other.exclusive};
  }
  LockRights operator&(const LockRights& other) const {
    return {shared & other.shared, exclusive & other.exclusive};
  }
  LockRights operator-(const LockRights& other) const {
    return {shared - other.shared, exclusive - other.exclusive};
  }
  bool operator==(const LockRights&) const = default;

  BlockMask shared;
  BlockMask exclusive;
};

inline constexpr LockRights all_rights{BlockMask::make_full(), BlockMask::make_full()};

using RegionIndex = uint64_t;  // Within one shard.

inline constexpr uint32_t extents_per_region = 64;
inline constexpr RegionIndex max_region_count = max_extent_count / extents_per_region;

constexpr RegionIndex get_region(ExtentIndex extent) {
  return extent / extents_per_region;
}

// A host allocates adjacent extents, and nearly always holds all blocks of an extent or none. Such
// a lock takes two bits here, so a reclaim and the master's table are about 1 byte for each lock.
// Bit N of each mask stands for the extent whose index is N modulo extents_per_region.
struct RegionRights {
  LockRights get_rights(ExtentIndex extent) const;
  void set_rights(ExtentIndex extent, const LockRights& rights);

  uint64_t get_held_extents() const { return shared_extents | exclusive_extents | partial_extents; }
  bool holds_extent(ExtentIndex extent) const {
    return (get_held_extents() >> extent % extents_per_region & 1) != 0;
  }
  uint32_t count_extents() const { return std::popcount(get_held_extents()); }
  // Whether two hosts must not hold these rights and `other` at the same time.
  bool conflicts_with(const RegionRights& other) const;
  // For a decoded value. The other methods require it.
  bool is_valid() const;

  uint64_t shared_extents = 0;             // LockRights::shared has every block.
  uint64_t exclusive_extents = 0;          // LockRights::exclusive has every block.
  uint64_t partial_extents = 0;            // Disjoint from both: a mask is neither empty nor full.
  std::vector<LockRights> partial_rights;  // Of `partial_extents`, ascending.
};

}  // namespace fencevol
