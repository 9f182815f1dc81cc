#include "target/replication/recovery/recovery_decision.h"

#include <algorithm>

#include "target/replication/log_history.h"

namespace fencevol {
namespace {

constexpr std::string_view stale_disk_remedy =
    "waiting for the current disk, or for an operator to force a primary";

// A newly formatted store proves only another newly formatted one.
bool can_prove(const ReplicaStatus& peer, LogPosition position) {
  return peer.disk == DiskState::unproven && (peer.position.lsn != 0 || position.lsn == 0);
}

bool is_proven_by_peers(const RecoveryInput& input) {
  bool has_newest_log = true;
  bool has_proof = false;
  for (const PeerObservation& peer : input.peers) {
    const bool is_not_ahead = peer.status && peer.status->position <= input.position;
    if (is_not_ahead && peer.status->disk == DiskState::proven) {
      return true;
    }
    has_newest_log = has_newest_log && is_not_ahead;
    has_proof = has_proof || (is_not_ahead && can_prove(*peer.status, input.position));
  }
  // After a power cut the newest log is current once every in-sync target has reported.
  return input.disk == DiskState::unproven && has_newest_log && has_proof;
}

RecoveryDecision decide_without_proof(const RecoveryInput& input, const ShardEntry& entry) {
  const std::string position = format_position(input.position);
  const std::string state =
      input.disk == DiskState::stale
          ? fmt::format("the disk is an old copy that ends at {}", position)
          : fmt::format("the disk ends at {} and has no proof that it is current", position);
  for (const PeerObservation& peer : input.peers) {
    const std::string& name = input.view.get_target(peer.target).name;
    if (!peer.status) {
      return {.waiting_reason = fmt::format("{}; waiting for {} to compare logs", state, name)};
    }
    // I16: `format` cannot tell a new cluster from one that is switched off, and a peer without a
    // store may have the only copy on a disk that is not mounted.
    if (peer.status->disk == DiskState::absent && !input.view.has_served()) {
      return {.waiting_reason = fmt::format(
                  "a new cluster needs the store of {0}; restore it, or format {0}", name)};
    }
    // An old copy can be ahead by uncommitted records, and would never become the primary.
    if (peer.status->position > input.position && peer.status->disk != DiskState::stale) {
      return {.waiting_reason = fmt::format("{}; waiting to catch up from {}, which is at {}",
                                            state, name, format_position(peer.status->position))};
    }
  }
  if (input.disk == DiskState::stale) {
    return {.waiting_reason = fmt::format("{}; {}", state, stale_disk_remedy)};
  }
  return {.change = ShardChange{.kind = ShardChangeKind::restart_unproven_primary,
                                .revision = entry.revision},
          .waiting_reason = state + "; waiting for the monitors to compare it with the floor"};
}

std::optional<ExclusionReason> find_exclusion_reason(const RecoveryInput& input,
                                                     const ShardEntry& entry,
                                                     const PeerObservation& peer) {
  const bool is_self_primary = entry.primary == input.self;
  if (peer.status) {
    const bool is_serving =
        !is_self_primary && peer.status->incarnation == entry.primary_incarnation;
    if (!is_serving &&
        (peer.status->disk == DiskState::absent || peer.status->position < input.position)) {
      return ExclusionReason::peer_behind;
    }
    if (is_self_primary && peer.status->position == input.position) {
      return std::nullopt;
    }
  }
  if (peer.is_refusing && (input.had_session || input.has_timed_out)) {
    return ExclusionReason::peer_unreachable;
  }
  return input.has_timed_out ? std::optional(ExclusionReason::peer_silent) : std::nullopt;
}

RecoveryDecision decide_with_proof(const RecoveryInput& input, const ShardEntry& entry) {
  RecoveryDecision decision{.is_proven = true,
                            .is_promotable = entry.primary != input.self && !input.has_stale_shard};
  for (const PeerObservation& peer : input.peers) {
    // A backup leaves the other backups to the primary.
    if (entry.primary != input.self && entry.primary != peer.target) {
      continue;
    }
    const std::string& name = input.view.get_target(peer.target).name;
    if (const auto reason = find_exclusion_reason(input, entry, peer)) {
      decision.change = {.kind = ShardChangeKind::exclude_peer,
                         .revision = entry.revision,
                         .peer = peer.target,
                         .reason = *reason};
      decision.waiting_reason = fmt::format("waiting for the monitors to exclude {}", name);
      return decision;
    }
    if (entry.primary == peer.target) {
      decision.waiting_reason = fmt::format("waiting for the primary, {}, to connect", name);
    } else if (!peer.status || peer.status->position != input.position) {
      decision.waiting_reason = fmt::format("comparing logs with {}", name);
    }
  }
  if (decision.waiting_reason.empty()) {
    decision.change = {.kind = ShardChangeKind::restart_primary, .revision = entry.revision};
    decision.waiting_reason = "waiting for the monitors to start a new shard epoch";
  }
  return decision;
}

// The change follows from a comparison with a peer, not from its absence.
bool is_backed_by_peer(const ShardChange& change, const RecoveryInput& input) {
  return change.kind == ShardChangeKind::exclude_peer
             ? change.reason == ExclusionReason::peer_behind
             : change.kind == ShardChangeKind::restart_primary && !input.peers.empty();
}

}  // namespace

// I16: a target's own disk is no proof that it is current.
RecoveryDecision decide_recovery(const RecoveryInput& input) {
  const ShardEntry& entry = input.view.get_shard(input.shard);
  const bool is_proven = input.position >= entry.committed_floor &&
                         (input.disk == DiskState::proven || is_proven_by_peers(input));
  RecoveryDecision decision =
      is_proven ? decide_with_proof(input, entry) : decide_without_proof(input, entry);
  if (input.has_stale_shard && decision.change && !is_backed_by_peer(*decision.change, input)) {
    decision.change.reset();
    decision.waiting_reason =
        fmt::format("the disk holds an old copy of another shard; {}", stale_disk_remedy);
  }
  return decision;
}

}  // namespace fencevol
