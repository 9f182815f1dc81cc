// The application locks of one disk handle. They are advisory locks on the metadata shard, so they
// pin no cache lock, are reclaimed after a failover, and end with the host's epoch.
#pragma once

#include <map>

#include "host/disk/access/open_disk_table.h"

namespace fencevol {

// The methods implement those of DiskHandle with the same meaning.
class RangeLocks {
 public:
  RangeLocks(Volume& volume, DiskIo& io, DiskWriteState& disk, OpenDiskTable& open_disks);

  RangeLockId acquire_lock(const RangeLock& lock, bool wait, Callback<bool> done);
  void cancel_lock(RangeLockId id);
  bool has_locks() const { return !entries_.empty(); }
  Task<Status> release_lock(RangeLockId id);
  // Requires that the disk has just been flushed.
  void release_all_locks();

 private:
  struct Entry {
    AdvisoryLock lock;
    AdvisoryLockId advisory_id{};
    Callback<bool> done;  // Null once it has been called.
  };
  using EntryPointer = std::shared_ptr<Entry>;

  // The locks of the holders that had exited before this handle's open.
  struct PendingReleases {
    bool is_finished = false;
    std::vector<Callback<>> waiters;
  };

  void send_request(RangeLockId id, bool wait);
  // A wait for the lease can outlive this object, so it continues only if the entry still exists.
  void deliver_answer(RangeLockId id, bool is_granted);

  Volume& volume_;
  DiskIo& io_;
  DiskWriteState& disk_;
  std::map<RangeLockId, EntryPointer> entries_;
  RangeLockId last_id_{};
  const std::shared_ptr<PendingReleases> pending_releases_ = std::make_shared<PendingReleases>();
};

}  // namespace fencevol
