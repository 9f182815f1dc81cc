// A fencevol cluster, seen only through the `fencevol` command and the files of a local cluster.
#pragma once

#include <nlohmann/json.hpp>

#include <set>

#include "bench/tool/process.h"

namespace fencevol::bench {

using Json = nlohmann::ordered_json;

// Every failure throws SetupError.
class ClusterCommands {
 public:
  explicit ClusterCommands(std::filesystem::path config_path)
      : config_path_(std::move(config_path)) {}

  std::set<std::string> list_disks() const;
  void delete_disks(const std::vector<std::string>& names) const;
  void create_disks(const std::vector<std::string>& names, uint64_t size, bool is_shared,
                    std::optional<uint32_t> pair_index) const;
  void set_target_drained(const std::string& target_name, bool is_drained) const;

  void finalize_upgrade() const;

  Json fetch_status() const;
  Json fetch_events() const;
  // Returns the sum over all targets of a counter of `fencevol statistics`.
  uint64_t fetch_counter(const std::string& name) const;
  // Throws CheckError unless metadata and replicas agree.
  void check_consistency() const;

 private:
  std::vector<std::string> make_command(std::vector<std::string> arguments) const;

  std::filesystem::path config_path_;
};

class LocalCluster : public ClusterCommands {
 public:
  explicit LocalCluster(const std::filesystem::path& directory)
      : ClusterCommands(directory / "cluster.toml"), directory_(directory) {}

  bool exists() const { return std::filesystem::exists(directory_ / "cluster.toml"); }
  // `role` is "host", "target" or "monitor". The names are ordered by index.
  std::vector<std::string> list_nodes(const std::string& role) const;
  std::string get_socket_path(const std::string& host_name) const;
  // Returns nothing unless the pid file names a running process of this cluster.
  std::optional<pid_t> find_pid(const std::string& node_name) const;

  // `arguments` are options of `fencevol cluster up`.
  void start_cluster(const std::vector<std::string>& arguments) const;
  void stop_cluster() const;
  // Restarts every node in turn.
  void restart_cluster() const;
  // The same, after which the nodes run `program`.
  void restart_cluster(const std::filesystem::path& program) const;
  // `environment` has further variables of the node, as NAME=VALUE.
  void start_node(const std::string& node_name,
                  const std::vector<std::string>& environment = {}) const;
  void stop_node(const std::string& node_name) const;

  std::string read_key() const;
  void write_keys(const std::string& text) const;
  std::string generate_key() const;

 private:
  std::filesystem::path directory_;
};

}  // namespace fencevol::bench
