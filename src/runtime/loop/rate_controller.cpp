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

// Fewer slow rounds are a pause of the disk or a burst, which ends sooner without a limit. A round
// counts once for each target delay that it exceeds.
constexpr int overload_round_count = 32;
constexpr int max_round_weight = 4;
constexpr double initial_window = 32;
constexpr int mean_round_count = 64;

constexpr Duration probe_period = 2s;
constexpr int probe_stable_round_count = 4;
// A queue that drains slowly looks stable.
constexpr int max_base_delay_ratio = 6;

}  // namespace

void RateController::record_delay(TimePoint start_time, TimePoint now, Duration delay) {
  round_min_delay_ = std::min(round_min_delay_, std::max<Duration>(delay, 1us));
  if (mean_delay_ == Duration::max()) {
    base_delay_ = mean_delay_ = round_min_delay_;
  }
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
  if (probe_) {
    continue_probe(delay);
  } else {
    mean_delay_ += (delay - mean_delay_) / mean_round_count;
    base_delay_ = std::min(base_delay_, mean_delay_);
    if (probe_period_index_) {
      update_window(delay);
    } else {
      const auto weight = std::min<int64_t>(delay / get_target_delay(), max_round_weight);
      slow_round_count_ = weight == 0 ? 0 : slow_round_count_ + static_cast<int>(weight);
    }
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
  if (probe_period_index_ && window_ == max_window) {
    if (fast_round_count_ >= overload_round_count) {
      probe_period_index_.reset();
      slow_round_count_ = 0;
    }
    return;
  }
  if (!probe_period_index_) {
    if (slow_round_count_ < overload_round_count) {
      return;
    }
    fast_round_count_ = 0;
    window_ = initial_window;
  }
  const int64_t period_index = loop_.get_wall_time() / probe_period;
  if (std::exchange(probe_period_index_, period_index) != period_index) {
    increment_counter<"scheduler.probe">();
    probe_ = Probe{};
  }
}

void RateController::continue_probe(Duration delay) {
  const bool is_falling = delay < probe_->min_delay - probe_->min_delay / 16;
  probe_->min_delay = std::min(probe_->min_delay, delay);
  probe_->stable_round_count = is_falling ? 0 : probe_->stable_round_count + 1;
  mean_delay_ =
      is_falling ? delay : mean_delay_ + (delay - mean_delay_) / (probe_->stable_round_count + 1);
  if (probe_->stable_round_count == probe_stable_round_count) {
    base_delay_ = std::min(mean_delay_, max_base_delay_ratio * base_delay_ + queue_delay_);
    probe_.reset();
  }
}

}  // namespace fencevol
