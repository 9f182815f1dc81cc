// What an in-sync target that has no session with a primary asks of the monitors (I12, I16).
//
// Every committed record is on each in-sync target, unless that target's disk is an old copy. A log
// that ends at or after a current log is therefore current too.
#pragma once

#include <optional>
#include <string>

#include "cluster/reports.h"
#include "target/replication/messages.h"

namespace fencevol {

// What the last probe of another in-sync target showed, at this target's revision.
struct PeerObservation {
  TargetId target{};
  std::optional<ReplicaStatus> status;
  bool is_refusing = false;
};

struct RecoveryInput {
  const View& view;
  ShardId shard{};
  TargetId self{};
  DiskState disk{};
  LogPosition position;
  std::vector<PeerObservation> peers;
  bool has_stale_shard = false;  // See ShardConditions::stale.
  bool had_session = false;      // A refusal means that the primary died, not that it is starting.
  bool has_timed_out = false;    // The peers have had target_timeout to act.
};

struct RecoveryDecision {
  bool is_proven = false;
  bool is_promotable = false;
  std::optional<ShardChange> change;
  std::string waiting_reason;
};

RecoveryDecision decide_recovery(const RecoveryInput& input);

}  // namespace fencevol
