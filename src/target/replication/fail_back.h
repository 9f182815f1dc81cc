// When a primary returns a shard to its preferred target.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/backoff.h"
#include "base/time.h"

namespace fencevol {

// Spaces the fail-backs of one target, so that hosts reclaim one shard at a time. Thread-safe.
class FailBackGate {
 public:
  static constexpr Duration spacing = 500ms;

  bool try_enter(TimePoint now) {
    TimePoint next_time = next_time_.load();
    return now >= next_time && next_time_.compare_exchange_strong(next_time, now + spacing);
  }

 private:
  std::atomic<TimePoint> next_time_{};
};

// One shard's backoff. Every attempt doubles the time for which the preferred target must have been
// stable, so a flapping target or a refusal by the monitors costs the hosts few pauses.
class FailBackSchedule {
 public:
  static constexpr Backoff backoff{1s, 16s};
  static constexpr Duration reset_interval = 60s;

  explicit FailBackSchedule(FailBackGate& gate) : gate_(gate) {}

  // For when the preferred target has changed.
  void reset_backoff() {
    last_attempt_ = {};
    attempt_count_ = 0;
  }

  bool is_due(TimePoint now, TimePoint stable_since) const {
    return now - std::max(stable_since, last_attempt_) >=
           backoff.get_limit(count_recent_attempts(now));
  }

  // Returns true, and counts an attempt, if the one that is due may start now.
  bool try_start(TimePoint now) {
    if (!gate_.try_enter(now)) {
      return false;
    }
    attempt_count_ = count_recent_attempts(now) + 1;
    last_attempt_ = now;
    return true;
  }

 private:
  uint64_t count_recent_attempts(TimePoint now) const {
    return now - last_attempt_ < reset_interval ? attempt_count_ : 0;
  }

  FailBackGate& gate_;
  TimePoint last_attempt_;
  uint64_t attempt_count_ = 0;
};

}  // namespace fencevol
