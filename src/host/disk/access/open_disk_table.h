// The disks that this host has open: their open locks, and the answers to probes (I7).
#pragma once

#include <list>
#include <map>
#include <set>

#include "host/disk/allocation/disk_lock_releaser.h"
#include "host/disk/layers/open_chain.h"

namespace fencevol {

class OpenDiskTable {
  struct Client {
    Function<bool()> is_closed;            // Null until the open has completed.
    SubmissionBarrier submission_barrier;  // May be null.
    Function<bool()> is_exited_holder;     // May be null.
    const WriterState* owner = nullptr;    // The same for all handles of a process.
    bool is_writer = false;                // It shares the disk's writable lock.
    bool was_skipped = false;              // It had closed when an open did not wait for it.
    bool is_releasing_locks = false;       // Nothing else remains of its close.
    std::vector<Callback<>> release_waiters;
    std::vector<Callback<>> probe_waiters;
    std::list<std::shared_ptr<Callback<>>> commit_waiters;  // A callback is null once it has run.
    std::vector<Callback<>> modification_waiters;           // Until the next scan.
  };

  struct OpenDisk {
    DiskInfo info;  // As of the latest open.
    DiskWriteState write_state;
    std::optional<OpenChain> chain;  // Set by the first Reference.
    TaskLimiter chain_loader{1};
    ModificationTracker modifications;
    AdvisoryLockGuard open_lock;
    bool is_locked = false;
    Condition locked;
    std::list<Client> clients;
    std::list<Client*> releasing_clients;  // Those with `is_releasing_locks`.
    size_t writer_count = 0;
    AdvisoryLockId writable_lock{};  // Requested or held while `writer_count` is positive.
    bool is_writable = false;
    Condition writable;
  };

 public:
  // One client's share of an open disk. The last share gives up the open lock.
  class Reference {
   public:
    Reference(OpenDiskTable& table, const DiskInfo& info);
    Reference(const Reference&) = delete;
    Reference& operator=(const Reference&) = delete;
    ~Reference() { remove_client(); }

    // Call it once, immediately after construction.
    Task<> wait_for_open_lock();
    // Requires the open lock. Unless another host has the disk open, it takes locks that delay the
    // opens of all other hosts, and returns true.
    Task<bool> exclude_other_hosts(std::array<AdvisoryLockGuard, 2>& guards);
    // The number of shares of the disk on this host, including this one.
    size_t get_client_count() const { return disk_->clients.size(); }
    OpenChain& get_chain() const { return *disk_->chain; }
    // Concurrent opens read the chain in turn, so that only the first one has to.
    TaskLimiter& get_chain_loader() const { return disk_->chain_loader; }
    // Makes later opens wait for this host. The lock master has the request before any later one.
    void request_writable_lock();
    // I7: precedes the client's first modification. Fails if the client has closed its connection
    // before an open that has not waited for this host.
    Task<Status> wait_for_writable_lock();
    // Completes when the other hosts have closed the handles of their exited readers too, or are
    // fenced. It gives up once this client has disconnected, because they may be waiting for it.
    Task<> probe_all_hosts();
    // Cancels the release of the cache locks that has followed the close of an earlier reader.
    void keep_cache_locks();
    // For a disk that another host has taken over.
    void release_cache_locks();
    OpenDiskTable& get_table() const { return table_; }
    DiskWriteState& get_write_state() const { return disk_->write_state; }
    ModificationTracker& get_modifications() const { return disk_->modifications; }
    // Completes when the modifications that any client of this host has started have ended, and its
    // disconnected clients can start no more. On other disks it awaits only the ending connections.
    // The calls of one batch of events share a scan.
    void wait_for_modifications(Callback<> done);
    // As DiskHandle::set_submission_barrier().
    void set_submission_barrier(SubmissionBarrier barrier) {
      client_->submission_barrier = std::move(barrier);
    }
    // As DiskHandle::set_exit_predicate().
    void set_exit_predicate(Function<bool()> is_exited_holder) {
      client_->is_exited_holder = std::move(is_exited_holder);
    }
    // While `is_closed` returns true, probes of the disk wait for release().
    void set_closed_predicate(Function<bool()> is_closed) {
      client_->is_closed = std::move(is_closed);
    }
    bool is_client_closed() const { return client_->is_closed(); }
    // Completes when the client's finished writes are committed. It may be called after release().
    void commit_writes(Callback<> done);
    void set_owner(const WriterState& owner) { client_->owner = &owner; }
    // For a closing lock holder whose writes are committed. If the disk has a connected client, for
    // whose requests the release may wait, probes no longer wait for this one.
    void start_lock_release();
    // Requires that the client's writes are committed.
    void release();

   private:
    void remove_client();

    OpenDiskTable& table_;
    OpenDisk* disk_;
    std::list<Client>::iterator client_;
  };

  OpenDiskTable(MetadataStore& store, DiskIo& io)
      : loop_(store.get_context().loop),
        volume_(store.get_volume()),
        transient_locks_(store.get_transient_locks()),
        io_(io),
        lock_releaser_(store),
        scan_timer_(loop_.create_timer([this] { scan_clients(); })) {}

  // Completes when, on every host, each handle of the disk whose client has disconnected is closed,
  // or the host is fenced. Closing waits for no probe, so two probes cannot deadlock. A handle may
  // still hold locks if another client of its host keeps the disk open.
  Task<> probe_disk(uint64_t disk_id);
  // The same for an open, which skips the other hosts that only read the disk.
  Task<> probe_writers(uint64_t disk_id);
  // Runs `probe`, or fails once `is_client_closed`, because another host can prolong a probe.
  Task<Status> run_unless_closed(Task<> probe, Function<bool()>& is_client_closed);
  // This host's part of probe_writers(), which may have completed without it.
  void handle_writer_probe(uint64_t disk_id, Callback<> done);
  // This host's part of a probe. The calls of one batch of events share a scan of the clients.
  void wait_for_closed_clients(uint64_t disk_id, Callback<> done);
  // Completes when the handles of this host that a probe may have skipped are closed. With `owner`,
  // it waits only for those of that process.
  void wait_for_lock_releases(uint64_t disk_id, const WriterState* owner, Callback<> done);
  // Completes when the disconnected and killed clients of all disks can modify them no more.
  void wait_for_ending_clients(Callback<> done);
  // Completes when each host has committed its finished writes of the disk, or is fenced.
  Task<> commit_writes_on_all_hosts(uint64_t disk_id);
  // This host's part of that.
  void commit_writes(uint64_t disk_id, Callback<> done);
  std::vector<DiskInfo> list_disks() const;
  // Returns the ids of those disks, and of the layers of their chains.
  std::vector<uint64_t> list_used_ids() const;
  // For a command that has changed the disk's map. Does nothing while the disk is open.
  void release_unused_locks(uint64_t disk_id);

 private:
  static bool has_connected_client(OpenDisk& disk);
  void commit_client_writes(OpenDisk& disk, Client& client, Callback<> done);
  // Returns the layers of `disk` that no other open disk has.
  std::vector<uint64_t> list_own_layers(const OpenDisk& disk) const;
  Task<> probe_other_hosts(AdvisoryResource resource);
  void scan_clients();
  void wait_for_releases(uint64_t disk_id, Callback<> done);
  void wait_for_submissions(OpenDisk& disk);
  void wait_for_other_disks(const OpenDisk* disk, Callback<> done);
  static void wait_for_submitted_modifications(OpenDisk& disk, Callback<> done);

  EventLoop& loop_;
  Volume& volume_;
  TransientLocks& transient_locks_;
  DiskIo& io_;
  DiskLockReleaser lock_releaser_;
  std::map<uint64_t, OpenDisk> disks_;
  std::map<uint64_t, std::vector<Callback<>>> scan_waiters_;  // By disk id.
  std::set<uint64_t> releasing_disks_;  // Their clients have modification_waiters.
  std::vector<Callback<>> ending_client_waiters_;
  const std::unique_ptr<Timer> scan_timer_;
};

constexpr AdvisoryResource get_open_resource(uint64_t disk_id) {
  return {AdvisoryNamespace::open_disk, disk_id};
}

}  // namespace fencevol
