// Grants advisory locks and relays probes to their holders.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "target/locks/conflict_index.h"
#include "target/locks/lock_master.h"

namespace fencevol {

// The session and reclaim methods mean what they do in LockMaster. The master starts suspended.
class AdvisoryMaster {
 public:
  AdvisoryMaster(EventLoop& loop, HostSender& sender);

  void set_suspended(bool is_suspended);

  void request_lock(HostId host, const AdvisoryRequest& request);
  // The waiters are served at the loop's next batching point, so a burst scans them once.
  void release_lock(HostId host, uint64_t id);
  void start_probe(HostId host, const Probe& probe);
  void record_probe_answer(HostId host, uint64_t id);

  void cancel_requests(HostId host);
  void reclaim_locks(HostId host, const std::vector<AdvisoryRequest>& locks);
  // Releases the locks of the host's earlier sessions that it has not reclaimed.
  void finish_reclaim(HostId host);
  // If a `fencevol lock` of the host has nested ones on other hosts, the requests that conflict
  // with the host's application locks wait until those hosts have answered a probe.
  void drop_host(HostId host);

  // Its work does not grow with the locks that nobody waits for.
  void for_each_blocker(BlockerVisitor visit) const;
  // Counts answered lock requests and probes.
  uint64_t get_served_count() const { return served_count_; }
  // Lists them in the order of their arrival.
  void report_application_locks(ShardLockReport& report) const;

 private:
  using LockKey = std::pair<HostId, uint64_t>;

  struct Entry {
    HostId host{};
    AdvisoryRequest request;
    bool is_granted = false;
    bool needs_reclaim = false;  // Granted in a session that has ended.
  };

  using HostIndexes = std::map<HostId, ConflictIndex>;  // Has no empty index.

  struct Resource {
    HostIndexes granted;
    HostIndexes waiting;
    // Of `open_disk`: the holders that no other host's probe of `writable_disk` has followed since
    // their grant or their own last probe, in their current session.
    std::set<HostId> unprobed_hosts;
    // The pairs of a waiting host and a holder that blocks it. Every change resets it.
    mutable std::optional<std::vector<std::pair<HostId, HostId>>> blockers;
  };

  struct PendingProbe {
    std::optional<HostId> host;  // Empty for the probe of a GrantBarrier.
    Probe probe;
    bool is_started = false;
    std::set<HostId> awaited_hosts;
  };

  // Delays application locks until the writes of former holders' nested commands have ended.
  struct GrantBarrier {
    bool delays_lock(const AdvisoryLock& lock) const;

    bool delays_all_locks = false;
    std::map<AdvisoryResource, ConflictIndex> dropped_locks;
  };

  void start_barrier(GrantBarrier barrier, std::set<HostId> nested_hosts);
  void start_recovery_barrier();
  std::set<HostId> list_delayed_hosts(uint64_t probe_id) const;
  void process_all_waiters();

  // Removes the host's locks that `is_removed` selects, and serves the waiters.
  void remove_locks(HostId host, Function<bool(Entry&)> is_removed);
  // Erases the entry, and leaves the waiters behind it to serve_waiters().
  void remove_lock(uint64_t number);
  // Examines a bounded number of each resource's waiters, and the rest in later iterations.
  void serve_waiters();
  // Lists, by number, the waiters that the removal of the locks within `range` may have unblocked.
  std::deque<uint64_t> list_unblocked_waiters(const AdvisoryLock& range) const;
  // Returns the entry's number, or nothing if the host already has a lock with that id.
  std::optional<uint64_t> insert_entry(const Entry& entry);
  void erase_entry(uint64_t number);
  void add_to_index(uint64_t number, const Entry& entry);
  void remove_from_index(uint64_t number, const Entry& entry);
  // Grants the waiter unless a holder or an earlier waiter conflicts; otherwise refuses a try-lock.
  void process_waiter(uint64_t number);
  // For a nesting resource: whether its process is a `fencevol lock`. The locks of the descendants
  // of any other process are refused, so that a new master does not wait for their hosts.
  bool has_owner_lock(const Resource& resource) const;
  void process_probe(uint64_t id);
  // I7: an open skips the hosts that only read the disk. If one may have skipped `host`, it gets a
  // notice: a probe that nobody awaits, at which it cancels the writes of its closed clients.
  void report_skipped_probes(HostId host, uint64_t disk_id);
  void record_open_probe(HostId host, uint64_t disk_id);
  void process_all_probes();

  HostSender& sender_;
  bool is_suspended_ = true;
  bool has_recovered_ = false;
  uint64_t served_count_ = 0;
  std::map<AdvisoryResource, Resource> resources_;
  std::set<AdvisoryResource> awaited_resources_;  // Those of `resources_` that have a waiter.
  std::map<uint64_t, Entry> entries_;             // By number, which is the order of arrival.
  std::map<LockKey, uint64_t> numbers_;
  // By request id: the numbers of the waiters of an ended session, which their resends get again.
  std::map<HostId, std::map<uint64_t, uint64_t>> cancelled_numbers_;
  uint64_t next_number_ = 0;
  std::map<uint64_t, PendingProbe> probes_;
  std::map<uint64_t, GrantBarrier> barriers_;  // By probe id.
  uint64_t next_probe_id_ = 1;
  // For each resource, a lock that covers those removed since the last serve_waiters().
  std::map<AdvisoryResource, AdvisoryLock> removed_ranges_;
  // The waiters that serve_waiters() has yet to examine. Some may be granted or erased by then.
  std::map<AdvisoryResource, std::deque<uint64_t>> unexamined_waiters_;
  std::unique_ptr<Timer> serve_timer_;
};

}  // namespace fencevol
