#include "base/pair_config.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"

namespace fencevol {

uint32_t get_pair_count(const ClusterConfig& cluster) {
  return std::max<size_t>(cluster.targets.size() / targets_per_pair, 1);
}

PairIndex find_node_pair(const ClusterConfig& cluster, const std::string& node_name) {
  const auto found = std::ranges::find(cluster.targets, node_name, &NodeConfig::name);
  return found == cluster.targets.end()
             ? PairIndex{}
             : static_cast<PairIndex>((found - cluster.targets.begin()) / targets_per_pair);
}

// Stores and monitor states contain this value, so the formula is part of their formats.
ClusterId get_pair_cluster_id(ClusterId cluster_id, PairIndex pair) {
  return pair == PairIndex{}
             ? cluster_id
             : ClusterId{compute_keyed_checksum(encode(pair), to_integer(cluster_id)) | 1};
}

std::string get_pair_directory(const std::string& directory, PairIndex pair) {
  return pair == PairIndex{} ? directory : fmt::format("{}/pair-{}", directory, pair);
}

ClusterConfig make_pair_config(const ClusterConfig& cluster, PairIndex pair) {
  ClusterConfig config = cluster;
  config.pair = pair;
  const size_t first_index = to_integer(pair) * targets_per_pair;
  const size_t target_count = cluster.targets.size();
  const auto get_position = [&](size_t index) {
    return cluster.targets.begin() + static_cast<ptrdiff_t>(std::min(index, target_count));
  };
  config.targets.assign(get_position(first_index), get_position(first_index + targets_per_pair));
  if (pair == PairIndex{}) {
    config.added_targets = list_added_targets(cluster);
    return config;
  }
  config.cluster_id = get_pair_cluster_id(cluster.cluster_id, pair);
  for (std::vector<NodeConfig>* nodes : {&config.monitors, &config.hosts}) {
    for (NodeConfig& node : *nodes) {
      node.data_directory = get_pair_directory(node.data_directory, pair);
      node.runtime_directory = get_pair_directory(node.runtime_directory, pair);
    }
  }
  return config;
}

std::vector<NodeAddress> list_added_targets(const ClusterConfig& cluster) {
  std::vector<NodeAddress> targets;
  for (size_t index = targets_per_pair; index < cluster.targets.size(); ++index) {
    targets.push_back({cluster.targets[index].name, cluster.targets[index].address});
  }
  return targets;
}

void append_missing_targets(ClusterConfig& cluster, std::span<const NodeAddress> added_targets) {
  while (cluster.targets.size() < targets_per_pair + added_targets.size()) {
    const NodeAddress& target = added_targets[cluster.targets.size() - targets_per_pair];
    cluster.targets.push_back({.name = target.name, .address = target.address});
  }
}

void set_pair_target(ClusterConfig& cluster, PairIndex pair, size_t index, NodeConfig node) {
  const size_t first_index = to_integer(pair) * targets_per_pair;
  cluster.targets.resize(std::max(cluster.targets.size(), first_index + targets_per_pair));
  std::erase_if(cluster.spares, [&](const NodeConfig& spare) { return spare.name == node.name; });
  cluster.targets.at(first_index + index) = std::move(node);
}

}  // namespace fencevol
