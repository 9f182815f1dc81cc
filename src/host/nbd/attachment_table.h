// The attachments of one host in one pair. Their records are in the client registry:
//
//   (none) --confirm_attach--> open --clean stop--> suspended --next epoch--> open
//                              open --fence or crash without a lost write--> suspended
//                              open --displacement, other fence or crash--> stale
//                         suspended --displacement or revocation--> stale
//
// Only a detach or the loss of its token removes a record. An attachment whose record is lost
// counts as stale.
#pragma once

#include <functional>

#include "host/nbd/change_notifier.h"
#include "host/nbd/registry_committer.h"

namespace fencevol::nbd {

// What has become of an attachment since its host's last fence or crash.
enum class Resumption : uint8_t { none, pending, failed };

class AttachmentTable {
 public:
  // `on_idle` is called whenever is_idle() may have become true.
  AttachmentTable(EventLoop& loop, ClientRegistry& registry, RegistryCommitter& committer,
                  Callback<> on_idle);

  // Call it before the first epoch. No command could detach an attachment whose token is lost.
  void remove_unknown_records(const std::function<bool(const AttachmentKey&)>& is_known);
  // Resumes the suspended attachments.
  void on_epoch_start(DiskManager& disks);
  // For a fence, before Volume::close(). `obstacles` has a result of
  // ClientConnection::find_resumption_obstacle() for each handle. No reply may follow.
  void suspend_after_fence(const std::map<const DiskHandle*, std::string_view>& obstacles);
  // Call it after Volume::close().
  void on_epoch_end();
  // For a host that is held: it starts no epoch, which would find that its clients are revoked.
  void revoke_suspended_attachments();
  // Saves SavedAttachment::may_run_under_lock before it returns.
  void record_lock_use(const AttachmentKey& key, bool may_run_under_lock);
  // For a clean stop that takes a lock from the client, or from one of its ancestors.
  void forbid_resume(const AttachmentKey& key);
  bool is_suspended(const AttachmentKey& key) const;
  // `none` also follows a successful resumption, even if the attachment is stale by now.
  Resumption get_resumption(const AttachmentKey& key) const;
  // Makes the attachment stale, unless it is already.
  void revoke_attachment(const AttachmentKey& key, const std::string& reason);

  // These five fail if the epoch ends, and continue if they are cancelled. An attach consists of
  // prepare_attach(), commit_attach(), and either confirm_attach() or undo_attach().
  Task<Status> prepare_attach(AttachmentKey key, AttachMode mode, ClientToken predecessor,
                              std::function<bool()> is_cancelled);
  Task<Status> commit_attach(AttachmentKey key);
  Task<Status> undo_attach(AttachmentKey key);
  Task<Status> hand_over_disk(AttachmentKey key);
  // A stale attachment needs no epoch. See SavedToken::is_disk_ending().
  Task<Status> detach_disk(AttachmentKey key, DetachMode mode, bool is_token_ending);
  // Fails if the committed attach has been lost since, or the host is stopping.
  Status check_attach(const AttachmentKey& key) const;
  // Requires that check_attach() has just succeeded.
  void confirm_attach(const AttachmentKey& key);

  // Fails while a writer's previous connection is open, and waits while it is closing. Cancel it
  // only when the epoch ends.
  Task<Result<std::unique_ptr<DiskHandle>>> open_handle(AttachmentKey key,
                                                        std::function<bool()> is_client_closed);
  // Requires that open_handle() has just succeeded. The result is valid as long as the handle.
  Attachment& get_attachment(const AttachmentKey& key) const {
    return *entries_.at(key)->attachment;
  }
  // Call it after the close of `handle`. `is_broken` says that the client may lack replies.
  void remove_handle(const AttachmentKey& key, const DiskHandle& handle, bool is_broken);

  AttachmentStatus get_status(const AttachmentKey& key) const;
  std::vector<std::pair<ClientToken, AttachmentStatus>> list_attachments() const;

  // For ClientTransfer. Returns the attachments that have the disk open.
  std::vector<AttachmentKey> list_open_attachments(uint64_t disk_id) const;
  bool has_suspended_attachment(uint64_t disk_id) const;
  // Whether the attachment is open and no operation of it is running.
  bool is_movable(const AttachmentKey& key) const;
  // While it is set, no operation of the attachment starts.
  void set_moving(const AttachmentKey& key, bool is_moving);
  // These two require that it is moving, and that its writes are committed.
  SavedAttachment make_suspended_record(const AttachmentKey& key) const;
  void remove_moved_attachment(const AttachmentKey& key);
  bool has_record(const AttachmentKey& key) const {
    return records_.contains(key) || entries_.contains(key);
  }
  // Requires an epoch, and not has_record(). The attachment is then moving, and resumes afterwards.
  void insert_attachment(const AttachmentKey& key, SavedAttachment record);

  // Suspends each attachment once its connection is closed.
  void shut_down();
  // These four are as those of PendingReconnects.
  bool has_unsuspended_client() const;
  void abandon_shutdown();
  bool has_tried_all_disks() const { return first_attempt_count_ == 0; }
  bool is_idle() const { return entries_.empty() && tasks_.is_empty(); }

 private:
  struct Connection {
    const DiskHandle* handle = nullptr;
    std::function<bool()> is_client_closed;
  };

  // An attachment that is being attached, is suspended, or has its disk open.
  struct Entry {
    bool accepts_connection() const {
      return connections.empty() || attachment->get_position().state == AttachmentState::read_only;
    }

    AttachmentKey key;
    std::shared_ptr<Attachment> attachment;  // Null until the disk is open.
    bool is_confirmed = false;
    DetachMode detach_mode = DetachMode::undo;
    bool is_token_ending = false;  // The record stays resumable until the header shows the detach.
    bool is_locked = false;        // An operation is running.
    bool is_moving = false;
    bool is_removed = false;
    bool has_lost_lock = false;
    bool needs_commit = false;            // The volume may still have its reservation.
    std::vector<Connection> connections;  // Only a reader has several.
  };
  using EntryPointer = std::shared_ptr<Entry>;
  using Operation = Task<Status> (AttachmentTable::*)(Entry&);

  EntryPointer add_entry(const AttachmentKey& key);
  EntryPointer find_entry(const AttachmentKey& key) const;
  tl::unexpected<Error> make_missing_entry_error(const AttachmentKey& key) const;
  void spawn_task(Task<Status> task, Callback<Status> done = nullptr);
  Task<Status> run_in_epoch(Task<Status> task);
  Task<Status> run_operation(AttachmentKey key, Operation operation);
  // Runs `task` once no other one uses the entry, unless that one has removed it.
  Task<Status> run_locked(EntryPointer entry, Task<Status> task);
  Task<Status> resume_until_decided(EntryPointer entry);
  Task<Status> close_when_stale(EntryPointer entry);
  static Task<Status> close_moved_entry(EntryPointer entry);
  Task<Status> suspend_when_disconnected(EntryPointer entry);

  // These require the entry's lock.
  Task<Status> open_disk(Entry& entry, std::function<bool()> is_cancelled);
  Task<Status> prepare_entry(Entry& entry, AttachMode mode, ClientToken predecessor,
                             std::function<bool()> is_cancelled);
  Task<Status> commit_entry(Entry& entry);
  // Does nothing unless the attachment is suspended.
  Task<Status> resume_entry(Entry& entry);
  Task<Status> hand_over_entry(Entry& entry);
  Task<Status> detach_entry(Entry& entry);
  Task<Status> connect_entry(Entry& entry, std::function<bool()> is_client_closed,
                             std::unique_ptr<DiskHandle>& handle);
  Task<Status> suspend_entry(Entry& entry);
  Task<Status> remove_entry(Entry& entry);

  void save_record(const Entry& entry, ClientState state);

  EventLoop& loop_;
  ClientRegistry& registry_;
  AttachmentRecords& records_;
  RegistryCommitter& committer_;
  Callback<> on_idle_;
  DiskManager* disks_ = nullptr;
  uint64_t ended_epoch_count_ = 0;
  bool is_stopping_ = false;
  size_t first_attempt_count_ = 0;
  std::map<AttachmentKey, EntryPointer> entries_;
  ChangeNotifier changes_;
  TaskScope tasks_;
};

}  // namespace fencevol::nbd
