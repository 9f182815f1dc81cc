// What a node reports about itself for metrics.
#pragma once

#include "node/host_admin.h"
#include "node/monitor_admin.h"
#include "node/target_admin.h"

namespace fencevol {

struct NodeStatistics {
  std::variant<ClusterStatus, TargetStatisticsResponse, HostStatistics> by_role;
};

}  // namespace fencevol
