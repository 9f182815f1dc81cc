// Fault episodes. Each applies a fault with random parameters, waits, and undoes it.
#pragma once

#include <map>
#include <set>

#include "simulation/workload.h"

namespace fencevol {

// The other machine of a node, switched on but idle. It is empty until it has been used.
struct SpareMachine {
  DiskSnapshot disk;
  std::map<std::string, std::shared_ptr<Bytes>> volatile_regions;
};

// What the concurrent episodes of one run share.
class FaultContext {
 public:
  FaultContext(SimulatedCluster& cluster, Workload& workload)
      : cluster(cluster), random(cluster.get_random()), workload(workload) {}

  // Mostly short, often near the protocol's timeouts, and rarely beyond idle_fence_timeout.
  Duration draw_fault_duration();
  // Waits for `duration`, and starts a burst of requests just before its end.
  Task<> sleep_until_burst(Duration duration);

  // Adds a line to the fault log, and counts the fault as coverage.
  void record_fault(const std::string& kind, const std::string& detail);
  // If `node` is a host, it may be fenced for a fault that lasts `duration` from now.
  void record_disruption(const ClusterNode& node, Duration duration);
  // For a pause or a cut. See HostHistory::silences.
  void record_silence(const ClusterNode& node, Duration duration);

  // Only the episode that has claimed a node changes its process, disk or clock.
  // Returns null if no node of `role` is free and running.
  ClusterNode* claim_node(Role role, std::optional<size_t> index = {});
  ClusterNode* claim_any_node();
  // Returns and clears `next_node`, or returns a random node if that is null.
  ClusterNode& draw_node();
  // Starts the node if it is not running.
  void release_node(ClusterNode& node);

  SimulatedCluster& cluster;
  Random& random;
  Workload& workload;
  std::vector<std::string> fault_log;
  std::map<std::pair<size_t, size_t>, int> cut_counts;  // By source and destination machine.
  // The fault model allows one monitor and one target at a time whose disk has lost data.
  std::map<Role, ClusterNode*> stale_nodes;
  std::map<Role, Duration> disk_replacement_times;
  std::map<size_t, DiskSnapshot> old_disks;       // By machine.
  std::map<size_t, SpareMachine> spare_machines;  // By machine.
  std::map<std::string, uint64_t> fault_counts;
  bool is_operator_busy = false;
  bool may_discard_data = false;     // By forcing a target.
  ClusterNode* next_node = nullptr;  // For the next claim_any_node() or draw_node().
  // Runs, if it is set, from the stop of a target that may later be forced.
  Function<Task<>()> run_during_outage;
  uint64_t max_resync_write_count = 40;  // Until the source of that target's resync is lost.

 private:
  std::set<size_t> claimed_machines_;
};

// Faults of processes and machines.
Task<> kill_node(FaultContext& context);
Task<> cut_node_power(FaultContext& context);
Task<> crash_many_nodes(FaultContext& context);
Task<> restart_node_cleanly(FaultContext& context);
// Stops a claimed node, and kills it if that takes too long. A host may then be fenced for
// `downtime`.
Task<> stop_node_cleanly(FaultContext& context, ClusterNode& node, Duration downtime);
Task<> pause_node(FaultContext& context);
Task<> starve_node(FaultContext& context);
Task<> change_clock(FaultContext& context);
Task<> fence_host_by_command(FaultContext& context);
// Pauses the VM's host until it is fenced. Sometimes the operator then runs `host fence`.
Task<> pause_vm_host(FaultContext& context);
// Kills the VM's host and restarts it at once, sometimes again during the drain of its crash log.
Task<> crash_vm_host(FaultContext& context);

// Faults of disks.
Task<> slow_down_disk(FaultContext& context);
Task<> stall_follower_disks(FaultContext& context);
Task<> fail_disk_writes(FaultContext& context);
Task<> replace_disk(FaultContext& context);
Task<> restore_old_sole_copy(FaultContext& context);
// No other fault may be active, since the second replica must stay readable.
Task<> corrupt_disk(FaultContext& context);
// No other fault may be active, since it stops any node.
Task<> restore_old_disks(FaultContext& context);

// Faults of the network.
Task<> partition_randomly(FaultContext& context);
Task<> cut_links_by_role(FaultContext& context);
Task<> isolate_node(FaultContext& context);
Task<> slow_down_links(FaultContext& context);
// Cuts one or both directions between draw_node() and some of the targets.
Task<> stall_target_links(FaultContext& context);
Task<> reset_connections(FaultContext& context);
Task<> reset_host_sessions_repeatedly(FaultContext& context);

// An operator's commands. Each does nothing while another one runs.
Task<> drain_target(FaultContext& context);
Task<> require_two_copies(FaultContext& context);
Task<> grow_volume(FaultContext& context);
Task<> move_node(FaultContext& context);
// Restarts a claimed monitor or target at a new address.
Task<> change_address(FaultContext& context, ClusterNode& node);

// Runs `episode` unless another operator's episode is running.
Task<> run_exclusively(FaultContext& context, Task<> episode);

// Faults beyond the fault model, after which the operator runs `force`.
Task<> force_target_after_data_loss(FaultContext& context);
Task<> force_target_of_pair(FaultContext& context, SimulatedCluster& pair);
Task<> force_rebooted_monitors(FaultContext& context);
// No other fault may be active, since a host or target must offer the newest view.
Task<> force_monitors_after_disk_loss(FaultContext& context);

// Faults that, one at a time, must get no host fenced.
Task<> pause_node_briefly(FaultContext& context);
Task<> remove_monitor_majority(FaultContext& context);
Task<> isolate_all_hosts(FaultContext& context);
Task<> stall_both_targets(FaultContext& context);

}  // namespace fencevol
