// The log segments that a group has closed most recently.
//
// Under skewed overwrites most of their blocks soon die. Compaction copies the others from the
// cache and the log reuses the segment, so the disk absorbs most writes in a small area. A segment
// in which most blocks survive becomes old where it is, and costs no copy.
#pragma once

#include <deque>
#include <optional>

#include "target/store/segment_table.h"

namespace fencevol {

class YoungGeneration {
 public:
  // `cache_size` is the group's part of the cache, in bytes.
  YoungGeneration(const StoreLayout& layout, const SegmentTable& segments, uint64_t cache_size);

  // `segment` has just been closed.
  void add_segment(SegmentIndex segment);
  // In segments.
  uint32_t get_size_limit() const;
  uint32_t count_expired_segments() const;
  // Removes the oldest segment beyond the limit. Skips those that have been freed.
  std::optional<ClosedSegment> take_expired_segment();
  bool is_worth_evacuating(SegmentIndex segment, bool is_space_short) const;

 private:
  const uint32_t segment_block_count_;
  const uint64_t usable_block_count_;
  const uint64_t cache_block_count_;
  const SegmentTable& segments_;
  std::deque<ClosedSegment> members_;
};

}  // namespace fencevol
