// I27: how much store space a merge or a move may take, so that no client's write fails for it.
#pragma once

#include "host/disk/metadata_store.h"
#include "runtime/loop/task_limiter.h"

namespace fencevol {

// A task writes at most this fraction of the background space before it measures again, which
// leaves room for the clients, and for the tasks of other hosts.
inline constexpr uint64_t background_space_divisor = 8;

// Returns the free bytes of a store without the reserve for clients.
constexpr uint64_t compute_background_space(uint64_t capacity_bytes, uint64_t live_bytes) {
  return subtract_saturating(capacity_bytes - std::min(capacity_bytes / 50, gibibyte), live_bytes);
}

// The same for the smaller store of the pair, from its committed data blocks. It takes no lock, and
// costs one request for each group that has ever been allocated from.
Task<Result<uint64_t>> measure_background_space(MetadataStore& store);

// Divides the background space among the concurrent merges of one host in one pair.
class MergeSpace {
 public:
  struct Grant {
    size_t extent_count = 0;       // May be copied before any of them is freed.
    uint64_t max_added_bytes = 0;  // By the copy of one extent.
  };

  explicit MergeSpace(MetadataStore& store) : store_(store) {}

  // Grants 1 to `extent_count` extents. A scarce space is measured after `start_time`. The caller
  // holds no pin or journal space, and calls release_extents() unless the epoch ends.
  Task<Result<Grant>> acquire_extents(size_t extent_count, TimePoint start_time);
  void release_extents(const Grant& grant);

 private:
  Task<Status> update_measurement(TimePoint start_time);

  MetadataStore& store_;
  TaskLimiter measurement_limiter_{1};
  uint64_t measured_bytes_ = 0;
  TimePoint measurement_time_ = TimePoint::min();  // Of its start.
  TimePoint expiry_time_ = TimePoint::min();
  size_t granted_count_ = 0;
  Condition extents_released_;
};

}  // namespace fencevol
