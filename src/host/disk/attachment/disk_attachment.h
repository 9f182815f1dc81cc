// The Attachment implementation. The disk's header decides who may write: each transition tests the
// claims, updates the header if it is unchanged, and then announces the change to the hosts that
// have the disk open.
#pragma once

#include "host/disk/access/client_handle.h"
#include "host/disk/attachment/attach_rules.h"

namespace fencevol {

struct AttachmentContext {
  EventLoop& loop;
  Volume& volume;
  Catalog& catalog;
  DiskIo& io;
  OpenDiskTable& open_disks;
  WriterTable& writers;
  AttachmentClaims& claims;
};

class DiskAttachment final : public Attachment,
                             public std::enable_shared_from_this<DiskAttachment> {
 public:
  // `own_handle` keeps the disk open, and serves no client.
  DiskAttachment(const AttachmentContext& context, ClientToken token,
                 std::unique_ptr<ClientHandle> own_handle);

  const DiskInfo& get_info() const override { return info_; }
  const AttachmentPosition& get_position() const override { return position_; }
  void set_stale_handler(Callback<> on_stale) override { on_stale_ = std::move(on_stale); }
  Task<Status> prepare_attach(AttachMode mode, ClientToken predecessor) override;
  Task<Status> commit_attach() override;
  Task<Status> hand_over_disk() override;
  Task<Status> detach_disk(DetachMode mode) override;
  Task<Result<std::unique_ptr<DiskHandle>>> open_handle(Function<bool()> is_client_closed) override;
  void record_handle_close(bool is_broken) override;
  Task<Status> flush_writes() override;
  bool check_writes_committed() override { return own_handle_->check_writes_committed(); }
  bool has_successor() const override;
  bool is_lease_held() const override { return context_.volume.is_lease_held(); }
  Task<> close_attachment() override;

  // In resumption.cpp.
  Task<Status> resume_attachment(AttachmentPosition position) override;
  Task<Status> reclaim_disk() override;
  Task<> commit_writes() override;
  void revoke_attachment(std::string reason) override;
  std::string_view find_resumption_obstacle() const override;

  // The rest is for the attachment's handles.
  Status check_staleness() const;
  // Call it after each change of the gate's record, or of the WriterState.
  void update_state();
  bool is_successor() const { return position_.state == AttachmentState::successor; }
  // Also true for the destination of a shared disk's migration, until its handover.
  bool has_predecessor() const;
  bool has_write_grant() const;
  // One attempt to make has_write_grant() true, which is the handover if has_predecessor().
  // Concurrent calls share it.
  Task<Status> request_write_grant();
  // Fails after a timeout, or once `is_cancelled` returns true. It grants nothing, because a write
  // does not show that the migration has completed.
  Task<Status> wait_for_handover(Function<bool()> is_cancelled);
  void record_write() { position_.has_written = has_handle_written_ = true; }
  // Commits the writes that the predecessor has acknowledged. If it may have lost one, the
  // successor becomes stale (P7).
  Task<Status> commit_predecessor_writes();

 private:
  AttachmentHolder get_holder() const;
  bool is_stale() const { return position_.state == AttachmentState::stale; }
  // Returns an empty text if the gate's record permits the attachment.
  std::string find_stale_reason() const;
  void mark_stale(std::string reason);
  Task<Status> refresh_record();
  Task<Status> test_precondition();
  // Calls `update` if the header's record equals `expected`, and returns whether it did.
  Task<Result<bool>> update_header(AttachmentRecord expected, Callback<DiskHeader&> update);
  Task<Status> grant_writes();
  Task<Result<Liveness>> get_predecessor_liveness(AttachmentRecord record);
  Task<Result<bool>> try_record_detach(DetachMode mode);
  // For a reader, or an attachment of a shared disk.
  Task<Status> record_restore_point();

  // In resumption.cpp.
  Task<Status> complete_plain_migration();

  // In shared_migration.cpp.
  Task<Status> grant_shared_writes();
  Task<Status> hand_over_shared_disk();
  // Fails unless a clean stop of the source would let this successor find its reservation.
  Task<Status> check_shared_source();
  // Lets the successors find this source's reservation. Requires that its writes are committed.
  Task<Status> record_shared_source();
  // Makes this attachment's successors stale, and aborts its own migration. Requires is_stale().
  Task<Status> end_shared_migrations();
  // Commits the result of `update`, unless it leaves the gate's list unchanged.
  Task<Status> update_shared_migrations(Callback<std::vector<SharedMigration>&> update);

  const AttachmentContext context_;
  const ClientToken token_;
  const DiskInfo info_;
  const std::shared_ptr<WriterGate> gate_;
  AttachmentPosition position_;
  AttachPlan plan_;
  WriterState writer_state_;  // Shared by the handles, which use only its staleness.
  bool is_recorded_ = false;  // The attach is committed, so the header must permit it.
  bool has_handle_written_ = false;
  // WriterRecord::revocation_revision at the last announced grant.
  std::optional<uint64_t> granted_revision_;
  bool is_granting_ = false;
  Condition grant_finished_;
  Callback<> on_stale_;
  AdvisoryLockGuard stop_claim_;
  AdvisoryLockGuard claim_;
  const std::unique_ptr<ClientHandle> own_handle_;
};

}  // namespace fencevol
