#include "host/disk/attachment/disk_attachment.h"

#include "base/counters.h"
#include "base/log.h"

namespace fencevol {
namespace {

constexpr Duration handover_timeout = 30s;
constexpr Duration handover_poll_interval = 5ms;
constexpr Duration owner_resumption_timeout = 3s;
constexpr std::string_view missing_handover_reason =
    "its predecessor has ended without a handover or `detach --migrated`";

// Release 0.3.0 admits a second successor, whose handover erases the only evidence that the earlier
// migration has failed. `migration` is an element of `record`.
bool has_later_successor(const AttachmentRecord& record, const SharedMigration& migration) {
  if (migration.source == AttachmentHolder{} || migration.has_plain_source()) {
    return false;
  }
  return std::ranges::any_of(record.shared_migrations, [&](const SharedMigration& other) {
    return &other > &migration && other.source.token == migration.source.token;
  });
}

}  // namespace

tl::unexpected<Error> make_stale_attachment_error(ClientToken token, std::string_view disk_name,
                                                  std::string_view reason) {
  return make_error(ErrorCode::stale,
                    "token {} is stale for disk '{}': {}; stop its client and detach the token",
                    format_client_token(token), disk_name, reason);
}

DiskAttachment::DiskAttachment(const AttachmentContext& context, ClientToken token,
                               std::unique_ptr<ClientHandle> own_handle)
    : context_(context),
      token_(token),
      info_(own_handle->get_info()),
      gate_(context.writers.get_gate(info_.id)),
      position_{.id = AttachmentId{to_integer(make_client_token(context.loop.get_random()))},
                .disk_id = info_.id,
                .epoch = context.volume.get_identity().epoch},
      own_handle_(std::move(own_handle)) {
  own_handle_->track_attachment({std::shared_ptr<void>(), this}, writer_state_);
  context.volume.activate_crash_log();
}

AttachmentHolder DiskAttachment::get_holder() const {
  return {token_, position_.id, context_.volume.get_identity().host};
}

Task<Status> DiskAttachment::prepare_attach(AttachMode mode, ClientToken predecessor) {
  plan_ = {.mode = mode, .predecessor = predecessor};
  if (mode != AttachMode::read_only) {
    if (Status status = co_await own_handle_->register_writer(/*probes_readers=*/true); !status) {
      co_return status;
    }
  }
  co_return co_await test_precondition();
}

// The claim precedes the header that names it, and a reader's claim precedes its test for writers.
Task<Status> DiskAttachment::test_precondition() {
  const Result<DiskHeader> header = co_await context_.catalog.read_header(info_.id);
  if (!header) {
    co_return forward_error(header);
  }
  plan_.header = *header;
  const Result<AttachmentState> state = co_await select_attachment_state(context_.claims, plan_);
  if (!state) {
    co_return forward_error(state);
  }
  if (std::exchange(plan_.state, *state) != *state) {
    position_.state = *state;
    claim_.release();
    if (*state != AttachmentState::shared) {
      co_await context_.claims.acquire_claim(claim_, token_, position_);
    }
  }
  const uint64_t volume_epoch = context_.volume.get_view().volume_epoch;
  if (Status status = co_await check_attach_precondition(context_.claims, plan_, volume_epoch);
      !status) {
    co_return status;
  }
  if (plan_.is_shared_migration()) {
    co_return co_await inspect_shared_migrations(context_.claims, plan_);
  }
  co_return {};
}

Task<Status> DiskAttachment::commit_attach() {
  while (!is_recorded_) {
    bool is_applied = false;
    const Result<DiskHeader> header = co_await context_.catalog.update_header(
        info_.id,
        [&](DiskHeader& value) { is_applied = record_attach(value, plan_, get_holder()); });
    if (!header) {
      co_return forward_error(header);
    }
    gate_->apply_record(*header);
    if (!is_applied) {
      increment_counter<"attachment.precondition_retested">();
      if (Status status = co_await test_precondition(); !status) {
        co_return status;
      }
      continue;
    }
    position_.revision = header->writer.revision;
    position_.reset_count = header->attachments.reset_count;
    if (plan_.state == AttachmentState::shared) {
      // Before the update, it would be misidentified as the token's previous claim.
      co_await context_.claims.acquire_claim(claim_, token_, position_);
    }
    if (plan_.is_shared_migration()) {
      // Another attach may have found no claim, and would remove the entry that delays the writes.
      const Result<DiskHeader> confirmed = co_await context_.catalog.update_header(
          info_.id, [](DiskHeader& value) { ++value.writer.revision; });
      if (!confirmed) {
        co_return forward_error(confirmed);
      }
      gate_->apply_record(*confirmed);
      if (confirmed->attachments.find_shared_migration(token_) == nullptr) {
        claim_.release();
        continue;
      }
    }
    is_recorded_ = true;
    update_state();
    if (header->attachments.owner != plan_.header.attachments.owner ||
        plan_.is_shared_migration() || plan_.state == AttachmentState::successor ||
        plan_.header.attachments.successor.is_set()) {
      co_await context_.writers.announce_change(info_.id);
    }
    if (plan_.state == AttachmentState::owner) {
      granted_revision_ = header->writer.revocation_revision;
    }
  }
  if (plan_.is_shared_migration()) {
    if (Status status = co_await check_shared_source(); !status) {
      co_return status;
    }
  }
  co_return check_staleness();
}

Task<Status> DiskAttachment::hand_over_disk() {
  if (Status status = co_await refresh_record(); !status) {
    co_return status;
  }
  if (position_.state == AttachmentState::shared) {
    // The guest relies on the source's writes, which its flushes on this host do not commit.
    co_await context_.open_disks.commit_writes_on_all_hosts(info_.id);
  }
  while ((has_predecessor() || position_.state == AttachmentState::owner) && !has_write_grant()) {
    if (Status status = co_await request_write_grant(); !status) {
      co_return status;
    }
  }
  // I1: without the lease, the cached header may be out of date.
  co_await await_callback([this](auto done) { context_.volume.wait_for_lease(std::move(done)); });
  co_return check_staleness();
}

bool DiskAttachment::has_predecessor() const {
  return is_successor() || (position_.state == AttachmentState::shared &&
                            gate_->get_attachments().find_shared_migration(token_) != nullptr);
}

bool DiskAttachment::has_successor() const {
  const AttachmentRecord& record = gate_->get_attachments();
  return (position_.state == AttachmentState::owner && record.successor.is_set()) ||
         std::ranges::any_of(record.shared_migrations,
                             [this](const auto& entry) { return entry.source.token == token_; });
}

bool DiskAttachment::has_write_grant() const {
  const WriterRecord& writer = gate_->get_record();
  if (position_.state == AttachmentState::shared) {
    return !writer.needs_shared_grant() && !has_predecessor();
  }
  return position_.state == AttachmentState::owner &&
         granted_revision_ == writer.revocation_revision;
}

// The header is polled, because nobody announces the end of a shared disk's source.
Task<Status> DiskAttachment::wait_for_handover(Function<bool()> is_cancelled) {
  increment_counter<"attachment.write_waited_for_handover">();
  log_info("a write to disk {} waits for its handover", info_.id);
  const TimePoint deadline = context_.loop.get_time() + handover_timeout;
  while (has_predecessor()) {
    if (is_cancelled()) {
      co_return make_error(ErrorCode::connection_closed,
                           "the write waited for a handover, and a close or the release of a lock "
                           "has cancelled it");
    }
    if (context_.loop.get_time() >= deadline) {
      co_return make_error(ErrorCode::timeout,
                           "disk '{0}' has had no handover after {1} s. If the migration has "
                           "completed and its source has not run since, run `fencevol handover "
                           "{2}` before you end that source; otherwise stop this client",
                           info_.name, handover_timeout / 1s, format_client_token(token_));
    }
    co_await sleep_for(context_.loop, handover_poll_interval);
    if (Status status = co_await refresh_record(); !status) {
      co_return status;
    }
  }
  co_return {};
}

Task<Status> DiskAttachment::request_write_grant() {
  if (is_granting_) {
    co_await grant_finished_.wait();
    co_return {};
  }
  is_granting_ = true;
  Status status = co_await grant_writes();
  is_granting_ = false;
  grant_finished_.notify_all();
  co_return status;
}

Task<Status> DiskAttachment::grant_writes() {
  if (position_.state == AttachmentState::read_only) {
    co_return make_error(ErrorCode::unauthenticated, "token {} has attached disk '{}' read-only",
                         format_client_token(token_), info_.name);
  }
  if (position_.state == AttachmentState::shared) {
    co_return co_await grant_shared_writes();
  }
  if (Status status = co_await commit_predecessor_writes(); !status) {
    co_return status;
  }
  if (is_successor()) {
    increment_counter<"attachment.handover">();
  }
  uint64_t revision = 0;
  const Result<bool> is_applied =
      co_await update_header(gate_->get_attachments(), [&](DiskHeader& header) {
        record_write_grant(header, get_holder());
        revision = header.writer.revocation_revision;
      });
  if (!is_applied) {
    co_return forward_error(is_applied);
  }
  if (*is_applied) {
    co_await context_.writers.announce_change(info_.id);
    granted_revision_ = revision;
  }
  co_return {};
}

Task<Result<Liveness>> DiskAttachment::get_predecessor_liveness(AttachmentRecord record) {
  AttachmentClaims& claims = context_.claims;
  if (const SharedMigration* migration = record.find_shared_migration(token_)) {
    Result<Liveness> liveness = co_await claims.get_source_liveness(info_.id, *migration);
    // The claim may be that of a later attachment of the source's token.
    if (const Status status = co_await refresh_record(); !status) {
      co_return forward_error(status);
    }
    co_return liveness;
  }
  if (!record.has_plain_source()) {
    co_return co_await claims.get_liveness(info_.id, record.owner);
  }
  co_return record.has_source_writer ? Liveness::dead : Liveness::live;
}

// A predecessor that is live after the probe has answered it, or has committed its writes at a
// clean stop. If it has ended cleanly meanwhile, it has changed the header first.
Task<Status> DiskAttachment::commit_predecessor_writes() {
  std::optional<TimePoint> deadline;
  while (has_predecessor()) {
    const AttachmentRecord record = gate_->get_attachments();
    co_await context_.open_disks.commit_writes_on_all_hosts(info_.id);
    const Result<Liveness> liveness = co_await get_predecessor_liveness(record);
    if (!liveness) {
      co_return forward_error(liveness);
    }
    if (*liveness == Liveness::live) {
      break;
    }
    // The probe of a crashed host ends with its epoch, just before its next process resumes the
    // owner.
    const TimePoint now = context_.loop.get_time();
    deadline = deadline.value_or(now + owner_resumption_timeout);
    const bool is_unknown = *liveness == Liveness::unknown;
    if ((is_unknown || (is_successor() && record.is_attached)) && now < *deadline) {
      co_await sleep_for(context_.loop, handover_poll_interval);
      if (Status status = co_await refresh_record(); !status) {
        co_return status;
      }
      continue;
    }
    if (is_unknown) {
      co_return make_error(ErrorCode::busy,
                           "the predecessor of token {} for disk '{}' may have lost writes, which "
                           "only its host knows; start that host, or run `fencevol host fence`",
                           format_client_token(token_), info_.name);
    }
    const Result<bool> is_applied = co_await update_header(record, [&](DiskHeader& header) {
      increment_counter<"attachment.successor_lost_owner">();
      remove_successor(header);
      position_.stale_reason = "its predecessor became stale first, and may have lost writes";
    });
    if (!is_applied) {
      co_return forward_error(is_applied);
    }
  }
  co_return check_staleness();
}

// The claim stays until the header shows the detach, or a successor would take it for a crash.
Task<Status> DiskAttachment::detach_disk(DetachMode mode) {
  if (!is_recorded_ || is_stale()) {
    co_return {};
  }
  const bool is_in_header = is_successor() || position_.state == AttachmentState::owner;
  const bool is_shared = position_.state == AttachmentState::shared;
  const bool may_restore = mode == DetachMode::saved && !has_predecessor();
  mark_stale("it was detached");
  co_await await_callback([this](auto done) { gate_->drain_revoked_clients(std::move(done)); });
  while (is_granting_) {
    co_await grant_finished_.wait();
  }
  if (is_shared && mode == DetachMode::migrated) {
    co_return co_await hand_over_shared_disk();
  }
  if (may_restore && !is_in_header) {
    co_return co_await record_restore_point();
  }
  for (bool is_finished = !is_in_header; !is_finished;) {
    const Result<bool> result = co_await try_record_detach(mode);
    if (!result) {
      co_return forward_error(result);
    }
    is_finished = *result;
  }
  co_return {};
}

Task<Result<bool>> DiskAttachment::try_record_detach(DetachMode mode) {
  const Result<DiskHeader> header = co_await context_.catalog.read_header(info_.id);
  if (!header) {
    co_return forward_error(header);
  }
  const AttachmentRecord& record = header->attachments;
  if (record.successor == get_holder()) {
    co_return co_await update_header(record, remove_successor);
  }
  if (record.owner != get_holder()) {
    co_return true;
  }
  const AttachmentRecord& previous = plan_.header.attachments;
  Result<bool> is_applied = co_await update_header(record, [&](DiskHeader& value) {
    // A successor without a claim may yet resume, so its liveness does not matter.
    if (mode == DetachMode::migrated && record.successor.is_set()) {
      increment_counter<"attachment.handover_by_detach">();
      record_write_grant(value, record.successor);
      return;
    }
    record_clean_detach(value, get_holder(), position_.has_written);
    if (mode == DetachMode::saved) {
      value.attachments.restore_point.add_token(token_, context_.volume.get_view().volume_epoch);
    }
    if (mode == DetachMode::undo && !previous.is_attached && !previous.successor.is_set()) {
      value.attachments = previous;
    }
  });
  if (record.successor.is_set()) {
    co_await context_.writers.announce_change(info_.id);
  }
  co_return is_applied;
}

// The client of a shared disk expects the writes of others. A reader of any other disk may have
// been displaced without having learned of it.
Task<Status> DiskAttachment::record_restore_point() {
  const Result<DiskHeader> header =
      co_await context_.catalog.update_header(info_.id, [this](DiskHeader& value) {
        if (value.attachments.reset_count == position_.reset_count &&
            (value.writer.policy == DiskPolicy::shared ||
             value.writer.grant_revision <= position_.revision)) {
          value.attachments.restore_point.add_token(token_,
                                                    context_.volume.get_view().volume_epoch);
          ++value.writer.revision;
        }
      });
  co_return header.map([this](const DiskHeader& value) { gate_->apply_record(value); });
}

Task<Result<bool>> DiskAttachment::update_header(AttachmentRecord expected,
                                                 Callback<DiskHeader&> update) {
  bool is_applied = false;
  const Result<DiskHeader> header =
      co_await context_.catalog.update_header(info_.id, [&](DiskHeader& value) {
        is_applied = value.attachments == expected;
        if (is_applied) {
          update(value);
        }
      });
  co_return header.map([&](const DiskHeader& value) {
    gate_->apply_record(value);
    return is_applied;
  });
}

Task<Status> DiskAttachment::refresh_record() {
  const Result<DiskHeader> header = co_await context_.catalog.read_header(info_.id);
  co_return header.map([this](const DiskHeader& value) { gate_->apply_record(value); });
}

Task<Result<std::unique_ptr<DiskHandle>>> DiskAttachment::open_handle(
    Function<bool()> is_client_closed) {
  // I7: other clients may have disconnected since the probe of the attach.
  Task<Status> probe = context_.open_disks.run_unless_closed(
      context_.open_disks.probe_writers(info_.id), is_client_closed);
  if (const Status status = co_await probe; !status) {
    co_return forward_error(status);
  }
  const Result<CatalogEntry> entry = co_await context_.catalog.find_export(info_.name);
  if (!entry) {
    co_return forward_error(entry);
  }
  if (const Status status = check_staleness(); !status) {
    co_return forward_error(status);
  }
  DiskInfo info = info_;
  info.size = entry->size;  // The disk may have grown.
  auto reference = std::make_unique<OpenDiskTable::Reference>(context_.open_disks, info);
  auto handle =
      std::make_unique<ClientHandle>(context_.volume, context_.io, std::move(info),
                                     std::move(reference), gate_, 0, std::move(is_client_closed));
  handle->track_attachment(shared_from_this(), writer_state_);
  has_handle_written_ = false;
  co_return handle;
}

// P6: NBD cannot identify a repeated write, which could overwrite a later one of another client.
void DiskAttachment::record_handle_close(bool is_broken) {
  update_state();
  if (is_broken && position_.state == AttachmentState::shared && has_handle_written_) {
    increment_counter<"attachment.stale_after_broken_connection">();
    mark_stale("its connection to the shared disk broke, so its client could repeat a write");
  }
}

Task<Status> DiskAttachment::flush_writes() {
  if (has_predecessor()) {
    co_return {};
  }
  Status status =
      co_await await_callback<Status>([this](auto done) { own_handle_->flush(std::move(done)); });
  if (status) {
    status = co_await record_shared_source();
  }
  co_return status;
}

Task<> DiskAttachment::close_attachment() {
  if (is_recorded_ && is_stale()) {
    // After a failure, the successors find that the claim has ended.
    std::ignore = co_await end_shared_migrations();
  }
  co_await await_callback([this](auto done) { own_handle_->close(std::move(done)); });
  claim_.release();
  stop_claim_.release();
}

Status DiskAttachment::check_staleness() const {
  return is_stale() ? make_stale_attachment_error(token_, info_.name, position_.stale_reason)
                    : Status{};
}

void DiskAttachment::update_state() {
  if (!is_recorded_ || is_stale()) {
    return;
  }
  if (std::string reason = find_stale_reason(); !reason.empty()) {
    increment_counter<"attachment.displaced">();
    mark_stale(std::move(reason));
    claim_.release();
  } else if (gate_->get_attachments().owner == get_holder()) {
    position_.state = AttachmentState::owner;
  }
}

std::string DiskAttachment::find_stale_reason() const {
  const AttachmentRecord& record = gate_->get_attachments();
  if (writer_state_.is_superseded != 0) {
    return std::string(writer_state_.get_stale_reason());
  }
  if (position_.disk_id != info_.id || position_.reset_count != record.reset_count) {
    return "the disk was replaced or shrunk, its policy has changed, or its header was lost";
  }
  if (gate_->get_record().policy == DiskPolicy::shared) {
    const SharedMigration* migration = record.find_shared_migration(token_);
    if (migration != nullptr && has_later_successor(record, *migration)) {
      return "its predecessor has begun another migration";
    }
    return migration != nullptr && migration->source == AttachmentHolder{}
               ? std::string(missing_handover_reason)
               : position_.stale_reason;  // Of commit_predecessor_writes().
  }
  const bool is_permitted = position_.state == AttachmentState::read_only
                                ? gate_->get_record().grant_revision <= position_.revision
                                : record.successor == get_holder() ||
                                      (record.is_attached && record.owner == get_holder());
  if (is_permitted) {
    return {};
  }
  if (is_successor() && !record.is_attached) {
    return std::string(missing_handover_reason);
  }
  return record.owner.is_set() ? fmt::format("the disk has passed to token {}",
                                             format_client_token(record.owner.token))
                               : "the disk has passed to another client";
}

void DiskAttachment::mark_stale(std::string reason) {
  position_.state = AttachmentState::stale;
  if (position_.stale_reason.empty()) {
    position_.stale_reason = std::move(reason);
  }
  writer_state_.is_superseded = 1;
  if (on_stale_) {
    on_stale_();
  }
}

}  // namespace fencevol
