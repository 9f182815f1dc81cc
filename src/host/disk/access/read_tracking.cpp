// The part of WriterPermit that fills the client's ReadSet and validates it at the takeover.
#include "base/counters.h"
#include "host/disk/access/writer_gate.h"

namespace fencevol {

bool WriterPermit::is_tracking_reads() const {
  return state_->has_written == 0 && !attachment_ &&
         gate_->record_.policy == DiskPolicy::single_writer;
}

// The known tools have rules of their own, and so has `disk export`, which is no NBD client.
bool WriterPermit::is_reading_attached_disk() const {
  return gate_->attachments_.is_attached && state_ != &own_state_ &&
         (traits_.may_be_migration || traits_.is_intermediary);
}

// The read is repeated if a takeover or a barrier that does not cover it came in between.
Task<Status> WriterPermit::read_tracked(uint64_t offset, MutableByteView output) {
  if (traits_.is_copy || (!attachment_ && is_reading_attached_disk())) {
    if (Status status = co_await ensure_read_barrier(); !status) {
      co_return status;
    }
  }
  if (attachment_ || is_disk_shared()) {
    if (Status status = co_await reference_.get_chain().read(offset, output); !status) {
      co_return status;
    }
    co_return co_await confirm_read();
  }
  while (true) {
    const bool is_tracked = is_read_tracked();
    Status status = co_await reference_.get_chain().read(offset, output);
    if (!status || !is_tracked ||
        (state_->has_written == 0 &&
         state_->reads.try_add_read(offset, output, gate_->table_.checksum_key_))) {
      co_return status;
    }
    if (status = co_await ensure_read_barrier(); !status) {
      co_return status;
    }
  }
}

// P7: a successor's guest may rely on a write that its predecessor has lost. The first write to a
// shared disk after a barrier changes the header beforehand, but announces that to nobody.
Task<Status> WriterPermit::confirm_read() {
  if (attachment_) {
    if (Status status = co_await commit_predecessor_writes(); !status) {
      co_return status;
    }
  }
  if (!is_copying_shared_disk()) {
    co_return {};
  }
  const Result<DiskHeader> header = co_await gate_->table_.catalog_.read_header(gate_->disk_id_);
  if (header && is_copying_shared_disk() &&
      header->writer.grant_revision > state_->reads.barrier_revision) {
    co_return make_error(ErrorCode::stale,
                         "another client has written the shared disk during its copy. Copy a "
                         "snapshot, or accept an inconsistent copy with `qemu-img -U`");
  }
  co_return header.map([](const DiskHeader&) {});
}

// As in acquire(), the wait does not count as an operation.
Task<Status> WriterPermit::ensure_read_barrier() {
  Status status;
  while (status && (is_tracking_reads() || is_copying_shared_disk()) &&
         state_->reads.barrier_revision == 0) {
    finish_operation();
    status = co_await run_header_update(commit_read_barrier());
    start_operation();
  }
  co_return status;
}

Task<Status> WriterPermit::commit_read_barrier() {
  const Result<WriterRecord> record = co_await gate_->table_.commit_read_barrier(gate_->disk_id_);
  if (!record) {
    co_return forward_error(record);
  }
  // A barrier of the client's other connection may already cover reads.
  if (state_->reads.barrier_revision == 0) {
    state_->reads.barrier_revision = record->revision;
  }
  // The barrier is the instant of the snapshot, so the earlier reads must still be current.
  if (traits_.needs_snapshot || is_reading_attached_disk()) {
    co_return co_await validate_reads();
  }
  co_return {};
}

// The set can change during the comparison, and another connection of the client can start to
// write.
Task<Status> WriterPermit::validate_reads() {
  while (is_tracking_reads()) {
    const ReadSet reads = state_->reads;
    const Result<bool> is_current = co_await are_reads_current(reads);
    if (!is_current || (*is_current && reads == state_->reads)) {
      co_return is_current.map([](bool) {});
    }
    if (!*is_current && is_tracking_reads()) {
      increment_counter<"disk.takeover_refused">();
      state_->reads.is_outdated = 1;
      state_->is_superseded = 1;
      co_return make_superseded_error();
    }
  }
  co_return {};
}

Task<Result<bool>> WriterPermit::are_reads_current(const ReadSet& reads) {
  if (gate_->record_.get_foreign_revision(state_->open_number) == 0) {
    co_return true;
  }
  const Result<bool> is_current = co_await are_entries_current(reads);
  if (!is_current || !*is_current) {
    co_return is_current;
  }
  co_return !gate_->record_.has_passed_barrier(state_->open_number, reads.barrier_revision);
}

Task<Result<bool>> WriterPermit::are_entries_current(const ReadSet& reads) {
  for (const ReadSet::Entry& entry : reads.get_entries()) {
    Bytes content(entry.length);
    const Status status = co_await reference_.get_chain().read(entry.offset, content);
    if (!status) {
      co_return forward_error(status);
    }
    if (reads.compute_checksum(content) != entry.checksum) {
      co_return false;
    }
  }
  co_return true;
}

}  // namespace fencevol
