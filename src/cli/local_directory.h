// Creates, updates and deletes the files of a local cluster. The caller holds the directory's lock.
#pragma once

#include "cli/local_config.h"

namespace fencevol {

// Formats a new cluster, or applies `options` to the configuration file of an existing one.
Status prepare_cluster_directory(const std::string& directory, const LocalClusterOptions& options);

bool has_interrupted_format(const std::string& directory);
void remove_interrupted_format(const std::string& directory);

// Requires that no node runs. Other files in `directory` remain.
void remove_cluster_files(const std::string& directory, const ClusterConfig& config,
                          const std::string& config_path);

}  // namespace fencevol
