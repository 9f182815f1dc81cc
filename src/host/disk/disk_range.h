// Lists of byte ranges of a disk.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace fencevol {

struct DiskRange {
  bool operator==(const DiskRange&) const = default;

  uint64_t offset = 0;
  uint64_t length = 0;
};

// Extends the last of `ranges` if `range` starts at its end.
inline void append_range(std::vector<DiskRange>& ranges, DiskRange range) {
  if (!ranges.empty() && ranges.back().offset + ranges.back().length == range.offset) {
    ranges.back().length += range.length;
  } else {
    ranges.push_back(range);
  }
}

// Sorts `ranges`, which do not overlap, and joins adjacent ones.
inline std::vector<DiskRange> merge_ranges(std::vector<DiskRange> ranges) {
  std::ranges::sort(ranges, {}, &DiskRange::offset);
  std::vector<DiskRange> merged;
  for (const DiskRange range : ranges) {
    append_range(merged, range);
  }
  return merged;
}

}  // namespace fencevol
