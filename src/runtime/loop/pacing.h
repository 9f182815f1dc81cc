// The measurements by which background and bulk work yields to foreground requests.
#pragma once

#include <algorithm>

#include "runtime/loop/task.h"

namespace fencevol {

// Tells whether the foreground has been active within the last `idle_time`.
class IdleDetector {
 public:
  explicit IdleDetector(Duration idle_time) : idle_time_(idle_time) {}

  void record_activity(TimePoint now) { busy_end_time_ = now + idle_time_; }
  bool is_idle(TimePoint now) const { return now >= busy_end_time_; }

 private:
  Duration idle_time_;
  TimePoint busy_end_time_ = TimePoint::min();
};

// A leaky bucket. Its rate is exceeded once blocks have arrived faster than one per
// `time_per_block` by more than `burst_time`, and for at most `burst_time` after that has ended.
class RateDetector {
 public:
  RateDetector(Duration time_per_block, Duration burst_time)
      : time_per_block_(time_per_block), burst_time_(burst_time) {}

  void record_blocks(uint64_t block_count, TimePoint now) {
    const Duration added_time = time_per_block_ * static_cast<int64_t>(block_count);
    drain_time_ = std::min(std::max(drain_time_, now) + added_time, now + 2 * burst_time_);
  }
  bool is_rate_exceeded(TimePoint now) const { return drain_time_ - now > burst_time_; }

 private:
  Duration time_per_block_;
  Duration burst_time_;
  TimePoint drain_time_;
};

// Sleeps for `factor` times `io_time`, at most `max_pause`. The caller then uses the disk for
// 1 / (1 + `factor`) of the time, and so yields more when the disk is slow.
inline Task<> sleep_after_io(EventLoop& loop, Duration io_time, double factor,
                             Duration max_pause = Duration::max()) {
  const auto pause = std::min(std::chrono::duration_cast<Duration>(io_time * factor), max_pause);
  if (pause > 0ns) {
    co_await sleep_for(loop, pause);
  }
}

}  // namespace fencevol
