// The roles. Each function is called on the main loop; `context` outlives its result.
#pragma once

#include <any>
#include <memory>

#include "runtime/emulator_scan.h"
#include "runtime/file/region_reader.h"
#include "runtime/loop/task.h"
#include "runtime/marker_reader.h"
#include "runtime/node_context.h"

namespace fencevol {

// What a node reports about itself for metrics.
struct NodeStatistics {
  // A vector with each pair's ClusterStatus, a TargetStatisticsResponse, a SpareState or
  // HostStatistics.
  std::any by_role;
};

// A running node. It reports a failure to start or continue through Runtime::exit_with_error().
// It is destroyed after its loops have stopped, at any point of its life.
class Node {
 public:
  virtual ~Node() = default;

  // Fails if the end of the process would destroy data.
  virtual Status check_may_stop() { return {}; }
  // Starts a clean stop, and calls `done` on the main loop when the process may exit.
  virtual void shut_down(Callback<> done) = 0;
  // Returns whether the clean stop has saved data since the previous call.
  virtual bool has_shutdown_progress() { return false; }
  // Whether abandon_shutdown() could make a running client stale.
  virtual bool has_unsuspended_client() { return false; }
  // The clean stop has timed out, but continues for such a client.
  virtual void prolong_shutdown() {}
  // The clean stop has timed out. No callback runs after this call.
  virtual void abandon_shutdown() {}
  virtual Task<Result<NodeStatistics>> collect_statistics() = 0;
};

std::unique_ptr<Node> start_monitor_node(const NodeContext& context);
std::unique_ptr<Node> start_target_node(const NodeContext& context);
// It runs as a target once it has replaced one.
std::unique_ptr<Node> start_spare_node(const NodeContext& context);
std::unique_ptr<Node> start_host_node(const NodeContext& context,
                                      MarkerReader read_markers = nullptr,
                                      RegionReader read_region = nullptr,
                                      EmulatorScanner scan_emulators = nullptr);

// Write the initial state of a node of a new cluster (I3). They refuse to overwrite data.
Task<Status> format_monitor_node(NodeContext context);
Task<Status> format_target_node(NodeContext context);

}  // namespace fencevol
