#include "bench/tool/cluster.h"

#include <fmt/format.h>

#include <fstream>

#include "base/config_document.h"
#include "base/posix.h"
#include "bench/load/failure_log.h"

namespace fencevol::bench {
namespace {

constexpr const char* key_file_name = "cluster.key";

std::string get_value(Result<std::string> result) {
  if (!result) {
    throw SetupError("{}", result.error().message);
  }
  return std::move(*result);
}

// The value of FENCEVOL_PROGRAM, the `fencevol` beside this program, or else the one in PATH.
std::string find_fencevol() {
  if (const char* program = std::getenv("FENCEVOL_PROGRAM")) {
    return program;
  }
  const std::filesystem::path sibling = get_own_executable().replace_filename("fencevol");
  return std::filesystem::exists(sibling) ? sibling.string() : "fencevol";
}

std::string run_successfully(const std::vector<std::string>& command) {
  ProgramResult result = run_program(command);
  if (result.exit_status != 0) {
    throw SetupError("`{:.200}` exited with status {}: {}",
                     fmt::format("{}", fmt::join(command, " ")), result.exit_status,
                     result.error_output);
  }
  return std::move(result.output);
}

std::vector<std::string> concatenate(std::vector<std::string> first,
                                     const std::vector<std::string>& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

}  // namespace

std::vector<std::string> ClusterCommands::make_command(std::vector<std::string> arguments) const {
  return concatenate({find_fencevol(), "--config", config_path_}, arguments);
}

std::set<std::string> ClusterCommands::list_disks() const {
  std::set<std::string> names;
  for (const Json& disk : Json::parse(run_successfully(make_command({"disk", "list", "--json"})))) {
    names.insert(disk.at("name").get<std::string>());
  }
  return names;
}

void ClusterCommands::delete_disks(const std::vector<std::string>& names) const {
  if (!names.empty()) {
    run_successfully(make_command(concatenate({"disk", "delete"}, names)));
  }
}

void ClusterCommands::create_disks(const std::vector<std::string>& names, uint64_t size,
                                   bool is_shared, std::optional<uint32_t> pair_index) const {
  std::vector<std::string> arguments{"disk", "create", "--size", std::to_string(size)};
  if (is_shared) {
    arguments.emplace_back("--shared");
  }
  if (pair_index) {
    arguments.push_back(fmt::format("--pair={}", *pair_index));
  }
  run_successfully(make_command(concatenate(arguments, names)));
}

void ClusterCommands::set_target_drained(const std::string& target_name, bool is_drained) const {
  run_successfully(make_command({"target", is_drained ? "drain" : "undrain", target_name}));
}

void ClusterCommands::finalize_upgrade() const {
  run_successfully(make_command({"upgrade", "finalize"}));
}

Json ClusterCommands::fetch_status() const {
  return Json::parse(run_successfully(make_command({"status", "--json"})));
}

Json ClusterCommands::fetch_events() const {
  return Json::parse(run_successfully(make_command({"events", "--json"})));
}

uint64_t ClusterCommands::fetch_counter(const std::string& name) const {
  uint64_t sum = 0;
  for (const Json& target : Json::parse(run_successfully(make_command({"statistics"})))) {
    sum += target.at("counters").at(name).get<uint64_t>();
  }
  return sum;
}

void ClusterCommands::check_consistency() const {
  const ProgramResult result = run_program(make_command({"check"}));
  if (result.exit_status != 0) {
    throw CheckError("`fencevol check` exited with status {}: {}{}", result.exit_status,
                     result.output, result.error_output);
  }
}

std::vector<std::string> LocalCluster::list_nodes(const std::string& role) const {
  std::vector<std::string> names;
  // The directory of a removed host remains, so only the configuration shows the nodes.
  const ConfigDocument document =
      read_config_document(directory_ / "cluster.toml").value_or(ConfigDocument{});
  for (const ConfigDocument::Node& node : document.nodes) {
    if (get_node_role_name(node.role) == role) {
      names.push_back(node.get_name());
    }
  }
  return names;
}

std::string LocalCluster::get_socket_path(const std::string& host_name) const {
  return directory_ / host_name / "nbd.sock";
}

std::optional<pid_t> LocalCluster::find_pid(const std::string& node_name) const {
  const pid_t pid = std::atoi(read_text_file(directory_ / node_name / "pid").value_or("").c_str());
  // The pid of a dead node may have been reused, and must then not be signalled.
  const std::string command_line =
      read_text_file(fmt::format("/proc/{}/cmdline", pid)).value_or("");
  const std::string directory_name = std::filesystem::canonical(directory_).filename();
  if (pid <= 0 || command_line.find(directory_name) == std::string::npos ||
      command_line.find(node_name + '\0') == std::string::npos) {
    return std::nullopt;
  }
  return pid;
}

void LocalCluster::start_cluster(const std::vector<std::string>& arguments) const {
  run_successfully(concatenate({find_fencevol(), "cluster", "up", "--dir", directory_}, arguments));
}

void LocalCluster::stop_cluster() const {
  run_successfully({find_fencevol(), "cluster", "down", "--dir", directory_});
}

void LocalCluster::restart_cluster() const {
  restart_cluster(find_fencevol());
}

void LocalCluster::restart_cluster(const std::filesystem::path& program) const {
  run_successfully({program, "cluster", "restart", "--dir", directory_});
}

void LocalCluster::start_node(const std::string& node_name,
                              const std::vector<std::string>& environment) const {
  run_successfully(
      concatenate(concatenate({"env"}, environment),
                  {find_fencevol(), "cluster", "start", "--dir", directory_, node_name}));
}

void LocalCluster::stop_node(const std::string& node_name) const {
  run_successfully({find_fencevol(), "cluster", "stop", "--dir", directory_, node_name});
}

std::string LocalCluster::read_key() const {
  return get_value(read_text_file(directory_ / key_file_name));
}

// The file keeps its mode.
void LocalCluster::write_keys(const std::string& text) const {
  if (!(std::ofstream(directory_ / key_file_name) << text << std::flush)) {
    throw SetupError("cannot write {}", (directory_ / key_file_name).string());
  }
}

std::string LocalCluster::generate_key() const {
  const std::filesystem::path path = directory_ / "bench.key";
  run_successfully({find_fencevol(), "key", "generate", path});
  std::string key = get_value(read_text_file(path));
  std::filesystem::remove(path);
  return key;
}

}  // namespace fencevol::bench
