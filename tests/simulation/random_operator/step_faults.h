// Faults that start at a random step of an operation. A step is a batch of messages that the
// operation's host sends or receives.
#pragma once

#include "simulation/faults.h"

namespace fencevol {

struct FaultPlan {
  double probability = 0;  // For each operation that starts while another fault is possible.
  bool has_spares = false;
  bool has_overrides = false;
};

class StepFaults {
 public:
  StepFaults(SimulatedCluster& cluster, Workload& workload, const FaultPlan& plan);

  FaultContext& get_context() { return context_; }
  void start_faults() { is_enabled_ = true; }
  // Returns when the last fault has been undone.
  Task<> stop_faults();
  // `lock_holder` is another host that holds or awaits locks which the operation may need.
  void start_operation(size_t host, std::optional<size_t> lock_holder = {});
  bool is_active() const { return active_count_ != 0; }
  // An operation has 5 s, or until 30 s after the last fault if that is later.
  bool is_overdue(Duration start_time) const;

 private:
  using Fault = Task<> (*)(FaultContext&);

  void record_step(const OutputBatch& batch);
  Task<> run_fault(ClusterNode& host);
  Task<> restart_host_cleanly(ClusterNode& host);
  Task<> replace_target_by_spare();
  Task<> force_target();

  SimulatedCluster& cluster_;
  const FaultPlan plan_;
  FaultContext context_;
  std::vector<Fault> host_faults_;
  bool is_enabled_ = false;
  ClusterNode* operation_host_ = nullptr;
  ClusterNode* faulty_host_ = nullptr;
  uint64_t remaining_step_count_ = 0;
  size_t active_count_ = 0;
  size_t stop_count_ = 0;  // The active faults that wait for a clean stop.
  Duration last_end_time_ = -1h;
  std::unique_ptr<Timer> timer_;
  TaskScope tasks_;
};

// Waits until each pair is healthy, with every host in it.
Task<Status> wait_until_pairs_are_healthy(SimulatedCluster& cluster, Duration timeout);

}  // namespace fencevol
