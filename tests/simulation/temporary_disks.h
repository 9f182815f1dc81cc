// Disks that are created, written, shrunk, regrown and deleted while the faults run. Other disks
// reuse their extents at once, and their successors often reuse their names.
#pragma once

#include "simulation/workload.h"

namespace fencevol {

// Uses one disk after another, until the workload stops.
Task<> run_temporary_disks(SimulatedCluster& cluster, Workload& workload);
// Uses one disk with more extents than a host usually has reserved.
Task<> run_large_temporary_disk(SimulatedCluster& cluster, Workload& workload);

}  // namespace fencevol
