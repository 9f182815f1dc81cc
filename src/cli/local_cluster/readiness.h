// Waits for the nodes of a cluster. Each function fails at once if a local process exits.
#pragma once

#include "cli/admin_client.h"
#include "cli/local_cluster/local_node.h"

namespace fencevol {

enum class ReadinessGoal : uint8_t {
  quorum,     // The monitors have a leader.
  serving,    // Every monitor votes, every host serves, and each target is in sync or drained.
  redundant,  // That, and no target is drained.
};

// `nodes` outlive the task, and may be empty.
Task<Status> wait_for_cluster(AdminContext context, std::span<const LocalNode> nodes,
                              ReadinessGoal goal, Duration timeout);

// Waits until `node` answers. A host that has an epoch soon afterwards is waited for as well.
Task<Status> wait_for_node(AdminContext context, const LocalNode& node, Duration timeout);

}  // namespace fencevol
