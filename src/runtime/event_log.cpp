#include "runtime/event_log.h"

#include "base/log.h"

namespace fencevol {

void EventLog::record_event(std::string kind, std::string subject, std::string detail) {
  log_info("event {} {}: {}", kind, subject, detail);
  const std::scoped_lock lock(mutex_);
  if (events_.size() == capacity) {
    events_.pop_front();
  }
  events_.push_back(
      {clock_.get_wall_time(), std::move(kind), std::move(subject), std::move(detail)});
}

std::vector<Event> EventLog::get_events() const {
  const std::scoped_lock lock(mutex_);
  return {events_.begin(), events_.end()};
}

}  // namespace fencevol
