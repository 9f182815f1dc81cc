#include "cli/commands/format_command.h"

#include "cli/admin_client.h"
#include "cli/pair_set.h"
#include "monitor/monitor_admin.h"

namespace fencevol {
namespace {

bool has_served(const ClusterStatus& status) {
  return status.view.has_served();
}

bool has_served(const TargetStatisticsResponse& statistics) {
  return std::ranges::any_of(statistics.shards, &ShardReport::has_records,
                             &ReplicaStatistics::report);
}

// A node with another key or version is running, although it gives no answer.
bool is_from_running_node(const Error& error) {
  return error.code == ErrorCode::unauthenticated || error.code == ErrorCode::protocol_violation ||
         error.code == ErrorCode::connection_closed;
}

template <class Answer>
Status check_answers(const std::vector<NodeConfig>& nodes,
                     const std::vector<Result<Answer>>& answers) {
  for (size_t index = 0; index < nodes.size(); ++index) {
    const Result<Answer>& answer = answers[index];
    if (answer && has_served(*answer)) {
      return make_error(ErrorCode::already_exists,
                        "{} reports that the cluster is already in service; start the node "
                        "without `format`, and it catches up",
                        nodes[index].name);
    }
    if (!answer && is_from_running_node(answer.error())) {
      return make_error(ErrorCode::busy,
                        "{} is running, perhaps with another key or version, so the cluster may "
                        "be in service: {}",
                        nodes[index].name, answer.error().message);
    }
  }
  return {};
}

// The targets are asked too, because the monitors may be down or have lost their disks.
Task<Status> check_pair_is_new(AdminContext context) {
  const auto call = [&context](const NodeConfig& node) {
    return call_monitor<ClusterStatus>(context.loop, node.address, GetClusterStatus{},
                                       query_timeout);
  };
  const auto monitors = co_await call_each_node<ClusterStatus>(context.cluster.monitors, call);
  if (Status status = check_answers(context.cluster.monitors, monitors); !status) {
    co_return status;
  }
  const auto targets = co_await call_each_target(context, TargetStatisticsRequest{}, query_timeout);
  co_return check_answers(context.cluster.targets, targets);
}

// A target needs only a new pair.
Task<Status> check_node_is_new(AdminContext context, NodeReference node) {
  const PairSet pairs(context);
  if (node.role == NodeRole::target) {
    co_return co_await check_pair_is_new(pairs.get_node_context(node.config->name));
  }
  co_return pairs.combine_errors(co_await pairs.call_each_pair<void>(&check_pair_is_new));
}

}  // namespace

Status format_node_of_new_cluster(const ClusterConfig& cluster, NodeReference node) {
  return add_error_context("cannot format " + node.config->name,
                           run_admin_command(cluster,
                                             [node](AdminContext context) {
                                               return check_node_is_new(context, node);
                                             }))
      .and_then([&] { return format_node(cluster, node); });
}

}  // namespace fencevol
