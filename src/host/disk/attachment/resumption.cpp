// The part of DiskAttachment that continues it in a later epoch. models/resumption.pml checks it.
#include "base/counters.h"
#include "host/disk/attachment/disk_attachment.h"

namespace fencevol {

// Since the fence, the VM of a shared disk may have been started on another host, which the header
// need not show. A successor has written nothing, and only a handover lets it write.
std::string_view DiskAttachment::find_resumption_obstacle() const {
  const bool is_shared = gate_->get_record().policy == DiskPolicy::shared && !info_.is_snapshot;
  return is_shared ? "its disk is shared" : "";
}

void DiskAttachment::revoke_attachment(std::string reason) {
  mark_stale(std::move(reason));
  gate_->drain_revoked_clients([] {});
}

Task<> DiskAttachment::commit_writes() {
  co_await await_callback(
      [this](auto done) { context_.open_disks.commit_writes(info_.id, std::move(done)); });
}

// The first test keeps an outdated reader from holding a claim, which `attach --from` relies on.
Task<Status> DiskAttachment::resume_attachment(AttachmentPosition position) {
  position.epoch = position_.epoch;
  position_ = std::move(position);
  is_recorded_ = true;
  update_state();
  if (const std::string_view obstacle = find_resumption_obstacle();
      position_.was_fenced && !is_stale() && !obstacle.empty()) {
    mark_stale(fmt::format("its host has crashed while {}", obstacle));
  }
  if (!is_stale() && position_.state != AttachmentState::read_only) {
    if (Status status =
            co_await own_handle_->register_writer(/*probes_readers=*/position_.was_fenced);
        !status) {
      co_return status;
    }
  }
  if (!is_stale()) {
    co_await context_.claims.acquire_claim(claim_, token_, position_);
  }
  co_return check_staleness();
}

// I6: since the fence, other clients may have found the owner dead. The update of the header makes
// their conditional updates fail, and they then find the claim.
Task<Status> DiskAttachment::reclaim_disk() {
  while (position_.was_fenced && position_.state == AttachmentState::owner) {
    const AttachmentRecord record = gate_->get_attachments();
    if (const Status status = co_await context_.claims.check_no_plain_vm(info_.id); !status) {
      mark_stale("its host was fenced, and a VM without a token has opened the disk");
      break;
    }
    const Result<bool> is_applied = co_await update_header(record, [](DiskHeader& header) {
      ++header.attachments.resumption_count;
      ++header.writer.revision;
    });
    if (!is_applied) {
      co_return forward_error(is_applied);
    }
    if (*is_applied) {
      break;
    }
  }
  if (Status status = co_await complete_plain_migration(); !status) {
    co_return status;
  }
  if (!is_stale() && std::exchange(position_.was_fenced, false)) {
    increment_counter<"attachment.resumed_after_fence">();
  }
  co_return check_staleness();
}

// Release 0.3.0 leaves a VM that has migrated from a plain name a successor until its first write.
// No owner's detach can hand its disk over.
Task<Status> DiskAttachment::complete_plain_migration() {
  const SharedMigration* migration = gate_->get_attachments().find_shared_migration(token_);
  bool has_source_ended = migration != nullptr && migration->has_plain_source();
  if (is_successor() && gate_->get_attachments().has_plain_source()) {
    const Result<DiskHeader> header = co_await context_.catalog.read_header(info_.id);
    if (!header) {
      co_return forward_error(header);
    }
    const Status writer_status = co_await context_.claims.check_no_plain_writer(*header);
    const Status vm_status = co_await context_.claims.check_no_plain_vm(info_.id);
    has_source_ended = writer_status && vm_status;
  }
  if (!has_source_ended) {
    co_return {};
  }
  co_return co_await hand_over_disk();
}

}  // namespace fencevol
