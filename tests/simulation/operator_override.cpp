#include "simulation/operator_override.h"

#include "base/log.h"
#include "target/target_admin.h"

namespace fencevol {
namespace {

TargetId get_peer(TargetId target) {
  return TargetId{1 - to_integer(target)};
}

const ShardReport* find_report(const ClusterStatus& status, TargetId target, ShardId shard) {
  const std::vector<ShardReport>& reports = status.targets.at(to_integer(target)).shards;
  const auto report = std::ranges::find(reports, shard, &ShardReport::shard);
  return report == reports.end() ? nullptr : &*report;
}

// Returns whether the status allowed the override and the monitors accepted it.
Task<bool> try_force_target(FaultContext& context, TargetId target, TargetId stale) {
  SimulatedCluster& cluster = context.cluster;
  const Result<ClusterStatus> status = co_await cluster.fetch_status();
  const auto may_force = target == stale ? may_force_stale_target : may_force_peer;
  if (!status || !may_force(*status, stale)) {
    co_return false;
  }
  const std::string& name = cluster.get_node(Role::target, to_integer(target)).get_name();
  context.record_fault(target == stale ? "operator_override_old_disk" : "operator_override", name);
  for (const ShardStatus& shard : status->shards) {
    if (!shard.is_serving) {
      log_info("reason for the override: {}", shard.waiting_reason);
    }
  }
  cluster.get_observer().allow_rollback(never);
  const auto shards =
      co_await force_primary(cluster.get_controller_loop(), cluster.get_config(), name);
  co_await cluster.sleep(10ms);
  for (const ShardId shard : shards.value_or(std::vector<ShardId>{})) {
    if (cluster.get_observer().get_view().get_shard(shard).committed_floor.lsn <
        status->view.get_shard(shard).committed_floor.lsn) {
      cluster.report_violation(
          {"P1", fmt::format("the override discarded committed records of shard {}", shard)});
    }
  }
  co_return shards.has_value();
}

}  // namespace

Task<bool> open_torn_old_copy(FaultContext& context, SimulatedCluster& cluster, TargetId target) {
  const Result<ClusterStatus> status = co_await cluster.fetch_status();
  if (!status || status->targets.at(to_integer(target)).store.problem.find("its disk is stale") ==
                     std::string::npos) {
    co_return false;
  }
  const NodeConfig& node = cluster.get_config().targets.at(to_integer(target));
  context.record_fault("operator_salvage", node.name);
  if (co_await call_target(cluster.get_controller_loop(), node.address, SalvageStoreRequest{},
                           60s)) {
    co_await cluster.sleep(3s);
  }
  co_return true;
}

bool may_force_peer(const ClusterStatus& status, TargetId stale) {
  // A cold start lasts, and no shard serves, until each has an in-sync log that reaches its floor.
  for (size_t shard = 0; shard < status.shards.size(); ++shard) {
    const std::string& reason = status.shards[shard].waiting_reason;
    if (status.has_quorum && status.view.shards[shard].in_sync == std::vector{stale} &&
        (reason.find("its disk is stale") != std::string::npos ||
         reason.find("no usable store") != std::string::npos) &&
        std::ranges::none_of(status.shards, &ShardStatus::is_serving)) {
      return true;
    }
  }
  for (size_t shard = 0; shard < status.shards.size(); ++shard) {
    const bool has_dropped_batch =
        status.view.shards[shard].in_sync == std::vector{get_peer(stale)} &&
        status.shards[shard].waiting_reason.find("its last batch was torn") != std::string::npos;
    if (!status.shards[shard].is_serving && !has_dropped_batch &&
        (status.view.shards[shard].in_sync != std::vector{stale} ||
         status.shards[shard].waiting_reason.empty())) {
      return false;
    }
  }
  return status.has_quorum;
}

bool may_force_stale_target(const ClusterStatus& status, TargetId stale) {
  bool has_old_copy = false;
  for (uint32_t shard = 0; shard < status.shards.size(); ++shard) {
    if (status.shards[shard].is_serving) {
      continue;
    }
    const ShardReport* report = find_report(status, stale, ShardId{shard});
    const ShardReport* peer_report = find_report(status, get_peer(stale), ShardId{shard});
    if (report == nullptr || peer_report == nullptr ||
        report->last_position <= peer_report->last_position) {
      return false;
    }
    has_old_copy = has_old_copy || report->waiting_reason.starts_with("the disk is an old copy");
  }
  return has_old_copy && may_force_peer(status, stale);
}

Task<Status> recover_with_overrides(FaultContext& context, Duration timeout) {
  Status status = co_await context.cluster.wait_until_healthy(timeout);
  const ClusterNode* stale_node = context.stale_nodes[Role::target];
  if (!status) {
    log_info("before the overrides: {}", status.error().message);
  }
  if (status || stale_node == nullptr) {
    co_return status;
  }
  const auto stale = static_cast<TargetId>(stale_node->index);
  if (co_await open_torn_old_copy(context, context.cluster, stale)) {
    status = co_await context.cluster.wait_until_healthy(timeout);
  }
  const std::array targets{get_peer(stale), stale};
  for (size_t index = 0; index < targets.size() && !status; ++index) {
    if (!co_await try_force_target(context, targets.at(index), stale)) {
      break;
    }
    status = co_await context.cluster.wait_until_healthy(timeout);
  }
  co_return status;
}

}  // namespace fencevol
