// The ranges of a moving disk that are modified during a pass of its copy.
#pragma once

#include <boost/icl/interval_set.hpp>

#include "host/disk/disk_range.h"
#include "runtime/loop/task.h"

namespace fencevol {

class ChangeTracker {
 public:
  ChangeTracker(EventLoop& loop, uint64_t disk_size) : loop_(loop), disk_size_(disk_size) {}

  // Call it after the modification has ended, even in an error.
  void record_change(DiskRange range);
  // Returns ascending ranges of whole blocks, and forgets them.
  std::vector<DiskRange> take_changes();
  uint64_t count_changed_bytes() const { return boost::icl::length(changes_); }

  // Zero removes the limit, also for the modifications that wait.
  void set_rate_limit(double bytes_per_second) { rate_limit_ = bytes_per_second; }
  Task<> wait_for_admission(uint64_t length);

 private:
  EventLoop& loop_;
  const uint64_t disk_size_;
  boost::icl::interval_set<uint64_t> changes_;
  double rate_limit_ = 0;
  TimePoint next_admission_time_;
};

}  // namespace fencevol
