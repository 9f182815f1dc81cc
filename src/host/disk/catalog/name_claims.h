// R1: one name has one disk or snapshot in all pairs. Each change that adds a name claims it here.
#pragma once

#include "host/disk/catalog/catalog.h"

namespace fencevol {

// Covers the catalog buckets of `names`, so creations in different buckets run concurrently.
AdvisoryLock make_creation_lock(const std::vector<std::string>& names);

// I11: they are taken in this order, after maintenance locks.
struct NameLocks {
  void release_locks() {
    creation_lock.release();
    snapshot_name_lock.release();
  }

  AdvisoryLockGuard snapshot_name_lock;  // Of the names with the form DISK@SNAPSHOT.
  AdvisoryLockGuard creation_lock;       // Of the disk names.
};

class NameClaims {
 public:
  // `check_other_pairs` is null if the volume is not part of a cluster of pairs.
  NameClaims(MetadataStore& store, Catalog& catalog, OtherPairsChecker check_other_pairs)
      : store_(store), catalog_(catalog), check_other_pairs_(std::move(check_other_pairs)) {}

  // Fails with ErrorCode::already_exists if any pair has one of the names. Otherwise no other claim
  // of them succeeds until the caller, having committed them, releases `locks`.
  Task<Status> claim_names(NameLocks& locks, NameClaim claim, Cancellation cancellation);
  // The part of claim_names() for a repair, which holds all creation locks and knows its own pair's
  // names. If it returns false, the caller releases its locks, and calls wait_for_retry().
  Task<Result<bool>> claim_in_other_pairs(NameClaim claim, Cancellation cancellation);
  // Precedes a repair's first call of claim_in_other_pairs().
  void start_repair() { repair_start_time_ = store_.get_context().loop.get_time(); }
  Task<> wait_for_retry(uint64_t retry_count);
  // As DiskManager::check_names_are_free().
  Task<Status> check_names_are_free(std::vector<std::string> names, bool may_wait);

 private:
  // Returns false too while a pair that it needs is unavailable, until 10 s after `start_time`.
  Task<Result<bool>> try_other_pairs(NameClaim claim, Cancellation cancellation,
                                     TimePoint start_time);
  // These two fail with ErrorCode::busy if a lock is taken and `cancellation` is null.
  Task<Status> acquire_locks(NameLocks& locks, const NameClaim& claim, LockMode creation_mode,
                             const Cancellation* cancellation);
  Task<Status> acquire_lock(AdvisoryLockGuard& guard, AdvisoryLock lock,
                            const Cancellation* cancellation);
  Task<Status> check_own_pair(const std::vector<std::string>& names);
  Task<Status> check_name_is_free(std::string name);

  MetadataStore& store_;
  Catalog& catalog_;
  const OtherPairsChecker check_other_pairs_;
  TimePoint repair_start_time_;
};

}  // namespace fencevol
