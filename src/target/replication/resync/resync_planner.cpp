#include "target/replication/resync/resync_planner.h"

#include "base/backoff.h"
#include "base/counters.h"
#include "target/replication/log_history.h"

namespace fencevol {
namespace {

constexpr Backoff resync_backoff{250ms, 8s};

}  // namespace

// An override may have discarded records whose blocks an earlier resync copied to the peer.
bool ResyncPlanner::can_continue(const ResyncCursor& cursor) const {
  return contains_position(core_.store.get_committed_state(), cursor.position) &&
         cursor.position.epoch >= core_.get_entry().override_epoch;
}

std::optional<ResyncPlan> ResyncPlanner::plan_resync(const ReplicaStatus& status) {
  const ShardState& committed = core_.store.get_committed_state();
  const Lsn committed_lsn = committed.position.lsn;
  if (const auto& cursor = status.resync_cursor; cursor && can_continue(*cursor)) {
    core_.record_event(
        "resync", peer_,
        fmt::format("from LSN {} to {}; it continues the copy of {}", cursor->base_lsn,
                    committed_lsn, format_position(cursor->position)));
    return ResyncPlan{ContinueResync{}, *cursor};
  }
  const Lsn common_lsn = find_common_lsn(committed, status.epoch_starts, status.position);
  const Lsn kept_lsn = std::min(common_lsn, std::max(status.durable_lsn, status.committed_lsn));
  Lsn base_lsn = kept_lsn;
  if (base_lsn < status.committed_lsn || status.resync_cursor || status.needs_full_copy ||
      get_position_at(committed, common_lsn).epoch < core_.get_entry().override_epoch) {
    // The metadata shard keeps its old blocks during the copy.
    if (common_lsn != 0 && core_.shard != metadata_shard && !guard_.may_copy_in_full()) {
      guard_.start_full_copy_verification(common_lsn);
      return std::nullopt;
    }
    increment_counter<"replication.resync_base_unusable">();
    base_lsn = 0;
  }
  core_.record_event("resync", peer_,
                     fmt::format("from LSN {} to {}; its log ends at {}", base_lsn, committed_lsn,
                                 format_position(status.position)));
  // I15: a full copy of the metadata is staged from empty, so it lacks no discard.
  const bool begins_empty = base_lsn == 0 && core_.shard == metadata_shard;
  return ResyncPlan{BeginResync{base_lsn, kept_lsn},
                    {.base_lsn = base_lsn,
                     .discard_lsn = begins_empty ? committed_lsn : base_lsn,
                     .stamp_lsn = base_lsn}};
}

bool ResyncPlanner::is_attempt_due(TimePoint now) const {
  return now >= next_attempt_time_ && !guard_.is_verifying_for_full_copy();
}

void ResyncPlanner::record_interruption(bool has_progressed) {
  increment_counter<"replication.resync_interrupted">();
  if (has_progressed) {
    retry_count_ = 0;
  }
  next_attempt_time_ = core_.get_time() + resync_backoff.get_limit(retry_count_++);
}

void ResyncPlanner::postpone_attempt() {
  next_attempt_time_ = core_.get_time() + resync_backoff.max_limit;
}

void ResyncPlanner::end_backoff() {
  retry_count_ = 0;
  next_attempt_time_ = {};
}

// A resync that did not fit beside another shard's only copy may fit once that shard is in sync.
void ResyncPlanner::end_backoff_if_a_replica_joined() {
  size_t in_sync_count = 0;
  for (const ShardEntry& entry : core_.view->shards) {
    in_sync_count += entry.in_sync.size();
  }
  if (in_sync_count > std::exchange(in_sync_count_, in_sync_count)) {
    end_backoff();
  }
}

// I18: an in-sync peer would have stored these blocks too, so they must not keep a joiner out.
uint64_t ResyncPlanner::get_metadata_overflow(uint64_t peer_capacity) const {
  if (peer_capacity < core_.store.get_data_capacity()) {
    return 0;
  }
  return core_.store.get_metadata_overflow(core_.conditions.count_granted_data_blocks());
}

// I18: the joiner will need what this store has reserved for all shards.
bool ResyncPlanner::does_copy_fit(uint64_t peer_capacity) const {
  const ShardStore& store = core_.store;
  if (!core_.view->is_fully_in_sync(core_.get_self())) {
    return false;
  }
  const uint64_t deficit = subtract_saturating(store.get_data_capacity(), peer_capacity);
  if (deficit == 0) {
    return store.get_live_block_count() <=
           store.get_joiner_quota_limit() + get_metadata_overflow(peer_capacity);
  }
  // A smaller store has a smaller reserve for the metadata, which therefore counts as data.
  const uint64_t needed_count =
      std::max(store.get_live_block_count(), store.get_committed_state().quota.granted_count) +
      core_.conditions.live_block_counts[to_integer(metadata_shard)];
  return core_.shard != metadata_shard && needed_count + deficit <= store.get_quota_limit();
}

}  // namespace fencevol
