// The part of WriterPermit that serves the handle of an attachment.
#include "host/disk/attachment/disk_attachment.h"

namespace fencevol {

void WriterPermit::track_attachment(std::shared_ptr<DiskAttachment> attachment,
                                    WriterState& state) {
  attachment_ = std::move(attachment);
  state_ = &state;
}

bool WriterPermit::is_successor() const {
  return attachment_ && attachment_->has_predecessor();
}

// As in acquire(), the wait for other hosts does not count as an operation.
Task<Status> WriterPermit::commit_predecessor_writes() {
  finish_operation();
  Status status = co_await attachment_->commit_predecessor_writes();
  start_operation();
  co_return status;
}

// The connections of a reader share a barrier, but that of an earlier copy is obsolete.
void WriterPermit::start_attached_copy() {
  if (std::ranges::none_of(gate_->permits_, [this](const WriterPermit* permit) {
        return permit->state_ == state_ && permit->traits_.is_copy && !permit->is_closed_;
      })) {
    state_->reads.barrier_revision = 0;
  }
  traits_.is_copy = true;
}

void WriterPermit::update_attachment() {
  attachment_->update_state();
  may_write_ = may_write_ && !is_stale();
}

tl::unexpected<Error> WriterPermit::make_attachment_error() const {
  attachment_->update_state();
  const Status status = attachment_->check_staleness();
  return status ? make_error(ErrorCode::stale, "{}", state_->get_stale_reason())
                : forward_error(status);
}

Task<Status> WriterPermit::wait_for_attachment_grant() {
  while (!may_write_) {
    if (is_stale()) {
      co_return make_attachment_error();
    }
    if (is_awaiting_record()) {
      co_await await_callback([this](auto done) { wait_for_record(std::move(done)); });
    } else if (write_count_ > 0) {
      co_await gate_->revoked_writes_finished_.wait();
    } else if (is_successor()) {
      Task<Status> wait = attachment_->wait_for_handover([this] { return is_wait_cancelled(); });
      if (Status status = co_await run_header_update(std::move(wait)); !status) {
        co_return status;
      }
    } else if (attachment_->has_write_grant()) {
      attachment_->record_write();
      may_write_ = true;
    } else if (Status status = co_await run_counted_takeover(attachment_->request_write_grant());
               !status) {
      co_return status;
    }
  }
  co_return {};
}

}  // namespace fencevol
