// Whether this target's copy of a shard is known to be current (I16).
#pragma once

#include "replication/messages.h"
#include "replication/position_marker.h"
#include "store/shard_store.h"

namespace fencevol {

// Only a proven process writes the marker, so restarting again never improves a disk's state.
class DiskProof {
 public:
  // Compares the recovered log with the marker.
  DiskProof(const ShardStore& store, PositionMarker marker);

  DiskState get_state() const { return state_; }
  // The position in the marker that made the disk `stale`; zero if it did not.
  LogPosition get_lost_position() const { return lost_position_.value_or(LogPosition{}); }

  // The monitors have named this process as primary, or a resync has completed.
  void mark_proven();
  // A comparison with a peer at `revision` shows that the log has every committed record.
  void mark_vouched(uint64_t revision);
  // The copy is about to be replaced by a resync.
  void mark_unproven();
  // A view at `revision` shows an earlier process of this target as the primary. It may have
  // committed alone, so the word of a peer that knew only an earlier revision is void.
  void revoke_vouching_before(uint64_t revision);

  // Call before the records up to `lsn` are acknowledged or committed.
  void record_durable_lsn(Lsn lsn);

 private:
  void write_proof(std::optional<uint64_t> vouched_revision);

  const ShardStore& store_;
  PositionMarker marker_;
  DiskState state_ = DiskState::unproven;
  MarkerContents contents_;  // While proven.
  std::optional<LogPosition> lost_position_;
};

}  // namespace fencevol
