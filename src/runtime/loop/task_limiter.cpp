#include "runtime/loop/task_limiter.h"

namespace fencevol {

Task<Status> TaskLimiter::run_task(Task<Status> task) {
  if (running_count_ < limit_ && waiters_.empty()) {
    ++running_count_;
  } else {
    co_await await_callback([this](auto done) { waiters_.emplace_back(std::move(done)); });
  }
  Status status = co_await task;
  --running_count_;
  start_waiters();
  co_return status;
}

// A task that ends without suspending leaves its successor to this loop, which bounds the stack.
void TaskLimiter::start_waiters() {
  if (std::exchange(is_starting_, true)) {
    return;
  }
  while (running_count_ < limit_ && !waiters_.empty()) {
    ++running_count_;
    Callback<> waiter = std::move(waiters_.front());
    waiters_.pop_front();
    waiter();
  }
  is_starting_ = false;
}

}  // namespace fencevol
