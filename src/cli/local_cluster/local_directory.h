// Creates, updates and deletes the files of a local cluster. The caller holds the directory's lock.
#pragma once

#include "cli/local_cluster/local_config.h"

namespace fencevol {

// Formats a new cluster, or applies `options` to the configuration file of an existing one.
Status prepare_cluster_directory(const std::string& directory, const LocalClusterOptions& options);

// For `cluster.key` in the directory, which the user may have supplied.
enum class KeyAction : uint8_t { keep, remove };

bool has_interrupted_format(const std::string& directory);
void remove_interrupted_format(const std::string& directory, KeyAction key_action);

// Requires that no node runs. Other files in `directory` remain.
void remove_cluster_files(const std::string& directory, const ClusterConfig& config,
                          const std::string& config_path, KeyAction key_action);

}  // namespace fencevol
