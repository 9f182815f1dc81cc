#pragma once

#include "monitor/monitor.h"
#include "monitor/monitor_admin.h"

namespace fencevol {

// Describes the cluster as `monitor` sees it, with or without quorum.
ClusterStatus make_cluster_status(const NodeContext& context, Monitor& monitor);

}  // namespace fencevol
