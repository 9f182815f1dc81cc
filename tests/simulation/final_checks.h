// Checks of a healthy cluster, through the interfaces that an operator has.
#pragma once

#include "simulation/cluster.h"

namespace fencevol {

// Waits until every shard is served by its preferred primary.
Task<Status> wait_for_fail_back(SimulatedCluster& cluster, Duration timeout);
// Fails unless a complete scrub of every replica leaves no block unrepaired.
Task<Status> scrub_targets(SimulatedCluster& cluster);
Task<Status> compare_replicas(SimulatedCluster& cluster);
// Runs the metadata check, and compares the list of disks with the acknowledged requests.
Task<Status> check_metadata(SimulatedCluster& cluster);
// New clients on `host` read every block of every disk, for the history's checkers.
Task<Status> read_back_disks(SimulatedCluster& cluster, size_t host);
// I18: deletes every disk, and then saves a write to a new one on every host.
Task<Status> empty_and_reuse_volume(SimulatedCluster& cluster);

}  // namespace fencevol
