// Derives the rate that each sender may use, so that an overloaded disk or link keeps a bounded
// queue and never runs idle (journal/fair-scheduler.md).
//
// The controller keeps a window: the blocks that one sender may have on the path. The window
// shrinks only for a standing queue, which is a delay that every request of a period has exceeded.
// Any shorter delay enlarges it. Jitter, a stall or a short burst therefore start no limit, and
// under a limit the device still has a large batch waiting.
#pragma once

#include "runtime/loop/rate_controller.h"

namespace fencevol {

class BacklogController {
 public:
  // Both delays are in addition to that of the unloaded path. A standing queue of `start_delay`
  // starts a limit, which then keeps one of `queue_delay`. No sender is granted a lower rate than
  // `max_block_interval`.
  BacklogController(Duration start_delay, Duration queue_delay, BlockInterval max_block_interval)
      : start_delay_(start_delay),
        queue_delay_(queue_delay),
        max_block_interval_(max_block_interval) {}

  // A request has completed at `now`, and spent `delay` on the path. Up to `exempt_delay` of it
  // is known to be no queue, such as the wait for a batch.
  void record_delay(TimePoint now, Duration delay, Duration exempt_delay = {});
  // Replaces record_delay() for a caller that sees the queue, and so can tell it from latency.
  // `queue_fill` is the queue's length divided by the length that keeps the device busy.
  void record_queue(TimePoint now, Duration delay, double queue_fill);
  void set_queue_delay(Duration delay) { queue_delay_ = delay; }
  BlockInterval get_block_interval() const { return block_interval_; }

 private:
  // At this window there is no limit.
  static constexpr double max_window = 1024;

  Duration get_target_delay() const;
  double get_min_window() const;
  // Returns the lowest delay of the round, if `delay` has ended one.
  std::optional<Duration> advance_round(TimePoint now, Duration delay);
  void update_window(TimePoint now, Duration delay);
  void increase_window(double ratio);
  void update_base_delay(TimePoint now, Duration delay);

  const Duration start_delay_;
  Duration queue_delay_;
  const BlockInterval max_block_interval_;
  double window_ = max_window;
  BlockInterval block_interval_{};
  Duration min_delay_ = 1h;   // Of all requests.
  Duration base_delay_ = 1h;  // Of the unloaded path; above `min_delay_` if that has become slower.
  TimePoint round_start_time_;
  Duration round_min_delay_ = Duration::max();
  Duration previous_delay_{};  // The lowest of the previous round.
  Duration standing_time_{};   // Of the consecutive rounds above the target delay.
  int short_round_count_ = 0;  // Consecutive rounds below it, under a limit.
  TimePoint limit_start_time_;
  // Since when the window is minimal and the delay has not fallen below `stable_delay_`.
  TimePoint stable_start_time_;
  Duration stable_delay_{};
};

}  // namespace fencevol
