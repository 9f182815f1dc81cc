#include "cli/local_cluster/local_node.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spawn.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "base/posix.h"
#include "runtime/process.h"

namespace fencevol {
namespace {

constexpr uint64_t max_log_excerpt_size = 2000;
// Distinguishes a node's directory from the user's, from a renamed copy and from another cluster's.
constexpr const char* identity_file_name = ".identity";
constexpr const char* cpu_options_file_name = "cpu-options";

std::string format_node_identity(ClusterId cluster_id, const std::string& node_name) {
  return fmt::format("{} {}\n", format_cluster_id(cluster_id), node_name);
}

uint64_t get_file_size(const std::string& path) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  return error ? 0 : size;
}

// The result ends with a null pointer.
std::vector<char*> list_pointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

// The heaps of targets and hosts get huge pages, as under their systemd units. The kernel closes
// the sockets of a killed target only after it has freed the memory, which takes 0.2 s for each GiB
// of small pages. A host misses the TLB on most objects of a request (journal/host-data-path.md).
std::vector<std::string> make_environment(NodeRole role) {
  std::vector<std::string> environment;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    environment.emplace_back(*entry);
  }
  if (role != NodeRole::monitor && std::getenv("GLIBC_TUNABLES") == nullptr) {
    environment.emplace_back("GLIBC_TUNABLES=glibc.malloc.hugetlb=1");
    environment.back() += has_store(role) ? ":glibc.malloc.top_pad=67108864" : "";
  }
  return environment;
}

// The child inherits no descriptor, signal disposition, terminal or working directory.
Result<pid_t> spawn_detached(std::vector<std::string> arguments,
                             std::vector<std::string> environment, const std::string& log_path) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawnattr_init(&attributes);
  const absl::Cleanup cleanup = [&] {
    ::posix_spawn_file_actions_destroy(&actions);
    ::posix_spawnattr_destroy(&attributes);
  };
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                     O_WRONLY | O_CREAT | O_APPEND, 0644);
  ::posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  ::posix_spawn_file_actions_addchdir_np(&actions, "/");
  sigset_t signals;
  ::sigemptyset(&signals);
  ::posix_spawnattr_setsigmask(&attributes, &signals);
  ::sigfillset(&signals);
  ::posix_spawnattr_setsigdefault(&attributes, &signals);
  ::posix_spawnattr_setflags(&attributes,
                             POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  pid_t pid = 0;
  if (const int result =
          ::posix_spawn(&pid, arguments.front().c_str(), &actions, &attributes,
                        list_pointers(arguments).data(), list_pointers(environment).data())) {
    return make_system_error("cannot start " + arguments.front() + " with log", log_path, result);
  }
  return pid;
}

}  // namespace

std::string get_config_path(const std::string& cluster_directory) {
  return std::filesystem::path(cluster_directory) / "cluster.toml";
}

std::vector<std::string> list_removed_nodes(const std::string& cluster_directory,
                                            const ClusterConfig& config) {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(cluster_directory)) {
    const std::string name = entry.path().filename();
    if (!find_node(config, name) && read_text_file(entry.path() / identity_file_name) ==
                                        format_node_identity(config.cluster_id, name)) {
      names.push_back(name);
    }
  }
  return names;
}

LocalNode::LocalNode(std::string cluster_directory, NodeReference node)
    : cluster_directory_(std::move(cluster_directory)), node_(node), process_(find_process()) {}

std::string LocalNode::get_path(const char* file_name) const {
  return std::filesystem::path(cluster_directory_) / node_.config->name / file_name;
}

std::optional<ProcessIdentity> LocalNode::find_process() const {
  uint32_t pid = 0;
  if (!absl::SimpleAtoi(read_text_file(get_path("pid")).value_or(""), &pid)) {
    return std::nullopt;
  }
  // The pid may have been reused, so the command line must name this cluster and this node.
  const Result<ProcessIdentity> process = read_process_identity(pid);
  const std::vector<std::string> arguments = absl::StrSplit(
      read_text_file(fmt::format("/proc/{}/cmdline", pid)).value_or(""), absl::ByChar('\0'));
  const auto is_config_path = [this](const std::string& argument) {
    std::error_code error;
    return std::filesystem::equivalent(argument, get_config_path(cluster_directory_), error);
  };
  if (!process || std::ranges::count(arguments, node_.config->name) == 0 ||
      std::ranges::none_of(arguments, is_config_path)) {
    return std::nullopt;
  }
  return *process;
}

bool LocalNode::is_running() const {
  return process_ && is_process_running(*process_);
}

Status LocalNode::create_node_directory(ClusterId cluster_id) const {
  const std::string path = get_path(identity_file_name);
  const std::string identity = format_node_identity(cluster_id, node_.config->name);
  if (read_text_file(path) == identity) {
    return {};
  }
  return create_directories(get_parent_directory(path)).and_then([&] {
    return write_text_file(path, identity);
  });
}

Status LocalNode::save_cpu_options(ClusterId cluster_id, const std::string& options) const {
  const std::string path = get_path(cpu_options_file_name);
  if (read_text_file(path).value_or("") == options) {
    return {};
  }
  return create_node_directory(cluster_id).and_then([&] { return write_text_file(path, options); });
}

Status LocalNode::start_process(ClusterId cluster_id) {
  if (Status status = create_node_directory(cluster_id); !status) {
    return status;
  }
  log_start_offset_ = get_file_size(get_path("log"));
  std::vector<std::string> arguments =
      absl::StrSplit(read_text_file(get_path(cpu_options_file_name)).value_or(""),
                     absl::ByAnyChar(" \r\n"), absl::SkipEmpty());
  arguments.insert(arguments.begin(), {std::filesystem::read_symlink("/proc/self/exe"), "--config",
                                       get_config_path(cluster_directory_),
                                       get_node_role_name(node_.role), node_.config->name});
  const Result<pid_t> pid =
      spawn_detached(std::move(arguments), make_environment(node_.role), get_path("log"));
  if (!pid) {
    return forward_error(pid);
  }
  const Result<ProcessIdentity> process = read_process_identity(*pid);
  process_ = process ? std::optional(*process) : std::nullopt;
  Status status = write_text_file(get_path("pid"), fmt::format("{}\n", *pid));
  if (!status) {
    send_signal(SIGKILL);
  }
  return status;
}

void LocalNode::send_signal(int signal_number) const {
  if (is_running()) {
    ::kill(static_cast<pid_t>(process_->pid), signal_number);
  }
}

void LocalNode::remove_pid_file() const {
  ::unlink(get_path("pid").c_str());
}

Status LocalNode::check_running() const {
  if (is_running()) {
    return {};
  }
  const std::string log_path = get_path("log");
  const uint64_t size = get_file_size(log_path);
  std::ifstream log(log_path);
  log.seekg(static_cast<std::streamoff>(
      std::max(log_start_offset_, size - std::min(size, max_log_excerpt_size))));
  std::string excerpt(std::istreambuf_iterator<char>(log), {});
  absl::StripTrailingAsciiWhitespace(&excerpt);
  return make_error(ErrorCode::unavailable, "{} has exited; the end of {}:\n{}", node_.config->name,
                    log_path, excerpt);
}

}  // namespace fencevol
