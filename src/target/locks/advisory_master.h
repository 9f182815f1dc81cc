// Grants advisory locks and relays probes to their holders.
#pragma once

#include <map>
#include <set>

#include "target/locks/conflict_index.h"
#include "target/locks/lock_master.h"

namespace fencevol {

// The session and reclaim methods mean what they do in LockMaster. The master starts suspended.
class AdvisoryMaster {
 public:
  explicit AdvisoryMaster(HostSender& sender) : sender_(sender) {}

  void set_suspended(bool is_suspended);

  void request_lock(HostId host, const AdvisoryRequest& request);
  void release_lock(HostId host, uint64_t id);
  void start_probe(HostId host, const Probe& probe);
  void record_probe_answer(HostId host, uint64_t id);

  void cancel_requests(HostId host);
  void reclaim_locks(HostId host, const std::vector<AdvisoryRequest>& locks);
  void drop_host(HostId host);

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
  };

  struct Resource {
    ConflictIndex granted;
    ConflictIndex waiting;
  };

  struct PendingProbe {
    HostId host{};
    Probe probe;
    bool is_started = false;
    std::set<HostId> awaited_hosts;
  };

  // Removes the host's waiting locks, and its granted ones too if `includes_granted` is set.
  void remove_locks(HostId host, bool includes_granted, uint64_t first_id = 0,
                    uint64_t last_id = UINT64_MAX);
  // Returns the entry's number, or nothing if the host already has a lock with that id.
  std::optional<uint64_t> insert_entry(const Entry& entry);
  void erase_entry(uint64_t number);
  // Grants the waiter unless a holder or an earlier waiter conflicts; otherwise refuses a try-lock.
  void process_waiter(uint64_t number);
  void process_probe(uint64_t id);
  void process_all_probes();

  HostSender& sender_;
  bool is_suspended_ = true;
  uint64_t served_count_ = 0;
  std::map<AdvisoryResource, Resource> resources_;
  std::map<uint64_t, Entry> entries_;  // By number, which is the order of arrival.
  std::map<LockKey, uint64_t> numbers_;
  uint64_t next_number_ = 0;
  std::map<uint64_t, PendingProbe> probes_;
  uint64_t next_probe_id_ = 1;
};

}  // namespace fencevol
