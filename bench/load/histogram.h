#pragma once

#include <vector>

#include "base/time.h"

namespace fencevol::bench {

inline double to_seconds(Duration duration) {
  return static_cast<double>(duration.count()) / 1e9;
}

// A log-linear histogram of durations. A percentile is rounded up by less than 0.8%; the count,
// the mean and the maximum are exact.
class Histogram {
 public:
  void record_value(Duration value);
  void merge_from(const Histogram& other);

  uint64_t get_count() const { return count_; }
  Duration get_max() const { return max_; }
  Duration compute_mean() const;
  // `percent` is in (0, 100]. Returns zero if the histogram is empty.
  Duration compute_percentile(double percent) const;

 private:
  std::vector<uint64_t> buckets_;
  uint64_t count_ = 0;
  double sum_nanoseconds_ = 0;
  Duration max_{};
};

}  // namespace fencevol::bench
