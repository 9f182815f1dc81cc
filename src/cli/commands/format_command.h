// `format`.
#pragma once

#include "cli/node_process.h"

namespace fencevol {

// As format_node(), but fails if a monitor answers that the cluster has served. A formatted node
// claims to be current, although it lacks everything that its predecessor acknowledged (I3, I16).
Status format_node_of_new_cluster(const ClusterConfig& cluster, NodeReference node);

}  // namespace fencevol
