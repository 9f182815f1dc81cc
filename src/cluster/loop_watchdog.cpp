#include "cluster/loop_watchdog.h"

#include <utility>

namespace fencevol {

LoopWatchdog::Sample LoopWatchdog::run_tick(Duration tick_interval) {
  if (!is_probe_pending_.exchange(true)) {
    const Duration latency = probe_latency_;
    pending_tick_count_ = 0;
    loop_.post([this, post_time = loop_.get_time()] {
      probe_latency_ = loop_.get_time() - post_time;
      is_probe_pending_ = false;
    });
    return {.delay = latency};
  }
  const Duration stall = ++pending_tick_count_ * tick_interval;
  const Duration cpu_time = loop_.get_cpu_time();
  const Duration used_time = cpu_time - std::exchange(last_cpu_time_, cpu_time);
  // A blocked thread uses no time, and one in an endless loop all of it.
  const bool is_starved =
      pending_tick_count_ > 1 && used_time > Duration{} && used_time < tick_interval / 2;
  return {stall, is_starved ? stall : Duration{}};
}

}  // namespace fencevol
