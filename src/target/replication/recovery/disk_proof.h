// Whether this target's copy of a shard is known to be current (I16).
#pragma once

#include "target/replication/messages.h"
#include "target/replication/recovery/position_marker.h"
#include "target/store/shard_store.h"

namespace fencevol {

// Only a proven process writes the marker, so restarting again never improves a disk's state.
class DiskProof {
 public:
  // Compares the recovered log with the marker.
  DiskProof(const ShardStore& store, PositionMarker marker);

  DiskState get_state() const { return state_; }

  // Gives up a proof from another generation of this target.
  void adopt_generation(uint64_t generation);
  // The durable log has been found to contain every committed record.
  void mark_proven();
  // The copy is about to be replaced by a resync.
  void mark_unproven();

  // Call before the records up to `lsn` are acknowledged or committed.
  void record_durable_lsn(Lsn lsn);

 private:
  void write_marker();

  const ShardStore& store_;
  PositionMarker marker_;
  DiskState state_ = DiskState::unproven;
  uint64_t generation_ = 0;
  Lsn recorded_lsn_ = 0;
};

}  // namespace fencevol
