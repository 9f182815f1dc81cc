// The state of a replica that outlives its roles.
#pragma once

#include "target/replication/disk_speed.h"
#include "target/replication/peer_timeouts.h"
#include "target/replication/recovery/disk_proof.h"
#include "target/replication/repair/block_versions.h"
#include "target/replication/replica_reports.h"
#include "target/replication/resync/staged_copy.h"
#include "target/replication/shard_set.h"

namespace fencevol {

// Guards callbacks that cannot be cancelled: they capture get_observer() and test expired().
class LifetimeToken {
 public:
  std::weak_ptr<void> get_observer() const { return token_; }

 private:
  std::shared_ptr<void> token_ = std::make_shared<char>();
};

struct ReplicaCore {
  TimePoint get_time() const { return context.loop.get_time(); }
  TargetId get_self() const { return member.get_target_id(); }
  // Makes the replica reconsider its role and publish its report, after the current call stack.
  void schedule_update() const { update_timer->start_unless_pending({}); }
  // Records an event about `subject`; the detail is prefixed with the shard.
  void record_event(std::string kind, TargetId subject, const std::string& detail) const;
  ReplicaDigest compute_digest() const;
  // Appends a record to the store.
  void append_record(const RecordHeader& header, ByteView data);
  // Requires that every in-sync target has the committed records.
  void raise_change_floor() const;
  // Commits the records up to `lsn`, which are durable on every in-sync target.
  void commit_records(Lsn lsn) const;

  // The following functions require `view`.
  const ShardEntry& get_entry() const { return view->get_shard(shard); }
  const std::string& get_target_name(TargetId target) const {
    return view->get_target(target).name;
  }
  bool is_self_in_sync() const { return view && get_entry().is_in_sync(get_self()); }
  Sender make_sender() const { return {get_self(), member.get_incarnation(), *view}; }
  ShardChange make_exclusion(TargetId peer, ExclusionReason reason) const;
  // The view marks `peer` as slow, and the volume can continue without it.
  bool should_exclude_slow_peer(TargetId peer) const;
  // This backup's reads are slow, and the primary can keep the shard.
  bool should_decline_hand_over() const;

  // The state of the proof, or `stale` if an in-sync log ends before the committed floor or in an
  // unfinished resync.
  DiskState get_disk_state() const;
  ReplicaStatus make_status() const;
  const std::optional<ResyncCursor>& get_resync_cursor() const {
    return staged_copy ? staged_copy->cursor : store.get_appended_state().resync_cursor;
  }

  NodeContext context;
  ShardId shard;
  ShardStore& store;
  TargetMember& member;
  ShardConditions& conditions;
  DiskProof proof;
  PeerTimeouts timeouts;
  DiskSpeedTracker disk_speed{timeouts.get_timeout()};  // Of the log's writes.
  DiskSpeedTracker read_speed{timeouts.get_timeout()};
  LatencyHistory write_latencies;  // One sample for each tick with a write of the log.
  std::unique_ptr<Timer> update_timer;
  ViewPointer view;  // Null until the first one is adopted.
  ReplicaStatistics statistics;
  ChangeWatcher change_watcher;
  std::optional<StagedCopy> staged_copy;  // Of the metadata shard. It outlives a session.
  bool must_stage_in_memory = false;      // The store had no room for the last one.
  uint64_t resync_copied_bytes = 0;       // By this target as a joiner.
  TimePoint resync_start_time;
  bool is_truncating = false;  // No role may start until a truncation or a clear completes.
  bool is_stopping = false;
  TaskScope tasks;  // Those that outlive a session.
};

}  // namespace fencevol
