// The lifetime of the runtime directories of local clusters, in /dev/shm.
//
// They must outlive the processes: the markers of monitors and targets prove their disks current
// (I16), and a host's registry keeps stale clients out (I6). They are removed with their cluster.
#pragma once

#include "base/config.h"
#include "base/error.h"

namespace fencevol {

// Records that the cluster's runtime directories belong to the file at `config_path`.
Status register_runtime_directories(const ClusterConfig& cluster, const std::string& config_path);

// Removes the cluster's runtime directories, unless one of its nodes still runs.
void remove_runtime_directories(const ClusterConfig& cluster);

// Removes the runtime directories of this user's local clusters whose configuration file is gone
// or describes another cluster, except those of nodes that still run.
void remove_orphaned_runtime_directories();

}  // namespace fencevol
