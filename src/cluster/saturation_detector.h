// Tells a link that the node's own traffic fills from one that is faulty. Both delay messages, but
// a fault lowers the link's rate, and a queue forms only at its highest rate.
#pragma once

#include <deque>

#include "runtime/loop/event_loop.h"

namespace fencevol {

// Of target_timeout: 25 ms by default, which is half of the round trip of a slow link.
constexpr int fast_round_trip_divisor = 28;

class SaturationDetector {
 public:
  // A link that delays less than `min_rate` bytes per second is faulty, whatever its peak. The peak
  // halves in each `peak_half_life`.
  explicit SaturationDetector(Duration window, double min_rate = 2e6,
                              Duration peak_half_life = Duration::max())
      : window_(window), min_rate_(min_rate), peak_half_life_(peak_half_life) {}

  // `totals` never decrease.
  void record_sample(NetworkTraffic totals, TimePoint now);
  // Whether, in the last `window`, a direction has carried nearly its peak rate.
  bool is_saturated() const { return is_saturated_; }
  // Notes that the link carries, without a queue, the rates of the `window` that ended `age` ago.
  // Requires a sample.
  void record_unqueued_rates(Duration age = {});
  // Whether a direction has since become faster, so that the traffic can be the cause of a queue.
  bool exceeds_unqueued_rates() const;

 private:
  struct Sample {
    NetworkTraffic totals;
    TimePoint time;
  };

  // In bytes per second, over at least the `duration` that ended `age` before the last sample.
  double compute_rate(uint64_t NetworkTraffic::*direction, Duration duration,
                      Duration age = {}) const;
  // Returns the newest sample that is at least `age` older than the last one, or else the oldest.
  const Sample& find_sample(Duration age) const;
  bool update_direction(uint64_t NetworkTraffic::*direction, double& peak_rate) const;

  const Duration window_;
  const double min_rate_;
  const Duration peak_half_life_;
  std::deque<Sample> samples_;
  double peak_receive_rate_ = 0;
  double peak_send_rate_ = 0;
  double unqueued_receive_rate_ = 0;
  double unqueued_send_rate_ = 0;
  bool is_saturated_ = false;
};

}  // namespace fencevol
