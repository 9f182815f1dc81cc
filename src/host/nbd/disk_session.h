// One connection's disk handle, kept consistent with the client's record in the registry (I6).
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "host/disk/access/traffic.h"
#include "host/disk/disk_manager.h"
#include "host/nbd/attachment_table.h"
#include "runtime/loop/task.h"

namespace fencevol::nbd {

class PairRouter;

enum class CloseReason : uint8_t {
  disconnect,  // The client's record is removed with its last handle, unless it awaits a reopen.
  clean_stop,  // The disk is reserved, and the record is suspended with its last handle.
  release,     // The record is suspended, unless the client has connected meanwhile.
};

class DiskSession {
 public:
  // `is_client_closed` is that of DiskManager::open_disk().
  DiskSession(ClientRegistry& registry, RegistryCommitter& committer, TrafficRecorder& recorder,
              Result<ProcessIdentity> client, Function<bool()> is_client_closed);

  // The session is the host's own, for a client that has yet to reconnect.
  void mark_host_reopen() { is_host_reopen_ = true; }
  // Opens the disk and records the client, or does neither. Cancel it only when the epoch ends.
  // `router` may be null if the client has a record for the disk.
  Task<Status> open_disk(DiskManager& disks, std::string name, bool is_application = false,
                         PairRouter* router = nullptr);
  // The same for an attachment, whose client gets no record as a process. `min_start_time` is set
  // if an alias has named the token.
  Task<Status> open_attachment(AttachmentTable& attachments, AttachmentKey key,
                               std::optional<uint64_t> min_start_time);
  bool has_attachment() const { return attachments_ != nullptr; }
  // Null unless the handle of an attachment is open.
  Attachment* get_attachment() const { return attachment_; }
  const AttachmentKey& get_attachment_key() const { return attachment_key_; }
  // Whether a fence has suspended the attachment of the open handle.
  bool is_attachment_suspended() const {
    return attachment_ != nullptr && attachments_->is_suspended(attachment_key_);
  }
  // As AttachmentTable::record_lock_use(). Requires that get_attachment() is not null.
  void record_lock_use(bool may_run_under_lock) {
    attachments_->record_lock_use(attachment_key_, may_run_under_lock);
  }
  // The connection has ended without NBD_CMD_DISC, and not by a clean stop.
  void mark_connection_broken() { is_connection_broken_ = true; }
  // Null unless a disk is open.
  DiskHandle* get_handle() const { return handle_.get(); }
  // Requires that the client is identified, as it is if a disk is open.
  const ProcessIdentity& get_client() const { return *client_; }
  // Whether the client is a VM or a qemu-storage-daemon. Requires that a disk is open.
  bool has_block_nodes() const { return has_block_nodes_; }
  // The client's command line as of the open.
  const std::vector<std::string>& get_arguments() const { return arguments_; }
  // For the reopen after a move. The process that opened the connection may have exited since.
  void inherit_arguments(std::vector<std::string> arguments) {
    arguments_ = std::move(arguments);
    has_inherited_arguments_ = true;
  }
  // Fails if one of Runtime::list_namespace_commands() has ended. The client then runs only because
  // pid 1 of its PID namespace has ignored the signal that killed that command.
  Status check_namespace_commands() const;

  // Flushes and closes the disk, then updates the client's record. Cancel it only when the epoch
  // ends.
  Task<> close_disk(CloseReason reason);
  // Whether the client runs, is not stale, and has a handle that no clean stop has flushed yet.
  bool needs_suspension() const;
  // For an abandoned stop. Requires that the handle's acknowledged writes are committed.
  void suspend_without_lease();
  // Whether the open of a known client has added its handle to the registry, and has yet to end.
  bool is_reopening() const { return is_reopening_; }
  // Destroys the handle of an epoch that has ended. The record stays.
  void drop_handle() {
    attachment_ = nullptr;
    handle_.reset();
    is_suspendable_ = is_reopening_ = false;
    recorder_.detach_disk();
  }

 private:
  Status check_client_identity() const;
  Status check_alias_client(ClientToken token, uint64_t min_start_time) const;
  // Fails if the client is stale for `disk`, or has closed.
  Task<Status> check_open(DiskInfo disk);
  // Also returns if the client closes.
  Task<> wait_for_former_pairs(PairRouter& router);
  Task<Status> track_outer_locks();
  // Sets `arguments_`, unless the client closes first.
  Task<Status> read_arguments();
  Task<Result<OpenHistory>> read_open_history(uint64_t disk_id);
  Task<> close_handle();

  ClientRegistry& registry_;
  RegistryCommitter& committer_;
  TrafficRecorder& recorder_;
  Result<ProcessIdentity> client_;
  std::vector<std::string> arguments_;
  std::vector<ProcessIdentity> namespace_commands_;  // As of the open.
  bool has_inherited_arguments_ = false;
  bool has_block_nodes_ = false;
  bool is_host_reopen_ = false;
  bool is_suspendable_ = false;  // The open has succeeded, and the handle is not marked as flushed.
  bool is_reopening_ = false;
  Function<bool()> is_client_closed_;
  DiskManager* disks_ = nullptr;  // That of handle_.
  AttachmentTable* attachments_ = nullptr;
  AttachmentKey attachment_key_;
  Attachment* attachment_ = nullptr;
  bool is_connection_broken_ = false;
  std::unique_ptr<DiskHandle> handle_;
};

}  // namespace fencevol::nbd
