// Derives the rate that each sender may use from the delay that the senders' requests see
// (journal/fair-scheduler.md).
//
// The controller keeps a window: the blocks that one sender may send in one round. It compares the
// lowest delay of each round with a target above the delay of the unloaded path, and scales the
// window toward it. A small constant increase makes the controllers that share a disk or a link
// converge to the same window.
//
// A standing queue hides the unloaded delay. While it limits the rate, the controller therefore
// probes: it grants the minimum rate until the delay has stopped falling. Probes start at multiples
// of the wall clock, so that the controllers of a cluster drain their queue together.
#pragma once

#include "runtime/loop/event_loop.h"

namespace fencevol {

// The time that a sender is charged for one block. Zero means no limit.
using BlockInterval = Duration;

class RateController {
 public:
  // Every sender is granted at least 1 MB/s.
  static constexpr BlockInterval max_block_interval = 4ms;

  // `queue_delay` is what the senders may add to the delay of the unloaded path.
  RateController(const EventLoop& loop, Duration queue_delay)
      : loop_(loop), queue_delay_(queue_delay) {}

  // A request that started at `start_time` has completed at `now`, and spent `delay` on the path.
  void record_delay(TimePoint start_time, TimePoint now, Duration delay);
  BlockInterval get_block_interval() const { return block_interval_; }
  Duration get_target_delay() const;
  // The same grant, for a sender that limits its blocks in flight. It is zero during a probe.
  uint64_t get_window_block_count() const { return probe_ ? 0 : static_cast<uint64_t>(window_); }

 private:
  struct Probe {
    Duration min_delay = Duration::max();
    int stable_round_count = 0;
  };

  // At this window there is no limit.
  static constexpr double max_window = 512;

  void finish_round(Duration delay);
  void update_window(Duration delay);
  void start_probe_if_due();
  void continue_probe(Duration delay);

  const EventLoop& loop_;
  const Duration queue_delay_;
  double window_ = max_window;
  BlockInterval block_interval_{};
  // Of the unloaded path. It rises only at the end of a probe, to the lowest since the last one.
  Duration base_delay_ = 1h;
  Duration period_min_delay_ = Duration::max();
  TimePoint round_start_time_ = loop_.get_time();
  Duration round_min_delay_ = Duration::max();
  int fast_round_count_ = 0;  // Consecutive rounds below the target.
  std::optional<Probe> probe_;
  std::optional<int64_t> probe_period_index_;  // At the last round, if that had a limit.
};

}  // namespace fencevol
