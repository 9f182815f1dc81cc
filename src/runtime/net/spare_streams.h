// Connects to a silent peer again and again, so that its user learns at once when the path is back.
// TCP doubles its retransmission delay, and repeats a lost SYN only after a second, so a connection
// stays silent for up to as long again as the outage lasted.
#pragma once

#include <deque>

#include "runtime/loop/event_loop.h"
#include "runtime/net/idle_stream.h"

namespace fencevol {

class SpareStreams {
 public:
  // Attempts start `interval` apart. The first that is established ends them all, and is passed to
  // `on_established`.
  SpareStreams(EventLoop& loop, Duration interval, AcceptHandler on_established);

  // Does nothing while attempts are being made.
  void start_attempts(const Endpoint& endpoint);
  void stop_attempts();

 private:
  void poll_attempts();

  EventLoop& loop_;
  Duration interval_;
  AcceptHandler on_established_;
  Endpoint endpoint_;
  std::deque<IdleStream> attempts_;  // Oldest first.
  TimePoint last_attempt_time_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace fencevol
