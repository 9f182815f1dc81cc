#include "target/replication/replica_core.h"

#include "base/checksum.h"

namespace fencevol {

void ReplicaCore::record_event(std::string kind, TargetId subject,
                               const std::string& detail) const {
  context.events.record_event(std::move(kind), get_target_name(subject),
                              fmt::format("shard {}: {}", shard, detail));
}

ReplicaDigest ReplicaCore::compute_digest() const {
  store.retry_conversion();  // `check` repeats a comparison that needs it.
  const ShardState& state = store.get_committed_state();
  return {.position = state.position,
          .block_digest = store.get_digest(),
          .state_checksum =
              compute_keyed_checksum(encode(state), to_integer(context.cluster.cluster_id)),
          .is_converted = store.is_converted(),
          .checksum_key = store.get_checksum_key()};
}

void ReplicaCore::append_record(const RecordHeader& header, ByteView data) {
  staged_copy.reset();  // The first record of a forced primary drops the staged blocks.
  store.append(header, data);
  change_watcher.on_record_appended(header);
  ++statistics.appended_record_count;
  statistics.appended_bytes += data.size();
}

// The change floor follows every commit, so the changes after an exclusion are tracked exactly.
void ReplicaCore::raise_change_floor() const {
  if (get_entry().in_sync.size() == get_entry().replicas.size()) {
    store.set_change_floor(store.get_committed_state().position.lsn);
  }
}

void ReplicaCore::commit_records(Lsn lsn) const {
  raise_change_floor();
  store.commit(lsn);
  raise_change_floor();
}

ShardChange ReplicaCore::make_exclusion(TargetId peer, ExclusionReason reason) const {
  return {.kind = ShardChangeKind::exclude_peer,
          .revision = get_entry().revision,
          .peer = peer,
          .reason = reason};
}

bool ReplicaCore::should_exclude_slow_peer(TargetId peer) const {
  return view->get_target(peer).slow_part != SlowPart::none && view->min_copies == 1 &&
         view->is_fully_in_sync(get_self()) && !view->get_target(get_self()).is_drained &&
         !view->get_target(get_self()).is_store_lost();
}

bool ReplicaCore::should_decline_hand_over() const {
  const TargetId primary = get_entry().primary;
  return read_speed.get_speed().was_slow && !view->is_leaving(primary) &&
         view->is_fully_in_sync(primary);
}

DiskState ReplicaCore::get_disk_state() const {
  const ShardState& state = store.get_appended_state();
  // I15: only an override or an old view makes an unfinished copy in sync.
  if (is_self_in_sync() && (!state.position.reaches(get_entry().committed_floor) ||
                            (state.resync_cursor &&
                             state.resync_cursor->position.epoch >= get_entry().override_epoch))) {
    return DiskState::stale;
  }
  return proof.get_state();
}

ReplicaStatus ReplicaCore::make_status() const {
  const ShardState& state = store.get_appended_state();
  return {.incarnation = member.get_incarnation(),
          .revision = view ? get_entry().revision : 0,
          .disk = get_disk_state(),
          .position = state.position,
          .epoch_starts = state.epoch_starts,
          .durable_lsn = std::min(store.get_durable_lsn(), state.position.lsn),
          .committed_lsn = store.get_committed_state().position.lsn,
          .resync_cursor = get_resync_cursor(),
          .needs_full_copy = must_stage_in_memory,
          // The release that added the stamps also added the record of the quota.
          .may_lack_stamps = state.position.lsn != 0 && state.quota.reserved_count == 0,
          .data_capacity = store.get_data_capacity()};
}

}  // namespace fencevol
