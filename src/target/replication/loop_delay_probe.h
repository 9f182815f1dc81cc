// Measures how long a request would take on this thread if its device took no time. A backlog of
// input or a shortage of CPU delays a timer as much as the completion of a write.
#pragma once

#include "cluster/latency_history.h"
#include "runtime/loop/event_loop.h"

namespace fencevol {

class LoopDelayProbe {
 public:
  explicit LoopDelayProbe(EventLoop& loop)
      : loop_(loop), timer_(loop.create_timer([this] { finish_step(); })) {}

  // Takes one sample, unless one is in progress.
  void start_sample() {
    if (!timer_->is_pending()) {
      start_time_ = loop_.get_time();
      finished_step_count_ = 0;
      timer_->start(step_duration);
    }
  }

  // Whether the thread's own delays can account for `latency`. True without recent samples.
  bool can_explain_latency(Duration latency) const {
    return delays_.compute_range(loop_.get_time()).high >= latency / 2;
  }

 private:
  // A write needs up to three iterations: for its submission, its completion and its callback.
  static constexpr int step_count = 4;
  // Long enough that an idle thread sleeps, so that each step includes a wake-up.
  static constexpr Duration step_duration = 1ms;

  void finish_step() {
    if (++finished_step_count_ < step_count) {
      timer_->start(step_duration);
      return;
    }
    const TimePoint now = loop_.get_time();
    delays_.record_sample(now - start_time_ - step_count * step_duration, now);
  }

  EventLoop& loop_;
  const std::unique_ptr<Timer> timer_;
  TimePoint start_time_;
  int finished_step_count_ = 0;
  LatencyHistory delays_;
};

}  // namespace fencevol
