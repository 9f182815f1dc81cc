// Connects to a silent peer again and again, so that its user learns at once when the path is back.
// TCP doubles its retransmission delay, and repeats a lost SYN only after a second, so a connection
// stays silent for up to as long again as the outage lasted.
#pragma once

#include <list>

#include "runtime/loop/event_loop.h"
#include "runtime/net/idle_stream.h"

namespace fencevol {

class SpareStreams {
 public:
  // Attempts start `interval` apart. The first that is established ends them all, and is passed to
  // `on_established`.
  SpareStreams(EventLoop& loop, Duration interval, AcceptHandler on_established);

  // Continues attempts that are being made. `client_count` processes use the peer: if they are
  // many, the later attempts are further apart, because all of them may be connecting too.
  void start_attempts(const Endpoint& endpoint, size_t client_count = 1);
  // For when the peer has answered.
  void stop_attempts();

 private:
  void poll_attempts();

  EventLoop& loop_;
  Duration interval_;
  AcceptHandler on_established_;
  Endpoint endpoint_;
  std::list<IdleStream> attempts_;  // Oldest first.
  TimePoint last_attempt_time_;
  size_t attempt_count_ = 0;  // Since stop_attempts().
  int rate_divisor_ = 1;
  std::unique_ptr<Timer> timer_;
};

}  // namespace fencevol
