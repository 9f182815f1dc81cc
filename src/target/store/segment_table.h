// One group's view of the segments that hold its log and its blocks.
#pragma once

#include <vector>

#include "target/store/log_cache.h"
#include "target/store/store_layout.h"

namespace fencevol {

enum class SegmentState : uint8_t {
  unowned,    // Free, or owned by a checkpoint stream or by another group.
  open,       // Still being written.
  closed,     // Gains no references, except to blocks that are already referenced.
  releasing,  // Unreferenced; free once the checkpoint in progress is durable.
};

class SegmentTable {
 public:
  SegmentTable(const StoreLayout& layout, LogCache& cache)
      : layout_(layout),
        cache_(cache),
        reference_counts_(layout.segment_count),
        states_(layout.segment_count, SegmentState::unowned),
        close_clocks_(layout.segment_count) {}

  // I17: the index, tail records and reads in flight each hold a reference to their blocks.
  void add_reference(Location location) { ++reference_counts_[layout_.get_segment(location)]; }
  void remove_reference(Location location) { --reference_counts_[layout_.get_segment(location)]; }
  // The index no longer refers to the block.
  void remove_index_reference(Location location) {
    remove_reference(location);
    cache_.drop_block(location);
  }
  uint32_t get_reference_count(SegmentIndex segment) const { return reference_counts_[segment]; }

  SegmentState get_state(SegmentIndex segment) const { return states_[segment]; }
  void set_state(SegmentIndex segment, SegmentState state) {
    states_[segment] = state;
    if (state == SegmentState::unowned) {
      cache_.drop_segment(segment);
    }
  }

  // `clock` is SegmentPool::get_clock().
  void close_segment(SegmentIndex segment, uint64_t clock) {
    states_[segment] = SegmentState::closed;
    close_clocks_[segment] = clock;
  }
  uint64_t get_close_clock(SegmentIndex segment) const { return close_clocks_[segment]; }

  bool is_reclaimable(SegmentIndex segment) const {
    return states_[segment] == SegmentState::closed && reference_counts_[segment] == 0;
  }

 private:
  const StoreLayout layout_;
  LogCache& cache_;
  std::vector<uint32_t> reference_counts_;
  std::vector<SegmentState> states_;
  std::vector<uint64_t> close_clocks_;
};

}  // namespace fencevol
