// The newest latency samples of a disk or a link, summarized without their outliers.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <vector>

#include "base/time.h"

namespace fencevol {

// The default values stand for too few samples, and make nothing look slow or fast.
struct LatencyRange {
  Duration low{};                   // Three quarters of a full history are at least this.
  Duration high = Duration::max();  // Seven eighths of the samples are at most this.
};

class LatencyHistory {
 public:
  void record_sample(Duration latency, TimePoint now) {
    if (samples_.size() == max_sample_count) {
      samples_.pop_front();
    }
    samples_.push_back({latency, now});
  }

  void clear_samples() { samples_.clear(); }

  // Returns the latency that three samples have reached, so one pause does not raise it. Zero with
  // fewer samples.
  Duration compute_sustained_latency(TimePoint now) const {
    const std::vector<Duration> latencies = sort_recent_latencies(now);
    return latencies.size() >= sustained_sample_count ? latencies[sustained_sample_count - 1]
                                                      : Duration{};
  }

  LatencyRange compute_range(TimePoint now) const {
    const std::vector<Duration> latencies = sort_recent_latencies(now);
    if (latencies.empty()) {
      return {};
    }
    return {latencies.size() >= low_sample_count ? latencies[low_sample_count - 1] : Duration{},
            latencies[latencies.size() / 8]};
  }

 private:
  static constexpr size_t max_sample_count = 16;
  static constexpr size_t low_sample_count = max_sample_count * 3 / 4;
  static constexpr size_t sustained_sample_count = 3;
  static constexpr Duration max_sample_age = 10s;

  struct Sample {
    Duration latency;
    TimePoint time;
  };

  // The longest is first.
  std::vector<Duration> sort_recent_latencies(TimePoint now) const {
    std::vector<Duration> latencies;
    latencies.reserve(samples_.size());
    for (const Sample& sample : samples_) {
      if (now - sample.time < max_sample_age) {
        latencies.push_back(sample.latency);
      }
    }
    std::ranges::sort(latencies, std::greater());
    return latencies;
  }

  std::deque<Sample> samples_;
};

}  // namespace fencevol
