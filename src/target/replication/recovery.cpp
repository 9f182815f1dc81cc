#include "target/replication/recovery.h"

#include "base/counters.h"
#include "target/replication/peer_channel.h"

namespace fencevol {

Recovery::Recovery(ReplicaCore& core, bool had_session)
    : core_(core), revision_(core.get_entry().revision), had_session_(had_session) {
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
        PeerProbe{core_.make_sender()}, core_.timeouts.get_timeout());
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

void Recovery::decide_recovery_action(TimePoint last_contact, ShardReport& report) {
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
