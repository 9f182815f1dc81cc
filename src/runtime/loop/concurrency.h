// Ways to run operations concurrently on one loop, and to wait for all of them.
#pragma once

#include "runtime/loop/task.h"

namespace fencevol {

// Runs `create_task(index)` for each index below `count`, at most `concurrency` at a time. Starts
// no task after the first error, and returns that error once the running tasks have ended.
Task<Status> for_each_index(uint64_t count, size_t concurrency,
                            Function<Task<Status>(uint64_t)> create_task);

// Always succeeds, so that the other tasks continue after a failure of `task`.
template <class Value>
Task<Status> store_result(Task<Result<Value>> task, Result<Value>& result) {
  result = co_await task;
  co_return {};
}

// Returns the result of the task that ends first, and cancels the others. A task is not started if
// an earlier one has ended without suspending.
template <class Value>
Task<Value> race_tasks(std::vector<Task<Value>> tasks) {
  std::optional<Value> result;
  Condition finished;
  TaskScope scope;
  for (size_t index = 0; index < tasks.size() && !result; ++index) {
    scope.spawn(std::move(tasks[index]), [&result, &finished](Value value) {
      result = std::move(value);
      finished.notify_all();
    });
  }
  if (!result) {
    co_await finished.wait();
  }
  co_return std::move(*result);
}

// A copyable callback. The last of `count` calls to any of its copies calls `done`.
class Countdown {
 public:
  Countdown(size_t count, Callback<> done)
      : state_(std::make_shared<State>(State{count, std::move(done)})) {}

  void operator()() const {
    if (--state_->count == 0) {
      std::exchange(state_->done, nullptr)();
    }
  }

 private:
  struct State {
    size_t count = 0;
    Callback<> done;
  };

  std::shared_ptr<State> state_;
};

}  // namespace fencevol
