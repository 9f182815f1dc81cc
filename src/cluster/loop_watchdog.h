// Watches another thread's loop, and tells one that is stuck from one that lacks a processor.
#pragma once

#include <atomic>

#include "runtime/loop/event_loop.h"

namespace fencevol {

// Used on one thread. It must outlive the callbacks that it posts to the watched loop.
class LoopWatchdog {
 public:
  struct Sample {
    // For how long the loop has not run its probe. It counts ticks, so that a pause of the whole
    // process does not add to it.
    Duration stall{};
    // The part of a wait that is known to be no failure: the probe has run since the last tick, or
    // the thread has run, but only for a fraction of the time.
    Duration delay{};
  };

  explicit LoopWatchdog(EventLoop& loop) : loop_(loop) {}

  Sample run_tick(Duration tick_interval);

 private:
  EventLoop& loop_;
  std::atomic<bool> is_probe_pending_ = false;
  std::atomic<Duration> probe_latency_{};
  uint32_t pending_tick_count_ = 0;
  Duration last_cpu_time_{};  // At the last tick that found the probe pending.
};

}  // namespace fencevol
