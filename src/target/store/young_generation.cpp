#include "target/store/young_generation.h"

#include "base/tune.h"

namespace fencevol {

YoungGeneration::YoungGeneration(const StoreLayout& layout, const SegmentTable& segments,
                                 uint64_t cache_size)
    : segment_block_count_(layout.segment_block_count),
      usable_block_count_((layout.get_capacity_block_count() + layout.get_spare_block_count()) /
                          layout.group_count),
      cache_block_count_(cache_size / block_size),
      segments_(segments) {}

void YoungGeneration::add_segment(SegmentIndex segment) {
  members_.push_back(segments_.identify_segment(segment));
}

// The old generation needs the rest of the unused space, to collect garbage in its segments.
uint32_t YoungGeneration::get_size_limit() const {
  const uint64_t unused_count =
      usable_block_count_ - std::min(usable_block_count_, segments_.get_total_reference_count());
  return std::min(uint64_t(unused_count * TUNE(YOUNG, 0.5)), cache_block_count_) /
         segment_block_count_;
}

uint32_t YoungGeneration::count_expired_segments() const {
  return members_.size() - std::min<size_t>(members_.size(), get_size_limit());
}

std::optional<ClosedSegment> YoungGeneration::take_expired_segment() {
  while (count_expired_segments() > 0) {
    const ClosedSegment oldest = members_.front();
    members_.pop_front();
    if (segments_.is_current(oldest)) {
      return oldest;
    }
  }
  return std::nullopt;
}

// At this limit the copies cost as much as compaction does in a store that is half full.
bool YoungGeneration::is_worth_evacuating(SegmentIndex segment, bool is_space_short) const {
  const bool is_compaction_behind = count_expired_segments() >= get_size_limit();
  return !is_compaction_behind &&
         segments_.get_reference_count(segment) <=
             segment_block_count_ * (is_space_short ? TUNE(EVACS, 0.6) : TUNE(EVAC, 0.4));
}

}  // namespace fencevol
