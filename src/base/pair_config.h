// The configuration of one pair (docs/guide/pairs.md). A pair is a complete cluster of two targets,
// which shares only the monitor and host processes with the other pairs.
#pragma once

#include <span>

#include "base/config.h"

namespace fencevol {

// The number of pairs that `cluster` lists. The monitors may know more.
uint32_t get_pair_count(const ClusterConfig& cluster);

// Returns the pair of the target named `node_name`, or pair 0 for any other node.
PairIndex find_node_pair(const ClusterConfig& cluster, const std::string& node_name);

ClusterId get_pair_cluster_id(ClusterId cluster_id, PairIndex pair);

// Returns `directory` for pair 0, and otherwise its subdirectory "pair-N".
std::string get_pair_directory(const std::string& directory, PairIndex pair);

// Returns `cluster` with only the targets of `pair` (none if it does not list them). Pair 0 keeps
// everything else. Other pairs have their own cluster_id, and use get_pair_directory() of each
// monitor's and host's data_directory and runtime_directory.
ClusterConfig make_pair_config(const ClusterConfig& cluster, PairIndex pair);

// Returns the targets of all pairs after pair 0.
std::vector<NodeAddress> list_added_targets(const ClusterConfig& cluster);

// Appends those of `added_targets` that are beyond the end of cluster.targets.
void append_missing_targets(ClusterConfig& cluster, std::span<const NodeAddress> added_targets);

// Makes `node` the target with `index` in `pair`, and removes it from the spares.
void set_pair_target(ClusterConfig& cluster, PairIndex pair, size_t index, NodeConfig node);

}  // namespace fencevol
