// The parts of extents that this host has discarded, and not written or reserved since. They tell
// when several small discards have covered an extent.
#pragma once

#include <cstdint>
#include <map>

namespace fencevol {

// Ranges are [begin, end), in bytes of one disk. A forgotten range only leaves an extent mapped.
class DiscardedRanges {
 public:
  void add_range(uint64_t begin, uint64_t end);
  void remove_range(uint64_t begin, uint64_t end);
  bool contains_extent(uint64_t disk_extent) const;

 private:
  void insert_range(uint64_t begin, uint64_t end);

  std::map<uint64_t, uint64_t> begins_;  // By end. No two ranges overlap or touch.
};

}  // namespace fencevol
