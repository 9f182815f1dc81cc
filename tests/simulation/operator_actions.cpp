// An operator's commands, as episodes that run between and during the faults.
#include "simulation/faults.h"

namespace fencevol {
namespace {

constexpr Duration command_timeout = 3s;
constexpr Duration retry_delay = 100ms;
// The monitors refuse a new address while they still hear the process at the old one.
constexpr Duration silence_duration = 600ms;

ClusterConfig& edit_config(FaultContext& context) {
  return context.cluster.get_simulator().get_cluster_config();
}

Task<bool> try_apply_config(SimulatedCluster& cluster) {
  const auto changes = co_await apply_config(cluster.get_controller_loop(), cluster.get_config(),
                                             DesiredConfig::make_from_config(cluster.get_config()),
                                             true, command_timeout);
  co_return changes.has_value();
}

Task<> apply_config_until_committed(SimulatedCluster& cluster) {
  while (!co_await try_apply_config(cluster)) {
    co_await cluster.sleep(retry_delay);
  }
}

Task<bool> try_set_drained(SimulatedCluster& cluster, const ClusterNode& target, bool is_drained) {
  const auto changes =
      co_await set_target_drained(cluster.get_controller_loop(), cluster.get_config(),
                                  target.get_name(), is_drained, command_timeout);
  co_return changes.has_value();
}

Task<> run_drain(FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  const ClusterNode& target = *context.random.draw_element(cluster.get_nodes(Role::target));
  const Duration duration = context.random.draw_duration(10ms, 8s);
  context.record_fault("drain",
                       fmt::format("{} for {} s", target.get_name(), format_time(duration)));
  co_await try_set_drained(cluster, target, true);
  co_await context.sleep_until_burst(duration);
  while (!co_await try_set_drained(cluster, target, false)) {
    co_await cluster.sleep(retry_delay);
  }
}

Task<> run_with_two_copies(FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  context.record_fault("min_copies", "2");
  edit_config(context).min_copies = 2;
  // It is refused while a target is out of sync, which may last until an operator acts.
  const Duration deadline = cluster.get_time() + 10s;
  while (!co_await try_apply_config(cluster) && cluster.get_time() < deadline) {
    co_await cluster.sleep(retry_delay);
  }
  if (ClusterNode* target =
          context.random.draw_chance(0.7) ? context.claim_node(Role::target) : nullptr) {
    const Duration downtime = context.draw_fault_duration();
    context.record_fault("power_loss",
                         fmt::format("{} for {} s", target->get_name(), format_time(downtime)));
    target->machine.cut_power();
    co_await context.sleep_until_burst(downtime);
    context.release_node(*target);
  }
  co_await context.sleep_until_burst(context.random.draw_duration(0s, 8s));
  context.record_fault("min_copies", "1");
  edit_config(context).min_copies = 1;
  co_await apply_config_until_committed(cluster);
}

Task<> run_growth(FaultContext& context) {
  uint64_t& volume_size = edit_config(context).volume_size;
  volume_size += context.random.draw_between(1, volume_size / mebibyte / 4) * mebibyte;
  context.record_fault("volume_growth", fmt::format("to {}M", volume_size / mebibyte));
  co_await apply_config_until_committed(context.cluster);
}

// The quorum that the change needs may itself wait for a report of this monitor, and the outcome of
// a failed command is unknown. The node therefore tries both addresses until a command succeeds.
Task<> run_address_change(FaultContext& context, ClusterNode& node) {
  ClusterConfig& config = edit_config(context);
  std::string& address =
      (node.role == Role::monitor ? config.monitors : config.targets)[node.index].address;
  std::string other_address =
      fmt::format("{}:{}", node.get_name(), 7001 + context.fault_log.size());
  // A start can read a log with an unverified end for 5 s, so the node gets more time at each
  // further address.
  for (size_t attempt_count = 1;; ++attempt_count) {
    node.process->kill_process();
    std::swap(address, other_address);
    context.record_fault("new_address", address);
    co_await context.cluster.sleep(silence_duration);
    context.cluster.start_node(node);
    for (size_t attempt = 0; attempt < attempt_count; ++attempt) {
      if (co_await try_apply_config(context.cluster)) {
        co_return;
      }
    }
  }
}

}  // namespace

// The commands share one configuration, so one episode runs at a time.
Task<> run_exclusively(FaultContext& context, Task<> episode) {
  if (!std::exchange(context.is_operator_busy, true)) {
    co_await episode;
    context.is_operator_busy = false;
  }
}

Task<> drain_target(FaultContext& context) {
  return run_exclusively(context, run_drain(context));
}

Task<> require_two_copies(FaultContext& context) {
  return run_exclusively(context, run_with_two_copies(context));
}

Task<> grow_volume(FaultContext& context) {
  return run_exclusively(context, run_growth(context));
}

Task<> change_address(FaultContext& context, ClusterNode& node) {
  return run_exclusively(context, run_address_change(context, node));
}

Task<> move_node(FaultContext& context) {
  if (ClusterNode* node =
          context.claim_node(context.random.draw_one_of({Role::monitor, Role::target}))) {
    co_await change_address(context, *node);
    context.release_node(*node);
  }
}

}  // namespace fencevol
