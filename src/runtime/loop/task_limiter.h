// Bounds how many tasks of one loop run at a time.
#pragma once

#include <list>

#include "runtime/loop/task.h"

namespace fencevol {

// It outlives its tasks, and is not used again after one of them is cancelled.
class TaskLimiter {
 public:
  explicit TaskLimiter(size_t limit) : limit_(limit) {}

  // Tasks start in the order of their arrival.
  Task<Status> run_task(Task<Status> task);

 private:
  void start_waiters();

  size_t limit_;
  size_t running_count_ = 0;
  bool is_starting_ = false;
  std::list<Callback<>> waiters_;
};

}  // namespace fencevol
