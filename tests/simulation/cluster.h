// The production nodes on simulated machines, and a controller process that no fault reaches.
#pragma once

#include "cluster/node.h"
#include "host/disk/disk_manager.h"
#include "monitor/monitor_admin.h"
#include "simulation/client.h"
#include "simulation/membership_observer.h"

namespace fencevol {

enum class Role : uint8_t { monitor, target, host };

struct ClusterNode {
  bool is_running() const { return process != nullptr && process->is_alive(); }
  const std::string& get_name() const { return machine.get_name(); }

  Role role;
  size_t index;  // Among the nodes of its role.
  SimulatedMachine& machine;
  SimulatedProcess* process = nullptr;  // The newest one.
  Node* node = nullptr;                 // Valid while is_running(), once the process has run.
  bool may_exit = false;                // A fault allows this process to exit with an error.
  bool is_stop_requested = false;       // Of the newest process.
  DiskSnapshot formatted_disk;
  Duration process_start_time{};
};

// With several pairs, there is one object for each. They share the simulator and the nodes, but
// each has its own configuration, history and observer, because epochs and leases are per pair.
class SimulatedCluster {
 public:
  // Formats the monitors and targets, and starts all nodes.
  SimulatedCluster(uint64_t seed, ClusterConfig config);

  // Requires that this is pair 0.
  SimulatedCluster& get_pair(size_t index) {
    return index == 0 ? *this : *other_pairs_.at(index - 1);
  }
  size_t count_pairs() const { return other_pairs_.size() + 1; }
  Simulator& get_simulator() { return simulator_; }
  SimulatedNetwork& get_network() { return simulator_.get_network(); }
  Random& get_random() { return simulator_.get_random(); }
  Duration get_time() const { return simulator_.get_time(); }
  const ClusterConfig& get_config() {
    return pair_config_ ? *pair_config_ : simulator_.get_cluster_config();
  }
  EventLoop& get_controller_loop() {
    return controller_.get_main_loop().get_pair_loop(get_config().pair);
  }
  History& get_history() { return history_; }
  MembershipObserver& get_observer() { return observer_; }

  ClusterNode& get_node(Role role, size_t index) { return *get_nodes(role).at(index); }
  const std::vector<ClusterNode*>& get_nodes(Role role) const {
    return nodes_by_role_.at(static_cast<size_t>(role));
  }
  std::deque<ClusterNode>& get_all_nodes() { return nodes_; }

  // Does nothing if the node is running.
  void start_node(ClusterNode& node);
  // Starts a clean stop. The process ends when the node has finished it.
  void request_stop(ClusterNode& node);

  Task<> sleep(Duration duration) { return sleep_for(get_controller_loop(), duration); }
  Task<Result<ClusterStatus>> fetch_status();
  // Healthy: every monitor votes, every target is in sync, every shard is served, and every host is
  // active with a lease. At the timeout the error says what is missing.
  Task<Status> wait_until_healthy(Duration timeout);

  // Returns the index of the new DiskRecord, also if the creation fails. By default the name is
  // new.
  Task<size_t> create_disk(size_t host, uint64_t size, Duration timeout,
                           DiskPolicy policy = DiskPolicy::shared,
                           std::optional<size_t> disk_with_same_name = {});
  Task<Status> enable_single_writer(size_t host, size_t disk, Duration timeout);
  // At most one of the following runs at a time for each disk.
  Task<Status> delete_disk(size_t host, size_t disk, Duration timeout);
  Task<Status> shrink_disk(size_t host, size_t disk, CellIndex cell_count, Duration timeout);
  // Grows the disk to the size that it was created with.
  Task<Status> regrow_disk(size_t host, size_t disk, Duration timeout);
  Client& start_client(size_t host, size_t disk);

  // Keeps the first violation that is detected while the cluster runs.
  void report_violation(Violation violation);
  const std::optional<Violation>& get_violation() const { return violation_; }
  // Checks the history so far, and then returns the first violation, if any.
  std::optional<Violation> find_violation();
  // Requires that this is pair 0, in whose history the faults are recorded.
  std::optional<Violation> find_violation_in_any_pair();

 private:
  SimulatedCluster(SimulatedCluster& first, PairIndex pair);

  Task<Status> record_truncation(size_t disk, CellIndex cell_count,
                                 Task<Result<std::monostate>> command);
  void add_nodes(Role role, const std::vector<NodeConfig>& configs);
  void format_node(ClusterNode& node);
  void check_exit(const ClusterNode& node);
  void record_crash_drain(const ClusterNode& node);

  History history_;
  std::optional<Violation> violation_;
  std::optional<ClusterConfig> pair_config_;  // Only with several pairs.
  // These three are empty except in pair 0. The simulator's clients use every history.
  std::vector<std::unique_ptr<SimulatedCluster>> other_pairs_;
  std::deque<ClusterNode> owned_nodes_;
  std::unique_ptr<Simulator> owned_simulator_;
  std::deque<ClusterNode>& nodes_ = owned_nodes_;
  std::array<std::vector<ClusterNode*>, 3> nodes_by_role_;
  Simulator& simulator_ = *owned_simulator_;
  SimulatedProcess& controller_;
  MembershipObserver observer_;
};

// Returns an empty string if the cluster is healthy.
std::string describe_health_problems(const ClusterStatus& status, const ClusterConfig& config);

}  // namespace fencevol
