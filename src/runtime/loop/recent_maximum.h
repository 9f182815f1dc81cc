// The maximum of the recent samples of a duration.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace fencevol {

// A sample counts for at least `period`, and for at most twice as long.
class RecentMaximum {
 public:
  explicit RecentMaximum(Duration period) : period_(period) {}

  void record_sample(Duration sample, TimePoint now) {
    if (now >= period_end_) {
      previous_ = now < period_end_ + period_ ? current_ : Duration::zero();
      current_ = {};
      period_end_ = now - now.time_since_epoch() % period_ + period_;
    }
    current_ = std::max(current_, sample);
  }

  // As of the last sample.
  Duration get_maximum() const { return std::max(previous_, current_); }

 private:
  Duration period_;
  TimePoint period_end_;
  Duration previous_{};
  Duration current_{};
};

}  // namespace fencevol
