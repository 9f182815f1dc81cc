// Counts the recalls and direct operations of a shard. It counts by range only while an operator
// takes a sample, so at other times an event costs one increment and one branch.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "protocol/lock_report.h"

namespace fencevol {

// Returns the blocks from the first to the last of `blocks`, which is not empty.
ReportedRange get_covering_range(const BlockSet& blocks);

class ActivitySampler {
 public:
  void record_recall(const BlockSet& blocks) { record_event(blocks, &LockActivity::recall_count); }
  void record_direct_operation(const BlockSet& blocks) {
    record_event(blocks, &LockActivity::direct_operation_count);
  }

  // Samples that overlap in time share the start of the first.
  void start_sample(TimePoint now);
  // Sets the report's activity and its hot ranges, hottest first, without their mode and holders.
  void finish_sample(TimePoint now, ShardLockReport& report);

 private:
  using Counter = uint64_t LockActivity::*;
  using RangeKey = std::pair<BlockIndex, uint32_t>;

  void record_event(const BlockSet& blocks, Counter counter) {
    ++(total_.*counter);
    if (open_sample_count_ != 0) {
      record_range_event(blocks, counter);
    }
  }
  void record_range_event(const BlockSet& blocks, Counter counter);

  LockActivity total_;
  size_t open_sample_count_ = 0;
  TimePoint start_time_;
  LockActivity sampled_;
  boost::unordered_flat_map<RangeKey, LockActivity> ranges_;
};

}  // namespace fencevol
