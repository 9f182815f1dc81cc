#include "runtime/loop/task.h"

#include <algorithm>

namespace fencevol {

// The outermost coroutine of a spawned task.
struct TaskScope::Root {
  struct promise_type {
    struct FinalAwaiter : std::suspend_always {
      void await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        promise_type& promise = handle.promise();
        Callback<> done = std::move(promise.done);
        promise.scope->roots_.erase(promise.position);
        handle.destroy();
        if (done) {
          done();
        }
      }
    };

    Root get_return_object() { return {std::coroutine_handle<promise_type>::from_promise(*this)}; }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void return_value(Callback<> callback) { done = std::move(callback); }
    void unhandled_exception() { std::terminate(); }

    TaskScope* scope = nullptr;
    std::list<std::coroutine_handle<>>::iterator position;
    Callback<> done;
  };

  static Root run(Task<Callback<>> task) { co_return co_await task; }

  std::coroutine_handle<promise_type> handle;
};

namespace {

Task<Callback<>> run_without_callback(Task<> task) {
  co_await task;
  co_return nullptr;
}

struct ConcurrentRun {
  std::vector<Task<Status>> tasks;
  size_t next_index = 0;
  size_t worker_count = 0;
  Status status;
  Condition finished;
};

Task<std::monostate> run_worker(ConcurrentRun& run) {
  while (run.next_index < run.tasks.size()) {
    Task<Status> task = std::move(run.tasks[run.next_index++]);
    Status status = co_await task;
    if (run.status && !status) {
      run.status = std::move(status);
    }
  }
  co_return {};
}

}  // namespace

void TaskScope::spawn(Task<> task) {
  start_root(run_without_callback(std::move(task)));
}

void TaskScope::start_root(Task<Callback<>> task) {
  const Root root = Root::run(std::move(task));
  root.handle.promise().scope = this;
  root.handle.promise().position = roots_.insert(roots_.end(), root.handle);
  root.handle.resume();
}

void TaskScope::cancel_all() {
  while (!roots_.empty()) {
    const std::coroutine_handle<> handle = roots_.back();
    roots_.pop_back();
    handle.destroy();
  }
}

Task<> sleep_for(EventLoop& loop, Duration delay) {
  std::unique_ptr<Timer> timer;
  co_await await_callback([&](auto done) {
    timer = loop.create_timer(std::move(done));
    timer->start(delay);
  });
}

Task<Status> run_concurrently(std::vector<Task<Status>> tasks, size_t concurrency) {
  const size_t worker_count = std::min(concurrency, tasks.size());
  ConcurrentRun run{.tasks = std::move(tasks), .worker_count = worker_count};
  TaskScope workers;
  for (size_t index = 0; index < worker_count; ++index) {
    workers.spawn(run_worker(run), [&run](std::monostate) {
      if (--run.worker_count == 0) {
        run.finished.notify_all();
      }
    });
  }
  if (run.worker_count != 0) {
    co_await run.finished.wait();
  }
  co_return std::move(run.status);
}

}  // namespace fencevol
