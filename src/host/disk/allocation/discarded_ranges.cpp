#include "host/disk/allocation/discarded_ranges.h"

#include "protocol/geometry.h"

namespace fencevol {
namespace {

constexpr size_t max_range_count = 4096;

}  // namespace

void DiscardedRanges::add_range(uint64_t begin, uint64_t end, uint64_t lock_generation) {
  if (lock_generation == 0) {
    return;
  }
  remove_range(begin, end);
  if (const auto previous = ranges_.find(begin);
      begin % extent_size != 0 && previous != ranges_.end() &&
      previous->second.lock_generation == lock_generation) {
    begin = previous->second.begin;
    ranges_.erase(previous);
  }
  if (const auto next = ranges_.upper_bound(end); end % extent_size != 0 && next != ranges_.end() &&
                                                  next->second.begin == end &&
                                                  next->second.lock_generation == lock_generation) {
    end = next->first;
    ranges_.erase(next);
  }
  insert_range(begin, end, lock_generation);
}

void DiscardedRanges::remove_range(uint64_t begin, uint64_t end) {
  for (auto next = ranges_.upper_bound(begin); next != ranges_.end() && next->second.begin < end;
       next = ranges_.upper_bound(begin)) {
    const auto [old_end, old] = *next;
    ranges_.erase(next);
    insert_range(old.begin, begin, old.lock_generation);
    insert_range(end, old_end, old.lock_generation);
  }
}

bool DiscardedRanges::contains_extent(uint64_t disk_extent, uint64_t lock_generation) const {
  const auto range = ranges_.find((disk_extent + 1) * extent_size);
  return range != ranges_.end() && range->second.begin == disk_extent * extent_size &&
         range->second.lock_generation == lock_generation;
}

// At the limit it forgets the following range, which an ascending series of discards does not need.
void DiscardedRanges::insert_range(uint64_t begin, uint64_t end, uint64_t lock_generation) {
  if (begin >= end) {
    return;
  }
  const auto next = std::next(ranges_.emplace(end, Range{begin, lock_generation}).first);
  if (ranges_.size() > max_range_count) {
    ranges_.erase(next == ranges_.end() ? ranges_.begin() : next);
  }
}

}  // namespace fencevol
