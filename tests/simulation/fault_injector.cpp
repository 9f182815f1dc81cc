#include "simulation/fault_injector.h"

#include "simulation/operator_override.h"

namespace fencevol {
namespace {

using Fault = Task<> (*)(FaultContext&);

constexpr size_t max_concurrent_fault_count = 4;

// Each run uses a random subset, so that some runs repeat a few kinds of fault many times.
std::vector<Fault> choose_faults(Random& random, FaultProfile profile) {
  if (profile == FaultProfile::old_disks) {
    return {
        replace_disk,   replace_disk,   replace_disk,         replace_disk,         kill_node,
        cut_node_power, cut_node_power, crash_many_nodes,     slow_down_disk,       drain_target,
        isolate_node,   pause_node,     stall_follower_disks, restore_old_sole_copy};
  }
  std::vector<Fault> faults{kill_node,
                            kill_node,
                            cut_node_power,
                            cut_node_power,
                            crash_many_nodes,
                            restart_node_cleanly,
                            pause_node,
                            pause_node,
                            pause_vm_host,
                            pause_vm_host,
                            crash_vm_host,
                            crash_vm_host,
                            starve_node,
                            change_clock,
                            slow_down_disk,
                            fence_host_by_command,
                            fail_disk_writes,
                            replace_disk,
                            replace_disk,
                            partition_randomly,
                            cut_links_by_role,
                            cut_links_by_role,
                            isolate_node,
                            isolate_node,
                            slow_down_links,
                            reset_connections,
                            reset_host_sessions_repeatedly,
                            drain_target,
                            require_two_copies,
                            grow_volume,
                            move_node,
                            stall_follower_disks,
                            restore_old_sole_copy};
  faults.insert(faults.end(), {force_target_after_data_loss, force_target_after_data_loss,
                               force_rebooted_monitors});
  if (profile == FaultProfile::sequential) {
    faults.insert(faults.end(), {pause_node_briefly, pause_node_briefly, remove_monitor_majority,
                                 isolate_all_hosts, stall_both_targets, corrupt_disk, corrupt_disk,
                                 corrupt_disk, restore_old_disks, restore_old_disks,
                                 restore_old_disks, force_monitors_after_disk_loss});
  }
  const double removal_probability = random.draw_one_of({0.0, 0.5, 0.8});
  const Fault kept = random.draw_element(faults);
  std::erase_if(faults, [&](Fault fault) {
    return fault != kept && random.draw_chance(removal_probability);
  });
  if (profile == FaultProfile::overrides) {
    faults.insert(faults.end(), faults.size(), force_target_after_data_loss);
    faults.push_back(force_rebooted_monitors);
  }
  return faults;
}

void take_disk_snapshot(FaultContext& context, ClusterNode& node) {
  context.old_disks[node.machine.get_index()] = node.machine.get_disk().take_snapshot();
}

Task<> start_fault(FaultContext& context, const std::vector<Fault>& faults) {
  if (context.random.draw_chance(0.5)) {
    take_disk_snapshot(context, context.random.draw_element(context.cluster.get_all_nodes()));
  }
  return context.random.draw_element(faults)(context);
}

// Returns after `timeout`, or earlier if the view changes.
Task<> wait_for_view_change(SimulatedCluster& cluster, Duration timeout) {
  std::shared_ptr<Timer> timer;
  co_await await_callback([&](auto done) {
    timer = cluster.get_controller_loop().create_timer(std::move(done));
    timer->start(timeout);
    cluster.get_observer().set_change_handler([weak_timer = std::weak_ptr(timer)] {
      if (const std::shared_ptr<Timer> live_timer = weak_timer.lock()) {
        live_timer->start(0ns);
      }
    });
  });
}

// A run with a few long faults continues past `deadline`. An episode can also do nothing.
bool needs_more_faults(const FaultContext& context, Duration deadline) {
  constexpr Duration max_extension = 120s;
  const bool has_too_few = context.fault_log.size() < min_fault_count;
  return context.cluster.get_time() < deadline + (has_too_few ? max_extension : 0s);
}

Task<> inject_sequential_faults(FaultContext& context, Duration deadline) {
  const std::vector<Fault> faults = choose_faults(context.random, FaultProfile::sequential);
  SimulatedCluster& cluster = context.cluster;
  while (needs_more_faults(context, deadline)) {
    co_await context.sleep_until_burst(context.random.draw_duration(1s, 2s));
    co_await start_fault(context, faults);
    Status status = co_await cluster.wait_until_healthy(60s);
    // K502: an old copy that was made during a write opens only by the operator's order.
    if (const ClusterNode* stale = context.stale_nodes[Role::target]; !status && stale != nullptr) {
      if (co_await open_torn_old_copy(context, cluster, static_cast<TargetId>(stale->index))) {
        status = co_await cluster.wait_until_healthy(60s);
      }
    }
    if (!status) {
      cluster.report_violation({"liveness", status.error().message});
    }
  }
}

Task<> run_counted_fault(Task<> fault, size_t& active_count) {
  ++active_count;
  co_await fault;
  --active_count;
}

Task<> inject_concurrent_faults(FaultContext& context, FaultProfile profile, Duration deadline) {
  const std::vector<Fault> faults = choose_faults(context.random, profile);
  Random& random = context.random;
  const auto max_interval = random.draw_one_of<Duration>({2s, 4s, 6s});
  size_t active_count = 0;
  TaskScope active_faults;
  while (needs_more_faults(context, deadline)) {
    if (random.draw_chance(0.3)) {
      co_await wait_for_view_change(context.cluster, max_interval);
      co_await context.sleep_until_burst(random.draw_duration(0ms, 5ms));
    } else {
      co_await context.sleep_until_burst(
          random.draw_duration(0ms, random.draw_chance(0.15) ? 20ms : max_interval));
    }
    if (active_count < max_concurrent_fault_count) {
      active_faults.spawn(run_counted_fault(start_fault(context, faults), active_count));
    }
  }
  while (!active_faults.is_empty()) {
    co_await context.cluster.sleep(100ms);
  }
}

}  // namespace

Task<> inject_faults(FaultContext& context, FaultProfile profile, Duration duration) {
  const Duration deadline = context.cluster.get_time() + duration;
  for (ClusterNode& node : context.cluster.get_all_nodes()) {
    take_disk_snapshot(context, node);
  }
  if (profile == FaultProfile::sequential) {
    co_await inject_sequential_faults(context, deadline);
  } else if (profile != FaultProfile::none) {
    co_await inject_concurrent_faults(context, profile, deadline);
  }
  while (context.cluster.get_time() < deadline) {
    co_await context.sleep_until_burst(context.random.draw_duration(0ms, 2s));
  }
}

}  // namespace fencevol
