// Probes the other in-sync targets while this one is in sync and has no session with a primary.
#pragma once

#include "runtime/loop/task.h"
#include "target/replication/recovery/recovery_decision.h"
#include "target/replication/replica_core.h"

namespace fencevol {

// Valid for one revision of the shard.
class Recovery {
 public:
  Recovery(ReplicaCore& core, bool had_session);

  uint64_t get_revision() const { return revision_; }
  // Marks the disk as proven if the probes show that, and sets the role, change and waiting reason.
  // `last_contact` is the time of the last message from the primary, or of the epoch's adoption.
  void decide_recovery_action(TimePoint last_contact, ShardReport& report);

 private:
  Task<> probe_repeatedly(size_t peer_index);
  bool has_tail_that_peer_lacks(const ReplicaStatus& peer) const;
  bool has_unverified_tail() const;
  Task<> verify_tail();
  void drop_damaged_tail(const ReplicaStatus& peer);
  std::string describe_tail_wait() const;

  ReplicaCore& core_;
  const uint64_t revision_;
  const bool had_session_;
  std::vector<PeerObservation> peers_;
  // A peer that has just restarted gets a full timeout to take its own step.
  std::optional<TimePoint> first_restart_seen_;
  Lsn unverified_lsn_;            // The records after it are intact.
  bool is_tail_damaged_ = false;  // The last read of record `unverified_lsn_` failed.
  bool is_verifying_tail_ = false;
  TaskScope tasks_;
};

}  // namespace fencevol
