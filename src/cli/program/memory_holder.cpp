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

// The holder shares the thread-local storage of its creator, whose threads may have died with locks
// held. So it makes only raw system calls, and calls no instrumented code.
#define FENCEVOL_UNINSTRUMENTED \
  [[clang::disable_sanitizer_instrumentation, clang::no_sanitize("address", "thread", "undefined")]]

// The mapping of an io_uring keeps its pending requests, and those keep their sockets open. A line
// of /proc/self/maps starts with "BEGIN-END " in hexadecimal, and ends with the name.
FENCEVOL_UNINSTRUMENTED void unmap_rings() {
  constexpr uint64_t ring_suffix = 0x5f7572696e675d0a;  // "_uring]\n"
  const long file = ::syscall(SYS_openat, AT_FDCWD, "/proc/self/maps", O_RDONLY);
  char buffer[4096];         // NOLINT(*-avoid-c-arrays)
  uintptr_t bounds[2] = {};  // NOLINT(*-avoid-c-arrays)
  uint64_t last_bytes = 0;
  int field_index = 0;
  for (long size = 0; (size = ::syscall(SYS_read, file, buffer, sizeof(buffer))) > 0;) {
    for (long index = 0; index < size; ++index) {
      const char character = buffer[index];
      last_bytes = last_bytes << 8 | static_cast<uint8_t>(character);
      if (last_bytes == ring_suffix) {
        ::syscall(SYS_munmap, bounds[0], bounds[1] - bounds[0]);
      }
      if (character == '\n') {
        bounds[0] = bounds[1] = field_index = 0;
      } else if (character == '-' || character == ' ') {
        ++field_index;
      } else if (field_index < 2) {
        bounds[field_index] =
            bounds[field_index] * 16 + (character <= '9' ? character - '0' : character - 'a' + 10);
      }
    }
  }
}

FENCEVOL_UNINSTRUMENTED int wait_for_parent_exit(void* read_end) {
  ::syscall(SYS_prctl, PR_SET_NAME, "memory-holder");
  ::syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGCONT);  // A stopped holder would never exit.
  char byte = 0;
  if (::syscall(SYS_dup3, *static_cast<int*>(read_end), STDIN_FILENO, 0) == STDIN_FILENO &&
      ::syscall(SYS_close_range, STDIN_FILENO + 1, ~0U, 0) == 0) {
    if (::syscall(SYS_read, STDIN_FILENO, &byte, 1) == 0) {
      unmap_rings();
    }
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
