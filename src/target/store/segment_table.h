// One group's view of the segments that hold its log and its blocks.
#pragma once

#include <absl/container/btree_set.h>

#include <optional>
#include <vector>

#include "base/time.h"
#include "target/store/log/log_cache.h"
#include "target/store/store_layout.h"

namespace fencevol {

enum class SegmentState : uint8_t {
  unowned,    // Free, or owned by a checkpoint stream or by another group.
  open,       // Still being written.
  closed,     // Gains no references, except to blocks that are already referenced.
  releasing,  // Unreferenced; free once the checkpoint in progress is durable.
};

// Identifies one use of a segment.
struct ClosedSegment {
  SegmentIndex index = 0;
  uint64_t close_clock = 0;
};

// Compaction has left blocks in a segment, because it could not read or verify them.
struct EvacuationFailures {
  uint32_t count = 0;
  TimePoint retry_time;  // The segment is no victim until then.
};

class SegmentTable {
 public:
  SegmentTable(const StoreLayout& layout, LogCache& cache)
      : layout_(layout),
        cache_(cache),
        reference_counts_(layout.segment_count),
        segments_(layout.segment_count) {}

  // I17: the index and the tail records hold a reference to each of their blocks.
  void add_reference(Location location) {
    ++reference_counts_[layout_.get_segment(location)];
    ++total_reference_count_;
  }
  void remove_reference(Location location) {
    --total_reference_count_;
    const SegmentIndex segment = layout_.get_segment(location);
    if (segment == watched_segment_) {
      watched_removals_.push_back(location);
    }
    if (--reference_counts_[segment] == 0) {
      note_if_reclaimable(segment);
    }
  }
  // The index no longer refers to the block.
  void remove_index_reference(Location location) {
    remove_reference(location);
    cache_.drop_block(location);
  }
  void prefetch_cache_entry(Location location) const { cache_.prefetch_entry(location); }
  void move_reference(Location source, Location destination) {
    add_reference(destination);
    remove_reference(source);
    cache_.move_block(source, destination);
  }
  uint32_t get_reference_count(SegmentIndex segment) const { return reference_counts_[segment]; }
  uint64_t get_total_reference_count() const { return total_reference_count_; }

  // stop_watching() returns the locations in `segment` that have lost a reference in between.
  void start_watching(SegmentIndex segment) { watched_segment_ = segment; }
  std::vector<Location> stop_watching();

  // I17: a segment is not freed while I/O on it is in flight.
  void pin_segment(SegmentIndex segment) { ++segments_[segment].pin_count; }
  void unpin_segment(SegmentIndex segment);
  uint32_t get_pin_count(SegmentIndex segment) const { return segments_[segment].pin_count; }

  SegmentState get_state(SegmentIndex segment) const { return segments_[segment].state; }
  SegmentGeneration get_generation(SegmentIndex segment) const {
    return segments_[segment].generation;
  }
  ClosedSegment identify_segment(SegmentIndex segment) const {
    return {segment, segments_[segment].close_clock};
  }
  // Returns false once a checkpoint has begun to free `segment`.
  bool is_current(ClosedSegment segment) const {
    return get_state(segment.index) == SegmentState::closed &&
           segments_[segment.index].close_clock == segment.close_clock;
  }

  void open_segment(SegmentIndex segment, SegmentGeneration generation);
  // `clock` is SegmentPool::get_clock().
  void close_segment(SegmentIndex segment, uint64_t clock);
  void promote_segment(SegmentIndex segment) {
    segments_[segment].generation = SegmentGeneration::old;
  }

  const EvacuationFailures& get_failures(SegmentIndex segment) const {
    return segments_[segment].failures;
  }
  void record_failure(SegmentIndex segment, TimePoint retry_time) {
    segments_[segment].failures = {get_failures(segment).count + 1, retry_time};
  }

  // The closed segments without a reference or a pin.
  uint32_t count_reclaimable_segments();
  // Returns those, which are releasing from now on.
  std::vector<SegmentIndex> begin_release();
  void finish_release(SegmentIndex segment);
  uint32_t get_releasing_count() const { return releasing_count_; }

 private:
  struct Segment {
    uint64_t close_clock = 0;
    EvacuationFailures failures;
    uint32_t pin_count = 0;
    SegmentState state = SegmentState::unowned;
    SegmentGeneration generation = SegmentGeneration::old;
  };

  bool is_reclaimable(SegmentIndex segment) const;
  void note_if_reclaimable(SegmentIndex segment);

  const StoreLayout layout_;
  LogCache& cache_;
  std::vector<uint32_t> reference_counts_;
  uint64_t total_reference_count_ = 0;
  std::vector<Segment> segments_;
  // A superset, because recovery and a publication can restore references.
  absl::btree_set<SegmentIndex> reclaimable_segments_;
  uint32_t releasing_count_ = 0;
  std::optional<SegmentIndex> watched_segment_;
  std::vector<Location> watched_removals_;
};

}  // namespace fencevol
