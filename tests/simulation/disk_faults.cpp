#include "simulation/faults.h"
#include "simulation/final_checks.h"

namespace fencevol {
namespace {

constexpr Duration recovery_timeout = 60s;

Role choose_storage_role(FaultContext& context) {
  return context.random.draw_one_of({Role::monitor, Role::target, Role::target});
}

bool is_every_shard_replicated(const View& view) {
  return std::ranges::all_of(view.shards, [](const ShardEntry& shard) {
    return shard.in_sync.size() == shard.replicas.size();
  });
}

bool may_replace_disk(FaultContext& context, Role role) {
  return role != Role::target ||
         is_every_shard_replicated(context.cluster.get_observer().get_view());
}

// Returns whether the node whose disk was last replaced has caught up.
Task<bool> has_stale_node_recovered(FaultContext& context, Role role) {
  const ClusterNode* node = context.stale_nodes[role];
  if (node == nullptr) {
    co_return true;
  }
  // Until its last reports expire, the status can describe the process that had the previous disk.
  constexpr Duration report_lifetime = 500ms;
  const Duration request_time = context.cluster.get_time();
  const Result<ClusterStatus> status = co_await context.cluster.fetch_status();
  co_return status&& request_time > context.disk_replacement_times[role] + report_lifetime &&
      node->is_running() && describe_health_problems(*status, context.cluster.get_config()).empty();
}

void restore_stale_disk(FaultContext& context, ClusterNode& node, Duration downtime) {
  const bool is_empty = context.random.draw_chance(0.35);
  const bool loses_power = context.random.draw_chance(0.6);
  context.record_fault(is_empty ? "empty_disk" : "old_disk",
                       fmt::format("{} after a {} for {} s", node.get_name(),
                                   loses_power ? "power loss" : "kill", format_time(downtime)));
  if (loses_power) {
    node.machine.cut_power();
  } else {
    node.process->kill_process();
  }
  node.machine.get_disk().restore_snapshot(is_empty ? DiskSnapshot{}
                                                    : context.old_disks[node.machine.get_index()]);
}

// The markers of a machine that returns match its outdated disk.
void switch_to_spare_machine(FaultContext& context, ClusterNode& node, Duration downtime) {
  SpareMachine& spare = context.spare_machines[node.machine.get_index()];
  context.record_fault(spare.volatile_regions.empty() ? "new_machine" : "old_machine",
                       fmt::format("{} after {} s", node.get_name(), format_time(downtime)));
  node.process->kill_process();
  SimulatedDisk& disk = node.machine.get_disk();
  disk.restore_snapshot(std::exchange(spare.disk, disk.take_snapshot()));
  std::swap(spare.volatile_regions, node.machine.get_volatile_regions());
}

void flip_bits(FaultContext& context, ClusterNode& node) {
  Random& random = context.random;
  SimulatedDisk& disk = node.machine.get_disk();
  const std::vector<std::string> paths = disk.list_files();
  FileImage& file = disk.get_file(random.draw_element(paths));
  std::vector<uint64_t> pages = file.list_nonzero_pages();
  std::erase_if(pages, [&file, page = Bytes(file_alignment)](uint64_t offset) mutable {
    file.read_bytes(offset, page);
    return is_zero_pattern_page(page);
  });
  const auto flip_count = random.draw_one_of<size_t>({1, 5, 50});
  context.record_fault("bit_flips", fmt::format("{} bits on {}", flip_count, node.get_name()));
  for (size_t count = flip_count; count > 0 && !pages.empty(); --count) {
    // Headers are at the start of a page.
    const uint64_t offset = random.draw_index(random.draw_one_of<uint64_t>({64, file_alignment}));
    file.flip_bit(random.draw_element(pages) + offset, random.draw_index(8));
  }
}

bool has_reported_unavailable_metadata(const ClusterNode& target) {
  const std::string prefix = fmt::format("shard {}: ", metadata_shard);
  return std::ranges::any_of(
      target.process->get_context().events.get_events(), [&prefix](const Event& event) {
        return event.detail.starts_with(prefix) && event.detail.ends_with("no readable copy now");
      });
}

// The stored bytes stay intact.
Task<> start_targets_with_read_errors(FaultContext& context) {
  const double probability = context.random.draw_one_of({0.01, 0.1, 0.5});
  const Duration duration = context.random.draw_duration(100ms, 4s);
  context.record_fault(
      "failed_reads_at_start",
      fmt::format("both targets with probability {} for {} s", probability, format_time(duration)));
  const Duration now = context.cluster.get_time();
  context.cluster.get_history().read_error_periods.push_back({now, now + duration});
  std::vector<ClusterNode*> nodes;
  while (ClusterNode* node = context.claim_node(Role::target)) {
    nodes.push_back(node);
    node->machine.cut_power();
    node->machine.get_disk().set_conditions({.read_failure_probability = probability});
  }
  for (ClusterNode* node : nodes) {
    context.cluster.start_node(*node);
  }
  co_await context.sleep_until_burst(duration);
  for (ClusterNode* node : nodes) {
    if (has_reported_unavailable_metadata(*node)) {
      context.cluster.get_history().metadata_error_periods.push_back({now, now + duration});
    }
    node->machine.get_disk().set_conditions({});
    context.release_node(*node);
  }
}

}  // namespace

Task<> slow_down_disk(FaultContext& context) {
  ClusterNode* node = context.claim_node(choose_storage_role(context));
  if (node == nullptr) {
    co_return;
  }
  const Duration duration = context.draw_fault_duration();
  const DiskConditions conditions{
      .max_latency = context.random.draw_one_of<Duration>({5ms, 50ms, 500ms}),
      .is_stalled = context.random.draw_chance(0.4)};
  context.record_fault(conditions.is_stalled ? "stalled_disk" : "slow_disk",
                       fmt::format("{} with max_latency={} ms for {} s", node->get_name(),
                                   conditions.max_latency / 1ms, format_time(duration)));
  node->machine.get_disk().set_conditions(conditions);
  co_await context.sleep_until_burst(duration);
  // Many writes are in flight now, which makes it the most damaging time for a power loss.
  if (context.random.draw_chance(0.3)) {
    context.record_fault("power_loss", node->get_name());
    node->machine.cut_power();
  }
  node->machine.get_disk().set_conditions({});
  context.release_node(*node);
}

// The leader keeps its term and leases are renewed, but no view is committed.
Task<> stall_follower_disks(FaultContext& context) {
  const Result<ClusterStatus> status = co_await context.cluster.fetch_status();
  if (!status) {
    co_return;
  }
  std::vector<ClusterNode*> followers;
  ClusterNode* leader = nullptr;
  while (ClusterNode* node = context.claim_node(Role::monitor)) {
    if (leader == nullptr && status->monitors.at(node->index).state == MonitorState::leader) {
      leader = node;
    } else {
      followers.push_back(node);
      node->machine.get_disk().set_conditions({.is_stalled = true});
    }
  }
  if (leader != nullptr) {
    context.release_node(*leader);
  }
  const Duration duration = context.draw_fault_duration();
  context.record_fault(
      "follower_disks_stalled",
      fmt::format("{} monitors for {} s", followers.size(), format_time(duration)));
  co_await context.sleep_until_burst(duration);
  for (ClusterNode* node : followers) {
    node->machine.get_disk().set_conditions({});
    context.release_node(*node);
  }
}

Task<> stall_both_targets(FaultContext& context) {
  const Duration duration = context.random.draw_duration(1s, 20s);
  const bool is_paused = context.random.draw_chance(0.5);
  context.record_fault(is_paused ? "both_targets_paused" : "both_disks_stalled",
                       fmt::format("for {} s", format_time(duration)));
  std::vector<ClusterNode*> nodes;
  while (ClusterNode* node = context.claim_node(Role::target)) {
    nodes.push_back(node);
    if (is_paused) {
      node->process->pause_process();
    } else {
      node->machine.get_disk().set_conditions({.is_stalled = true});
    }
  }
  co_await context.sleep_until_burst(duration);
  for (ClusterNode* node : nodes) {
    node->process->resume_process();
    node->machine.get_disk().set_conditions({});
    context.release_node(*node);
  }
}

Task<> fail_disk_writes(FaultContext& context) {
  ClusterNode* node = context.claim_node(choose_storage_role(context));
  if (node == nullptr) {
    co_return;
  }
  const double probability = context.random.draw_one_of({0.05, 1.0});
  const Duration duration = context.draw_fault_duration();
  context.record_fault("failed_writes",
                       fmt::format("{} with probability {} for {} s", node->get_name(), probability,
                                   format_time(duration)));
  node->may_exit = true;
  node->machine.get_disk().set_conditions(
      {.write_failure_probability = probability,
       .sync_failure_probability = probability,
       .caches_failed_writes = node->role == Role::target && context.random.draw_chance(0.5)});
  co_await context.sleep_until_burst(duration);
  node->machine.get_disk().set_conditions({});
  // The node may not have seen the last failure yet.
  node->process->kill_process();
  context.release_node(*node);
}

Task<> replace_disk(FaultContext& context) {
  const Role role = choose_storage_role(context);
  const Duration previous_time = context.disk_replacement_times[role];
  if (!co_await has_stale_node_recovered(context, role) || !may_replace_disk(context, role)) {
    co_return;
  }
  ClusterNode* node = context.claim_node(role);
  if (node == nullptr) {
    co_return;
  }
  // The committed floor exposes an older copy by itself, so only a recent one tests the proofs.
  if (context.random.draw_chance(0.5)) {
    context.old_disks[node->machine.get_index()] = node->machine.get_disk().take_snapshot();
    co_await context.sleep_until_burst(context.random.draw_duration(5ms, 50ms));
  }
  if (!may_replace_disk(context, role) || context.disk_replacement_times[role] != previous_time) {
    context.release_node(*node);
    co_return;
  }
  context.stale_nodes[role] = node;
  context.disk_replacement_times[role] = context.cluster.get_time();
  const Duration downtime = context.draw_fault_duration();
  if (context.random.draw_chance(0.3)) {
    switch_to_spare_machine(context, *node, downtime);
  } else {
    restore_stale_disk(context, *node, downtime);
  }
  // The node is most dangerous if it returns while the peer that knows better is down.
  ClusterNode* peer = context.random.draw_chance(0.4) ? context.claim_node(role) : nullptr;
  if (peer != nullptr) {
    context.record_fault("power_loss", peer->get_name() + " until after its peer has returned");
    peer->machine.cut_power();
  }
  co_await context.sleep_until_burst(downtime);
  if (peer == nullptr && context.random.draw_chance(0.4)) {
    co_await change_address(context, *node);
  }
  context.release_node(*node);
  if (peer != nullptr) {
    co_await context.sleep_until_burst(context.draw_fault_duration());
    context.release_node(*peer);
  }
}

Task<> corrupt_disk(FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  if (!co_await cluster.wait_until_healthy(5s)) {
    co_return;
  }
  if (context.random.draw_chance(0.3)) {
    co_await start_targets_with_read_errors(context);
    co_return;
  }
  ClusterNode& node = *context.claim_node(choose_storage_role(context));
  node.may_exit = true;
  if (node.role == Role::target && context.random.draw_chance(0.3)) {
    context.record_fault("failed_reads", node.get_name());
    node.machine.get_disk().set_conditions({.read_failure_probability = 0.1});
  } else {
    flip_bits(context, node);
  }
  for (int count = 0; count < 3; ++count) {
    co_await context.sleep_until_burst(context.random.draw_duration(1ms, 500ms));
  }
  node.machine.get_disk().set_conditions({});
  // A restart finds damaged metadata and a scrub finds damaged data, so that none remains latent.
  node.process->kill_process();
  co_await context.sleep_until_burst(1200ms);
  context.release_node(node);
  Status status = co_await cluster.wait_until_healthy(recovery_timeout);
  if (status) {
    status = co_await scrub_targets(cluster);
  }
  if (!status) {
    cluster.report_violation({"liveness", "after disk corruption: " + status.error().message});
  }
}

}  // namespace fencevol
