#include "base/counters.h"
#include "simulation/faults.h"

namespace fencevol {
namespace {

// Relative to true time. The stated margin is 5%.
constexpr double max_clock_drift = 0.049;
constexpr Duration stop_timeout = 5s;

std::string describe_fault(const ClusterNode& node, Duration duration) {
  return fmt::format("{} for {} s", node.get_name(), format_time(duration));
}

// Returns whether `node` is a host that may not know its epoch yet.
bool is_joining_host(SimulatedCluster& cluster, const ClusterNode& node) {
  return node.role == Role::host &&
         std::ranges::none_of(cluster.get_history().epochs, [&](const EpochRecord& epoch) {
           return epoch.host == node.index && epoch.fencing_time == never &&
                  epoch.end_time == never && epoch.is_known_to_host &&
                  epoch.start_time < cluster.get_time() - 500ms;
         });
}

// Takes a claimed node down for `downtime`, and releases it.
Task<Status> crash_node(FaultContext& context, ClusterNode& node, bool loses_power,
                        Duration downtime) {
  context.record_fault(loses_power ? "power_loss" : "kill", describe_fault(node, downtime));
  context.record_disruption(node, downtime);
  if (loses_power) {
    node.machine.cut_power();
  } else {
    node.process->kill_process();
  }
  co_await context.sleep_until_burst(downtime);
  context.release_node(node);
  co_return Status{};
}

Task<> crash_any_node(FaultContext& context, bool loses_power) {
  if (ClusterNode* node = context.claim_any_node()) {
    co_await crash_node(context, *node, loses_power, context.draw_fault_duration());
  }
}

Task<> run_fence_command(FaultContext& context, const ClusterNode& node) {
  constexpr Duration timeout = 5s;
  SimulatedCluster& cluster = context.cluster;
  context.record_fault("fence_command", node.get_name());
  context.record_disruption(node, timeout);
  co_await fence_host(cluster.get_controller_loop(), cluster.get_config(), node.get_name(),
                      timeout);
}

}  // namespace

Task<> kill_node(FaultContext& context) {
  return crash_any_node(context, false);
}

Task<> cut_node_power(FaultContext& context) {
  return crash_any_node(context, true);
}

Task<> crash_many_nodes(FaultContext& context) {
  const bool is_everything = context.random.draw_chance(0.3);
  const double power_loss_probability = context.random.draw_one_of({0.0, 0.5, 1.0});
  std::vector<Task<Status>> crashes;
  for (const Role role : {Role::monitor, Role::target, Role::host}) {
    const size_t node_count = context.cluster.get_nodes(role).size();
    for (size_t count = is_everything ? node_count : context.random.draw_between(0, node_count);
         count > 0; --count) {
      if (ClusterNode* node = context.claim_node(role)) {
        crashes.push_back(crash_node(context, *node,
                                     context.random.draw_chance(power_loss_probability),
                                     context.random.draw_duration(1ms, 3s)));
      }
    }
  }
  co_await run_concurrently(std::move(crashes));
}

Task<> remove_monitor_majority(FaultContext& context) {
  const Duration downtime = context.random.draw_duration(1s, 20s);
  std::vector<Task<Status>> crashes;
  for (size_t count = context.cluster.get_config().monitors.size() / 2 + 1; count > 0; --count) {
    if (ClusterNode* node = context.claim_node(Role::monitor)) {
      crashes.push_back(crash_node(context, *node, context.random.draw_chance(0.5), downtime));
    }
  }
  co_await run_concurrently(std::move(crashes));
}

Task<> stop_node_cleanly(FaultContext& context, ClusterNode& node, Duration downtime) {
  // A host that stops while it joins, or that cannot finish, leaves an epoch to fence.
  if (is_joining_host(context.cluster, node)) {
    context.record_disruption(node, stop_timeout + downtime);
  }
  const uint64_t skipped_leave_count = named_counter<"host.leave_of_unreachable_pair_skipped">;
  context.cluster.request_stop(node);
  const Duration deadline = context.cluster.get_time() + stop_timeout;
  while (node.is_running() && context.cluster.get_time() < deadline) {
    co_await context.cluster.sleep(20ms);
  }
  if (node.is_running()) {
    context.record_fault("kill_after_stop_timeout", node.get_name());
    context.record_disruption(node, downtime);
    node.process->kill_process();
  } else if (named_counter<"host.leave_of_unreachable_pair_skipped"> != skipped_leave_count) {
    context.record_disruption(node, downtime);
  }
}

Task<> restart_node_cleanly(FaultContext& context) {
  ClusterNode* node = context.claim_any_node();
  if (node == nullptr) {
    co_return;
  }
  const Duration downtime = context.draw_fault_duration();
  context.record_fault("clean_restart", describe_fault(*node, downtime));
  co_await stop_node_cleanly(context, *node, downtime);
  co_await context.sleep_until_burst(downtime);
  context.release_node(*node);
}

Task<> pause_node(FaultContext& context) {
  ClusterNode* node = context.claim_any_node();
  if (node == nullptr) {
    co_return;
  }
  const Duration duration = context.draw_fault_duration();
  context.record_silence(*node, duration);
  if (context.random.draw_chance(0.3)) {
    SimulatedLoop& loop = *context.random.draw_element(node->process->get_loops());
    context.record_fault("pause_thread",
                         fmt::format("{} for {} s", loop.get_name(), format_time(duration)));
    loop.pause_loop();
  } else {
    context.record_fault("pause", describe_fault(*node, duration));
    node->process->pause_process();
  }
  co_await context.sleep_until_burst(duration);
  node->process->resume_process();
  context.release_node(*node);
}

Task<> pause_node_briefly(FaultContext& context) {
  if (ClusterNode* node = context.claim_any_node()) {
    context.record_fault("brief_pause", describe_fault(*node, 500ms));
    node->process->pause_process();
    co_await context.sleep_until_burst(500ms);
    node->process->resume_process();
    context.release_node(*node);
  }
}

Task<> starve_node(FaultContext& context) {
  if (ClusterNode* node = context.claim_any_node()) {
    const Duration duration = context.draw_fault_duration();
    context.record_fault("cpu_starvation", describe_fault(*node, duration));
    const SchedulingConditions previous = std::exchange(
        node->machine.get_scheduling(), {.long_delay_probability = 0.3, .max_long_delay = 50ms});
    co_await context.sleep_until_burst(duration);
    node->machine.get_scheduling() = previous;
    context.release_node(*node);
  }
}

Task<> change_clock(FaultContext& context) {
  ClusterNode& node = context.random.draw_element(context.cluster.get_all_nodes());
  const double drift = context.random.draw_one_of({-max_clock_drift, 0.001, max_clock_drift});
  const Duration step = context.random.draw_duration(0h, 48h) - 24h;
  context.record_fault("clock", fmt::format("{} drifts by {} and its wall clock jumps by {} s",
                                            node.get_name(), drift, step / 1s));
  node.machine.get_clock().set_drift(drift);
  node.machine.get_clock().jump_wall_time(step);
  co_return;
}

Task<> fence_host_by_command(FaultContext& context) {
  co_await run_fence_command(context,
                             *context.random.draw_element(context.cluster.get_nodes(Role::host)));
}

Task<> pause_vm_host(FaultContext& context) {
  const std::optional<size_t> host = context.workload.vm_host;
  ClusterNode* node = host ? context.claim_node(Role::host, host) : nullptr;
  if (node == nullptr) {
    co_return;
  }
  const Duration duration =
      context.cluster.get_config().hosts[*host].settings.idle_fence_timeout + 1s;
  context.record_fault("pause_vm_host", describe_fault(*node, duration));
  const size_t silence_index = context.cluster.get_history().hosts[*host].silences.size();
  context.record_silence(*node, duration);
  node->process->pause_process();
  co_await context.cluster.sleep(duration);
  if (context.random.draw_chance(0.3)) {
    co_await run_fence_command(context, *node);
  }
  context.cluster.get_history().hosts[*host].silences[silence_index].end =
      context.cluster.get_time();
  node->process->resume_process();
  context.release_node(*node);
}

Task<> crash_vm_host(FaultContext& context) {
  Random& random = context.random;
  const std::optional<size_t> host = context.workload.vm_host;
  co_await context.sleep_until_burst(random.draw_duration(1ms, 100ms));
  co_await context.cluster.sleep(random.draw_duration(1ms, 30ms));
  for (int count = random.draw_one_of({1, 1, 2, 3}); count > 0 && host; --count) {
    ClusterNode* node = context.claim_node(Role::host, host);
    if (node == nullptr) {
      co_return;
    }
    co_await crash_node(context, *node, false, random.draw_duration(1ms, 200ms));
    co_await context.cluster.sleep(random.draw_duration(10us, 10ms));
  }
}

}  // namespace fencevol
