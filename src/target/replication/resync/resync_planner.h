// Decides when the resync of one peer starts, from which position, and whether it fits.
#pragma once

#include "target/replication/resync/erase_guard.h"

namespace fencevol {

struct ResyncPlan {
  PeerRequest order;  // BeginResync or ContinueResync.
  ResyncCursor cursor;
};

class ResyncPlanner {
 public:
  ResyncPlanner(ReplicaCore& core, EraseGuard& guard, TargetId peer)
      : core_(core), guard_(guard), peer_(peer) {}

  // Returns nothing if this target must verify its own copy first, which it then starts.
  std::optional<ResyncPlan> plan_resync(const ReplicaStatus& status);

  bool is_attempt_due(TimePoint now) const;
  void record_interruption(bool has_progressed);
  void record_completion() { retry_count_ = 0; }
  // Delays the next attempt by the longest backoff.
  void postpone_attempt();
  void end_backoff();
  // Called at each tick.
  void end_backoff_if_a_replica_joined();

  // The fields of Keepalive. `peer_capacity` is ShardStore::get_data_capacity() of the peer.
  bool does_copy_fit(uint64_t peer_capacity) const;
  uint64_t get_metadata_overflow(uint64_t peer_capacity) const;

 private:
  bool can_continue(const ResyncCursor& cursor) const;

  ReplicaCore& core_;
  EraseGuard& guard_;
  const TargetId peer_;
  size_t in_sync_count_ = 0;  // Of all shards, at the last tick.
  TimePoint next_attempt_time_;
  uint64_t retry_count_ = 0;  // Since the last resync with progress.
};

}  // namespace fencevol
