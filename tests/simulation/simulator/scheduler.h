// Simulated time: a queue of events, ordered by time and then by the order of scheduling.
#pragma once

#include <vector>

#include "base/callback.h"
#include "simulation/simulator/random.h"

namespace fencevol {

class Scheduler;

// A reusable event that belongs to no process. Destruction cancels it.
class ScheduledEvent {
 public:
  ScheduledEvent(Scheduler& scheduler, Callback<> callback)
      : scheduler_(scheduler), callback_(std::move(callback)) {}
  ScheduledEvent(const ScheduledEvent&) = delete;
  ScheduledEvent& operator=(const ScheduledEvent&) = delete;
  ~ScheduledEvent() { cancel(); }

  // Both replace any pending occurrence.
  void schedule_at(Duration time);
  void schedule_after(Duration delay);
  void cancel();
  bool is_scheduled() const { return heap_index_ != not_scheduled; }

 private:
  friend class Scheduler;
  static constexpr size_t not_scheduled = SIZE_MAX;

  Scheduler& scheduler_;
  Callback<> callback_;
  size_t heap_index_ = not_scheduled;
};

class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}

  // True time since the start of the simulation. No machine's clock shows it.
  Duration get_time() const { return time_; }
  Random& get_random() { return random_; }

  // Runs the next event if it is due by `deadline`. Otherwise advances to `deadline`.
  bool run_next_event(Duration deadline);

  // Equal for two runs only if they had the same events and the same network traffic.
  uint64_t get_trace_hash() const { return trace_hash_; }
  void add_to_trace(uint64_t value) { trace_hash_ = mix_bits(trace_hash_ + value + 1); }
  uint64_t get_event_count() const { return event_count_; }

 private:
  friend class ScheduledEvent;

  struct Entry {
    bool is_before(const Entry& other) const {
      return time != other.time ? time < other.time : sequence < other.sequence;
    }

    Duration time;
    uint64_t sequence;
    ScheduledEvent* event;
  };

  void insert_event(ScheduledEvent& event, Duration time);
  void remove_event(ScheduledEvent& event);
  // Stores `entry` at the free `index`, or wherever the heap order requires.
  void sift_entry(size_t index, Entry entry);
  void store_entry(size_t index, const Entry& entry);

  Random random_;
  Duration time_{};
  std::vector<Entry> heap_;
  uint64_t next_sequence_ = 0;
  uint64_t event_count_ = 0;
  uint64_t trace_hash_ = 0;
};

}  // namespace fencevol
