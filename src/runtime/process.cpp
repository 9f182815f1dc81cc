#include "runtime/process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <climits>
#include <csignal>
#include <filesystem>
#include <iterator>
#include <optional>
#include <set>
#include <sstream>

#include "base/posix.h"
#include "base/process_tag.h"

namespace fencevol {
namespace {

// Indexes among the fields of proc_pid_stat(5) that follow the command name.
constexpr size_t state_index = 0;
constexpr size_t parent_index = 1;
constexpr size_t flags_index = 6;
constexpr size_t thread_count_index = 17;
constexpr size_t start_time_index = 19;

constexpr uint32_t exiting_flag = 0x4;  // The kernel's PF_EXITING.

constexpr size_t max_walk_attempt_count = 16;

// A command line can have millions of arguments, which each open would copy on the event loop.
constexpr size_t max_operand_count = 256;
constexpr size_t max_argument_count = 4096;
constexpr size_t max_argument_length = 64;

std::vector<std::string> split_stat_fields(const std::string& text) {
  return absl::StrSplit(text.substr(text.rfind(')') + 1), ' ', absl::SkipEmpty());
}

// Empty if the file cannot be read.
std::vector<std::string> read_stat_fields(uint32_t pid) {
  return split_stat_fields(read_text_file(fmt::format("/proc/{}/stat", pid)).value_or(""));
}

// `label` names a signal mask in `status`, which is the text of /proc/PID/status.
bool contains_kill_signal(const std::string& status, std::string_view label) {
  constexpr size_t digit_count = 16;
  const size_t position = status.find(label);
  uint64_t signals = 0;
  return position != std::string::npos &&
         absl::SimpleHexAtoi(status.substr(position + label.size(), digit_count), &signals) &&
         (signals >> (SIGKILL - 1) & 1) != 0;
}

bool has_flag(const std::vector<std::string>& stat_fields, uint32_t flag) {
  uint32_t flags = 0;
  return stat_fields.size() > flags_index && absl::SimpleAtoi(stat_fields[flags_index], &flags) &&
         (flags & flag) != 0;
}

// The main thread alone may have exited from a process that goes on.
bool are_all_threads_exiting(uint32_t pid) {
  if (!has_flag(read_stat_fields(pid), exiting_flag)) {
    return false;
  }
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), error);
       !error && thread != std::filesystem::directory_iterator(); thread.increment(error)) {
    const Result<std::string> text = read_text_file((thread->path() / "stat").string());
    if (text && !has_flag(split_stat_fields(*text), exiting_flag)) {
      return false;
    }
  }
  return !error;
}

// Returns the consecutive decimal numbers that follow `label` in `text`.
std::vector<uint64_t> parse_numbers(const std::string& text, std::string_view label) {
  const size_t position = text.find(label);
  if (position == std::string::npos) {
    return {};
  }
  std::istringstream stream(text.substr(position + label.size()));
  return {std::istream_iterator<uint64_t>(stream), std::istream_iterator<uint64_t>()};
}

// Returns an empty text only if the process does not exist.
Result<std::string> read_process_file(uint32_t pid, std::string_view name) {
  Result<std::string> text = read_text_file(fmt::format("/proc/{}/{}", pid, name));
  if (text) {
    return text;
  }
  if (pid == 0 || (::kill(static_cast<pid_t>(pid), 0) != 0 && errno == ESRCH)) {
    return "";
  }
  return make_error(ErrorCode::io_error, "{}", text.error().message);
}

struct ProcessStatus {
  ProcessIdentity identity;
  uint32_t parent_pid = 0;
};

// Fails as read_process_identity().
Result<ProcessStatus> read_process_status(uint32_t pid) {
  const Result<std::string> text = read_process_file(pid, "stat");
  if (!text) {
    return forward_error(text);
  }
  if (text->empty()) {
    return make_error(ErrorCode::not_found, "process {} does not exist", pid);
  }
  const std::vector<std::string> fields = split_stat_fields(*text);
  ProcessStatus status{.identity = {.pid = pid}};
  if (fields.size() <= start_time_index ||
      !absl::SimpleAtoi(fields[start_time_index], &status.identity.start_time) ||
      !absl::SimpleAtoi(fields[parent_index], &status.parent_pid)) {
    return make_error(ErrorCode::io_error, "/proc/{}/stat has an unknown format", pid);
  }
  // The main thread is a zombie while other threads still run.
  if (fields[state_index] == "Z" && fields[thread_count_index] == "1") {
    return make_error(ErrorCode::not_found, "process {} has exited", pid);
  }
  return status;
}

// Returns the pid of the command whose process group includes `pid`, if that is pid 1 of a PID
// namespace, and otherwise 0. Returns nothing if `pid` is in this process's namespace.
// NSpid and NSpgid have one number for each PID namespace, starting with that of this process.
Result<std::optional<uint32_t>> read_namespace_command_pid(uint32_t pid) {
  const Result<std::string> status = read_process_file(pid, "status");
  if (!status) {
    return forward_error(status);
  }
  const std::vector<uint64_t> pids = parse_numbers(*status, "\nNSpid:");
  if (pids.size() == 1) {
    return std::nullopt;
  }
  if (pids.empty() || pids.back() != 1) {
    return 0;
  }
  const std::vector<uint64_t> groups = parse_numbers(*status, "\nNSpgid:");
  return read_process_tag(pid, "Max resident set").map([&](uint64_t tag) {
    const bool has_tag = std::ranges::count(groups, tag, make_command_tag) != 0;
    return std::optional<uint32_t>(has_tag ? groups.front() : 0);
  });
}

}  // namespace

Result<std::string> read_boot_id() {
  return read_text_file("/proc/sys/kernel/random/boot_id");
}

Result<ProcessIdentity> read_process_identity(uint32_t pid) {
  return read_process_status(pid).map(&ProcessStatus::identity);
}

// The exit of an ancestor gives its child another parent, so the walk then starts again.
Result<std::vector<ProcessIdentity>> read_ancestors(const ProcessIdentity& process,
                                                    size_t max_count) {
  for (size_t attempt_count = 0; attempt_count < max_walk_attempt_count; ++attempt_count) {
    std::vector<ProcessIdentity> ancestors;
    Result<ProcessStatus> status = read_process_status(process.pid);
    if (status ? status->identity != process : status.error().code == ErrorCode::not_found) {
      return ancestors;
    }
    for (uint64_t max_start_time = process.start_time;
         status && status->identity.start_time <= max_start_time;) {
      if (status->identity != process) {
        ancestors.push_back(status->identity);
      }
      if (status->parent_pid == 0 || ancestors.size() == max_count) {
        return ancestors;
      }
      max_start_time = status->identity.start_time;
      status = read_process_status(status->parent_pid);
    }
    if (!status && status.error().code != ErrorCode::not_found) {
      return forward_error(status);
    }
  }
  return make_error(ErrorCode::io_error, "the ancestors of process {} keep changing", process.pid);
}

Result<ProcessIdentity> read_parent_process(const ProcessIdentity& process) {
  return read_ancestors(process, 1).and_then([&](const auto& ancestors) -> Result<ProcessIdentity> {
    if (ancestors.empty()) {
      return make_error(ErrorCode::not_found, "cannot find the parent of process {}", process.pid);
    }
    return ancestors.front();
  });
}

// SIGKILL stays among the signals of the thread group until the process is reaped. Another fatal
// signal starts a core dump, or is a SIGKILL of each thread until that thread begins its exit.
bool has_pending_kill(const ProcessIdentity& process) {
  const std::string text = read_text_file(fmt::format("/proc/{}/status", process.pid)).value_or("");
  return (contains_kill_signal(text, "\nShdPnd:\t") || contains_kill_signal(text, "\nSigPnd:\t") ||
          text.find("\nCoreDumping:\t1") != std::string::npos ||
          are_all_threads_exiting(process.pid)) &&
         is_process_running(process);
}

Result<std::vector<ProcessIdentity>> read_namespace_commands(const ProcessIdentity& process) {
  std::vector<ProcessIdentity> commands;
  Result<std::optional<uint32_t>> pid = read_namespace_command_pid(process.pid);
  const Result<std::vector<ProcessIdentity>> ancestors =
      pid && *pid ? read_ancestors(process) : std::vector<ProcessIdentity>{};
  if (!ancestors) {
    return forward_error(ancestors);
  }
  for (auto next = ancestors->begin(); pid && *pid;) {
    if (**pid != 0) {
      const Result<ProcessIdentity> command = read_process_identity(**pid);
      if (!command && command.error().code != ErrorCode::not_found) {
        return forward_error(command);
      }
      commands.push_back(command.value_or(ProcessIdentity{.pid = **pid}));
    }
    if (next == ancestors->end()) {
      break;
    }
    pid = read_namespace_command_pid(next++->pid);
  }
  return pid.map([&](const auto&) { return commands; });
}

Result<uint64_t> read_process_tag(uint32_t pid, std::string_view label) {
  return read_process_file(pid, "limits").map([label](const std::string& text) {
    const std::vector<uint64_t> limits = parse_numbers(text, label);
    return limits.empty() ? 0 : limits.front();
  });
}

bool is_process_running(const ProcessIdentity& process) {
  const Result<ProcessIdentity> current = read_process_identity(process.pid);
  return current ? *current == process : current.error().code != ErrorCode::not_found;
}

Result<std::vector<std::string>> read_process_arguments(const ProcessIdentity& process) {
  const Result<std::string> text = read_process_file(process.pid, "cmdline");
  std::vector<std::string> arguments;
  // Tested after the read, because another process may have taken the pid.
  if (!is_process_running(process)) {
    return arguments;
  }
  if (!text) {
    return forward_error(text);
  }
  std::set<std::string> seen_options;
  const absl::string_view command_line(text->data(), text->find_last_not_of('\0') + 1);
  if (command_line.empty()) {
    return arguments;
  }
  // A group ends with the first argument that has no leading dash. No option's value lies in the
  // next group, so the omission of a whole group turns no option into a value, or the reverse.
  std::string options;
  size_t group_index = 0;
  for (const absl::string_view argument : absl::StrSplit(command_line, '\0')) {
    arguments.emplace_back(argument.substr(0, arguments.empty() ? PATH_MAX : max_argument_length));
    if (arguments.size() == max_argument_count) {
      break;
    }
    if (arguments.back().starts_with('-')) {
      options += arguments.back() + '\0';
      continue;
    }
    const bool is_repeated = !seen_options.insert(std::exchange(options, {})).second;
    if (is_repeated && group_index >= max_operand_count) {
      arguments.resize(group_index);
    }
    group_index = arguments.size();
  }
  return arguments;
}

}  // namespace fencevol
