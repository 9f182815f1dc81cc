#include "runtime/loop/rate_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/counters.h"

namespace fencevol {
namespace {

// One round corrects this part of the logarithm of the delay's ratio to the target. A sender learns
// of an increase late, so the gain for it grows only after cautious_round_count fast rounds.
constexpr double decrease_gain = 3.0 / 16;
constexpr double increase_gain = 1.0 / 32;
constexpr double max_increase_ratio = 1.5;
constexpr int cautious_round_count = 16;
constexpr double window_increase = 1.0 / 16;

constexpr Duration probe_period = 2s;
constexpr int probe_stable_round_count = 4;

}  // namespace

void RateController::record_delay(TimePoint start_time, TimePoint now, Duration delay) {
  round_min_delay_ = std::min(round_min_delay_, std::max<Duration>(delay, 1us));
  base_delay_ = std::min(base_delay_, round_min_delay_);
  // A long queue must not slow the reaction to it, but a probe waits for its own effect.
  if (now - round_start_time_ >= get_target_delay() &&
      (!probe_ || start_time >= round_start_time_)) {
    round_start_time_ = now;
    finish_round(std::exchange(round_min_delay_, Duration::max()));
  }
}

// A batch that takes longer than the shortest one is no queue yet.
Duration RateController::get_target_delay() const {
  return base_delay_ + base_delay_ / 2 + queue_delay_;
}

void RateController::finish_round(Duration delay) {
  period_min_delay_ = std::min(period_min_delay_, delay);
  if (probe_) {
    continue_probe(delay);
  } else if (window_ < max_window || delay > get_target_delay()) {
    update_window(delay);
    start_probe_if_due();
  }
  if (probe_) {
    block_interval_ = max_block_interval;
  } else if (window_ == max_window) {
    block_interval_ = {};
  } else {
    const auto interval = std::max(delay, get_target_delay()) / window_;
    block_interval_ = std::min(std::chrono::duration_cast<Duration>(interval), max_block_interval);
  }
}

void RateController::update_window(Duration delay) {
  const std::chrono::duration<double> target = get_target_delay();
  const double ratio = std::min(target / delay, max_increase_ratio);
  fast_round_count_ = ratio < 1 ? 0 : fast_round_count_ + 1;
  const double gain =
      ratio < 1
          ? decrease_gain
          : std::min(1.0, increase_gain * std::max(1, fast_round_count_ - cautious_round_count));
  // A smaller window would grant the same minimum rate, and only delay the recovery.
  const double min_window = std::min(target / max_block_interval, max_window / 2);
  window_ = std::clamp(window_ * std::pow(ratio, gain) + window_increase, min_window, max_window);
}

void RateController::start_probe_if_due() {
  if (window_ == max_window) {
    probe_period_index_.reset();
    return;
  }
  const int64_t period_index = loop_.get_wall_time() / probe_period;
  if (std::exchange(probe_period_index_, period_index).value_or(period_index) != period_index) {
    increment_counter<"scheduler.probe">();
    probe_ = Probe{};
  }
}

void RateController::continue_probe(Duration delay) {
  const bool is_falling = delay < probe_->min_delay - probe_->min_delay / 16;
  probe_->min_delay = std::min(probe_->min_delay, delay);
  probe_->stable_round_count = is_falling ? 0 : probe_->stable_round_count + 1;
  if (probe_->stable_round_count == probe_stable_round_count) {
    base_delay_ = std::exchange(period_min_delay_, Duration::max());
    probe_.reset();
  }
}

}  // namespace fencevol
