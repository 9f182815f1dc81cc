#include "cli/commands/format_command.h"

#include "cli/admin_client.h"
#include "monitor/monitor_admin.h"

namespace fencevol {
namespace {

Task<Status> check_cluster_is_new(AdminContext context) {
  const Result<ClusterStatus> status = co_await fetch_cluster_status(context.loop, context.cluster);
  const auto has_served = [](const ShardEntry& shard) { return shard.epoch != ShardEpoch{}; };
  if (status && std::ranges::any_of(status->view.shards, has_served)) {
    co_return make_error(ErrorCode::already_exists,
                         "{} reports that the cluster is already in service; start the node "
                         "without `format`, and it catches up",
                         status->monitor_name);
  }
  co_return {};
}

}  // namespace

Status format_node_of_new_cluster(const ClusterConfig& cluster, NodeReference node) {
  return add_error_context("cannot format " + node.config->name,
                           run_admin_command(cluster, check_cluster_is_new))
      .and_then([&] { return format_node(cluster, node); });
}

}  // namespace fencevol
