#include "runtime/loop/backlog_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/counters.h"

namespace fencevol {
namespace {

// How long a queue must stand before a limit starts.
constexpr Duration start_standing_time = 300ms;
// The same before an existing limit is lowered, in multiples of the target delay.
constexpr int decrease_standing_count = 2;
// A stall is one round, which counts for at most this.
constexpr Duration max_round_time = 100ms;
constexpr double initial_window = 64;

// A round corrects this part of the logarithm of the delay's ratio to the target. A long queue has
// few rounds, so the gain for a decrease grows with their duration. A sender learns of an increase
// late, so the gain for it grows only after cautious_round_count short rounds.
constexpr double decrease_gain = 1.0 / 8;
constexpr double max_decrease_gain = 1.0 / 2;
constexpr double increase_gain = 1.0 / 32;
constexpr double max_increase_ratio = 2;
constexpr int cautious_round_count = 16;
// Makes the controllers that share a disk or a link converge to the same window.
constexpr double window_increase = 1.0 / 16;

// A delay that the minimum rate has not lowered for this long is latency, and no queue.
constexpr Duration latency_detection_time = 200ms;
// It may have been the queue of senders below the minimum rate, so a lasting limit checks again.
constexpr Duration base_delay_lifetime = 10s;

bool has_fallen(Duration delay, Duration earlier_delay) {
  return delay < earlier_delay - earlier_delay / 8;
}

}  // namespace

void BacklogController::record_delay(TimePoint now, Duration delay, Duration exempt_delay) {
  delay = std::max<Duration>(delay, 1us);
  min_delay_ = std::min(min_delay_, delay);
  base_delay_ = std::min(base_delay_, delay);
  if (const std::optional<Duration> round_delay =
          advance_round(now, std::max(delay - exempt_delay, base_delay_))) {
    update_base_delay(now, *round_delay);
  }
}

void BacklogController::record_queue(TimePoint now, Duration delay, double queue_fill) {
  base_delay_ = std::min(base_delay_, delay);
  const auto queue_delay = std::chrono::duration_cast<Duration>(get_target_delay() * queue_fill);
  advance_round(now, std::max<Duration>(std::min(delay, queue_delay), 1us));
}

std::optional<Duration> BacklogController::advance_round(TimePoint now, Duration delay) {
  round_min_delay_ = std::min(round_min_delay_, delay);
  if (now - round_start_time_ < get_target_delay() / 2) {
    return std::nullopt;
  }
  const Duration round_delay = std::exchange(round_min_delay_, Duration::max());
  update_window(now, round_delay);
  round_start_time_ = now;
  previous_delay_ = round_delay;
  // Dividing the delay by the window raises the rate as soon as the queue shrinks.
  const auto interval =
      std::chrono::duration_cast<Duration>(std::max(round_delay, get_target_delay() / 2) / window_);
  block_interval_ =
      window_ == max_window ? BlockInterval{} : std::min(interval, max_block_interval_);
  return round_delay;
}

// The latency of a slow path also varies more.
Duration BacklogController::get_target_delay() const {
  return 2 * base_delay_ + queue_delay_;
}

// A smaller window would grant the same minimum rate, and only delay the recovery.
double BacklogController::get_min_window() const {
  const std::chrono::duration<double> target = get_target_delay();
  return std::min(target / max_block_interval_, max_window / 2);
}

void BacklogController::update_window(TimePoint now, Duration delay) {
  const bool is_limited = window_ < max_window;
  const std::chrono::duration<double> target = get_target_delay();
  if (delay <= 2 * base_delay_ + (is_limited ? queue_delay_ : start_delay_)) {
    standing_time_ = {};
    if (is_limited) {
      increase_window(target / delay);
    }
    return;
  }
  short_round_count_ = 0;
  const Duration round_time = now - round_start_time_;
  standing_time_ += std::min(round_time, max_round_time);
  if (has_fallen(delay, previous_delay_) ||
      standing_time_ < (is_limited ? decrease_standing_count * target : start_standing_time)) {
    return;
  }
  if (!is_limited) {
    increment_counter<"scheduler.limit_started">();
    limit_start_time_ = now;
    window_ = initial_window;
  }
  const double gain =
      std::clamp(decrease_gain * (round_time / target), decrease_gain, max_decrease_gain);
  window_ = std::max(window_ * std::pow(target / delay, gain), get_min_window());
}

void BacklogController::increase_window(double ratio) {
  ++short_round_count_;
  const double gain =
      std::min(1.0, increase_gain * std::max(1, short_round_count_ - cautious_round_count));
  window_ = std::min(
      window_ * std::pow(std::min(ratio, max_increase_ratio), gain) + window_increase, max_window);
}

void BacklogController::update_base_delay(TimePoint now, Duration delay) {
  if (window_ > get_min_window() || has_fallen(delay, stable_delay_)) {
    stable_start_time_ = now;
    stable_delay_ = delay;
  } else if (now - stable_start_time_ >= latency_detection_time) {
    increment_counter<"scheduler.latency_rise">();
    base_delay_ = std::min(delay, stable_delay_);
    limit_start_time_ = stable_start_time_ = now;
  }
  if (window_ < max_window && now - limit_start_time_ >= base_delay_lifetime) {
    base_delay_ = min_delay_;
  }
}

}  // namespace fencevol
