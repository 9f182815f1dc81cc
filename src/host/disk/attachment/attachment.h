// One token's use of one disk, during one host epoch. It keeps the disk open.
//
// The caller runs one task at a time, and cancels it only after Volume::close(). An attachment is
// destroyed after close_attachment(), or at the epoch's end together with the DiskHandles.
#pragma once

#include "host/disk/attachment/attachment_record.h"
#include "host/disk/disk_manager.h"
#include "protocol/attachment_wire.h"
#include "runtime/loop/task.h"

namespace fencevol {

// What a later epoch needs to resume an attachment. It is part of the client registry's format.
struct AttachmentPosition {
  AttachmentId id{};
  uint64_t disk_id = 0;
  AttachmentState state{};
  HostEpoch epoch{};         // The last one that had the disk open.
  uint64_t revision = 0;     // WriterRecord::revision after the attach.
  uint64_t reset_count = 0;  // That of the AttachmentRecord.
  bool has_written = false;
  std::string stale_reason;
  // It has been without a claim and a reservation, and has not resumed since.
  bool was_fenced = false;
};

// The first three are those of DetachReason.
enum class DetachMode : uint8_t {
  ended,
  migrated,
  saved,
  // The attachment has had no handle. The header gets the previous owner's clean detach back.
  undo,
};

class Attachment {
 public:
  virtual ~Attachment() = default;

  virtual const DiskInfo& get_info() const = 0;
  virtual const AttachmentPosition& get_position() const = 0;
  // `on_stale` may run inside any call of the DiskManager or of a handle.
  virtual void set_stale_handler(Callback<> on_stale) = 0;

  // Takes the claim and tests the precondition of `mode`. It displaces no client.
  virtual Task<Status> prepare_attach(AttachMode mode, ClientToken predecessor) = 0;
  // Completes when the header is committed and the displaced clients are drained.
  virtual Task<Status> commit_attach() = 0;
  // Instead of the two above, for an attachment whose acknowledged writes are all committed.
  virtual Task<Status> resume_attachment(AttachmentPosition position) = 0;
  // Follows resume_attachment(), and may be repeated after an error. No request may precede its
  // success.
  virtual Task<Status> reclaim_disk() = 0;
  // Makes a successor the owner. Any other attachment stays as it is.
  virtual Task<Status> hand_over_disk() = 0;
  // Makes the attachment stale, commits its writes, and updates the header.
  virtual Task<Status> detach_disk(DetachMode mode) = 0;

  // Requires that a writer's previous handle is closed. `is_client_closed` is that of
  // DiskManager::open_disk(). The handle of a stale attachment may outlive close_attachment().
  virtual Task<Result<std::unique_ptr<DiskHandle>>> open_handle(
      Function<bool()> is_client_closed) = 0;
  // With `is_broken`, the client may lack replies, and would repeat those requests after a
  // reconnect.
  virtual void record_handle_close(bool is_broken) = 0;

  // For a clean stop, once.
  virtual Task<Status> flush_writes() = 0;
  virtual bool has_successor() const = 0;
  // As DiskHandle::check_writes_committed().
  virtual bool check_writes_committed() = 0;
  virtual bool is_lease_held() const = 0;
  // Unlike flush_writes(), it needs no lease.
  virtual Task<> commit_writes() = 0;
  // Returns why it cannot resume after a fence even without a lost write, or an empty text.
  virtual std::string_view find_resumption_obstacle() const = 0;
  // Makes it stale. No further modification starts.
  virtual void revoke_attachment(std::string reason) = 0;
  // Closes the disk and releases the claim.
  virtual Task<> close_attachment() = 0;
};

tl::unexpected<Error> make_stale_attachment_error(ClientToken token, std::string_view disk_name,
                                                  std::string_view reason);

}  // namespace fencevol
