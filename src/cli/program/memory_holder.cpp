#include "cli/program/memory_holder.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/posix.h"

// glibc's other name for clone(), which ThreadSanitizer does not mistake for a fork().
extern "C" int clone_process(int (*)(void*), void* stack, int flags, void* argument,
                             ...) asm("__clone");

namespace fencevol {
namespace {

std::array<int, 2> pipe_ends;
alignas(16) std::array<std::byte, 65536> holder_stack;

// Shares the thread-local storage of its creator, so it makes only raw system calls.
[[clang::disable_sanitizer_instrumentation,
  clang::no_sanitize("address", "thread", "undefined")]] int
wait_for_parent_exit(void* read_end) {
  ::syscall(SYS_prctl, PR_SET_NAME, "memory-holder");
  char byte = 0;
  if (::syscall(SYS_dup3, *static_cast<int*>(read_end), STDIN_FILENO, 0) == STDIN_FILENO &&
      ::syscall(SYS_close_range, STDIN_FILENO + 1, ~0U, 0) == 0) {
    ::syscall(SYS_read, STDIN_FILENO, &byte, 1);
  }
  return 0;
}

}  // namespace

Status start_memory_holder() {
  // The write end stays open until this process ends.
  if (::pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return make_system_error("cannot create the pipe of", "memory-holder", errno);
  }
  sigset_t all_signals;
  sigset_t previous_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const int pid = clone_process(wait_for_parent_exit, holder_stack.data() + holder_stack.size(),
                                CLONE_VM, pipe_ends.data());
  const int error_number = errno;
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  ::close(pipe_ends[0]);
  if (pid < 0) {
    return make_system_error("cannot start the process", "memory-holder", error_number);
  }
  return {};
}

}  // namespace fencevol
