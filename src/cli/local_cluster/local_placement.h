// Gives the data threads of a local cluster's targets CPUs that no other node uses, as they would
// have on machines of their own (journal/thread-placement.md).
#pragma once

#include <map>

#include "base/config.h"
#include "runtime/cpu_affinity.h"

namespace fencevol {

enum class PlacementMode : uint8_t {
  // Only a cluster that is large enough to need the whole machine. Small clusters often share a
  // machine, and would all choose the same CPUs.
  automatic,
  on,
  off,
};

// A smaller cluster is placed only with PlacementMode::on.
inline constexpr size_t min_placed_host_count = 32;

// Returns the options of each node's command line, by its name; none if the nodes share all of
// `cpus`. The data threads get at most half of them, or else PlacementMode::on fails.
Result<std::map<std::string, std::string>> plan_cpu_options(const ClusterConfig& cluster,
                                                            const CpuList& cpus,
                                                            PlacementMode mode);

}  // namespace fencevol
