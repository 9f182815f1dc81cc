#include "runtime/loop/task.h"

#include <gtest/gtest.h>

namespace fencevol {
namespace {

Task<int> wait_for_value(Callback<int>& resume, std::shared_ptr<int> frame_marker = nullptr) {
  const int value = co_await await_callback<int>([&](auto done) { resume = std::move(done); });
  co_return value + (frame_marker ? *frame_marker : 0);
}

Task<int> get_one_synchronously() {
  co_return co_await await_callback<int>([](auto done) { done(1); });
}

Task<int> count_synchronously(int count) {
  int sum = 0;
  while (sum < count) {
    sum += co_await get_one_synchronously();
  }
  co_return sum;
}

Task<Status> run_step(Condition& condition, int& running_count, Status result) {
  ++running_count;
  co_await condition.wait();
  --running_count;
  co_return result;
}

TEST(TaskTest, SynchronousCompletionsDoNotGrowTheStack) {
  TaskScope scope;
  int result = 0;
  scope.spawn(count_synchronously(300000), [&](int value) { result = value; });
  EXPECT_EQ(result, 300000);
  EXPECT_TRUE(scope.is_empty());
}

TEST(TaskTest, CancellationDestroysTheFrameAndIgnoresTheCallback) {
  Callback<int> resume;
  const auto marker = std::make_shared<int>(1);
  {
    TaskScope scope;
    scope.spawn(wait_for_value(resume, marker), [](int) { ADD_FAILURE(); });
    EXPECT_EQ(marker.use_count(), 2);
  }
  EXPECT_EQ(marker.use_count(), 1);
  resume(5);
}

TEST(TaskTest, CompletionCallbackMayDestroyTheScope) {
  Callback<int> resume;
  auto scope = std::make_unique<TaskScope>();
  int result = 0;
  scope->spawn(wait_for_value(resume), [&](int value) {
    scope.reset();
    result = value;
  });
  resume(5);
  resume(6);
  EXPECT_EQ(result, 5);
}

TEST(TaskTest, ConcurrentRunIsBoundedAndReturnsTheFirstError) {
  Condition condition;
  int running_count = 0;
  std::vector<Task<Status>> tasks;
  tasks.reserve(5);
  for (int index = 0; index < 5; ++index) {
    tasks.push_back(run_step(condition, running_count,
                             index < 2 ? Status() : make_error(ErrorCode::busy, "{}", index)));
  }
  std::optional<Status> result;
  TaskScope scope;
  scope.spawn(run_concurrently(std::move(tasks), 2), [&](Status status) { result = status; });
  for (const int expected_count : {2, 2, 1}) {
    EXPECT_EQ(running_count, expected_count);
    condition.notify_all();
  }
  ASSERT_TRUE(result);
  EXPECT_EQ(result->error().message, "2");
}

}  // namespace
}  // namespace fencevol
