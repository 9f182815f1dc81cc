// The single-writer policy (I6). A client of a plain export name never displaces a connected
// writer: its first write waits until that writer has disconnected or is fenced
// (client_admission.cpp).
//
// The first write commits the client's open number in the disk's header, and then probes the hosts
// that have the disk open. Each of them, and the client's own, reads the header, marks its
// superseded writers stale, waits for their requests and flushes. Later writes test one flag.
//
// The takeover is refused if the client's earlier reads are out of date. Its first reads are
// compared by content. For the others it commits a read barrier, which revokes every permission to
// write, so that any later write of another client shows in the header.
#pragma once

#include <list>
#include <map>

#include "host/disk/access/client_claims.h"
#include "host/disk/access/client_summary_store.h"
#include "host/disk/access/disk_throttle.h"
#include "host/disk/access/open_disk_table.h"
#include "host/disk/attachment/attachment_claims.h"
#include "host/disk/catalog/catalog.h"

namespace fencevol {

class DiskAttachment;
class WriterGate;

constexpr std::string_view shared_policy_hint =
    "A disk that several processes write needs `fencevol disk set NAME --shared`";

// The gates of the disks that this host has open.
class WriterTable {
 public:
  WriterTable(EventLoop& loop, Volume& volume, Catalog& catalog, DiskIo& io,
              AttachmentClaims& attachment_claims, ClientSummaryStore& summaries)
      : loop_(loop),
        volume_(volume),
        catalog_(catalog),
        io_(io),
        attachment_claims_(attachment_claims),
        summaries_(summaries) {}

  // Requires the disk's open lock, so that the gate learns of every later change of the header.
  std::shared_ptr<WriterGate> get_gate(uint64_t disk_id);
  // Completes when every host that has the disk open obeys its current header, or is fenced.
  Task<> announce_change(uint64_t disk_id);
  // Revokes every permission to write, so that each later write changes the record's
  // `grant_revision`. Completes when the earlier writes have ended.
  Task<Result<WriterRecord>> commit_read_barrier(uint64_t disk_id);
  void handle_probe(uint64_t disk_id, Callback<> answer);
  // Completes when no client of this host is obtaining the permission to write to the disk.
  Task<std::monostate> wait_for_takeovers(uint64_t disk_id);
  // Whether a closed disk is still above its rate limit. That debt would end with the epoch.
  bool has_retained_debt() const { return retained_throttles_.has_debt(); }

 private:
  friend class WriterGate;
  friend class WriterPermit;

  // The calls of one loop iteration share an announcement, which visits every handle of the disk.
  void start_announcements();
  Task<std::monostate> run_announcement(uint64_t disk_id);
  Task<std::monostate> enforce_header(uint64_t disk_id);
  // Repeats the read of the header until it succeeds, or the gate is gone.
  Task<> refresh_record(std::weak_ptr<WriterGate> weak_gate);

  EventLoop& loop_;
  Volume& volume_;
  Catalog& catalog_;
  DiskIo& io_;
  AttachmentClaims& attachment_claims_;
  ClientSummaryStore& summaries_;
  const uint64_t checksum_key_ = loop_.get_random() | 1;
  std::map<uint64_t, std::weak_ptr<WriterGate>> gates_;
  RetainedThrottles retained_throttles_{loop_};
  std::map<uint64_t, std::vector<Callback<>>> announcement_waiters_;  // By disk id.
  std::unique_ptr<Timer> announcement_timer_ =
      loop_.create_timer([this] { start_announcements(); });
  TaskScope tasks_;
};

// One handle's permission to modify its disk.
class WriterPermit {
 public:
  // `open_number` applies unless track_writer() provides an earlier one.
  WriterPermit(std::shared_ptr<WriterGate> gate, OpenDiskTable::Reference& reference,
               uint64_t open_number);
  WriterPermit(const WriterPermit&) = delete;
  WriterPermit& operator=(const WriterPermit&) = delete;
  ~WriterPermit();

  // As DiskHandle::track_writer().
  void track_writer(WriterState& state);
  // As DiskHandle::admit_client(). Call it within an operation.
  Task<Status> admit_client(ClientTraits traits);
  // Makes opens and read barriers on other hosts wait for this one. With `probes_readers`, it also
  // ends the claims of the readers that have exited or whose host is silent, which an open leaves.
  Task<Status> register_writer(bool probes_readers);
  void release_claims() { claims_ = {}; }
  // As DiskHandle::record_dropped_reply().
  void record_dropped_reply();
  // As DiskHandle::set_wait_cancellation().
  void set_wait_cancellation(Function<bool()> is_cancelled) {
    is_wait_cancelled_ = std::move(is_cancelled);
  }
  void close_permit() {
    is_closed_ = true;
    release_claims();
  }

  // In attachment_permit.cpp. The attachment then decides whether the handle may write.
  void track_attachment(std::shared_ptr<DiskAttachment> attachment, WriterState& state);
  bool is_successor() const;
  // Replaces a successor's flush, and follows each of its reads. Call it within an operation.
  Task<Status> commit_predecessor_writes();

  // Null unless the disk has had a limit since its open.
  DiskThrottle* find_throttle() const;
  bool is_disk_shared() const;
  bool may_write() const { return may_write_; }
  bool is_stale() const { return state_->is_superseded != 0; }
  tl::unexpected<Error> make_superseded_error() const;
  // While it returns true the client may be stale, so no operation completes.
  bool is_awaiting_record() const;
  void wait_for_record(Callback<> done);

  // Every operation of the handle lies between these two calls. None starts once is_stale().
  void start_operation() { ++running_count_; }
  void finish_operation() {
    if (--running_count_ == 0 && !drain_waiters_.empty()) {
      flush_stale_writes();
    }
  }

  // Call it within an operation. After a success, may_write() holds until the caller suspends.
  Task<Status> acquire();
  // Every modification lies between these two calls. The first requires may_write().
  void start_write() { ++write_count_; }
  void finish_write();

  // If it returns true, the read must go through read_tracked().
  bool is_read_tracked() const {
    return is_successor() || (is_tracking_reads() && state_->reads.barrier_revision == 0) ||
           is_copying_shared_disk();
  }
  // As DiskIo::read(), and adds the read to the client's ReadSet. Call it within an operation.
  Task<Status> read_tracked(uint64_t offset, MutableByteView output);
  // Makes the ReadSet cover all later reads. Call it within an operation.
  Task<Status> ensure_read_barrier();
  // Follows each read or query. Fails if its result must not reach the client.
  Task<Status> confirm_read();

 private:
  friend class WriterGate;

  Task<Status> wait_for_permission();
  // Whether a close or the release of a lock waits for a write that waits for another client.
  bool is_wait_cancelled() {
    return is_wait_cancelled_() || reference_.get_modifications().has_waiters();
  }
  // Runs `update` unless another one is running; then it only waits for that one.
  Task<Status> run_header_update(Task<Status> update);
  Task<Status> run_counted_takeover(Task<Status> takeover);
  // It has no effect if `attachments` has changed, or if `idle_revision` is not 0 and another
  // client was permitted to write after it.
  Task<Status> check_not_attached(AttachmentRecord attachments);
  void drop_unrecorded_claim();
  Task<Status> take_over_disk(uint64_t idle_revision, AttachmentRecord attachments);
  Task<Status> record_shared_writer();
  // Returns whether a client that has not written needs what another one may have overwritten.
  bool has_lost_snapshot() const;
  void update_staleness();
  // Requires is_stale(). Completes when the handle's writes have ended and are committed.
  void drain_writes(Callback<> done);
  void flush_stale_writes();

  // In attachment_permit.cpp.
  void update_attachment();
  void start_attached_copy();
  tl::unexpected<Error> make_attachment_error() const;
  Task<Status> wait_for_attachment_grant();

  // In client_admission.cpp.
  Task<Status> request_takeover();
  // Returns a revision of the record whose writer has disconnected or is fenced. Returns 0 if the
  // client has become the writer through another connection.
  Task<Result<uint64_t>> wait_for_writer_exit();
  Task<Result<bool>> has_connected_writer();
  bool is_recorded_writer() const;
  tl::unexpected<Error> refuse_claimed_disk();
  // Makes a client that cannot be a migration stale if an older writer or a VM is connected.
  Task<Status> check_claims();
  Task<bool> has_blocking_claim(ClaimKind kind);
  void add_claim(ClaimKind kind);
  void add_client_claims();

  // In read_tracking.cpp.
  bool is_tracking_reads() const;
  bool is_copying_shared_disk() const {
    return traits_.is_copy && is_disk_shared() && !is_registered_ && state_->has_written == 0 &&
           !reference_.get_chain().get_chain().is_read_only;
  }
  // Whether this plain client reads beside an owner, and so needs a snapshot from its first read
  // on.
  bool is_reading_attached_disk() const;
  Task<Status> commit_read_barrier();
  // Makes the client stale if its ReadSet is out of date.
  Task<Status> validate_reads();
  Task<Result<bool>> are_reads_current(const ReadSet& reads);
  Task<Result<bool>> are_entries_current(const ReadSet& reads);

  std::shared_ptr<WriterGate> gate_;
  std::list<WriterPermit*>::iterator position_;
  OpenDiskTable::Reference& reference_;
  std::shared_ptr<DiskAttachment> attachment_;  // Null for a plain client.
  WriterState own_state_;
  WriterState* state_ = &own_state_;
  std::array<std::shared_ptr<ClientClaims::Claim>, claim_kinds.size()> claims_;
  ClientTraits traits_;
  Function<bool()> is_wait_cancelled_ = [] { return false; };
  // That of a writer that was not connected at this client's first open; otherwise 0.
  uint64_t absent_writer_grant_revision_ = 0;
  bool is_new_client_ = false;  // This is the client's first connection.
  bool is_closed_ = false;
  bool are_writer_claims_added_ = false;  // To every connection of the client.
  bool is_registered_ = false;
  bool may_write_ = false;
  bool is_updating_header_ = false;  // For a takeover, a read barrier or a handover.
  Condition header_updated_;
  Status update_status_;  // Of the last such update.
  uint64_t running_count_ = 0;
  uint64_t write_count_ = 0;
  enum class DrainState : uint8_t { not_started, flushing, finished };
  DrainState drain_state_ = DrainState::not_started;
  std::vector<Callback<>> drain_waiters_;
};

// What this host knows about the writer of one disk.
class WriterGate {
 public:
  WriterGate(WriterTable& table, uint64_t disk_id) : table_(table), disk_id_(disk_id) {}
  WriterGate(const WriterGate&) = delete;
  WriterGate& operator=(const WriterGate&) = delete;
  ~WriterGate();

  // Ignores a record that is older than the known one.
  void apply_record(const DiskHeader& header);
  const WriterRecord& get_record() const { return record_; }
  const AttachmentRecord& get_attachments() const { return attachments_; }
  // Call it after setting WriterState::is_superseded. Completes when the requests of the stale
  // clients have ended, and their writes are committed.
  void drain_revoked_clients(Callback<> done);

 private:
  friend class WriterPermit;
  friend class WriterTable;

  void apply_limits(const DiskHeader& header);
  bool is_superseded(const WriterState& state) const;
  bool has_revoked_writes() const;
  // Revokes every permission to write, after a failed read of a header that has changed.
  void invalidate_record(const Error& error);
  void commit_all_writes(Callback<> done);
  void release_stale_claims();
  // Releases the disk's cache locks if every client of this host is stale and drained.
  void release_locks_after_takeover();
  // Gives the writer's claim to every connection of the client, so that it ends with the last one.
  void add_writer_claims(const WriterState& state);
  void drain_stale_writers(Callback<> done);

  WriterTable& table_;
  const uint64_t disk_id_;
  WriterRecord record_;
  AttachmentRecord attachments_;  // From the header of `record_`.
  uint64_t limits_revision_ = 0;
  std::unique_ptr<DiskThrottle> throttle_;
  bool is_record_outdated_ = false;
  uint64_t invalidation_count_ = 0;
  std::vector<Callback<>> record_waiters_;
  ClientClaims claims_{table_.volume_, disk_id_};
  std::list<WriterPermit*> permits_;
  Condition revoked_writes_finished_;
  uint64_t running_takeover_count_ = 0;
  Condition takeover_finished_;
};

inline DiskThrottle* WriterPermit::find_throttle() const {
  return gate_->throttle_.get();
}

}  // namespace fencevol
