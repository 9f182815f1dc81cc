// Runs or formats one node in this process.
#pragma once

#include "base/config_loader.h"
#include "base/posix.h"

namespace fencevol {

// After this time without progress, a node that was told to stop exits without completing its clean
// stop.
inline constexpr Duration shutdown_timeout = 60s;

// Lists such as "0-2,7". Either may be empty.
struct CpuOptions {
  std::string cpus;       // For all other threads. By default the inherited ones, less `data_cpus`.
  std::string data_cpus;  // One for each data thread of a target.
};

// Returns after a clean stop on SIGTERM or SIGINT, or with an error if the node cannot be set up. A
// later failure is logged and ends the process.
Status run_node(const ClusterConfig& cluster, NodeReference node, const CpuOptions& cpu_options);

// Writes the initial state of a monitor or a target (I3).
Status format_node(const ClusterConfig& cluster, NodeReference node);

// Grows the store of a stopped target to target.store_size, or to the size of its block device.
Status grow_target_store(const ClusterConfig& cluster, NodeReference node);

// Creates the directory if it is missing, and returns the descriptor that holds its exclusive lock.
Result<FileDescriptor> lock_directory(const std::string& path);

}  // namespace fencevol
