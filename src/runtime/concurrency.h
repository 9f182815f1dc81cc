// Ways to run operations concurrently on one loop, and to wait for all of them.
#pragma once

#include "runtime/task.h"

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
