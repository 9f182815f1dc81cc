// Coroutines for sequential control paths. Data paths use callbacks.
//
// A coroutine takes its parameters by value, unless the referent outlives the TaskScope. A
// coroutine is never a capturing lambda.
#pragma once

#include <coroutine>
#include <exception>
#include <list>
#include <memory>
#include <optional>
#include <utility>
#include <variant>
#include <vector>

#include "base/callback.h"
#include "base/error.h"
#include "runtime/loop/event_loop.h"

namespace fencevol {
namespace task_detail {

template <class Value>
struct ResultHolder {
  void return_value(Value result) { value.emplace(std::move(result)); }
  Value take_result() { return std::move(*value); }
  std::optional<Value> value;
};

template <>
struct ResultHolder<void> {
  void return_void() {}
  void take_result() {}
};

}  // namespace task_detail

// A coroutine that starts when it is awaited. Destroying a suspended task cancels it.
template <class Value = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : task_detail::ResultHolder<Value> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> continuation;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) {
      handle_.destroy();
    }
  }

  bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) noexcept {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  Value await_resume() { return handle_.promise().take_result(); }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Owns running tasks, and cancels those that are still suspended when it is destroyed. Declare it
// after the members that its tasks use. A task must not destroy its own scope.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { cancel_all(); }

  // Runs `task` until its first suspension.
  void spawn(Task<> task);

  // Runs `task`, then calls `done` with its result. `done` may destroy the scope.
  template <class Value>
  void spawn(Task<Value> task, std::type_identity_t<Callback<Value>> done) {
    start_root(run_and_bind(std::move(task), std::move(done)));
  }

  void cancel_all();
  bool is_empty() const { return roots_.empty(); }

 private:
  struct Root;

  template <class Value>
  static Task<Callback<>> run_and_bind(Task<Value> task, Callback<Value> done) {
    Value value = co_await task;
    co_return
        [value = std::move(value), done = std::move(done)]() mutable { done(std::move(value)); };
  }

  // Runs `task`, releases its frames, then calls the callback that it returned, if any.
  void start_root(Task<Callback<>> task);

  std::list<std::coroutine_handle<>> roots_;
};

template <class Value, class Starter>
class CallbackAwaiter {
 public:
  explicit CallbackAwaiter(Starter starter) : starter_(std::move(starter)) {}
  CallbackAwaiter(const CallbackAwaiter&) = delete;
  ~CallbackAwaiter() { state_->handle = {}; }

  bool await_ready() {
    starter_([state = state_](auto&&... arguments) {
      state->value.emplace(std::forward<decltype(arguments)>(arguments)...);
      if (const auto handle = std::exchange(state->handle, {})) {
        handle.resume();
      }
    });
    return state_->value.has_value();
  }
  void await_suspend(std::coroutine_handle<> handle) { state_->handle = handle; }
  Value await_resume() {
    Value value = std::move(*state_->value);
    state_->value.reset();
    return value;
  }

 private:
  struct State {
    std::optional<Value> value;
    std::coroutine_handle<> handle;
  };

  Starter starter_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// Awaits a callback-style operation, which may complete synchronously:
//   Status status = co_await await_callback<Status>([&](auto done) { file.sync(std::move(done));
//   });
// If the task is cancelled the callback does nothing, but the operation continues: it must not
// refer to a buffer in the coroutine's frame unless it is cancelled first.
template <class Value = std::monostate, class Starter>
CallbackAwaiter<Value, Starter> await_callback(Starter starter) {
  return CallbackAwaiter<Value, Starter>(std::move(starter));
}

Task<> sleep_for(EventLoop& loop, Duration delay);

// Runs `tasks`, at most `concurrency` at a time, to completion. Returns the first error.
Task<Status> run_concurrently(std::vector<Task<Status>> tasks, size_t concurrency = SIZE_MAX);

// A condition variable for the tasks of one loop.
class Condition {
 public:
  auto wait() {
    return await_callback([this](auto done) { waiters_.emplace_back(std::move(done)); });
  }

  // Resumes, before it returns, every task that was waiting at the call.
  void notify_all() {
    for (Callback<>& waiter : std::exchange(waiters_, {})) {
      waiter();
    }
  }

 private:
  std::vector<Callback<>> waiters_;
};

}  // namespace fencevol
