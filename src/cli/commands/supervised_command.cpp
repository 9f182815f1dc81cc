#include "cli/commands/supervised_command.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

namespace fencevol {
namespace {

constexpr int min_high_descriptor = 200;
constexpr int not_executable_exit_status = 126;
constexpr int not_found_exit_status = 127;
constexpr int signal_exit_status_base = 128;

// A suspended supervisor could not kill the command, so SIGTSTP and SIGTTOU are among these.
sigset_t get_handled_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number :
       {SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGTSTP, SIGTTIN, SIGTTOU}) {
    sigaddset(&signals, number);
  }
  return signals;
}

// Leaves the process a zombie, which keeps the number of its group from being reused.
std::optional<int> poll_exit_status(pid_t pid) {
  siginfo_t info{};
  if (waitid(P_PID, pid, &info, WEXITED | WSTOPPED | WNOHANG | WNOWAIT) != 0 || info.si_pid == 0) {
    return std::nullopt;
  }
  if (info.si_code == CLD_STOPPED) {
    // The shell does not know the command's group, and could not resume it after Ctrl-Z.
    if (info.si_status == SIGTSTP) {
      kill(-pid, SIGCONT);
    }
    return std::nullopt;
  }
  return info.si_status + (info.si_code == CLD_EXITED ? 0 : signal_exit_status_base);
}

Result<std::optional<int>> wait_for_exit(pid_t pid, int signal_descriptor, int loss_descriptor) {
  std::array<pollfd, 2> descriptors{{{loss_descriptor, POLLIN}, {signal_descriptor, POLLIN}}};
  while (true) {
    if (poll(descriptors.data(), descriptors.size(), -1) < 0 && errno != EINTR) {
      return make_system_error("cannot wait for", "the command");
    }
    if (descriptors[0].revents != 0) {
      return std::nullopt;
    }
    for (signalfd_siginfo info{}; read(signal_descriptor, &info, sizeof(info)) > 0;) {
      const auto number = static_cast<int>(info.ssi_signo);
      if (number != SIGCHLD && number != SIGTSTP && number != SIGTTIN && number != SIGTTOU) {
        kill(-pid, number);
      }
    }
    if (const std::optional<int> status = poll_exit_status(pid)) {
      return status;
    }
  }
}

// This process is a subreaper, so it inherits the orphans of the group.
void kill_and_reap_group(pid_t group) {
  kill(-group, SIGKILL);
  while (waitpid(-group, nullptr, 0) > 0 || errno == EINTR) {
  }
}

}  // namespace

// The close of either end of the pipe signals the owner of the other. One end has a lower number
// than the lock's socket and one a higher, so whichever way round the kernel releases the
// descriptors of a dead process, one end precedes the socket.
Status SupervisedCommand::prepare() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) {
    return make_system_error("cannot create", "a pipe");
  }
  const FileDescriptor low_output(ends[1]);
  kill_pipe_input_ = FileDescriptor(ends[0]);
  kill_pipe_output_ = FileDescriptor(fcntl(ends[1], F_DUPFD_CLOEXEC, min_high_descriptor));
  if (!kill_pipe_output_ || prctl(PR_SET_CHILD_SUBREAPER, 1) != 0) {
    return make_system_error("cannot prepare", "the supervision of the command");
  }
  return {};
}

Result<std::optional<int>> SupervisedCommand::run_command(const std::vector<std::string>& arguments,
                                                          int loss_descriptor) {
  const sigset_t signals = get_handled_signals();
  sigset_t previous_mask;
  std::signal(SIGCHLD, SIG_DFL);  // If it were ignored, the exit status would be discarded.
  pthread_sigmask(SIG_BLOCK, &signals, &previous_mask);
  const FileDescriptor signal_descriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!signal_descriptor) {
    return make_system_error("cannot create", "a signal descriptor");
  }
  if (tcgetpgrp(STDIN_FILENO) == getpgrp()) {
    terminal_ = FileDescriptor(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0));
  }
  const Result<pid_t> pid = start_process(arguments, previous_mask);
  if (!pid) {
    return forward_error(pid);
  }
  Result<std::optional<int>> status = wait_for_exit(*pid, signal_descriptor.get(), loss_descriptor);
  kill_and_reap_group(*pid);
  if (terminal_) {
    tcsetpgrp(terminal_.get(), getpgrp());
  }
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  return status;
}

// Until its exec the child shares the pipe and the socket. If this process dies before that, the
// exec closes the pipe for the last time, which kills the child.
Result<pid_t> SupervisedCommand::start_process(const std::vector<std::string>& arguments,
                                               const sigset_t& mask) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) {
    pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  pointers.push_back(nullptr);
  const pid_t pid = fork();
  if (pid < 0) {
    return make_system_error("cannot start", arguments[0]);
  }
  if (pid > 0) {
    setpgid(pid, pid);
    return pid;
  }
  if (setpgid(0, 0) == 0 && arm_kill_pipe()) {
    if (terminal_) {
      tcsetpgrp(terminal_.get(), getpgrp());
    }
    pthread_sigmask(SIG_SETMASK, &mask, nullptr);
    execvp(pointers[0], pointers.data());
  }
  const int error_number = errno;
  dprintf(STDERR_FILENO, "fencevol: cannot run %s: %s\n", pointers[0],
          strerrordesc_np(error_number));
  _exit(error_number == ENOENT ? not_found_exit_status : not_executable_exit_status);
}

bool SupervisedCommand::arm_kill_pipe() const {
  const auto arm_end = [](const FileDescriptor& end) {
    return fcntl(end.get(), F_SETOWN, -getpgrp()) == 0 &&
           fcntl(end.get(), F_SETSIG, SIGKILL) == 0 && fcntl(end.get(), F_SETFL, O_ASYNC) == 0;
  };
  return arm_end(kill_pipe_input_) && arm_end(kill_pipe_output_);
}

}  // namespace fencevol
