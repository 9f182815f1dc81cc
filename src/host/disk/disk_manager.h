// The thin disks of the volume, as one host sees them during one host epoch.
//
// Callbacks may run inside the call that they were passed to, only while the lease is held (I1),
// and never after Volume::close(). When the epoch ends: close the volume, destroy every DiskHandle,
// destroy the manager, destroy the volume.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/cancellation.h"
#include "host/cache/volume.h"
#include "host/disk/access/client_summary.h"
#include "host/disk/access/client_traits.h"
#include "host/disk/access/read_set.h"
#include "host/disk/catalog/disk_usage.h"
#include "host/disk/catalog/name_claim.h"
#include "host/disk/catalog/name_entry.h"
#include "host/disk/catalog/snapshot_requests.h"
#include "host/disk/disk_limits.h"
#include "host/disk/disk_range.h"
#include "host/disk/pair_mask.h"
#include "protocol/export_name.h"

namespace fencevol {

class Attachment;
class MoveTable;

// See DiskHandle::get_content_mark().
struct ContentMark {
  ExtentAddress extent;
  uint64_t change_mark = 0;
};

struct DiskInfo {
  uint64_t id = 0;  // Never reused.
  std::string name;
  uint64_t size = 0;
  bool is_snapshot = false;       // It is read-only, and `name` is DISK@SNAPSHOT.
  bool is_write_through = false;  // Known only to a handle and a DiskDescription.
  bool is_incoming = false;       // The unfinished copy of a move. Only list_disks() returns one.
  PairMask former_pairs;          // As in DiskHeader. Known only to a handle.
};

struct DiskScan {
  std::vector<uint64_t> bucket_versions;  // Each NameEntry::bucket_version, from before `disks`.
  std::vector<DiskInfo> disks;            // As DiskManager::list_disks().
};

// `single_writer`: one client at a time can write, on all hosts together.
enum class DiskPolicy : uint8_t { shared, single_writer };

// An empty field leaves that setting unchanged.
struct DiskSettings {
  std::optional<DiskPolicy> policy;
  std::optional<bool> is_write_through;  // Each write is committed before its reply.
};

struct DiskDescription {
  DiskInfo info;
  DiskPolicy policy{};
  uint64_t allocated_size = 0;  // Of the mapped extents, within the disk's size.
  std::string writer_host;      // Of the newest writer under the policy; empty if there is none.
  std::vector<std::string> suspended_hosts;  // Their clients of the disk wait for their restart.
  uint32_t layer_count = 1;
  DiskLimits limits;
  std::string owner_host;  // Of the attached owner, if that host is active; otherwise empty.
};

// What the single-writer policy knows about one client process and one disk. It is part of the
// client registry's format.
struct WriterState {
  // Values of `is_superseded`, besides 1.
  static constexpr uint32_t refused_by_claim = 2;
  static constexpr uint32_t header_lost = 3;
  static constexpr uint32_t reply_dropped = 4;

  // Requires `is_superseded`.
  std::string_view get_stale_reason() const {
    if (is_superseded == refused_by_claim) {
      return "a VM or another writer was using it when this client wrote";
    }
    if (is_superseded == reply_dropped) {
      return "the reply to one of its writes may be lost, at a stop of its host or in a proxy";
    }
    if (is_superseded == header_lost) {
      return "its header, which names the writer, is lost";
    }
    return reads.is_outdated != 0 ? "another client has changed the disk since this client read it"
                                  : "a newer client has written to it";
  }

  uint64_t open_number = 0;  // OpenHistory::open_count after the client's first open.
  uint32_t has_written = 0;
  uint32_t is_superseded = 0;  // Every operation fails with ErrorCode::stale.
  ReadSet reads;               // Until `has_written`.
  uint64_t open_revision = 0;  // WriterRecord::revision at the first open; zero if it is unknown.
  // Zero, unless release 0.3.0 has admitted the client as a migration's destination. It is then the
  // only client whose writes the guest can know of.
  uint64_t source_open_number = 0;
};

struct AllocationRun {
  uint64_t length = 0;
  bool is_allocated = false;  // An unallocated run reads as zeros.
  bool is_lost = false;       // Allocated, and every read of it fails.
};

// An application's advisory lock on bytes of a disk.
struct RangeLock {
  uint64_t offset = 0;
  uint64_t length = 0;
  LockMode mode{};
};

enum class RangeLockId : uint64_t {};

// For a lock of the client's disk, it completes when the modifying request that the client has
// begun needs no further call of its handle. For a lock of another disk, it completes at once
// unless the connection is ending; then it does when the modifications have ended.
using SubmissionBarrier = Function<void(bool is_same_disk, Callback<> done)>;

// One client connection's use of a disk. The caller has checked that every range is nonempty and
// within the disk; ranges have any alignment. Buffers stay valid until the callback.
class DiskHandle {
 public:
  // Requires that close() has completed, or that the volume is closed.
  virtual ~DiskHandle() = default;

  virtual const DiskInfo& get_info() const = 0;
  // An open does not always wait until a closed handle has released its locks. This waits for the
  // handles that share `state`.
  virtual void wait_for_closed_handles(const WriterState& /*state*/, Callback<> done) { done(); }
  // Makes the handle share `state` with the client's other handles. Call it before any operation.
  // `state` is all zeros for a new client, and outlives the handle.
  virtual void track_writer(WriterState& state) = 0;
  // Call it after track_writer(), as the first operation. Fails for the second start of a VM,
  // and for a migration's destination that has no source.
  virtual void admit_client(ClientTraits traits, Callback<Status> done) = 0;
  // Makes the client of a shared disk stale. It would repeat the modification after its reconnect,
  // over the later writes of others.
  virtual void record_dropped_reply() {}
  virtual bool is_shared() const { return false; }
  // Fails if the single-writer policy has made the client stale.
  virtual Status check_staleness() const { return {}; }
  // For an abandoned stop; it needs no lease. Whether the disk's writes on this host are committed.
  virtual bool check_writes_committed() { return false; }

  // Charges a request to the disk's limits, before any of it starts. If the result is false, repeat
  // the call after `handler` has run. That must not call the handle.
  virtual bool try_admit_request(uint64_t /*byte_count*/) { return true; }
  virtual void set_admission_handler(Callback<> /*handler*/) {}

  virtual void read(uint64_t offset, MutableByteView output, Callback<Status> done) = 0;
  // As Volume::verify_stored_blocks(), for a range that read() has returned.
  virtual void verify_stored_range(uint64_t /*offset*/, uint64_t /*length*/,
                                   Callback<Status> done) {
    done({});
  }
  virtual void write(uint64_t offset, ByteView data, Callback<Status> done) = 0;
  // These two complete a read or write within the call if it needs no wait, and otherwise have no
  // effect on the content. The first returns the consecutive parts of the data, which are
  // valid until the next call of any handle, or else none.
  virtual std::span<const ByteView> try_read(uint64_t /*offset*/, size_t /*length*/) { return {}; }
  virtual bool try_write(uint64_t /*offset*/, ByteView /*data*/) { return false; }
  // Returns nothing unless the range lies in one extent of a disk without layers, whose mapping is
  // cached. is_unchanged_since() holds from a later read of the range until it may have changed.
  virtual std::optional<ContentMark> get_content_mark(DiskRange /*range*/) { return {}; }
  virtual bool is_unchanged_since(DiskRange /*range*/, const ContentMark& /*mark*/) {
    return false;
  }
  // A write that waits for the disk's connected writer fails once `is_cancelled` returns true.
  virtual void set_wait_cancellation(Function<bool()> /*is_cancelled*/) {}
  // The release of any lock on this host calls `barrier`.
  virtual void set_submission_barrier(SubmissionBarrier /*barrier*/) {}
  // `is_exited_holder` returns true if the client has exited with a lock, while another process
  // keeps its socket open. An open of the disk then waits for the close of this handle.
  virtual void set_exit_predicate(Function<bool()> /*is_exited_holder*/) {}
  // For a `fencevol lock`. A key identifies a process on every host of its machine. A lock release
  // then also waits for the started writes of disconnected and killed clients on each other host
  // that has a handle with `process_key` among its `ancestor_keys`, or for the fence of that host.
  virtual void track_nested_locks(uint64_t /*process_key*/,
                                  const std::vector<uint64_t>& /*ancestor_keys*/) {}
  // Makes the range read as zeros. If `deallocate` is set, extents that it covers are freed;
  // otherwise they are allocated.
  virtual void zero(uint64_t offset, uint64_t length, bool deallocate, Callback<Status> done) = 0;
  // As zero() with `deallocate`, except that no dirty bitmap has to list the range's holes.
  virtual void trim(uint64_t offset, uint64_t length, Callback<Status> done) {
    zero(offset, length, /*deallocate=*/true, std::move(done));
  }
  // Makes the running calls of zero() fail early, and those of write() instead of waiting for a
  // lock. Any part of their ranges may be modified. No further call may follow.
  virtual void cancel_modifications() {}
  // Commits every completed write of every handle of this disk on this host, and their mapping.
  virtual void flush(Callback<Status> done) = 0;
  // Returns consecutive runs from `offset` that cover at least 1 and at most `length` bytes.
  virtual void get_allocation(uint64_t offset, uint64_t length,
                              Callback<Result<std::vector<AllocationRun>>> done) = 0;
  // The same for a snapshot, where `is_allocated` marks the blocks that may differ in the older
  // snapshot `older_name` of its disk. That one then stays open as long as the handle.
  virtual void get_changed_ranges(std::string older_name, uint64_t offset, uint64_t length,
                                  Callback<Result<std::vector<AllocationRun>>> done) = 0;
  // The operation's bytes lie within one block. It is committed, with its mapping, at completion.
  virtual void execute_atomic(uint64_t offset, AtomicOperation operation,
                              Callback<Result<uint64_t>> done) = 0;

  // `done` never runs inside the call. It receives false only if `wait` is false and the range is
  // taken. Locks conflict even if one handle holds both.
  virtual RangeLockId acquire_lock(const RangeLock& lock, bool wait, Callback<bool> done) = 0;
  // Withdraws a request whose `done` has not run, and never will, or is running.
  virtual void cancel_lock(RangeLockId id) = 0;
  // Waits for the started modifications of every handle of this disk on this host, flushes, and
  // releases a granted lock, also of a stale client. Completes once the lock master has released
  // it.
  virtual void release_lock(RangeLockId id, Callback<Status> done) = 0;
  // Returns a time before which fencing takes no granted lock away. It may be in the past.
  virtual TimePoint promise_locks() = 0;

  // Waits for the handle's operations, flushes, releases its locks, and gives up the host's open
  // lock if this was the disk's last handle. Requires that no lock request waits. `done` may
  // destroy the handle. No operation may follow.
  virtual void close(Callback<> done) = 0;
};

// Counts the opens of a disk by all hosts (I6). A shrink or a change of the policy counts as an
// open that is foreign to all.
struct OpenHistory {
  uint64_t open_count = 0;
  // The value of open_count after the last open by a host other than this one; 0 if none.
  uint64_t last_foreign_open = 0;
};

// The ranges of a disk whose reads fail because metadata is lost.
struct LostData {
  std::string disk_name;
  std::vector<DiskRange> ranges;  // Ascending, and not adjacent.
};

struct DataBlocks {
  ExtentAddress extent;
  BlockMask mask;
};

struct DiskCheckReport {
  uint64_t disk_count = 0;
  uint64_t mapped_extent_count = 0;
  uint64_t reserved_extent_count = 0;
  std::vector<std::string> problems;
  std::vector<LostData> lost_data;
};

struct RepairOptions {
  std::vector<BlockIndex> damaged_blocks;  // As the primary of the metadata shard has found them.
  // Only rewrites the blocks of which this host has an intact copy, and those of its journal.
  bool is_cache_only = false;
  std::vector<std::string> zeroed_disks;  // The lost data of these disks becomes zeros.
  // A data shard's copy of a stamp block counts as lost if it is unavailable.
  bool allows_degraded = false;
  // Those of every host, with the layers of their chains. Each keeps its id if its entry is lost.
  std::vector<uint64_t> open_disk_ids;
  std::vector<std::string> accepted_disks;  // See repair/unverified_data.h.
};

struct RepairReport {
  std::vector<std::string> actions;
  std::vector<LostData> zeroed_data;
  std::vector<uint64_t> open_disk_ids;  // Of this host, for RepairOptions::is_cache_only.
};

struct ExtentLocation {
  ExtentAddress address;
  uint64_t disk_id = 0;
  uint64_t offset = 0;
};

struct ExtentSearchResult {
  std::vector<DiskInfo> open_disks;
  std::vector<ExtentLocation> locations;
};

class DiskManager {
 public:
  virtual ~DiskManager() = default;

  // Creates all of the disks, durably, or none if a name is invalid, repeated or taken. After
  // another error, such as a full store, the message says how many of them exist.
  virtual void create_disks(std::vector<std::string> names, uint64_t size, DiskPolicy policy,
                            Callback<Status> done, Cancellation cancellation = {}) = 0;
  // Frees the extents and the store space of each disk. Attempts every name, and returns the error
  // of the first that fails: ErrorCode::busy if a host has that disk open.
  virtual void delete_disks(std::vector<std::string> names, Callback<Status> done,
                            Cancellation cancellation = {}) = 0;
  // Shrinking fails unless `may_shrink` is set, and with ErrorCode::busy if the disk is open.
  virtual void resize_disk(std::string name, uint64_t size, bool may_shrink, Callback<Status> done,
                           Cancellation cancellation = {}) = 0;
  // Atomic. Fails with ErrorCode::busy if a host has the disk open.
  virtual void rename_disk(std::string name, std::string new_name, Callback<Status> done,
                           Cancellation cancellation = {}) = 0;
  // The same for a duplicate that `force` has restored, also in a closed pair.
  virtual void rename_restored_disk(std::string name, std::string new_name, Callback<Status> done) {
    rename_disk(std::move(name), std::move(new_name), std::move(done));
  }
  // A change fails with ErrorCode::busy if a host has the disk open.
  virtual void set_policy(std::string name, DiskSettings settings, Callback<Status> done,
                          Cancellation cancellation = {}) = 0;
  // Completes when every host that has the disk open applies the new limits, or is fenced.
  virtual void set_limits(std::string name, DiskLimitsChange change, Callback<Status> done,
                          Cancellation cancellation = {}) = 0;
  virtual void describe_disk(std::string name, Callback<Result<DiskDescription>> done,
                             Cancellation cancellation = {}) = 0;
  // This and list_disk_usage() scan as Catalog::list_entries_with_other_pairs() does.
  virtual void list_disks(Callback<Result<std::vector<DiskInfo>>> done,
                          Cancellation cancellation = {}) = 0;
  virtual void scan_disks(Callback<Result<DiskScan>> done) = 0;
  // This, describe_disk() and the opens also take a snapshot's name.
  virtual void find_disk(std::string name, Callback<Result<DiskInfo>> done) = 0;
  // I24: with `is_passive`, its wait for a lock gets no host fenced.
  virtual void read_name_entry(std::string name, bool is_passive,
                               Callback<Result<NameEntry>> done) = 0;
  // Searches under the creation locks, and fails with ErrorCode::already_exists if it finds one of
  // `names`. Fails with ErrorCode::busy if such a lock is taken, unless `may_wait` is set.
  // Without names, it takes all creation locks. It commits every earlier deletion and rename.
  virtual void check_names_are_free(std::vector<std::string> names, bool may_wait,
                                    Callback<Status> done) = 0;

  virtual void create_snapshots(CreateSnapshotsRequest request,
                                Callback<Result<SnapshotCreation>> done,
                                Cancellation cancellation = {}) = 0;
  // These two complete when the layers that no name needs any more are freed or merged.
  virtual void delete_snapshots(DeleteSnapshotsRequest request, Callback<Status> done,
                                Cancellation cancellation = {}) = 0;
  virtual void roll_back_disks(RollBackRequest request, Callback<Status> done,
                               Cancellation cancellation = {}) = 0;
  // Creates the clones as create_disks() does.
  virtual void clone_snapshot(CloneRequest request, Callback<Status> done,
                              Cancellation cancellation = {}) = 0;
  virtual void import_difference(ImportDifferenceRequest request, Callback<Status> done,
                                 Cancellation cancellation = {}) = 0;
  // Returns each `older_name` that DiskHandle::get_changed_ranges() accepts for the export `name`.
  virtual void list_dirty_bitmaps(std::string name,
                                  Callback<Result<std::vector<std::string>>> done) = 0;
  virtual void list_disk_usage(ListDiskUsageRequest request,
                               Callback<Result<std::vector<DiskUsage>>> done,
                               Cancellation cancellation = {}) = 0;
  virtual void list_snapshots(ListSnapshotsRequest request,
                              Callback<Result<std::vector<SnapshotInfo>>> done,
                              Cancellation cancellation = {}) = 0;

  // Completes once every other host that has the disk open has answered a probe or been fenced, and
  // this host's handles whose client has disconnected are closed (I7). `is_client_closed` is asked
  // at every such probe; once it returns true, the caller must go on to close() the handle.
  virtual void open_disk(std::string name, Function<bool()> is_client_closed,
                         Callback<Result<std::unique_ptr<DiskHandle>>> done) = 0;
  // As open_disk(), for a client that already has `disk` open or had it open at a clean stop. It
  // does not count in the OpenHistory, unless the name now belongs to another disk (I6).
  virtual void reopen_disk(DiskInfo disk, Function<bool()> is_client_closed,
                           Callback<Result<std::unique_ptr<DiskHandle>>> done) = 0;
  // Opens the disk as reopen_disk() does, for an attachment that has yet to be prepared or resumed.
  virtual void open_attachment(std::string name, ClientToken token, Function<bool()> is_cancelled,
                               Callback<Result<std::shared_ptr<Attachment>>> done) = 0;
  // Completes once each host has released the disk for its disconnected clients, or is fenced.
  virtual void probe_disk(uint64_t disk_id, Function<bool()> is_client_closed,
                          Callback<Status> done) = 0;
  virtual void get_open_history(uint64_t disk_id, Callback<Result<OpenHistory>> done) = 0;
  // Two calls return different values if a client on any host has modified the disk between them.
  virtual void get_write_revision(uint64_t disk_id, Callback<Result<uint64_t>> done) = 0;
  // Reads what the cluster knows about the clients that this host has had since the machine's boot.
  virtual void load_client_evidence(Callback<Result<ClientEvidence>> done) = 0;
  // Completes when these values, or those of a later call, are committed. A reserved disk counts as
  // open for deletes, shrinks and renames, also after this epoch, until the clients are revoked.
  virtual void save_client_summary(ClientSummary summary, std::vector<uint64_t> reserved_disk_ids,
                                   Callback<Status> done) = 0;

  // Verifies the catalog, maps, bitmap and reservations against one another.
  virtual void check_metadata(Callback<Result<DiskCheckReport>> done,
                              Cancellation cancellation = {}) = 0;
  // Returns the ranges of `blocks` in each disk and snapshot whose chain maps them.
  virtual void locate_data_blocks(std::vector<DataBlocks> blocks,
                                  Callback<Result<std::vector<LostData>>> done,
                                  Cancellation cancellation = {}) = 0;
  // Rebuilds damaged blocks, records what is lost, and frees leaked extents. Safe to interrupt.
  virtual void repair_metadata(RepairOptions options, Callback<Result<RepairReport>> done,
                               Cancellation cancellation = {}) = 0;
  // Finds those of `extents` that the cached maps of this host's open disks contain. Takes no lock.
  virtual void locate_extents(std::vector<ExtentAddress> extents,
                              Callback<Result<ExtentSearchResult>> done) = 0;
  virtual uint64_t get_journal_transaction_count() const = 0;
  // As HostReport::is_volume_full.
  virtual bool is_volume_full() const = 0;

  // Null only in a test double.
  virtual MoveTable* get_moves() { return nullptr; }

  // For a clean stop: deletions and shrinks leave the rest of their extents to RecoveryCleanup.
  virtual void cancel_cleanups() {}
  // For a clean leave, after every handle is closed: returns the reservations and commits all
  // metadata in place. The manager writes nothing afterwards.
  virtual void shut_down(Callback<> done) = 0;
};

// The manager is usable at once; requests wait until it has set up its journal.
std::unique_ptr<DiskManager> create_disk_manager(const NodeContext& context, Volume& volume,
                                                 OtherPairsChecker check_other_pairs = {});

}  // namespace fencevol
