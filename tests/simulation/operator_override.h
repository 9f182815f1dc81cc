// The procedure for an only in-sync target that has lost its disk (docs/guide/troubleshooting.md).
//
// A target can lose its disk just as the monitors make it the only in-sync copy. It has then
// committed nothing alone, but the cluster must wait for the operator and say why (I16).
#pragma once

#include "simulation/faults.h"

namespace fencevol {

// The first step of `fencevol force`, if `target` waits with an old copy that was made during a
// write. Returns whether it was needed.
Task<bool> open_torn_old_copy(FaultContext& context, SimulatedCluster& cluster, TargetId target);

// Returns whether every shard that does not serve has a waiting reason, and `stale` as its only
// in-sync target.
bool may_force_peer(const ClusterStatus& status, TargetId stale);

// Returns whether, in addition, `stale` has the newer log of each of those shards, and reports one
// of them as an old copy. Forcing the peer leaves such shards out, and they do not resume.
bool may_force_stale_target(const ClusterStatus& status, TargetId stale);

// Waits up to `timeout` for a healthy cluster. If that fails, it forces the stale target's peer and
// then the stale target, each at most once and if its predicate holds, and waits again after each.
// An override that lowers a committed floor is a violation.
Task<Status> recover_with_overrides(FaultContext& context, Duration timeout);

}  // namespace fencevol
