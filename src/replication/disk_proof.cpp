#include "replication/disk_proof.h"

#include "base/check.h"
#include "base/counters.h"
#include "replication/log_history.h"

namespace fencevol {

DiskProof::DiskProof(const ShardStore& store, PositionMarker marker)
    : store_(store), marker_(std::move(marker)) {
  const std::optional<MarkerContents> contents = marker_.read_contents();
  if (!contents) {
    return;
  }
  if (contains_position(store_.get_appended_state(), contents->position)) {
    increment_counter<"replication.proven_by_marker">();
    write_proof(contents->vouched_revision);
  } else {
    increment_counter<"replication.stale_by_marker">();
    state_ = DiskState::stale;
    lost_position_ = contents->position;
  }
}

void DiskProof::write_proof(std::optional<uint64_t> vouched_revision) {
  state_ = DiskState::proven;
  contents_ = {get_position_at(store_.get_appended_state(), store_.get_durable_lsn()),
               vouched_revision};
  marker_.write_contents(contents_);
}

void DiskProof::mark_proven() {
  lost_position_.reset();
  write_proof(std::nullopt);
}

void DiskProof::mark_vouched(uint64_t revision) {
  if (state_ != DiskState::proven) {
    write_proof(revision);
  }
}

void DiskProof::mark_unproven() {
  marker_.erase_contents();
  state_ = DiskState::unproven;
  lost_position_.reset();
}

void DiskProof::revoke_vouching_before(uint64_t revision) {
  if (state_ != DiskState::proven || contents_.vouched_revision.value_or(revision) >= revision) {
    return;
  }
  increment_counter<"replication.vouching_revoked">();
  if (lost_position_) {
    marker_.write_contents({*lost_position_});
    state_ = DiskState::stale;
  } else {
    mark_unproven();
  }
}

void DiskProof::record_durable_lsn(Lsn lsn) {
  FENCEVOL_CHECK(state_ == DiskState::proven, "state={}", state_);
  if (lsn > contents_.position.lsn) {
    contents_.position = get_position_at(store_.get_appended_state(), lsn);
    marker_.write_contents(contents_);
  }
}

}  // namespace fencevol
