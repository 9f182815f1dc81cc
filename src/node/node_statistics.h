// What a node reports about itself for metrics.
#pragma once

#include "admin/host_admin.h"
#include "admin/monitor_admin.h"
#include "admin/target_admin.h"

namespace fencevol {

struct NodeStatistics {
  std::variant<ClusterStatus, TargetStatisticsResponse, HostStatistics> by_role;
};

}  // namespace fencevol
