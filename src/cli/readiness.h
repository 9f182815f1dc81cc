// Waits for the nodes of a local cluster. Each function fails at once if a process exits.
#pragma once

#include "cli/admin_client.h"
#include "cli/local_node.h"

namespace fencevol {

// Waits until the monitors have quorum, both targets are in sync and every host serves.
Task<Status> wait_for_cluster(AdminContext context, const std::vector<LocalNode>& nodes,
                              Duration timeout);

// Waits until `node` answers. A host that has an epoch soon afterwards is waited for as well.
Task<Status> wait_for_node(AdminContext context, const LocalNode& node, Duration timeout);

}  // namespace fencevol
