// The maximum of the recent samples of a quantity that is not negative.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace fencevol {

// A sample counts for at least `period`, and for at most twice as long.
template <class Value>
class BasicRecentMaximum {
 public:
  explicit BasicRecentMaximum(Duration period) : period_(period) {}

  void record_sample(Value sample, TimePoint now) {
    if (now >= period_end_) {
      previous_ = now < period_end_ + period_ ? current_ : Value{};
      current_ = {};
      period_end_ = now - now.time_since_epoch() % period_ + period_;
    }
    current_ = std::max(current_, sample);
  }

  // As of the last sample.
  Value get_maximum() const { return std::max(previous_, current_); }

 private:
  Duration period_;
  TimePoint period_end_;
  Value previous_{};
  Value current_{};
};

using RecentMaximum = BasicRecentMaximum<Duration>;

}  // namespace fencevol
