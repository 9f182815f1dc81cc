#include "host/disk/discarded_ranges.h"

#include <algorithm>

#include "protocol/geometry.h"

namespace fencevol {
namespace {

constexpr size_t max_range_count = 4096;

}  // namespace

void DiscardedRanges::add_range(uint64_t begin, uint64_t end) {
  for (auto next = begins_.lower_bound(begin); next != begins_.end() && next->second <= end;
       next = begins_.erase(next)) {
    begin = std::min(begin, next->second);
    end = std::max(end, next->first);
  }
  insert_range(begin, end);
}

void DiscardedRanges::remove_range(uint64_t begin, uint64_t end) {
  for (auto next = begins_.upper_bound(begin); next != begins_.end() && next->second < end;
       next = begins_.upper_bound(begin)) {
    const auto [old_end, old_begin] = *next;
    begins_.erase(next);
    insert_range(old_begin, begin);
    insert_range(end, old_end);
  }
}

bool DiscardedRanges::contains_extent(uint64_t disk_extent) const {
  const auto range = begins_.lower_bound((disk_extent + 1) * extent_size);
  return range != begins_.end() && range->second <= disk_extent * extent_size;
}

// At the limit it forgets the following range, which an ascending series of discards does not need.
void DiscardedRanges::insert_range(uint64_t begin, uint64_t end) {
  if (begin >= end) {
    return;
  }
  const auto next = std::next(begins_.emplace(end, begin).first);
  if (begins_.size() > max_range_count) {
    begins_.erase(next == begins_.end() ? begins_.begin() : next);
  }
}

}  // namespace fencevol
