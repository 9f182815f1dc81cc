// Faults beyond the fault model, and the operator's `force` that ends them (I23).
#include "simulation/faults.h"
#include "simulation/operator_override.h"

namespace fencevol {
namespace {

// Until its last reports expire, the status can describe a process that has ended.
constexpr Duration report_lifetime = 1s;
constexpr Duration retry_interval = 300ms;
constexpr Duration recovery_timeout = 20s;

using NodeList = std::vector<ClusterNode*>;

TargetId get_target_id(const ClusterNode& target) {
  return static_cast<TargetId>(target.index % targets_per_pair);
}

void release_nodes(FaultContext& context, const NodeList& nodes) {
  for (ClusterNode* node : nodes) {
    context.release_node(*node);
  }
}

// Returns every node of `role` in random order, or none unless all are free and the cluster is
// healthy. Each of them then has a current disk.
Task<NodeList> claim_current_nodes(FaultContext& context, SimulatedCluster& cluster, Role role) {
  NodeList nodes;
  while (ClusterNode* node = context.claim_node(role)) {
    nodes.push_back(node);
  }
  if (nodes.size() == cluster.get_nodes(role).size()) {
    co_await cluster.sleep(report_lifetime);
    if (co_await cluster.wait_until_healthy(2s)) {
      co_return nodes;
    }
  }
  release_nodes(context, nodes);
  co_return NodeList{};
}

void record_disk_loss(FaultContext& context, ClusterNode& node) {
  context.stale_nodes[node.role] = &node;
  context.disk_replacement_times[node.role] = context.cluster.get_time();
}

// Reads every disk from several hosts, before new writes hide what the override has left.
Task<> finish_override(FaultContext& context, SimulatedCluster& cluster) {
  co_await context.sleep_until_burst(context.random.draw_duration(1ms, report_lifetime));
  context.workload.start_readers(2, 4s);
  co_await context.sleep_until_burst(report_lifetime);
  if (co_await cluster.wait_until_healthy(recovery_timeout)) {
    cluster.get_observer().forbid_rollback();
  }
}

// One target stops, its peer continues alone, and then the peer's current disk is lost.
class TargetOverride {
 public:
  TargetOverride(FaultContext& context, SimulatedCluster& cluster, ClusterNode& outdated,
                 ClusterNode& current)
      : context_(context),
        cluster_(cluster),
        random_(context.random),
        outdated_(outdated),
        current_(current) {}

  Task<> run_episode() {
    copy_time_ = cluster_.get_time();
    stop_target(outdated_);
    if (context_.run_during_outage) {
      co_await context_.run_during_outage();
    }
    if (random_.draw_chance(0.9)) {
      co_await run_workload();
    }
    ClusterNode* stopped_host =
        random_.draw_chance(0.3) ? context_.claim_node(Role::host) : nullptr;
    if (stopped_host != nullptr) {
      context_.record_fault("clean_restart", stopped_host->get_name() + " until after an override");
      co_await stop_node_cleanly(context_, *stopped_host, 0s);
    }
    const uint64_t percentile = random_.draw_index(100);
    Task<> loss = percentile < 50   ? lose_disk_during_resync()
                  : percentile < 75 ? restore_old_copy()
                                    : lose_current_disk();
    co_await loss;
    if (stopped_host != nullptr) {
      context_.release_node(*stopped_host);
    }
  }

 private:
  void stop_target(ClusterNode& target) {
    const bool loses_power = random_.draw_chance(0.5);
    context_.record_fault(loses_power ? "power_loss" : "kill",
                          target.get_name() + " before an override");
    if (loses_power) {
      target.machine.cut_power();
    } else {
      target.process->kill_process();
    }
  }

  // Changes data and owners of extents, and lets further hosts cache the changes.
  Task<> run_workload() {
    if (random_.draw_chance(0.7) && context_.workload.get_permanent_disk_count() != 0) {
      context_.workload.start_extent_reuse();
    }
    co_await context_.sleep_until_burst(random_.draw_duration(10ms, 1500ms));
    for (size_t count = random_.draw_one_of({1, 4, 10}); count > 0; --count) {
      co_await context_.sleep_until_burst(random_.draw_duration(10ms, 300ms));
    }
  }

  Task<> lose_disk_during_resync() {
    SimulatedDisk& disk = outdated_.machine.get_disk();
    if (random_.draw_chance(0.1)) {
      context_.record_fault("old_disk", outdated_.get_name() + " as it was formatted");
      disk.restore_snapshot(outdated_.formatted_disk);
      copy_time_ = 0s;
    }
    // A paused thread and a slow link make the shards' copies end at different points.
    if (random_.draw_chance(0.6)) {
      random_.draw_element(current_.process->get_loops())->pause_loop();
    }
    Link& link = cluster_.get_network().get_link(current_.machine, outdated_.machine);
    link.conditions.bytes_per_second = random_.draw_one_of<uint64_t>({0, 2 * mebibyte});
    cluster_.start_node(outdated_);
    const uint64_t write_count = random_.draw_between(
        4, random_.draw_one_of<uint64_t>({16, context_.max_resync_write_count}));
    const uint64_t final_write_count = disk.get_statistics().write_count + write_count;
    const Duration deadline = cluster_.get_time() + 1s;
    while (disk.get_statistics().write_count < final_write_count &&
           cluster_.get_time() < deadline) {
      co_await cluster_.sleep(100us);
    }
    link.conditions = {};
    context_.record_fault("resync_source_lost",
                          fmt::format("after {} writes of {}", write_count, outdated_.get_name()));
    co_await lose_current_disk();
  }

  Task<> lose_current_disk() {
    stop_target(current_);
    const bool is_erased = random_.draw_chance(0.6);
    context_.record_fault(is_erased ? "only_copy_erased" : "only_copy_unavailable",
                          current_.get_name());
    if (is_erased) {
      current_.machine.get_disk().erase_files();
      if (random_.draw_chance(0.5)) {
        cluster_.start_node(current_);
      }
    }
    co_await force_target(outdated_);
    record_disk_loss(context_, current_);
  }

  Task<> restore_old_copy() {
    copy_time_ = cluster_.get_time();
    const DiskSnapshot copy = current_.machine.get_disk().take_snapshot();
    co_await run_workload();
    stop_target(current_);
    context_.record_fault("only_copy_restored",
                          fmt::format("{} to {}", current_.get_name(), format_time(copy_time_)));
    current_.machine.get_disk().restore_snapshot(copy);
    co_await force_target(current_);
    record_disk_loss(context_, outdated_);
  }

  // Starts `target`, and repeats the command until it serves or has been forced for every shard.
  Task<> force_target(ClusterNode& target) {
    const View initial_view = cluster_.get_observer().get_view();
    cluster_.start_node(target);
    co_await context_.sleep_until_burst(report_lifetime + random_.draw_duration(0s, 1s));
    while (true) {
      const Result<ClusterStatus> status = co_await cluster_.fetch_status();
      if (status && status->has_quorum) {
        if (!needs_override(*status, initial_view, get_target_id(target))) {
          co_return;
        }
        cluster_.get_observer().allow_rollback(copy_time_);
        if (status->targets.at(to_integer(get_target_id(target))).store.is_unusable()) {
          co_await open_torn_old_copy(context_, cluster_, get_target_id(target));
        }
        const auto shards = co_await force_primary(cluster_.get_controller_loop(),
                                                   cluster_.get_config(), target.get_name());
        if (shards) {
          context_.record_fault("target_forced",
                                fmt::format("{} for {} shards", target.get_name(), shards->size()));
        }
      }
      co_await cluster_.sleep(retry_interval);
    }
  }

  bool needs_override(const ClusterStatus& status, const View& initial_view,
                      TargetId target) const {
    for (size_t shard = 0; shard < status.shards.size(); ++shard) {
      const ShardEntry& entry = status.view.shards[shard];
      const ShardEntry& initial_entry = initial_view.shards[shard];
      // During a partition, the status can show the stopped primary as serving for a long time.
      const bool has_stopped_primary =
          entry.primary == get_target_id(current_) && entry.epoch == initial_entry.epoch;
      if (entry.override_epoch == initial_entry.override_epoch &&
          (has_stopped_primary || !entry.is_in_sync(target) || !status.shards[shard].is_serving)) {
        return true;
      }
    }
    return !status.view.unconfirmed_overrides.empty();
  }

  FaultContext& context_;
  SimulatedCluster& cluster_;
  Random& random_;
  ClusterNode& outdated_;
  ClusterNode& current_;
  Duration copy_time_{};  // See RollbackRecord.
};

Task<> run_target_override(FaultContext& context, SimulatedCluster& cluster) {
  NodeList targets = co_await claim_current_nodes(context, cluster, Role::target);
  std::erase_if(targets, [&](ClusterNode* target) {
    const bool is_in_other_pair =
        target->index / targets_per_pair != to_integer(cluster.get_config().pair);
    if (is_in_other_pair) {
      context.release_node(*target);
    }
    return is_in_other_pair;
  });
  if (targets.empty()) {
    co_return;
  }
  if (context.random.draw_chance(0.4)) {
    // This host commits nothing that the override discards, and only caches such data.
    context.workload.start_readers(2, 20s);
    co_await context.cluster.sleep(50ms);
    context.workload.set_read_only_host(
        context.random.draw_index(context.cluster.get_config().hosts.size()));
    co_await context.sleep_until_burst(1s);
  }
  co_await context.sleep_until_burst(20ms);
  // No primary commits alone before the observer has seen the view that excludes its peer.
  const View& view = cluster.get_observer().get_view();
  const bool is_redundant =
      view.is_fully_in_sync(TargetId{0}) && view.is_fully_in_sync(TargetId{1});
  if (is_redundant) {
    TargetOverride episode(context, cluster, *targets[0], *targets[1]);
    co_await episode.run_episode();
  }
  release_nodes(context, targets);
  context.workload.set_read_only_host({});
  if (is_redundant) {
    co_await finish_override(context, cluster);
  }
}

// Repeats the command until `monitor` accepts it or no longer waits.
Task<> force_waiting_monitor(FaultContext& context, const ClusterNode& monitor) {
  SimulatedCluster& cluster = context.cluster;
  while (true) {
    const Status status = co_await force_monitor(cluster.get_controller_loop(),
                                                 cluster.get_config(), monitor.get_name());
    if (status) {
      context.record_fault("monitor_forced", monitor.get_name());
    }
    if (status || status.error().code == ErrorCode::invalid_argument) {
      co_return;
    }
    co_await cluster.sleep(retry_interval);
  }
}

// All monitors lose power. A majority returns and is forced, and the others return afterwards.
Task<> run_monitor_override(FaultContext& context, bool loses_disks) {
  SimulatedCluster& cluster = context.cluster;
  NodeList nodes = co_await claim_current_nodes(context, cluster, Role::monitor);
  if (nodes.empty()) {
    co_return;
  }
  const NodeList majority(nodes.begin(), nodes.begin() + std::ssize(nodes) / 2 + 1);
  co_await context.sleep_until_burst(5ms);
  if (context.random.draw_chance(0.3)) {
    while (ClusterNode* host = context.claim_node(Role::host)) {
      context.record_disruption(*host, 0s);
      nodes.push_back(host);
    }
  }
  for (ClusterNode* node : nodes) {
    context.record_fault("power_loss", node->get_name() + " before an override");
    node->machine.cut_power();
  }
  co_await context.sleep_until_burst(context.draw_fault_duration());
  for (ClusterNode* monitor : majority) {
    if (loses_disks) {
      const bool is_empty = context.random.draw_chance(0.5);
      context.record_fault(is_empty ? "empty_disk" : "old_disk", monitor->get_name());
      monitor->machine.get_disk().restore_snapshot(
          is_empty ? DiskSnapshot{} : context.old_disks[monitor->machine.get_index()]);
    }
    cluster.start_node(*monitor);
  }
  // The hosts and targets reconnect meanwhile.
  co_await context.sleep_until_burst(3s);
  cluster.get_observer().allow_rollback(never);
  for (const ClusterNode* monitor : majority) {
    co_await force_waiting_monitor(context, *monitor);
  }
  co_await context.sleep_until_burst(context.draw_fault_duration());
  record_disk_loss(context, *majority.front());
  release_nodes(context, nodes);
  co_await finish_override(context, cluster);
}

}  // namespace

Task<> force_target_after_data_loss(FaultContext& context) {
  if (context.may_discard_data) {
    co_await force_target_of_pair(context, context.cluster);
  }
}

Task<> force_target_of_pair(FaultContext& context, SimulatedCluster& pair) {
  return run_exclusively(context, run_target_override(context, pair));
}

Task<> force_rebooted_monitors(FaultContext& context) {
  return run_exclusively(context, run_monitor_override(context, false));
}

Task<> force_monitors_after_disk_loss(FaultContext& context) {
  return run_exclusively(context, run_monitor_override(context, true));
}

}  // namespace fencevol
