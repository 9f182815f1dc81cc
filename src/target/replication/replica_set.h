// All replicas of one target: opens the store, and runs each shard's replica on its group's loop.
#pragma once

#include <functional>

#include "target/replication/recovery/store_opener.h"
#include "target/replication/recovery/store_watcher.h"
#include "target/replication/replica.h"

namespace fencevol {

// Called once for each shard, on the loop of its group, which is context.loop.
using ShardServiceConstructor =
    std::function<Result<ShardServiceFactory>(const NodeContext& context, ShardId shard)>;

// Writes the empty store of a target of a new cluster (I3).
Task<Status> format_replicas(NodeContext context);

// Used on context.loop, and destroyed after all loops have stopped. A failure to start ends the
// process.
class ReplicaSet {
 public:
  ReplicaSet(const NodeContext& context, ShardServiceConstructor create_factory);

  // Hands the shards over or drains them. Calls `done` after a bounded time in any case.
  void shut_down(Callback<> done);
  // See StoreWatcher::check_may_stop().
  Status check_may_stop() { return watcher_ ? watcher_->check_may_stop() : Status(); }
  // See StoreOpener::salvage_store(). Does nothing if the store is open.
  Task<Status> salvage_store();

  // These fail with ErrorCode::unavailable until the store is open.
  Task<Result<std::vector<ReplicaComparison>>> compare_replicas();
  Task<Result<std::vector<ScrubReport>>> scrub_replicas();
  Task<Result<std::vector<ReplicaStatistics>>> collect_statistics();
  // Takes `sample_time`, and covers the shards that this target serves at its end.
  Task<Result<std::vector<ShardLockReport>>> sample_locks(Duration sample_time);
  // See Replica::read_as_primary().
  Task<Result<Bytes>> read_metadata_blocks(BlockSet blocks);
  Task<Result<std::vector<BlockSet>>> list_metadata_blocks();
  // See ResyncSource::abandon_unreadable_blocks(). Indexed by ShardId.
  Task<Result<std::vector<std::vector<BlockSet>>>> abandon_resync_blocks();
  Task<Result<std::vector<std::vector<BlockSet>>>> list_unreadable_data();  // Indexed by ShardId.
  // See ShardService::abandon_unavailable_blocks().
  Task<Result<bool>> abandon_metadata_blocks(std::vector<BlockIndex> blocks);
  Task<Result<bool>> abandon_corrupt_blocks();
  Task<Status> end_abandonment();
  // Empty until the store is open.
  std::optional<StoreStatistics> get_store_statistics() const;

 private:
  template <class Value, class Operation>
  Task<Result<Value>> call_metadata_service(Operation operation);
  Task<Status> start_replicas();
  Status check_store() { return watcher_ ? watcher_->check_store() : Status(); }
  Status start_replica(ShardId shard, EventLoop& loop);
  Status adopt_view(ShardId shard, ViewPointer view);
  EventLoop& get_loop(ShardId shard) const { return opener_.get_loop(shard); }

  // Runs `operation(replica, done)` for every shard on that shard's loop.
  template <class Value, class Operation>
  Task<Result<std::vector<Value>>> call_replicas(Operation operation);

  NodeContext context_;
  ShardServiceConstructor create_factory_;
  std::unique_ptr<TargetMember> member_;
  StoreOpener opener_;
  std::unique_ptr<Store> store_;
  std::optional<StoreWatcher> watcher_;
  std::optional<ShardConditions> shard_conditions_;
  FailBackGate fail_back_gate_;
  std::vector<std::unique_ptr<Replica>> replicas_;  // Each element belongs to its shard's loop.
  Callback<> on_stopped_;
  std::unique_ptr<Timer> stop_timer_;
  TaskScope tasks_;
};

}  // namespace fencevol
