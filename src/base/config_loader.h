// Turns a configuration file into a validated ClusterConfig.
#pragma once

#include "base/config.h"
#include "base/config_document.h"

namespace fencevol {

// Applies defaults and overrides, and validates the result; an error names the key. Relative paths
// are relative to `base_directory`.
Result<ClusterConfig> resolve_config(const ConfigDocument& document,
                                     const std::string& base_directory);

// Reads the file at `path` and applies `assignments` ("[NODE:]KEY=VALUE") to it.
Result<ClusterConfig> load_config(const std::string& path,
                                  const std::vector<std::string>& assignments = {});

std::vector<std::string> list_config_keys();

const std::vector<NodeConfig>& get_nodes(const ClusterConfig& cluster, NodeRole role);

struct NodeReference {
  NodeRole role{};
  const NodeConfig* config = nullptr;
};

// In the order of node_roles.
std::vector<NodeReference> list_nodes(const ClusterConfig& cluster);
Result<NodeReference> find_node(const ClusterConfig& cluster, const std::string& name);
Result<const NodeConfig*> find_node(const ClusterConfig& cluster, NodeRole role,
                                    const std::string& name);

// Returns `listen_address` or, if that is empty, `address`.
const std::string& get_bound_address(const NodeConfig& node);

std::string format_cluster_id(ClusterId cluster_id);

// The default runtime directory of a node is this prefix, the cluster id, "/" and the node's name.
inline constexpr std::string_view runtime_root_prefix = "/dev/shm/fencevol-";

}  // namespace fencevol
