// The recent fences, failovers and repairs that one node took part in.
#pragma once

#include <deque>
#include <mutex>
#include <string>
#include <vector>

#include "runtime/loop/event_loop.h"

namespace fencevol {

struct Event {
  Duration wall_time{};
  std::string kind;     // Such as "fencing", "replay", "fenced", "first_grant" or "failover".
  std::string subject;  // The name of the node that the event is about.
  std::string detail;
};

// Thread-safe. Keeps the newest `capacity` events, and logs each one.
class EventLog {
 public:
  static constexpr size_t capacity = 4096;

  explicit EventLog(const EventLoop& clock) : clock_(clock) {}

  void record_event(std::string kind, std::string subject, std::string detail);
  std::vector<Event> get_events() const;

 private:
  const EventLoop& clock_;
  mutable std::mutex mutex_;
  std::deque<Event> events_;
};

}  // namespace fencevol
