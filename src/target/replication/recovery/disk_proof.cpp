#include "target/replication/recovery/disk_proof.h"

#include "base/check.h"
#include "base/counters.h"
#include "target/replication/log_history.h"

namespace fencevol {

DiskProof::DiskProof(const ShardStore& store, PositionMarker marker)
    : store_(store), marker_(std::move(marker)) {
  const std::optional<MarkedPosition> marked = marker_.read_position();
  if (store_.get_log_end() == LogEnd::salvaged) {
    increment_counter<"replication.stale_by_salvage">();
    state_ = DiskState::stale;
    return;
  }
  if (!marked) {
    return;
  }
  generation_ = marked->generation;
  if (contains_position(store_.get_appended_state(), marked->position)) {
    increment_counter<"replication.proven_by_marker">();
    mark_proven();
  } else {
    increment_counter<"replication.stale_by_marker">();
    state_ = DiskState::stale;
  }
}

// I16: another machine may have acknowledged records since the proof.
void DiskProof::adopt_generation(uint64_t generation) {
  if (std::exchange(generation_, generation) != generation && state_ == DiskState::proven) {
    increment_counter<"replication.proof_superseded">();
    mark_unproven();
  }
}

void DiskProof::write_marker() {
  marker_.write_position(
      {get_position_at(store_.get_appended_state(), recorded_lsn_), generation_});
}

void DiskProof::mark_proven() {
  if (state_ == DiskState::proven) {
    return;
  }
  state_ = DiskState::proven;
  const ShardState& state = store_.get_appended_state();
  recorded_lsn_ = std::min(store_.get_durable_lsn(), state.position.lsn);
  write_marker();
}

void DiskProof::mark_unproven() {
  marker_.erase_position();
  state_ = DiskState::unproven;
}

void DiskProof::record_durable_lsn(Lsn lsn) {
  FENCEVOL_CHECK(state_ == DiskState::proven, "state={}", state_);
  if (lsn > recorded_lsn_) {
    recorded_lsn_ = lsn;
    write_marker();
  }
}

}  // namespace fencevol
