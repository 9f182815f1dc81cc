// I22: old disks on any nodes, as long as each commit stays known to one disk. The operator uses
// only remedies that lose nothing: putting the current disks back, or forcing a torn, uncommitted
// batch.
#include "base/log.h"
#include "simulation/faults.h"

namespace fencevol {
namespace {

using Snapshots = std::map<ClusterNode*, DiskSnapshot>;

Snapshots take_snapshots(SimulatedCluster& cluster) {
  Snapshots snapshots;
  for (ClusterNode& node : cluster.get_all_nodes()) {
    snapshots[&node] = node.machine.get_disk().take_snapshot();
  }
  return snapshots;
}

// Starts the target that is down, or else stops the other one than the last time.
Task<> change_running_targets(FaultContext& context, uint32_t& index) {
  SimulatedCluster& cluster = context.cluster;
  const std::vector<ClusterNode*>& targets = cluster.get_nodes(Role::target);
  const View& view = cluster.get_observer().get_view();
  if (std::ranges::all_of(targets, &ClusterNode::is_running)) {
    index = 1 - index;
    if (view.is_fully_in_sync(TargetId{1 - index})) {
      context.record_fault("kill", targets[index]->get_name());
      targets[index]->process->kill_process();
    }
  } else {
    std::ranges::for_each(targets, [&](ClusterNode* target) { cluster.start_node(*target); });
  }
  co_await context.sleep_until_burst(context.random.draw_duration(1ms, 1200ms));
}

// Either one target and a minority of the monitors, or most monitors and a target that is down.
std::vector<ClusterNode*> choose_old_nodes(FaultContext& context) {
  Random& random = context.random;
  std::vector<ClusterNode*> nodes = context.cluster.get_nodes(Role::monitor);
  const size_t minority = nodes.size() / 2;
  const bool has_majority = random.draw_chance(0.5);
  const size_t monitor_count = has_majority ? random.draw_between(minority + 1, nodes.size())
                                            : random.draw_between(0, minority);
  while (nodes.size() > monitor_count) {
    nodes.erase(nodes.begin() + static_cast<ptrdiff_t>(random.draw_index(nodes.size())));
  }
  ClusterNode* target = random.draw_element(context.cluster.get_nodes(Role::target));
  if (!has_majority || !target->is_running()) {
    nodes.push_back(target);
  }
  return nodes;
}

void restore_snapshots(const std::vector<ClusterNode*>& nodes, const Snapshots& snapshots) {
  for (ClusterNode* node : nodes) {
    node->machine.cut_power();
    node->machine.get_disk().restore_snapshot(snapshots.at(node));
  }
}

void start_nodes(SimulatedCluster& cluster, const ClusterNode* absent_node = nullptr) {
  for (ClusterNode& node : cluster.get_all_nodes()) {
    if (&node != absent_node) {
      cluster.start_node(node);
    }
  }
}

// Without this check, the operator would also end a wait for which the cluster has no cause. A
// closed store reports no position, and during a cold start the view's floor lags the monitors'.
bool may_lack_commit_of_sole_copy(const ClusterStatus& status, TargetId target, ShardId shard) {
  const ShardEntry& entry = status.view.get_shard(shard);
  const TargetStatus& node = status.targets.at(to_integer(target));
  const auto report = std::ranges::find(node.shards, shard, &ShardReport::shard);
  return entry.in_sync == std::vector{target} &&
         (node.store.is_unusable() ||
          (report != node.shards.end() &&
           (report->last_position < entry.committed_floor ||
            report->waiting_reason.starts_with("the monitors give no view"))));
}

// Returns nothing while `status` shows neither that the target's disk is refused, in the words for
// which the manual advises to put the current disk back, nor that every shard serves.
std::optional<bool> is_disk_refused(const ClusterStatus& status, const ClusterNode& target) {
  for (uint32_t shard = 0; shard < status.shards.size(); ++shard) {
    const std::string& reason = status.shards[shard].waiting_reason;
    if (may_lack_commit_of_sole_copy(status, static_cast<TargetId>(target.index), ShardId{shard}) &&
        (reason.starts_with(fmt::format("primary {}:", target.get_name())) ||
         reason.starts_with(fmt::format("{}: no usable store", target.get_name()))) &&
        (reason.find("its disk is stale") != std::string::npos ||
         reason.find("is an old copy") != std::string::npos)) {
      return true;
    }
  }
  return std::ranges::all_of(status.shards, &ShardStatus::is_serving) ? std::optional(false)
                                                                      : std::nullopt;
}

// Once a shard serves under the monitors' old disks, their former disks are the outdated ones. A
// target that then waits because of its torn batch needs `force`. Returns whether it was forced.
Task<bool> force_target_with_torn_batch(FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  const Result<ClusterStatus> status = co_await cluster.fetch_status();
  if (!status || std::ranges::none_of(status->shards, &ShardStatus::is_serving)) {
    co_return false;
  }
  for (const ClusterNode* target : cluster.get_nodes(Role::target)) {
    const auto has_torn_batch = [target](const ShardStatus& shard) {
      return shard.waiting_reason.starts_with(
          fmt::format("primary {}: its last batch was torn", target->get_name()));
    };
    if (std::ranges::any_of(status->shards, has_torn_batch)) {
      context.record_fault("operator_override", target->get_name());
      cluster.get_observer().allow_rollback(never);
      const auto shards = co_await force_primary(cluster.get_controller_loop(),
                                                 cluster.get_config(), target->get_name());
      co_await cluster.sleep(1s);  // The status must be newer than the override.
      if (shards && co_await cluster.wait_until_healthy(60s)) {
        cluster.get_observer().forbid_rollback();
      }
      co_return shards.has_value();
    }
  }
  co_return false;
}

}  // namespace

Task<> restore_old_sole_copy(FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  ClusterNode* node =
      context.stale_nodes[Role::target] ? nullptr : context.claim_node(Role::target);
  if (node == nullptr) {
    co_return;
  }
  context.stale_nodes[Role::target] = node;
  context.disk_replacement_times[Role::target] = never - 1h;
  if (ClusterNode* peer = context.claim_node(Role::target)) {
    // A peer that stops only with the node stays in sync, so no exact floor exposes the copy.
    const bool is_peer_excluded = context.random.draw_chance(0.6);
    const auto kill_peer = [&context, peer] {
      context.record_fault("kill", peer->get_name());
      peer->process->kill_process();
    };
    if (is_peer_excluded) {
      kill_peer();
    }
    co_await context.sleep_until_burst(context.random.draw_duration(1ms, 300ms));
    const Snapshots old_disks = take_snapshots(cluster);
    co_await context.sleep_until_burst(context.random.draw_duration(5ms, 50ms));
    co_await cluster.sleep(context.random.draw_duration(0ms, 5ms));

    if (!is_peer_excluded) {
      kill_peer();
    }
    context.record_fault("old_sole_copy", node->get_name());
    node->machine.cut_power();
    const Snapshots current_disks = take_snapshots(cluster);
    restore_snapshots({node}, old_disks);
    std::vector<ClusterNode*> hosts;
    while (ClusterNode* host = context.claim_node(Role::host)) {
      context.record_disruption(*host, 1s);
      host->process->kill_process();
      hosts.push_back(host);
    }
    co_await cluster.sleep(1s);  // The reports of the old processes expire.
    std::ranges::for_each(hosts, [&](ClusterNode* host) { context.release_node(*host); });
    cluster.start_node(*node);
    co_await context.sleep_until_burst(context.draw_fault_duration());
    context.release_node(*peer);

    std::optional<bool> is_refused;
    for (int count = 0; !is_refused && count < 300; ++count) {
      co_await context.sleep_until_burst(1s);
      const Result<ClusterStatus> status = co_await cluster.fetch_status();
      is_refused = status && status->has_quorum ? is_disk_refused(*status, *node) : std::nullopt;
    }
    if (is_refused.value_or(false)) {
      context.record_fault("current_disks_restored", "by the operator");
      restore_snapshots({node}, current_disks);
    }
  }
  context.disk_replacement_times[Role::target] = cluster.get_time();
  context.release_node(*node);
}

Task<> restore_old_disks(FaultContext& context) {
  constexpr Duration recovery_timeout = 12s;
  SimulatedCluster& cluster = context.cluster;
  Random& random = context.random;
  auto stopped_index = static_cast<uint32_t>(random.draw_index(2));
  for (size_t count = random.draw_one_of({0, 1, 1, 2}); count > 0; --count) {
    co_await change_running_targets(context, stopped_index);
  }
  const Snapshots old_disks = take_snapshots(cluster);
  co_await context.sleep_until_burst(random.draw_duration(5ms, 50ms));
  for (size_t count = random.draw_one_of({0, 1, 2, 2, 2, 3}); count > 0; --count) {
    co_await change_running_targets(context, stopped_index);
  }

  const std::vector<ClusterNode*> old_nodes = choose_old_nodes(context);
  const double power_loss_probability = random.draw_one_of({0.3, 1.0, 1.0});
  for (ClusterNode& node : cluster.get_all_nodes()) {
    const bool is_old = std::ranges::count(old_nodes, &node) != 0;
    if (is_old || random.draw_chance(power_loss_probability)) {
      context.record_fault(is_old ? "one_of_several_old_disks" : "power_loss", node.get_name());
      context.record_disruption(node, 2 * recovery_timeout);
      node.machine.cut_power();
    }
  }
  // Until their last reports expire, the status can show the processes that lost power as healthy.
  const Duration report_expiry_time = cluster.get_time() + 1s;
  const Snapshots current_disks = take_snapshots(cluster);
  restore_snapshots(old_nodes, old_disks);
  cluster.get_observer().set_views_may_be_lost(true);

  const ClusterNode* absent_target =
      &cluster.get_node(Role::target, random.draw_chance(0.25) ? stopped_index : 1 - stopped_index);
  start_nodes(cluster, absent_target);
  co_await context.sleep_until_burst(random.draw_duration(0s, 6s));
  start_nodes(cluster);
  if (cluster.get_time() < report_expiry_time) {
    co_await cluster.sleep(report_expiry_time - cluster.get_time());
  }
  if (const Status status = co_await cluster.wait_until_healthy(recovery_timeout); !status) {
    log_info("the operator sees: {}", status.error().message);
    if (old_nodes.back()->role == Role::target || !co_await force_target_with_torn_batch(context)) {
      context.record_fault("current_disks_restored", "by the operator");
      restore_snapshots(old_nodes, current_disks);
      start_nodes(cluster);
    }
  }
  cluster.get_observer().set_views_may_be_lost(false);
}

}  // namespace fencevol
