// Generates and updates the configuration of a local cluster.
#pragma once

#include <optional>

#include "base/config_loader.h"
#include "cli/local_cluster/local_placement.h"

namespace fencevol {

// An absent value keeps that of an existing cluster, and takes its default in a new one.
struct LocalClusterOptions {
  std::optional<size_t> host_count;
  std::optional<size_t> monitor_count;
  std::optional<size_t> pair_count;
  std::optional<size_t> spare_count;
  std::optional<std::string> volume_size;
  std::optional<std::string> store_size;
  bool accepts_data_loss = false;  // For apply_config_file().
  std::vector<std::string> assignments;
  PlacementMode placement_mode = PlacementMode::automatic;
};

// Each cluster has a loopback address of its own, derived from its random id, so its ports collide
// neither with those of another cluster, running or not, nor with the source ports of connections.
// `cpu_count` is the number of CPUs that its nodes may use.
Result<ConfigDocument> create_local_config(const LocalClusterOptions& options, size_t cpu_count);
Status update_local_config(ConfigDocument& document, const LocalClusterOptions& options);

// Fails if `updated` differs from `formatted` in a value that only `format` applies.
Status check_formatted_values(const ClusterConfig& formatted, const ClusterConfig& updated);

ClusterId generate_cluster_id();

}  // namespace fencevol
