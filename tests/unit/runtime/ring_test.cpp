#include "runtime/loop/ring.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <latch>
#include <thread>

#include "unit/runtime/system_fixture.h"

namespace fencevol {
namespace {

using RingTest = SystemTest;

int read_iowait_thread_count() {
  constexpr std::string_view key = "procs_blocked";
  const std::string text = read_text_file("/proc/stat").value();
  return std::stoi(text.substr(text.find(key) + key.size()));
}

// The kernel's count includes other processes, which can only raise it.
TEST_F(RingTest, IdleRingsDoNotCountAsIowait) {
  if (!Ring::create().value()->can_avoid_iowait()) {
    GTEST_SKIP() << "IORING_ENTER_NO_IOWAIT needs Linux 6.15";
  }
  constexpr int thread_count = 64;
  const FileDescriptor event(::eventfd(0, EFD_CLOEXEC));
  std::latch started(thread_count);
  std::array<std::jthread, thread_count> threads;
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
  run_for(100ms);
  wait_until([] { return read_iowait_thread_count() < thread_count; });
  ASSERT_EQ(::eventfd_write(event.get(), 1), 0);
}

}  // namespace
}  // namespace fencevol
