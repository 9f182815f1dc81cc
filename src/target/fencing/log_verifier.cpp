#include "target/fencing/log_verifier.h"

#include "base/counters.h"
#include "target/replication/log_history.h"

namespace fencevol {
namespace {

Lsn find_last_lsn_before(const ShardState& state, ShardEpoch epoch) {
  const auto start = std::ranges::lower_bound(state.epoch_starts, epoch, {}, &LogPosition::epoch);
  return start == state.epoch_starts.end() ? state.position.lsn : start->lsn - 1;
}

}  // namespace

LogVerifier::LogVerifier(ShardId shard, const PrimaryLog& log, const View& view)
    : shard_(shard),
      log_(log),
      has_partial_copy_(view.is_unverified(shard) &&
                        log.has_changes_after(find_last_lsn_before(
                            log.get_state(), view.get_shard(shard).override_epoch))) {}

Status LogVerifier::check_position(const View& view, HostIdentity host, LogPosition position) {
  const bool is_unverified = view.is_unverified(shard_);
  const bool is_contained = contains_position(log_.get_state(), position) &&
                            (!is_unverified || (position.lsn != 0 && !has_partial_copy_));
  comparisons_[host.host] = {host.epoch, is_contained};
  if (!is_contained) {
    increment_counter<"shard.reject_lost_position">();
    return make_error(ErrorCode::corruption,
                      "shard {} does not match position {}/{}, which host {} has seen", shard_,
                      position.epoch, position.lsn, host.host);
  }
  if (is_unverified) {
    return make_error(ErrorCode::stale, "the override of shard {} is not verified yet", shard_);
  }
  return {};
}

void LogVerifier::fill_report(const View& view, FencingReport& report) const {
  const ShardState& state = log_.get_state();
  report.is_log_verified = view.is_unverified(shard_) && !has_partial_copy_;
  for (uint32_t index = 0; index < view.hosts.size(); ++index) {
    const HostEntry& entry = view.hosts[index];
    const HostId host{index};
    if (entry.state != HostState::active) {
      const HostEpoch last_epoch = entry.get_last_started_epoch();
      const bool has_all_writes =
          last_epoch == HostEpoch{} ||
          (state.is_fenced(host, last_epoch) &&
           (shard_ != metadata_shard || state.is_replayed(host, last_epoch)));
      report.is_log_verified &= !entry.has_epoch() && has_all_writes;
      continue;
    }
    const auto found = comparisons_.find(host);
    const bool is_compared = found != comparisons_.end() && found->second.epoch == entry.epoch;
    // The view of a forced monitor can list an epoch as active that has ended since.
    const bool is_diverged =
        (is_compared && !found->second.is_contained) || state.is_fenced(host, entry.epoch);
    if (is_diverged) {
      report.diverged_hosts.push_back({host, entry.epoch});
    }
    report.is_log_verified &= is_compared && !is_diverged;
  }
}

}  // namespace fencevol
