// Requests from the command line to the nodes of a cluster.
#pragma once

#include "admin/host_admin.h"
#include "admin/target_admin.h"
#include "base/config.h"
#include "runtime/system_runtime.h"

namespace fencevol {

// For requests that a node answers at once.
inline constexpr Duration query_timeout = 2s;

// What every administrative command needs. The referents outlive its task.
struct AdminContext {
  EventLoop& loop;
  const ClusterConfig& cluster;
};

// Runs the task that `command` returns on a new runtime with the cluster's key.
Status run_admin_command(const ClusterConfig& cluster,
                         Function<Task<Status>(AdminContext)> command);

template <class Response>
Task<Result<Response>> call_target(EventLoop& loop, std::string address, TargetAdminRequest request,
                                   Duration timeout) {
  Result<TargetAdminResponse> response = co_await call_remote<TargetAdminResponse>(
      loop, Endpoint{address, admin_channel}, request, timeout);
  if (!response) {
    co_return forward_error(response);
  }
  if (auto* value = std::get_if<Response>(&*response)) {
    co_return std::move(*value);
  }
  co_return make_error(ErrorCode::protocol_violation, "{} answered with unexpected alternative {}",
                       address, response->index());
}

template <class Value>
Task<Status> store_result(Task<Result<Value>> task, Result<Value>& result) {
  result = co_await task;
  co_return {};
}

// Runs `call(node)` for all `nodes` concurrently, and returns the results in their order.
template <class Value, class Call>
Task<std::vector<Result<Value>>> call_each_node(const std::vector<NodeConfig>& nodes, Call call) {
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
template <class Response>
Task<std::vector<Result<Response>>> call_each_target(AdminContext context,
                                                     TargetAdminRequest request, Duration timeout) {
  const auto call = [](EventLoop& loop, std::string address, TargetAdminRequest request,
                       Duration timeout) -> Task<Result<Response>> {
    if (timeout > query_timeout) {
      const auto probe = co_await call_target<TargetStatisticsResponse>(
          loop, address, TargetStatisticsRequest{}, 5 * query_timeout);
      if (!probe) {
        co_return forward_error(probe);
      }
    }
    co_return co_await call_target<Response>(loop, address, request, timeout);
  };
  co_return co_await call_each_node<Response>(context.cluster.targets, [&](const NodeConfig& node) {
    return call(context.loop, node.address, request, timeout);
  });
}

// Indexed like the configuration's hosts.
Task<std::vector<Result<HostStatistics>>> fetch_host_statistics(AdminContext context);

// Returns the first host that reports that it is ready. Waits a few seconds for one.
Task<Result<const NodeConfig*>> find_ready_host(AdminContext context);

}  // namespace fencevol
