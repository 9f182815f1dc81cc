// The clocks of one simulated machine.
#pragma once

#include "simulation/simulator/scheduler.h"

namespace fencevol {

class SimulatedClock {
 public:
  explicit SimulatedClock(Scheduler& scheduler) : scheduler_(scheduler) { restart_clock(); }

  TimePoint get_time() const {
    const Duration elapsed = scheduler_.get_time() - base_true_time_;
    return base_time_ + elapsed + scale_duration(elapsed, drift_);
  }
  Duration get_wall_time() const { return scheduler_.get_time() + wall_offset_; }
  // Returns the true time in which this clock advances by `delay`, at its current rate.
  Duration convert_to_true_delay(Duration delay) const {
    return delay - scale_duration(delay, drift_ / (1 + drift_)) + 2ns;
  }

  // The monotonic clock runs at 1 + `drift` times the true rate.
  void set_drift(double drift) {
    base_time_ = get_time();
    base_true_time_ = scheduler_.get_time();
    drift_ = drift;
  }
  void jump_wall_time(Duration step) { wall_offset_ += step; }
  // The monotonic clock starts anew at each boot.
  void restart_clock() {
    base_time_ = TimePoint(scheduler_.get_random().draw_duration(1s, 100s));
    base_true_time_ = scheduler_.get_time();
  }

 private:
  static Duration scale_duration(Duration duration, double factor) {
    return std::chrono::duration_cast<Duration>(duration * factor);
  }

  Scheduler& scheduler_;
  TimePoint base_time_;
  Duration base_true_time_{};
  double drift_ = 0;
  Duration wall_offset_ = 1'800'000'000s;
};

}  // namespace fencevol
