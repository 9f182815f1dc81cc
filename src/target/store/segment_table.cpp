#include "target/store/segment_table.h"

namespace fencevol {

std::vector<Location> SegmentTable::stop_watching() {
  watched_segment_.reset();
  return std::exchange(watched_removals_, {});
}

void SegmentTable::unpin_segment(SegmentIndex segment) {
  --segments_[segment].pin_count;
  note_if_reclaimable(segment);
}

// The failures remain, because a segment whose dead runs are filled keeps its damaged blocks.
void SegmentTable::open_segment(SegmentIndex segment, SegmentGeneration generation) {
  segments_[segment].state = SegmentState::open;
  segments_[segment].generation = generation;
}

void SegmentTable::close_segment(SegmentIndex segment, uint64_t clock) {
  segments_[segment].state = SegmentState::closed;
  segments_[segment].close_clock = clock;
  note_if_reclaimable(segment);
}

uint32_t SegmentTable::count_reclaimable_segments() {
  absl::erase_if(reclaimable_segments_,
                 [this](SegmentIndex segment) { return !is_reclaimable(segment); });
  return reclaimable_segments_.size();
}

std::vector<SegmentIndex> SegmentTable::begin_release() {
  releasing_count_ += count_reclaimable_segments();
  std::vector<SegmentIndex> released(reclaimable_segments_.begin(), reclaimable_segments_.end());
  reclaimable_segments_.clear();
  for (const SegmentIndex segment : released) {
    segments_[segment].state = SegmentState::releasing;
  }
  return released;
}

void SegmentTable::finish_release(SegmentIndex segment) {
  --releasing_count_;
  segments_[segment] = {};
  cache_.drop_segment(segment);
}

bool SegmentTable::is_reclaimable(SegmentIndex segment) const {
  return reference_counts_[segment] == 0 && get_state(segment) == SegmentState::closed &&
         segments_[segment].pin_count == 0;
}

void SegmentTable::note_if_reclaimable(SegmentIndex segment) {
  if (is_reclaimable(segment)) {
    reclaimable_segments_.insert(segment);
  }
}

}  // namespace fencevol
