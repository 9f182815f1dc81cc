#include "runtime/loop/work_scheduler.h"

#include "base/counters.h"

namespace fencevol {

WorkScheduler& get_work_scheduler(EventLoop& loop) {
  return dynamic_cast<ScheduledLoop&>(loop.get_pair_loop(PairIndex{})).get_work_scheduler();
}

bool WorkScheduler::try_start_step(TimePoint now) {
  if (std::exchange(is_step_granted_, false)) {
    return true;
  }
  if (!is_in_slice_ && !flows_.empty()) {
    return false;
  }
  if (!deadline_) {
    deadline_ = make_deadline(immediate_budget, now);
    start_timer();
  } else if (has_passed(*deadline_, now)) {
    return false;
  }
  ++step_count_;
  return true;
}

void WorkScheduler::enqueue_waiter(WorkFlow flow, Waiter& waiter) {
  increment_counter<"runtime.work_deferred">();
  const auto [entry, is_new] = flows_.try_emplace(flow);
  entry->second.push_back(waiter);
  if (is_new) {
    new_flows_.push_back(entry);
  }
  start_timer();
}

void WorkScheduler::start_timer() {
  if (!timer_) {
    timer_ = loop_.create_timer([this] { serve_queues(); });
  }
  timer_->start_unless_pending(0ns);
}

void WorkScheduler::serve_queues() {
  if (!flows_.empty()) {
    serve_queue(new_flows_);
    serve_queue(busy_flows_);
  }
  deadline_.reset();
  if (!flows_.empty()) {
    start_timer();
  }
}

void WorkScheduler::serve_queue(FlowQueue& queue) {
  const Deadline deadline = make_deadline(queue_budget, loop_.get_time());
  while (!queue.empty()) {
    const FlowMap::iterator flow = queue.front();
    queue.pop_front();
    run_slice(flow->second);
    if (flow->second.empty()) {
      flows_.erase(flow);
    } else {
      busy_flows_.push_back(flow);
    }
    if (has_passed(deadline, loop_.get_time())) {
      return;
    }
  }
}

void WorkScheduler::run_slice(WaiterList& waiters) {
  const Deadline deadline = make_deadline(slice_budget, loop_.get_time());
  deadline_ = deadline;
  is_in_slice_ = true;
  while (!waiters.empty()) {
    Waiter& waiter = waiters.front();
    waiters.pop_front();
    ++step_count_;
    is_step_granted_ = true;
    waiter.resume_work();
    if (has_passed(deadline, loop_.get_time())) {
      break;
    }
  }
  is_in_slice_ = is_step_granted_ = false;
}

}  // namespace fencevol
