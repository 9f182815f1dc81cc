// The Prometheus metrics of a node. docs/reference/metrics.md lists them.
#pragma once

#include <string>

#include "cluster/node.h"

namespace fencevol {

// Returns the text exposition format.
std::string format_metrics(const ClusterConfig& cluster, const NodeConfig& node, size_t key_count,
                           const NodeStatistics& statistics);

}  // namespace fencevol
