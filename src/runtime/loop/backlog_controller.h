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
  // Both are in addition to the delay of the unloaded path. A standing queue of `start_delay`
  // starts a limit, which then keeps one of `queue_delay`.
  BacklogController(Duration start_delay, Duration queue_delay)
      : start_delay_(start_delay), queue_delay_(queue_delay) {}

  // A request has completed at `now`, and spent `delay` on the path. Up to `batching_delay` of it
  // is the wait for a batch, which does not count as a queue.
  void record_delay(TimePoint now, Duration delay, Duration batching_delay = {});
  BlockInterval get_block_interval() const { return block_interval_; }

 private:
  // At this window there is no limit.
  static constexpr double max_window = 1024;

  Duration get_target_delay() const;
  double get_min_window() const;
  void update_window(TimePoint now, Duration delay);
  void increase_window(double ratio);
  void update_base_delay(TimePoint now, Duration delay);

  const Duration start_delay_;
  const Duration queue_delay_;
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
