// Timers, posting, threads and exit of the production runtime.
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "runtime/loop/recent_maximum.h"
#include "runtime/process.h"
#include "unit/runtime/system_fixture.h"

namespace fencevol {
namespace {

using LoopTest = SystemTest;

TEST_F(LoopTest, TimersExpireInDeadlineOrderAndNeverEarly) {
  const TimePoint start_time = loop->get_time();
  std::vector<Duration> expired;
  std::vector<std::unique_ptr<Timer>> timers;
  for (const Duration delay : {1ms, 5ms, 10ms, 20ms, 30ms}) {
    timers.push_back(loop->create_timer([&, delay] {
      EXPECT_GE(loop->get_time() - start_time, delay);
      expired.push_back(delay);
    }));
    timers.back()->start(1h);
    timers.back()->start(delay);
  }
  timers[1]->cancel();
  timers[3].reset();
  wait_until([&] { return !timers.back()->is_pending(); });
  EXPECT_EQ(expired, (std::vector<Duration>{1ms, 10ms, 30ms}));
}

// It has no deadline: it follows the other timers that have expired by then.
TEST_F(LoopTest, ZeroDelayTimerExpiresInTheNextIteration) {
  int expiry_count = 0;
  const auto timer = loop->create_timer([&] { ++expiry_count; });
  timer->start(1h);
  timer->start(0s);
  EXPECT_EQ(expiry_count, 0);
  run_iteration();
  EXPECT_EQ(expiry_count, 1);
  EXPECT_FALSE(timer->is_pending());
}

TEST_F(LoopTest, EarlierDeadlineReplacesTheArmedKernelTimeout) {
  const auto late = loop->create_timer([] {});
  const auto early = loop->create_timer([this] { runtime->stop(); });
  late->start(10min);
  loop->post([&] { early->start(1ms); });
  EXPECT_TRUE(runtime->run());
  EXPECT_TRUE(late->is_pending());
}

TEST_F(LoopTest, TimerMayDestroyItselfAndStillUseItsCaptures) {
  std::string result;
  std::unique_ptr<Timer> timer;
  timer = loop->create_timer([&, text = std::string(100, 'x')] {
    timer.reset();
    result = text;
  });
  timer->start(0s);
  wait_until([&] { return result.size() == 100; });
}

TEST_F(LoopTest, LongestTurnIncludesACallback) {
  loop->post([] { std::this_thread::sleep_for(20ms); });
  run_iteration();
  EXPECT_GE(loop->get_longest_turn(), 20ms);
}

TEST(RecentMaximumTest, SampleCountsForOneToTwoPeriods) {
  RecentMaximum maximum(10s);
  maximum.record_sample(9ms, TimePoint(109s));
  maximum.record_sample(2ms, TimePoint(119s));
  EXPECT_EQ(maximum.get_maximum(), 9ms);
  maximum.record_sample(1ms, TimePoint(120s));
  EXPECT_EQ(maximum.get_maximum(), 2ms);
  maximum.record_sample(1us, TimePoint(140s));
  EXPECT_EQ(maximum.get_maximum(), 1us);
}

TEST_F(LoopTest, IdleTimerWaitsForOtherWorkButNotForItsDeadline) {
  int remaining_count = 10;
  std::unique_ptr<Timer> busy_timer;
  busy_timer = loop->create_timer([&] {
    if (--remaining_count > 0) {
      busy_timer->start(0s);
    }
  });
  const auto idle_timer = loop->create_timer([&] { EXPECT_EQ(remaining_count, 0); });
  idle_timer->start_when_idle(1h);
  busy_timer->start(0s);
  wait_until([&] { return !idle_timer->is_pending(); });
}

TEST_F(LoopTest, IdleTimerOfABusyLoopExpiresAfterItsMaximumDelay) {
  std::unique_ptr<Timer> busy_timer;
  busy_timer = loop->create_timer([&] { busy_timer->start(0s); });
  busy_timer->start(0s);
  const TimePoint start_time = loop->get_time();
  const auto idle_timer =
      loop->create_timer([&] { EXPECT_GE(loop->get_time() - start_time, 5ms); });
  idle_timer->start_when_idle(5ms);
  wait_until([&] { return !idle_timer->is_pending(); });
}

Task<> yield_forever(EventLoop& loop) {
  while (true) {
    co_await sleep_for(loop, 0s);
  }
}

TEST_F(LoopTest, EndlessZeroDelayTimersDoNotStarveOtherWork) {
  std::unique_ptr<Timer> timer;
  timer = loop->create_timer([&] { timer->start(0s); });
  timer->start(0s);
  TaskScope scope;
  scope.spawn(yield_forever(*loop));
  run_for(20ms);
  EXPECT_TRUE(timer->is_pending());
}

TEST_F(LoopTest, ChainedZeroDelayTimersRunBeforeOutputIsSent) {
  RecordingHandler client;
  RecordingHandler server;
  const auto listener = loop->listen_local(
      get_path("socket"), [&](auto stream) { server.attach_stream(std::move(stream)); });
  client.attach_stream(loop->connect_local(get_path("socket")));
  size_t queued_size = 0;
  const auto second = loop->create_timer([&] { queued_size = client.stream->get_queued_bytes(); });
  const auto first = loop->create_timer([&] { second->start(0s); });
  loop->post([&] {
    client.send(Bytes(3));
    first->start(0s);
  });
  wait_until([&] { return server.received.size() == 3; });
  EXPECT_EQ(queued_size, 3);
}

TEST_F(LoopTest, PostsFromOtherThreadsArriveInOrder) {
  constexpr int post_count = 20000;
  std::array<int, 3> next_values{};
  std::vector<std::jthread> threads;
  threads.reserve(next_values.size());
  for (int& next_value : next_values) {
    threads.emplace_back([this, &next_value] {
      for (int value = 0; value < post_count; ++value) {
        loop->post([&next_value, value] { EXPECT_EQ(next_value++, value); });
      }
    });
  }
  wait_until([&] { return std::ranges::count(next_values, post_count) == 3; });
}

// No timer is armed, so a lost wake-up would hang.
TEST_F(LoopTest, SleepingLoopsWakeEachOther) {
  const std::array loops{loop, &runtime->create_loop("worker")};
  int hop_count = 0;
  Callback<> forward = [&] {
    if (++hop_count == 20000) {
      runtime->stop();
    } else {
      loops.at(hop_count % 2)->post([&] { forward(); });
    }
  };
  forward();
  EXPECT_TRUE(runtime->run());
}

TEST_F(LoopTest, ExitWithErrorRunsNoFurtherCallbackAndKeepsTheFirstError) {
  loop->post([this] {
    runtime->exit_with_error({ErrorCode::io_error, "first"});
    runtime->exit_with_error({ErrorCode::busy, "second"});
  });
  loop->post([] { ADD_FAILURE(); });
  const auto timer = loop->create_timer([] { ADD_FAILURE(); });
  timer->start(0s);
  EXPECT_EQ(runtime->run().error().message, "first");
}

TEST_F(LoopTest, ObjectsOfAStoppedLoopAreDestroyedOnTheMainThread) {
  ASSERT_TRUE(runtime->create_file(get_path("file"), mebibyte));
  const AlignedBuffer buffer(mebibyte);
  EventLoop& worker = runtime->create_loop("worker");
  RecordingHandler client;
  std::unique_ptr<Listener> listener;
  std::unique_ptr<File> file;
  worker.post([&] {
    file = std::move(worker.open_file(get_path("file")).value());
    listener =
        std::move(worker
                      .listen({port.address, 1},
                              [&](auto) {
                                file->read(0, buffer.get_bytes(), [](Status) { ADD_FAILURE(); });
                                runtime->stop();
                              })
                      .value());
    client.attach_stream(worker.connect({port.address, 1}));
  });
  EXPECT_TRUE(runtime->run());
}

TEST_F(LoopTest, TerminationSignalCallsTheHandler) {
  int signal_count = 0;
  runtime->handle_termination_signals([&] { ++signal_count; });
  for (const int signal_number : {SIGTERM, SIGINT}) {
    ::raise(signal_number);
    wait_until([&] { return std::exchange(signal_count, 0) == 1; });
    std::signal(signal_number, SIG_DFL);
  }
}

TEST_F(LoopTest, ProcessIsAliveUntilItExits) {
  const pid_t child = ::fork();
  if (child == 0) {
    ::pause();
    std::_Exit(0);
  }
  const ProcessIdentity process = read_process_identity(child).value();
  EXPECT_TRUE(runtime->is_process_alive(process));
  EXPECT_FALSE(runtime->is_process_alive({process.pid, process.start_time + 1}));
  ::kill(child, SIGKILL);
  wait_until([&] { return !runtime->is_process_alive(process); });
  ::waitpid(child, nullptr, 0);
  EXPECT_FALSE(runtime->is_process_alive(process));
}

TEST_F(LoopTest, HugeCommandLineIsReducedToItsProgramAndOptions) {
  std::vector<std::string> arguments{"/bin/sh", "-c", "kill -STOP $$", std::string(100000, 'x')};
  for (int index = 0; index < 20000; ++index) {
    arguments.insert(arguments.end(), {"-device", std::to_string(index)});
  }
  arguments.emplace_back("-incoming");
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](auto& text) { return text.data(); });
  pid_t child = 0;
  ASSERT_EQ(::posix_spawn(&child, pointers[0], nullptr, nullptr, pointers.data(), environ), 0);
  ::waitpid(child, nullptr, WUNTRACED);
  const auto result = read_process_arguments(read_process_identity(child).value()).value();
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
  ASSERT_EQ(result.size(), 257);
  EXPECT_EQ(result.front(), "/bin/sh");
  EXPECT_EQ(result[3].size(), 64);
  EXPECT_EQ(result.back(), "-incoming");
}

}  // namespace
}  // namespace fencevol
