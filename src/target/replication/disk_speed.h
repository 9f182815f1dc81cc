// Tells a lastingly slow disk from a backlog, without its peer's figures. It excludes nobody: slow
// writes are named in `status`, and slow reads move the primary role.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"

namespace fencevol {

struct DiskSpeed {
  // Both are false while the disk is in between.
  bool is_fast = true;   // No write has been nearly slow for the observation time.
  bool is_slow = false;  // The writes have been slow for that time, and this is still so.
  // It was slow, and has not been fast for twice that time since.
  bool was_slow = false;
};

class DiskSpeedTracker {
 public:
  explicit DiskSpeedTracker(Duration target_timeout) : timeout_(target_timeout) {}

  Duration get_slow_write_duration() const { return timeout_ / 4; }
  const DiskSpeed& get_speed() const { return speed_; }
  // The early sign of DiskSpeed::is_slow, for `status`.
  bool has_slow_writes() const { return has_slow_writes_; }

  // Call at each tick, with the count and the total duration of the log's writes. Returns the
  // mean duration of those since the last call.
  std::optional<Duration> record_sample(uint64_t write_count, Duration write_time, TimePoint now) {
    const auto count = static_cast<int64_t>(write_count - std::exchange(write_count_, write_count));
    const Duration duration = write_time - std::exchange(write_time_, write_time);
    if (count != 0) {
      // The first count is the log's sequence number, which is too large for a product.
      const Duration mean_duration = duration / count;
      const Duration threshold = get_slow_write_duration();
      // A few fast requests between slow ones only use up the excess of those.
      const Duration excess_time =
          excess_time_ + std::min(count, max_sample_count) * (mean_duration - threshold);
      const bool is_slow = excess_time >= Duration{};
      excess_time_ = std::clamp(excess_time, Duration{}, timeout_);
      // One write can span a long pause of the process.
      const Duration counted_duration = std::min(duration, timeout_);
      if (slow_time_ == Duration{}) {
        slow_since_ = now - counted_duration;
      }
      // The durations of concurrent requests overlap.
      slow_time_ =
          is_slow ? std::min(slow_time_ + counted_duration, now - slow_since_) : Duration{};
      if (2 * mean_duration >= threshold) {
        fast_since_ = now;
      }
    }
    const Duration observation_time = observation_timeout_count * timeout_;
    const Duration fast_time = fast_since_ ? now - *fast_since_ : Duration::max();
    has_slow_writes_ = slow_time_ >= warning_timeout_count * timeout_ &&
                       fast_time < warning_timeout_count * timeout_;
    speed_.is_fast = fast_time >= observation_time;
    speed_.is_slow = has_slow_writes_ && slow_time_ >= observation_time;
    speed_.was_slow = speed_.is_slow || (speed_.was_slow && fast_time < 2 * observation_time);
    if (speed_.is_fast) {
      slow_time_ = {};
    }
    return count != 0 ? std::optional(duration / count) : std::nullopt;
  }

 private:
  static constexpr int warning_timeout_count = 3;
  static constexpr int observation_timeout_count = 20;
  static constexpr int64_t max_sample_count = 10'000;

  Duration timeout_;
  uint64_t write_count_ = 0;
  Duration write_time_{};
  Duration excess_time_{};  // Of the recent requests over the threshold, at most the timeout.
  Duration slow_time_{};    // Of the requests since that excess was last used up.
  TimePoint slow_since_;
  std::optional<TimePoint> fast_since_;
  bool has_slow_writes_ = false;
  DiskSpeed speed_;
};

}  // namespace fencevol
