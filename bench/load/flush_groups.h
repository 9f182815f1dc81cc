#pragma once

#include <deque>
#include <optional>

#include "bench/load/verified_connection.h"

namespace fencevol::bench {

// Divides a client's writes into consecutive groups. The flush of a group is due once all its
// writes are answered.
class FlushGroups {
 public:
  // A `group_size` of zero disables flushes.
  explicit FlushGroups(uint32_t group_size) : group_size_(group_size) {}

  // Sets `flush_group` and `triggers_flush` of `write`.
  void add_write(Operation& write) {
    if (group_size_ == 0) {
      return;
    }
    if (added_count_ == 0) {
      groups_.push_back({.unanswered_count = group_size_});
    }
    write.flush_group = first_group_ + static_cast<uint32_t>(groups_.size()) - 1;
    if (++added_count_ == group_size_) {
      added_count_ = 0;
      write.triggers_flush = true;
      groups_.back().trigger_time = write.scheduled_time;
    }
  }

  // If the flush of the group of `write` is now due, returns when its last write was scheduled.
  std::optional<TimePoint> complete_write(const Operation& write) {
    if (group_size_ == 0) {
      return std::nullopt;
    }
    Group& group = groups_[write.flush_group - first_group_];
    if (--group.unanswered_count > 0) {
      return std::nullopt;
    }
    const TimePoint trigger_time = group.trigger_time;
    for (; !groups_.empty() && groups_.front().unanswered_count == 0; ++first_group_) {
      groups_.pop_front();
    }
    return trigger_time;
  }

 private:
  struct Group {
    uint32_t unanswered_count = 0;
    TimePoint trigger_time;
  };

  uint32_t group_size_;
  uint32_t added_count_ = 0;  // To the newest group.
  uint32_t first_group_ = 0;
  std::deque<Group> groups_;
};

}  // namespace fencevol::bench
