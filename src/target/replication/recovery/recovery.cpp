#include "target/replication/recovery/recovery.h"

#include "base/counters.h"
#include "target/replication/log_history.h"
#include "target/replication/peer_channel.h"

namespace fencevol {

Recovery::Recovery(ReplicaCore& core, bool had_session)
    : core_(core),
      revision_(core.get_entry().revision),
      had_session_(had_session),
      unverified_lsn_(core.store.get_durable_lsn()) {
  for (const TargetId target : core_.get_entry().in_sync) {
    if (target != core_.get_self()) {
      peers_.push_back({.target = target});
    }
  }
  for (size_t index = 0; index < peers_.size(); ++index) {
    tasks_.spawn(probe_repeatedly(index));
  }
}

Task<> Recovery::probe_repeatedly(size_t peer_index) {
  PeerObservation& peer = peers_[peer_index];
  while (true) {
    Result<ReplicaStatus> status = co_await call_peer<ReplicaStatus>(
        core_.context.loop, get_peer_endpoint(*core_.view, core_.shard, peer.target),
        PeerProbe{core_.make_sender()}, core_.timeouts.get_peer_timeout());
    peer.is_refusing = !status && (status.error().code == ErrorCode::connection_refused ||
                                   status.error().code == ErrorCode::connection_closed);
    peer.status.reset();
    if (status && status->revision == revision_) {
      if (!first_restart_seen_ && status->incarnation != core_.get_entry().primary_incarnation) {
        first_restart_seen_ = core_.get_time();
      }
      peer.status = std::move(*status);
    }
    core_.schedule_update();
    co_await sleep_for(core_.context.loop, core_.timeouts.get_tick_interval());
  }
}

// I12: a record that an in-sync peer lacks is uncommitted, unless that peer's disk is an old copy.
// Returns false if the floor, its marker or the commit marks of this log show that it is one.
bool Recovery::has_tail_that_peer_lacks(const ReplicaStatus& peer) const {
  const ShardStore& store = core_.store;
  return (peer.disk == DiskState::proven || peer.disk == DiskState::unproven) &&
         core_.get_disk_state() != DiskState::stale && !core_.is_truncating &&
         peer.incarnation != core_.get_entry().primary_incarnation && peer.position.lsn != 0 &&
         peer.position >= core_.get_entry().committed_floor &&
         peer.position.lsn >= store.get_committed_state().position.lsn &&
         peer.position.lsn < store.get_appended_state().position.lsn &&
         contains_position(store.get_appended_state(), peer.position);
}

// Whether this log could win with an unverified record that the peer may lack.
bool Recovery::has_unverified_tail() const {
  if (peers_.size() != 1) {
    return false;
  }
  if (const std::optional<ReplicaStatus>& peer = peers_.front().status) {
    return has_tail_that_peer_lacks(*peer) && unverified_lsn_ > peer->position.lsn;
  }
  // After a session the tail has just been written, so a failover does not read it.
  return (!had_session_ || is_tail_damaged_) && core_.get_disk_state() == DiskState::proven &&
         unverified_lsn_ > std::max(core_.store.get_committed_state().position.lsn,
                                    core_.get_entry().committed_floor.lsn);
}

// The longer log wins, so its damaged block would replace the peer's saved version as lost. Only a
// proven peer shows that the record was never acknowledged. Otherwise it is read until it is
// intact.
Task<> Recovery::verify_tail() {
  while (has_unverified_tail()) {
    is_tail_damaged_ = co_await await_callback<bool>(
        [&](auto done) { core_.store.verify_tail_record(unverified_lsn_, std::move(done)); });
    const std::optional<ReplicaStatus>& peer = peers_.front().status;
    if (!is_tail_damaged_) {
      --unverified_lsn_;
    } else if (peer && peer->disk == DiskState::proven && has_unverified_tail()) {
      drop_damaged_tail(*peer);
    } else {
      co_await sleep_for(core_.context.loop, core_.timeouts.get_tick_interval());
    }
  }
  is_verifying_tail_ = false;
  core_.schedule_update();
}

void Recovery::drop_damaged_tail(const ReplicaStatus& peer) {
  ShardStore& store = core_.store;
  unverified_lsn_ = peer.position.lsn;
  is_tail_damaged_ = false;
  increment_counter<"replication.damaged_tail_dropped">();
  core_.record_event("truncation", core_.get_self(),
                     fmt::format("dropping damaged records after LSN {}, which the peer lacks",
                                 peer.position.lsn));
  core_.proof.mark_unproven();  // The marker may be beyond the new end.
  core_.is_truncating = true;
  store.commit(std::min(peer.durable_lsn, peer.position.lsn));  // A full store needs the space.
  store.truncate(peer.position.lsn, [&core = core_] {
    core.is_truncating = false;
    core.schedule_update();
  });
}

std::string Recovery::describe_tail_wait() const {
  if (!is_tail_damaged_) {
    return "verifying the records that its peer lacks";
  }
  const std::string& name = core_.get_target_name(peers_.front().target);
  if (!peers_.front().status) {
    return fmt::format("record {} is damaged or unreadable; waiting for {} to compare logs",
                       unverified_lsn_, name);
  }
  return fmt::format(
      "record {0}, which {1} lacks, is damaged or unreadable, and is read again. If the fault "
      "lasts, force {1} unless its disk is an old copy, and otherwise this target",
      unverified_lsn_, name);
}

void Recovery::decide_recovery_action(TimePoint last_contact, ShardReport& report) {
  if (has_unverified_tail() && !std::exchange(is_verifying_tail_, true)) {
    tasks_.spawn(verify_tail());
  }
  if (has_unverified_tail() || core_.is_truncating) {
    report.waiting_reason = describe_tail_wait();
    return;
  }
  const TimePoint wait_start = std::max(last_contact, first_restart_seen_.value_or(last_contact));
  RecoveryDecision decision =
      decide_recovery({.view = *core_.view,
                       .shard = core_.shard,
                       .self = core_.get_self(),
                       .disk = core_.get_disk_state(),
                       .position = core_.store.get_appended_state().position,
                       .peers = peers_,
                       .has_stale_shard = !core_.conditions.stale.is_empty(),
                       .had_session = had_session_,
                       .has_timed_out = core_.timeouts.is_peer_silent(wait_start)});
  if (decision.is_proven && core_.proof.get_state() != DiskState::proven) {
    increment_counter<"replication.proven_by_comparison">();
    core_.proof.mark_proven();
  }
  report.role = decision.is_promotable ? ReplicaRole::backup : ReplicaRole::waiting;
  report.change = decision.change;
  report.waiting_reason = std::move(decision.waiting_reason);
}

}  // namespace fencevol
