#pragma once

#include "admin/monitor_admin.h"
#include "membership/monitor.h"

namespace fencevol {

// Describes the cluster as `monitor` sees it, with or without quorum.
ClusterStatus make_cluster_status(const NodeContext& context, Monitor& monitor);

}  // namespace fencevol
