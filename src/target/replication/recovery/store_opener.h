// Opens a target's store. Until that succeeds it retries, reports the cause to the monitors, and
// replaces a blank or unrecoverable store once that loses nothing.
#pragma once

#include "target/replication/recovery/absent_replica.h"
#include "target/replication/recovery/copy_detector.h"
#include "target/replication/recovery/store_link.h"
#include "target/store/store.h"

namespace fencevol {

StoreParameters make_store_parameters(const ClusterConfig& cluster, TargetId target,
                                      uint32_t data_shard_count);

// Used on context.loop, and destroyed after all loops have stopped.
class StoreOpener {
 public:
  StoreOpener(const NodeContext& context, TargetMember& member);

  // Fails if the path holds other data or is in use, or if a replacement cannot be formatted.
  Task<Result<std::unique_ptr<Store>>> wait_for_store();
  // Makes wait_for_store(), which has not returned, continue without the monitors and, if an
  // attempt has failed, accept the loss of what it cannot recover. Returns the result of that
  // attempt.
  Task<Status> salvage_store();

  // These require that wait_for_store() has succeeded.
  size_t get_shard_count() const { return parameters_.shard_groups.size(); }
  EventLoop& get_loop(ShardId shard) const {
    return *group_loops_[parameters_.shard_groups[to_integer(shard)]];
  }

 private:
  using Fault = AbsentReplica::Fault;
  using OpenResult = Result<std::unique_ptr<Store>>;

  Task<> wait_for_admission();
  Task<OpenResult> open_existing_store(bool accepts_data_loss);
  StoreParameters make_own_parameters() const;
  Task<Status> load_parameters(bool accepts_data_loss);
  Task<KnownPositions> find_durable_positions();
  // Waits for a new hello for each shard that counts as served by a peer, which may have failed
  // since its last one. A shard without a new hello no longer counts.
  Task<> confirm_serving_peers();
  // Whether another target serves `shard` without this one.
  bool is_served_by_peer(ShardId shard) const;
  Task<OpenResult> replace_store(Error cause);
  Status check_may_create_file() const;
  bool is_registered_device() const;
  void report_missing_store(const Error& cause);
  void report_failure(const Error& cause);
  void report_fault(Fault fault, const std::string& cause, std::string_view remedy);
  Status start_absent_replicas();
  bool is_replaceable() const;
  bool is_reset_ordered() const;
  bool may_be_misread(TimePoint attempt_time) const;
  void request_attempt();
  void report_opening(StoreState state);
  Task<> report_stalled_opening(StoreState state);

  NodeContext context_;
  TargetMember& member_;
  StoreLink link_;
  CopyDetector copy_detector_;
  bool lacks_space_beside_deleted_stores_ = false;
  ViewPointer view_;              // Null until the monitors answer.
  bool is_accepted_ = false;      // By a majority of the monitors.
  bool was_rejected_ = false;     // By any monitor.
  bool is_forced_ = false;        // salvage_store() has been called.
  Condition membership_changed_;  // One of the four members above has changed.
  StoreParameters parameters_;
  std::vector<EventLoop*> group_loops_;

  std::optional<TimePoint> first_failure_time_;
  Fault fault_ = Fault::unavailable;
  std::string problem_;
  TimePoint problem_time_;  // When `problem_` last changed.
  std::vector<std::unique_ptr<AbsentReplica>> absent_replicas_;
  std::vector<Callback<Status>> salvage_requests_;
  Condition is_attempt_due_;
  bool is_attempt_requested_ = false;
  std::unique_ptr<Timer> retry_timer_;
  const ReadCounter read_counter_ = std::make_shared<std::atomic<uint64_t>>();
  std::optional<TaskScope> stall_watch_;  // While the report says that the store is being opened.
  TaskScope tasks_;
};

}  // namespace fencevol
