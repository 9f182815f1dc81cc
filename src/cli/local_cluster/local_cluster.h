// A cluster whose nodes are processes on this machine, with all their files in one directory.
#pragma once

#include "cli/local_cluster/local_config.h"

namespace fencevol {

// Formats or reopens `directory`, starts the nodes that are not running, and waits until ready.
Status start_local_cluster(const std::string& directory, const LocalClusterOptions& options,
                           Duration timeout);
Status start_local_node(const std::string& directory, const std::string& node_name,
                        Duration timeout);
// A node that does not stop in time is killed.
Status stop_local_node(const std::string& directory, const std::string& node_name);
// Restarts one node at a time, each while all others are healthy. `timeout` applies to each wait.
Status restart_local_cluster(const std::string& directory, Duration timeout);

// Stops hosts, then targets, then monitors. A node that does not stop in time is killed.
Status stop_local_cluster(const std::string& directory);
// Kills the nodes and deletes their files. Other files in `directory` remain.
Status destroy_local_cluster(const std::string& directory);

}  // namespace fencevol
