#include "bench/tool/process.h"

#include <sys/mman.h>
#include <unistd.h>

#include <iterator>
#include <sstream>

#include "base/posix.h"
#include "bench/load/failure_log.h"
#include "bench/load/spawn.h"

namespace fencevol::bench {

ProgramResult run_program(const std::vector<std::string>& arguments) {
  // Files, because a daemon that the program starts could keep a pipe open.
  const FileDescriptor output(memfd_create("output", MFD_CLOEXEC));
  const FileDescriptor error_output(memfd_create("error-output", MFD_CLOEXEC));
  const Result<pid_t> pid = spawn_program(
      arguments, {{STDOUT_FILENO, output.get()}, {STDERR_FILENO, error_output.get()}});
  if (!pid) {
    throw SetupError("{}", pid.error().message);
  }
  return {.exit_status = wait_for_exit_status(*pid),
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
