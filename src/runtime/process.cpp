#include "runtime/process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <csignal>

#include "base/posix.h"

namespace fencevol {
namespace {

// Indexes among the fields of proc_pid_stat(5) that follow the command name.
constexpr size_t state_index = 0;
constexpr size_t parent_index = 1;
constexpr size_t thread_count_index = 17;
constexpr size_t start_time_index = 19;

std::vector<std::string> split_stat_fields(const std::string& text) {
  return absl::StrSplit(text.substr(text.rfind(')') + 1), ' ', absl::SkipEmpty());
}

}  // namespace

Result<std::string> read_boot_id() {
  return read_text_file("/proc/sys/kernel/random/boot_id");
}

Result<ProcessIdentity> read_process_identity(uint32_t pid) {
  const std::string path = fmt::format("/proc/{}/stat", pid);
  const Result<std::string> text = read_text_file(path);
  if (!text) {
    const bool exists = pid != 0 && (::kill(static_cast<pid_t>(pid), 0) == 0 || errno != ESRCH);
    return make_error(exists ? ErrorCode::io_error : ErrorCode::not_found, "{}",
                      text.error().message);
  }
  const std::vector<std::string> fields = split_stat_fields(*text);
  ProcessIdentity process{.pid = pid};
  if (fields.size() <= start_time_index ||
      !absl::SimpleAtoi(fields[start_time_index], &process.start_time)) {
    return make_error(ErrorCode::io_error, "{} has an unknown format", path);
  }
  // The main thread is a zombie while other threads still run.
  if (fields[state_index] == "Z" && fields[thread_count_index] == "1") {
    return make_error(ErrorCode::not_found, "process {} has exited", pid);
  }
  return process;
}

Result<ProcessIdentity> read_parent_process(const ProcessIdentity& process) {
  const std::vector<std::string> fields =
      split_stat_fields(read_text_file(fmt::format("/proc/{}/stat", process.pid)).value_or(""));
  uint32_t parent_pid = 0;
  if (fields.size() <= parent_index || !absl::SimpleAtoi(fields[parent_index], &parent_pid) ||
      !is_process_running(process)) {
    return make_error(ErrorCode::not_found, "cannot find the parent of process {}", process.pid);
  }
  return read_process_identity(parent_pid);
}

bool is_process_running(const ProcessIdentity& process) {
  const Result<ProcessIdentity> current = read_process_identity(process.pid);
  return current ? *current == process : current.error().code != ErrorCode::not_found;
}

std::vector<std::string> read_process_arguments(const ProcessIdentity& process) {
  const Result<std::string> text = read_text_file(fmt::format("/proc/{}/cmdline", process.pid));
  // Tested after the read, because another process may have taken the pid.
  if (!text || !is_process_running(process)) {
    return {};
  }
  return absl::StrSplit(*text, '\0', absl::SkipEmpty());
}

}  // namespace fencevol
