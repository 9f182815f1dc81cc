#include "target/replication/backup_health.h"

#include "base/counters.h"

namespace fencevol {
namespace {

// A peer whose disk works may delay commits for this many timeouts, while it compacts for example.
constexpr int busy_timeout_count = 10;

}  // namespace

// The peer's disk has completed no write for the timeout, or commits wait for the peer and for
// busy_timeout_count timeouts it has received no record or its log has completed no write.
bool BackupHealth::is_stalled() const {
  const PeerTimeouts& timeouts = core_.timeouts;
  return (disk_stall_ >= timeouts.get_timeout() &&
          timeouts.is_peer_stalled(last_contact_ - disk_stall_)) ||
         timeouts.is_peer_stalled(last_progress_ +
                                  (busy_timeout_count - 1) * timeouts.get_timeout());
}

// I18: each store is filled by records that the other has no room for. Only an exclusion lets them
// be committed or truncated.
bool BackupHealth::are_both_stores_blocked(std::optional<Duration> peer_stall) const {
  if (!peer_stall) {
    return false;
  }
  const std::optional<Duration> own_stall = core_.store.get_space_stall();
  return own_stall && std::max(*own_stall, *peer_stall) >= core_.timeouts.get_timeout();
}

std::optional<ExclusionReason> BackupHealth::get_failure() const {
  if (is_full_) {
    return ExclusionReason::peer_full;
  }
  if (is_log_incompatible_) {
    return ExclusionReason::peer_behind;
  }
  if (is_unreachable()) {
    return ExclusionReason::peer_unreachable;
  }
  if (core_.timeouts.is_peer_silent(last_contact_)) {
    return ExclusionReason::peer_silent;
  }
  if (is_stalled()) {
    return ExclusionReason::peer_stalled;
  }
  return std::nullopt;
}

void BackupHealth::record_acknowledgement(const Acknowledgement& acknowledgement, bool is_required,
                                          bool has_uncommitted_records) {
  if (failure_count_ != 0 || acknowledgement.disk_stall >= core_.timeouts.get_timeout()) {
    core_.schedule_update();
  }
  failure_count_ = 0;
  disk_stall_ = acknowledgement.disk_stall;
  if (!is_required) {
    return;
  }
  if (has_uncommitted_records && are_both_stores_blocked(acknowledgement.space_stall)) {
    increment_counter<"replication.logs_blocked_by_tails">();
    is_full_ = true;
    core_.schedule_update();
  }
  // This shard's records may be behind another shard's backlog in the peer's log.
  if (acknowledgement.log_sequence && acknowledgement.log_sequence != log_sequence_) {
    log_sequence_ = *acknowledgement.log_sequence;
    record_progress();
  }
}

void BackupHealth::record_connection_failure() {
  failure_count_ = std::min(failure_count_ + 1, unreachable_failure_count);
}

void BackupHealth::record_disconnect() {
  disk_stall_ = {};
}

}  // namespace fencevol
