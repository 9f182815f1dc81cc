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
  struct Expiry {
    ClosedSegment segment;
    bool is_worth_evacuating = false;
  };

  // `cache_size` is the group's part of the cache, in bytes.
  YoungGeneration(const StoreLayout& layout, const SegmentTable& segments, uint64_t cache_size);

  // `segment` has just been closed, after `block_count` data blocks were written to it.
  void add_segment(SegmentIndex segment, uint32_t block_count);
  // In segments.
  uint32_t get_size_limit() const;
  uint32_t count_expired_segments() const;
  // Removes the oldest segment beyond the limit. Skips those that have been freed. `old_live_count`
  // is that of the best old segment while space is short, and otherwise 0.
  std::optional<Expiry> take_expired_segment(uint32_t old_live_count);

 private:
  struct Member {
    ClosedSegment segment;
    uint32_t written_count = 0;
    uint32_t half_age_live_count = 0;
  };

  bool is_worth_evacuating(const Member& member, uint32_t old_live_count) const;

  const uint32_t segment_block_count_;
  const uint64_t usable_block_count_;
  const uint64_t cache_block_count_;
  const SegmentTable& segments_;
  std::deque<Member> members_;
  size_t unsampled_count_ = 0;  // The newest members, which have not reached half of the age limit.
};

}  // namespace fencevol
