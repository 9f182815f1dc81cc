// The parts of extents that this host has discarded, and that no host has written or reserved
// since. They tell when several small discards have covered an extent.
#pragma once

#include <cstdint>
#include <map>

namespace fencevol {

// Ranges are [begin, end), in bytes of one disk. A forgotten range only leaves an extent mapped.
// A range counts only while its extent has the same Volume::get_lock_generation().
class DiscardedRanges {
 public:
  // Takes a range within one extent.
  void add_range(uint64_t begin, uint64_t end, uint64_t lock_generation);
  void remove_range(uint64_t begin, uint64_t end);
  bool contains_extent(uint64_t disk_extent, uint64_t lock_generation) const;

 private:
  struct Range {
    uint64_t begin = 0;
    uint64_t lock_generation = 0;
  };

  void insert_range(uint64_t begin, uint64_t end, uint64_t lock_generation);

  // By end. Each lies within one extent, where it touches no other of its generation.
  std::map<uint64_t, Range> ranges_;
};

}  // namespace fencevol
