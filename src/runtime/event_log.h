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
  PairIndex pair{};
};

// Thread-safe. Keeps the newest `capacity` events, and logs each one.
class EventLog {
 public:
  static constexpr size_t capacity = 4096;

  explicit EventLog(const EventLoop& clock) : clock_(clock) {}
  // Records the events of `pair` in `node_log`.
  EventLog(EventLog& node_log, PairIndex pair)
      : clock_(node_log.clock_), storage_(node_log.storage_), pair_(pair) {}

  void record_event(std::string kind, std::string subject, std::string detail);
  std::vector<Event> get_events() const;

 private:
  struct Storage {
    std::mutex mutex;
    std::deque<Event> events;
  };

  const EventLoop& clock_;
  const std::shared_ptr<Storage> storage_ = std::make_shared<Storage>();
  const PairIndex pair_{};
};

}  // namespace fencevol
