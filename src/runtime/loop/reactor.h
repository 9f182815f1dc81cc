// The scheduler of one production loop. An iteration has these phases:
//
//   1. one io_uring_enter, which submits and waits   4. zero-delay timers
//   2. completions                                   5. early submission of disk requests
//   3. posted callbacks and expired timers           6. queued receives, and stream output
//
// Phase 5 also dispatches what has completed during the submission, as on tmpfs. In phase 6,
// prioritized streams send first. An iteration that finds no work runs one idle timer in phase 3.
#pragma once

#include <boost/intrusive/set.hpp>

#include <atomic>
#include <mutex>
#include <vector>

#include "base/posix.h"
#include "runtime/loop/event_loop.h"
#include "runtime/loop/recent_maximum.h"
#include "runtime/loop/ring.h"
#include "runtime/net/byte_queue.h"
#include "runtime/net/local_input_budget.h"

namespace fencevol {

Duration read_clock(clockid_t clock);
TimePoint read_boot_clock();

// Tells a function whether a callback has destroyed the object that holds this member.
class Lifetime {
 public:
  class Observer {
   public:
    explicit Observer(Lifetime& lifetime)
        : lifetime_(&lifetime), outer_(std::exchange(lifetime.observer_, this)) {}
    Observer(const Observer&) = delete;
    Observer& operator=(const Observer&) = delete;
    ~Observer() {
      if (lifetime_ != nullptr) {
        lifetime_->observer_ = outer_;
      }
    }

    bool is_alive() const { return lifetime_ != nullptr; }

   private:
    friend class Lifetime;

    Lifetime* lifetime_;
    Observer* outer_;
  };

  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;
  ~Lifetime() {
    for (Observer* observer = observer_; observer != nullptr; observer = observer->outer_) {
      observer->lifetime_ = nullptr;
    }
  }

 private:
  Observer* observer_ = nullptr;
};

class Reactor;

using UnlinkingSetHook =
    boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

class ReactorTimer final : public Timer, public UnlinkingListHook, public UnlinkingSetHook {
 public:
  ReactorTimer(Reactor& reactor, Callback<> on_expiry)
      : reactor_(reactor), on_expiry_(std::move(on_expiry)) {}

  void start(Duration delay) override;
  void start_when_idle(Duration max_delay) override;
  void cancel() override;
  bool is_pending() const override {
    return UnlinkingListHook::is_linked() || UnlinkingSetHook::is_linked();
  }

  // Unless the timer is pending, makes it expire in the next stream output phase.
  void start_in_output_phase();
  // In later output phases it expires before the ordinary timers.
  void prioritize_output() { is_prioritized_ = true; }
  // Unless the timer is pending, makes it expire when its stream's turn for a receive buffer comes.
  void start_in_receive_queue();

  bool operator<(const ReactorTimer& other) const { return deadline_ < other.deadline_; }

 private:
  friend class Reactor;

  void expire();

  Reactor& reactor_;
  Callback<> on_expiry_;
  TimePoint deadline_;
  uint64_t last_batching_iteration_ = 0;
  bool is_prioritized_ = false;
  Lifetime lifetime_;
};

class Reactor {
 public:
  // As NetworkTraffic. Any thread may read them.
  struct TrafficCounters {
    std::atomic<uint64_t> received_bytes = 0;
    std::atomic<uint64_t> sent_bytes = 0;
  };

  // Binds the reactor to the calling thread. Once `has_failed` is true, no callback runs.
  static Result<std::unique_ptr<Reactor>> create(const std::atomic<bool>& has_failed);

  Ring& get_ring() { return *ring_; }
  BufferPool& get_buffer_pool() { return buffer_pool_; }
  LocalInputBudget& get_local_input_budget() { return local_input_budget_; }
  TrafficCounters& get_traffic() { return traffic_; }
  bool has_failed() const { return has_failed_.load(std::memory_order_relaxed); }

  void set_poll_time(Duration poll_time) { poll_time_ = poll_time; }
  Duration get_longest_turn() const { return longest_turn_.get_maximum(); }
  void run_iteration();
  // Thread-safe.
  void post(Callback<> callback);
  void discard_posted_callbacks();

  // The disk then works on the queued requests while the loop encrypts and sends.
  void request_early_submission() { is_early_submission_requested_ = true; }
  // Returns false once the loop's own thread has performed its share of this iteration's sends.
  bool try_count_inline_send();
  bool has_queued_receives() const { return !receive_timers_.empty(); }

 private:
  friend class ReactorTimer;
  using TimerList = UnlinkingList<ReactorTimer>;

  Reactor(std::unique_ptr<Ring> ring, FileDescriptor wakeup_event,
          const std::atomic<bool>& has_failed);

  bool has_ready_timers() const;
  void poll_ring();
  void wait_for_event();
  bool poll_until(TimePoint deadline);
  bool is_timer_due(TimePoint now) const;
  void arm_wakeup();
  void arm_timeout();
  void dispatch_completions();
  void run_posted_callbacks();
  void run_expired_timers();
  void run_batching_timers();
  void run_receive_timers();
  void run_timers(TimerList& timers);

  const std::atomic<bool>& has_failed_;
  std::unique_ptr<Ring> ring_;
  BufferPool buffer_pool_;
  LocalInputBudget local_input_budget_;
  TrafficCounters traffic_;
  uint64_t iteration_ = 0;
  int inline_send_count_ = 0;
  bool is_early_submission_requested_ = false;
  Duration poll_time_{};
  RecentMaximum longest_turn_{15s};
  uint32_t short_waits_ = 0;  // One bit for each recent wait: whether it ended within poll_time_.

  boost::intrusive::multiset<ReactorTimer, boost::intrusive::constant_time_size<false>> timers_;
  TimerList batching_timers_;
  TimerList next_batching_timers_;  // They have already run in this iteration.
  TimerList receive_timers_;
  TimerList prioritized_output_timers_;
  TimerList output_timers_;
  TimerList idle_timers_;  // They are in `timers_` too.
  // Stays armed across iterations, so that a wait does not program a kernel timer.
  Operation timeout_;
  TimePoint timeout_deadline_;
  __kernel_timespec timeout_specification_{};

  FileDescriptor wakeup_event_;
  Operation wakeup_;
  std::atomic<bool> is_sleeping_ = false;
  std::atomic<bool> has_posted_callbacks_ = false;
  std::mutex posted_mutex_;
  std::vector<Callback<>> posted_callbacks_;
  std::vector<Callback<>> running_callbacks_;
};

}  // namespace fencevol
