#include "bench/tool/process.h"

#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <iterator>
#include <sstream>

#include "base/posix.h"
#include "bench/load/failure_log.h"

namespace fencevol::bench {

ProgramResult run_program(const std::vector<std::string>& arguments) {
  std::vector<char*> argument_pointers;
  argument_pointers.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) {
    argument_pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  argument_pointers.push_back(nullptr);

  // Files, because a daemon that the program starts could keep a pipe open.
  const FileDescriptor output(memfd_create("output", MFD_CLOEXEC));
  const FileDescriptor error_output(memfd_create("error-output", MFD_CLOEXEC));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, error_output.get(), STDERR_FILENO);
  // A child that held the clients' sockets would keep their connections open.
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, argument_pointers[0], &actions, nullptr,
                                 argument_pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    throw SetupError("cannot run {}: {}", arguments[0], std::strerror(error));
  }
  int status = 0;
  while (waitpid(pid, &status, 0) < 0 && errno == EINTR) {
  }
  return {.exit_status = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status),
          .output = read_text_file(fmt::format("/proc/self/fd/{}", output.get())).value_or(""),
          .error_output =
              read_text_file(fmt::format("/proc/self/fd/{}", error_output.get())).value_or("")};
}

std::filesystem::path get_own_executable() {
  return std::filesystem::read_symlink("/proc/self/exe");
}

std::optional<ProcessUsage> read_process_usage(pid_t pid) {
  // The fields of proc_pid_stat(5) that follow the parenthesized command name, from number 3 on.
  const std::string text = read_text_file(fmt::format("/proc/{}/stat", pid)).value_or("");
  std::istringstream stream(text.substr(text.rfind(')') + 1));
  const std::vector<std::string> fields{std::istream_iterator<std::string>(stream), {}};
  const auto get_field = [&fields](size_t number) { return std::stoll(fields[number - 3]); };
  constexpr size_t user_time = 14;
  constexpr size_t system_time = 15;
  constexpr size_t thread_count = 20;
  constexpr size_t resident_pages = 24;
  // The main thread is a zombie while the other threads still exit.
  if (fields.size() < resident_pages || (fields[0] == "Z" && get_field(thread_count) <= 1)) {
    return std::nullopt;
  }
  return ProcessUsage{
      .cpu_time =
          Duration(1s) / sysconf(_SC_CLK_TCK) * (get_field(user_time) + get_field(system_time)),
      .resident_bytes = static_cast<uint64_t>(get_field(resident_pages) * sysconf(_SC_PAGESIZE))};
}

}  // namespace fencevol::bench
