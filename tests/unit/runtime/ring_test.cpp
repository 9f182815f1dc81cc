#include "runtime/loop/ring.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <latch>
#include <thread>

#include "unit/runtime/system_fixture.h"

namespace fencevol {
namespace {

int read_iowait_thread_count() {
  constexpr std::string_view key = "procs_blocked";
  const std::string text = read_text_file("/proc/stat").value();
  return std::stoi(text.substr(text.find(key) + key.size()));
}

// Returns the kernel's count while `thread_count` more threads block in Ring::poll().
int read_count_with_idle_rings(int thread_count) {
  const FileDescriptor event(::eventfd(0, EFD_CLOEXEC));
  std::latch started(thread_count);
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      const std::unique_ptr<Ring> ring = std::move(Ring::create().value());
      Operation poll(*ring, [](int, ByteView) {});
      poll.start_poll(event.get(), POLLIN);
      started.count_down();
      ring->poll(/*may_block=*/true);
    });
  }
  started.wait();
  std::this_thread::sleep_for(100ms);
  const int count = read_iowait_thread_count();
  EXPECT_EQ(::eventfd_write(event.get(), 1), 0);
  return count;
}

// The kernel's count includes all other processes of the machine, so only its change is evidence.
TEST(RingTest, IdleRingsDoNotCountAsIowait) {
  if (!Ring::create().value()->can_avoid_iowait()) {
    GTEST_SKIP() << "IORING_ENTER_NO_IOWAIT needs Linux 6.15";
  }
  constexpr int thread_count = 64;
  int increase = thread_count;
  for (int sample = 0; sample < 100 && increase >= thread_count / 2; ++sample) {
    const int initial_count = read_iowait_thread_count();
    const int count = read_count_with_idle_rings(thread_count);
    increase = count - std::min(initial_count, read_iowait_thread_count());
  }
  EXPECT_LT(increase, thread_count / 2);
}

}  // namespace
}  // namespace fencevol
