// The process of one node of a local cluster, with DIR/NODE/pid and DIR/NODE/log.
#pragma once

#include <optional>

#include "base/config_loader.h"
#include "runtime/net/stream.h"

namespace fencevol {

std::string get_config_path(const std::string& cluster_directory);

// Returns the names of the nodes that were started in the directory and that `config` lacks.
std::vector<std::string> list_removed_nodes(const std::string& cluster_directory,
                                            const ClusterConfig& config);

class LocalNode {
 public:
  // Finds the running process, if there is one. `cluster_directory` is absolute.
  LocalNode(std::string cluster_directory, NodeReference node);

  NodeRole get_role() const { return node_.role; }
  const NodeConfig& get_config() const { return *node_.config; }
  bool is_running() const;

  // Sets the options of this and every later start_process(). `options` are separated by spaces.
  Status save_cpu_options(ClusterId cluster_id, const std::string& options) const;
  // Starts the process in a session of its own.
  Status start_process(ClusterId cluster_id);
  void send_signal(int signal_number) const;
  void remove_pid_file() const;

  // Fails, with the end of the log, unless the process is running.
  Status check_running() const;

 private:
  std::string get_path(const char* file_name) const;
  std::optional<ProcessIdentity> find_process() const;
  Status create_node_directory(ClusterId cluster_id) const;

  std::string cluster_directory_;
  NodeReference node_;
  std::optional<ProcessIdentity> process_;
  uint64_t log_start_offset_ = 0;
};

}  // namespace fencevol
