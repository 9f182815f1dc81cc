// Limits a node's clean stop to a time without progress.
#pragma once

#include "runtime/loop/event_loop.h"

namespace fencevol {

class ShutdownTimer {
 public:
  // `on_restart` is called whenever `timeout` begins anew.
  ShutdownTimer(EventLoop& loop, Duration timeout, Function<bool()> has_progress,
                Callback<> on_restart, Callback<> on_timeout)
      : timeout_(timeout),
        has_progress_(std::move(has_progress)),
        on_restart_(std::move(on_restart)),
        timeout_timer_(loop.create_timer(std::move(on_timeout))),
        progress_timer_(loop.create_timer([this] { check_progress(); })) {}

  bool is_started() const { return progress_timer_->is_pending(); }
  void start_timer() {
    restart_timeout();
    check_progress();
  }

 private:
  static constexpr Duration progress_check_interval = 1s;

  void restart_timeout() {
    timeout_timer_->start(timeout_);
    on_restart_();
  }

  void check_progress() {
    progress_timer_->start(progress_check_interval);
    if (has_progress_()) {
      restart_timeout();
    }
  }

  const Duration timeout_;
  Function<bool()> has_progress_;
  Callback<> on_restart_;
  const std::unique_ptr<Timer> timeout_timer_;
  const std::unique_ptr<Timer> progress_timer_;
};

}  // namespace fencevol
