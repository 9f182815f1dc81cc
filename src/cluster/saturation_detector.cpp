#include "cluster/saturation_detector.h"

#include <algorithm>
#include <cmath>

namespace fencevol {
namespace {

// Socket buffers accept a burst faster than the link sends it, so the peak has a longer window.
constexpr int windows_per_peak = 4;
// Retransmissions take a part of a saturated link.
constexpr double saturated_fraction = 2.0 / 3;
// A steady load varies by less than this factor.
constexpr double min_rate_increase = 1.15;

}  // namespace

void SaturationDetector::record_sample(NetworkTraffic totals, TimePoint now) {
  if (!samples_.empty()) {
    const std::chrono::duration<double> age = now - samples_.back().time;
    const double decay = std::exp2(-age / peak_half_life_);
    peak_receive_rate_ *= decay;
    peak_send_rate_ *= decay;
  }
  samples_.push_back({totals, now});
  while (samples_.size() > 2 && now - samples_[1].time >= windows_per_peak * window_) {
    samples_.pop_front();
  }
  const bool is_input_saturated =
      update_direction(&NetworkTraffic::received_bytes, peak_receive_rate_);
  is_saturated_ =
      update_direction(&NetworkTraffic::sent_bytes, peak_send_rate_) || is_input_saturated;
}

void SaturationDetector::record_unqueued_rates(Duration age) {
  unqueued_receive_rate_ = compute_rate(&NetworkTraffic::received_bytes, window_, age);
  unqueued_send_rate_ = compute_rate(&NetworkTraffic::sent_bytes, window_, age);
}

bool SaturationDetector::exceeds_unqueued_rates() const {
  return compute_rate(&NetworkTraffic::received_bytes, window_) >=
             min_rate_increase * unqueued_receive_rate_ ||
         compute_rate(&NetworkTraffic::sent_bytes, window_) >=
             min_rate_increase * unqueued_send_rate_;
}

bool SaturationDetector::update_direction(uint64_t NetworkTraffic::*direction,
                                          double& peak_rate) const {
  peak_rate = std::max(peak_rate, compute_rate(direction, windows_per_peak * window_));
  return compute_rate(direction, window_) >= std::max(saturated_fraction * peak_rate, min_rate_);
}

double SaturationDetector::compute_rate(uint64_t NetworkTraffic::*direction, Duration duration,
                                        Duration age) const {
  const Sample& last = find_sample(age);
  const Sample& first = find_sample(age + duration);
  return static_cast<double>(last.totals.*direction - first.totals.*direction) /
         std::chrono::duration<double>(std::max(last.time - first.time, duration)).count();
}

const SaturationDetector::Sample& SaturationDetector::find_sample(Duration age) const {
  auto sample = samples_.end() - 1;
  while (sample != samples_.begin() && samples_.back().time - sample->time < age) {
    --sample;
  }
  return *sample;
}

}  // namespace fencevol
