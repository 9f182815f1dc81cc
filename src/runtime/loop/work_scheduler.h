// Bounds the work that one iteration of a loop does for clients and commands, and shares the loop
// between them (journal/bounded-turns.md).
//
// Work consists of short steps. A step starts at once unless the iteration has used up its budget,
// or other work is queued. Queued work runs at the batching point, in slices. Flows take turns, and
// one that had nothing queued precedes those that have had a slice. So the delay of a light client
// does not depend on how many requests, connections or processes are queued.
#pragma once

#include <boost/intrusive/list.hpp>

#include <coroutine>
#include <deque>
#include <map>

#include "runtime/loop/event_loop.h"

namespace fencevol {

// The owner of work. All work of one flow shares one turn, in the order of its arrival.
struct WorkFlow {
  enum class Kind : uint8_t { process, disk, scan, resumption };

  Kind kind{};
  uint64_t id = 0;

  auto operator<=>(const WorkFlow&) const = default;
};

class WorkScheduler {
 public:
  // A budget ends with its time or its steps. Simulated work takes no time.
  struct Budget {
    Duration time{};
    uint32_t step_count = 0;
  };

  static constexpr Budget immediate_budget{5ms, 512};
  static constexpr Budget queue_budget{1ms, 128};  // For each of the two queues.
  static constexpr Budget slice_budget{250us, 32};

  // Destruction removes it from its queue.
  class Waiter : public boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    // The first try_start_step() inside this call succeeds. It may destroy the waiter.
    virtual void resume_work() = 0;

   protected:
    ~Waiter() = default;
  };

  // Continues a task, at once or in a slice of `flow`.
  class StepAwaiter final : private Waiter {
   public:
    StepAwaiter(WorkScheduler& scheduler, WorkFlow flow) : scheduler_(scheduler), flow_(flow) {}

    bool await_ready() { return scheduler_.try_start_step(); }
    void await_suspend(std::coroutine_handle<> handle) {
      handle_ = handle;
      scheduler_.enqueue_waiter(flow_, *this);
    }
    void await_resume() const {}

   private:
    void resume_work() override { handle_.resume(); }

    WorkScheduler& scheduler_;
    WorkFlow flow_;
    std::coroutine_handle<> handle_;
  };

  explicit WorkScheduler(EventLoop& loop) : loop_(loop) {}

  // After a failure, the caller enqueues a waiter.
  bool try_start_step() { return try_start_step(loop_.get_time()); }
  bool try_start_step(TimePoint now);
  // Requires that `waiter` is not queued.
  void enqueue_waiter(WorkFlow flow, Waiter& waiter);

 private:
  using WaiterList = boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>>;
  using FlowMap = std::map<WorkFlow, WaiterList>;
  using FlowQueue = std::deque<FlowMap::iterator>;

  struct Deadline {
    TimePoint time;
    uint64_t step_count = 0;
  };

  Deadline make_deadline(const Budget& budget, TimePoint now) const {
    return {now + budget.time, step_count_ + budget.step_count};
  }
  bool has_passed(const Deadline& deadline, TimePoint now) const {
    return now >= deadline.time || step_count_ >= deadline.step_count;
  }
  void start_timer();
  void serve_queues();
  void serve_queue(FlowQueue& queue);
  void run_slice(WaiterList& waiters);

  EventLoop& loop_;
  uint64_t step_count_ = 0;
  // That of the running slice, or else of the steps that start at once until the timer expires.
  std::optional<Deadline> deadline_;
  bool is_in_slice_ = false;
  bool is_step_granted_ = false;
  FlowMap flows_;  // Each one is in one of the queues, or is running.
  FlowQueue new_flows_;
  FlowQueue busy_flows_;
  std::unique_ptr<Timer> timer_;  // Created at its first use, when the loop is complete.
};

// The base of each thread's loop.
class ScheduledLoop : public EventLoop {
 public:
  WorkScheduler& get_work_scheduler() { return work_scheduler_; }

 private:
  WorkScheduler work_scheduler_{*this};
};

// The loops of all pairs share the scheduler of their thread.
WorkScheduler& get_work_scheduler(EventLoop& loop);

// A cached block is pinned without a suspension, so each loop over many blocks awaits this. The
// wait can be long, so the task should hold no pin: another host may be waiting for it.
inline WorkScheduler::StepAwaiter wait_for_step(EventLoop& loop, WorkFlow flow) {
  return {get_work_scheduler(loop), flow};
}

}  // namespace fencevol
