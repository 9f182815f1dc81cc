#include "runtime/process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <climits>
#include <csignal>
#include <filesystem>
#include <iterator>
#include <set>
#include <sstream>

#include "base/holder_marker.h"
#include "base/posix.h"
#include "base/process_tag.h"
#include "runtime/marker_reader.h"

namespace fencevol {
namespace {

// Indexes among the fields of proc_pid_stat(5) that follow the command name.
constexpr size_t state_index = 0;
constexpr size_t parent_index = 1;
constexpr size_t flags_index = 6;
constexpr size_t thread_count_index = 17;
constexpr size_t start_time_index = 19;

constexpr uint32_t exiting_flag = 0x4;  // The kernel's PF_EXITING.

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

// A `length` of 0 covers all offsets from `offset`.
bool has_marker(const FileDescriptor& directory, off_t offset, off_t length) {
  auto lock = make_marker_lock(F_WRLCK, offset);
  lock.l_len = length;
  return ::fcntl(directory.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK &&
         lock.l_len == 1;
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

// `label` names a limit in /proc/PID/limits. Returns 0 if it is unlimited or cannot be read.
uint64_t read_process_tag(uint32_t pid, std::string_view label) {
  const std::vector<uint64_t> limits =
      parse_numbers(read_text_file(fmt::format("/proc/{}/limits", pid)).value_or(""), label);
  return limits.empty() ? 0 : limits.front();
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
  const std::vector<std::string> fields = read_stat_fields(process.pid);
  uint32_t parent_pid = 0;
  if (fields.size() <= parent_index || !absl::SimpleAtoi(fields[parent_index], &parent_pid) ||
      !is_process_running(process)) {
    return make_error(ErrorCode::not_found, "cannot find the parent of process {}", process.pid);
  }
  return read_process_identity(parent_pid);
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

// NSpid and NSpgid have one number for each PID namespace, starting with that of this process.
std::vector<ProcessIdentity> read_namespace_commands(const ProcessIdentity& process) {
  std::vector<ProcessIdentity> commands;
  for (Result<ProcessIdentity> current = process; current;
       current = read_parent_process(*current)) {
    const std::string status =
        read_text_file(fmt::format("/proc/{}/status", current->pid)).value_or("");
    const std::vector<uint64_t> pids = parse_numbers(status, "\nNSpid:");
    if (pids.size() <= 1) {
      break;
    }
    if (pids.back() != 1) {
      continue;
    }
    const std::vector<uint64_t> groups = parse_numbers(status, "\nNSpgid:");
    const uint64_t tag = read_process_tag(current->pid, "Max resident set");
    if (std::ranges::count(groups, tag, make_command_tag) == 0) {
      continue;
    }
    const auto pid = static_cast<uint32_t>(groups.front());
    if (const Result<ProcessIdentity> command = read_process_identity(pid);
        command || command.error().code == ErrorCode::not_found) {
      commands.push_back(command.value_or(ProcessIdentity{.pid = pid}));
    }
  }
  return commands;
}

std::vector<ProcessIdentity> read_holder_markers(const std::string& socket_path,
                                                 const ProcessIdentity& process,
                                                 const std::string& disk_name) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(socket_path, error);
  const Result<FileDescriptor> directory =
      open_descriptor(path.parent_path(), O_RDONLY | O_DIRECTORY);
  if (!directory || !has_marker(*directory, 0, 0)) {
    return {};
  }
  const auto compute_offset = [&](const ProcessIdentity& holder) {
    return static_cast<off_t>(compute_marker_offset(socket_path, holder));
  };
  std::vector<ProcessIdentity> holders;
  for (Result<ProcessIdentity> current = process; current;
       current = read_parent_process(*current)) {
    if (has_marker(*directory, compute_offset(*current), 1)) {
      holders.push_back(*current);
    }
    const uint64_t tag = read_process_tag(current->pid, "Max file locks");
    if (const Result<ProcessIdentity> holder = read_process_identity(get_holder_pid(tag));
        holder &&
        has_marker(*directory, compute_disk_marker_offset(compute_offset(*holder), tag, disk_name),
                   1)) {
      holders.push_back(*holder);
    }
  }
  return holders;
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
  std::vector<std::string> arguments;
  std::set<std::string> seen_options;
  const absl::string_view command_line(text->data(), text->find_last_not_of('\0') + 1);
  if (command_line.empty()) {
    return {};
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
