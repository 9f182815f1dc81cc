#include "runtime/event_log.h"

#include "base/log.h"

namespace fencevol {

void EventLog::record_event(std::string kind, std::string subject, std::string detail) {
  log_info("event {} {}: {}{}", kind, subject, detail,
           pair_ == PairIndex{} ? "" : fmt::format(" (pair {})", pair_));
  const std::scoped_lock lock(storage_->mutex);
  if (storage_->events.size() == capacity) {
    storage_->events.pop_front();
  }
  storage_->events.push_back(
      {clock_.get_wall_time(), std::move(kind), std::move(subject), std::move(detail), pair_});
}

std::vector<Event> EventLog::get_events() const {
  const std::scoped_lock lock(storage_->mutex);
  return {storage_->events.begin(), storage_->events.end()};
}

}  // namespace fencevol
