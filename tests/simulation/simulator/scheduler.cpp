#include "simulation/simulator/scheduler.h"

#include <algorithm>

namespace fencevol {

void ScheduledEvent::schedule_at(Duration time) {
  scheduler_.insert_event(*this, time);
}

void ScheduledEvent::schedule_after(Duration delay) {
  schedule_at(scheduler_.get_time() + delay);
}

void ScheduledEvent::cancel() {
  if (is_scheduled()) {
    scheduler_.remove_event(*this);
  }
}

bool Scheduler::run_next_event(Duration deadline) {
  if (heap_.empty() || heap_.front().time > deadline) {
    time_ = std::max(time_, deadline);
    return false;
  }
  const Entry entry = heap_.front();
  remove_event(*entry.event);
  time_ = entry.time;
  ++event_count_;
  add_to_trace(time_.count());
  entry.event->callback_();
  return true;
}

void Scheduler::insert_event(ScheduledEvent& event, Duration time) {
  size_t index = event.heap_index_;
  if (!event.is_scheduled()) {
    index = heap_.size();
    heap_.emplace_back();
  }
  sift_entry(index, {std::max(time, time_), next_sequence_++, &event});
}

void Scheduler::remove_event(ScheduledEvent& event) {
  const size_t index = std::exchange(event.heap_index_, ScheduledEvent::not_scheduled);
  const Entry last = heap_.back();
  heap_.pop_back();
  if (index < heap_.size()) {
    sift_entry(index, last);
  }
}

void Scheduler::sift_entry(size_t index, Entry entry) {
  while (index > 0 && entry.is_before(heap_[(index - 1) / 2])) {
    store_entry(index, heap_[(index - 1) / 2]);
    index = (index - 1) / 2;
  }
  for (size_t child = 2 * index + 1; child < heap_.size(); child = 2 * index + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1].is_before(heap_[child])) {
      ++child;
    }
    if (!heap_[child].is_before(entry)) {
      break;
    }
    store_entry(index, heap_[child]);
    index = child;
  }
  store_entry(index, entry);
}

void Scheduler::store_entry(size_t index, const Entry& entry) {
  heap_[index] = entry;
  entry.event->heap_index_ = index;
}

}  // namespace fencevol
