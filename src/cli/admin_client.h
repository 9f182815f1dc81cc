// Requests from the command line to the nodes of a cluster.
#pragma once

#include "base/config_loader.h"
#include "base/pair_config.h"
#include "cluster/spare_messages.h"
#include "host/host_admin.h"
#include "monitor/monitor_admin.h"
#include "runtime/loop/concurrency.h"
#include "runtime/system_runtime.h"
#include "target/target_admin.h"

namespace fencevol {

// For requests that a node answers at once.
inline constexpr Duration query_timeout = 2s;

// What every administrative command needs. The referents outlive its task.
struct AdminContext {
  // A target listens only on the channels of its pair.
  EventLoop& get_node_loop(const NodeConfig& node) const {
    return get_pair_count(cluster) == 1 ? loop
                                        : loop.get_pair_loop(find_node_pair(cluster, node.name));
  }

  EventLoop& loop;
  const ClusterConfig& cluster;
  std::optional<PairIndex> pair;  // See HostAdminCall::pair.
};

// Runs the task that `command` returns on a new runtime with the cluster's key.
Status run_admin_command(const ClusterConfig& cluster,
                         Function<Task<Status>(AdminContext)> command);

// Runs `call(node)` for all `nodes` concurrently, and returns the results in their order.
template <class Value, class Node, class Call>
Task<std::vector<Result<Value>>> call_each_node(const std::vector<Node>& nodes, Call call) {
  std::vector<Result<Value>> results(nodes.size());
  std::vector<Task<Status>> tasks;
  tasks.reserve(nodes.size());
  for (size_t index = 0; index < nodes.size(); ++index) {
    tasks.push_back(store_result(call(nodes[index]), results[index]));
  }
  co_await run_concurrently(std::move(tasks));
  co_return results;
}

// Asks every target. `timeout` applies to a target that first answers within query_timeout, so that
// a silent one does not delay the command.
template <class Request, class Response = Request::Response>
Task<std::vector<Result<Response>>> call_each_target(AdminContext context, Request request,
                                                     Duration timeout) {
  const auto call = [](EventLoop& loop, std::string address, Request request,
                       Duration timeout) -> Task<Result<Response>> {
    if (timeout > query_timeout) {
      const auto probe =
          co_await call_target(loop, address, TargetStatisticsRequest{}, 5 * query_timeout);
      if (!probe) {
        co_return forward_error(probe);
      }
    }
    co_return co_await call_target(loop, address, request, timeout);
  };
  co_return co_await call_each_node<Response>(context.cluster.targets, [&](const NodeConfig& node) {
    return call(context.get_node_loop(node), node.address, request, timeout);
  });
}

Task<Result<SpareState>> fetch_spare_state(EventLoop& loop, std::string address);

// Returns the first status with a quorum, or else the last one within `timeout`. It outlasts an
// election and slow monitors.
Task<Result<ClusterStatus>> wait_for_quorum(AdminContext context, Duration timeout);

// Answered at once, in every state.
Task<Result<std::vector<Event>>> fetch_node_events(EventLoop& loop, NodeRole role,
                                                   std::string address);

// Indexed like the configuration's hosts.
Task<std::vector<Result<HostStatistics>>> fetch_host_statistics(AdminContext context);

// Returns the first host that reports that it is ready, and prefers one that reaches every shard.
// Waits a few seconds for one. The search starts at `first_index`, modulo the number of hosts.
Task<Result<const NodeConfig*>> find_ready_host(AdminContext context, size_t first_index = 0);

}  // namespace fencevol
