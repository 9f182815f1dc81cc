// Creates, deletes, resizes and renames disks, and changes their policy.
//
// Deleting and shrinking first commit the new size and a cleanup limit in the catalog, and then
// free the extents in between. Any host can finish a cleanup that a crash interrupted.
#pragma once

#include "host/disk/access/client_summary_store.h"
#include "host/disk/access/open_disk_table.h"
#include "host/disk/catalog/catalog.h"

namespace fencevol {

// Call it under the locks that order a change, directly before the change. The change then
// precedes every change that the caller requests after its timeout or exit.
Task<Status> confirm_change(Cancellation cancellation);

class DiskMaintenance {
 public:
  DiskMaintenance(MetadataStore& store, Catalog& catalog, DiskIo& io, OpenDiskTable& open_disks,
                  ClientSummaryStore& summaries)
      : store_(store), catalog_(catalog), io_(io), open_disks_(open_disks), summaries_(summaries) {}

  Task<Status> create_disks(std::vector<std::string> names, uint64_t size, DiskPolicy policy,
                            Cancellation cancellation);
  Task<Status> delete_disks(std::vector<std::string> names, Cancellation cancellation);
  Task<Status> resize_disk(std::string name, uint64_t size, bool may_shrink,
                           Cancellation cancellation);
  Task<Status> rename_disk(std::string name, std::string new_name, Cancellation cancellation);
  // As DiskManager::check_names_are_free().
  Task<Status> check_names_are_free(std::vector<std::string> names, bool may_wait);
  Task<Status> set_policy(std::string name, DiskPolicy policy, Cancellation cancellation);
  // Fails with ErrorCode::busy if the maintenance lock of a disk that needs a cleanup is taken.
  Task<Status> finish_interrupted_cleanups();
  // Takes the disk's maintenance lock, and returns its entry with no cleanup pending.
  Task<Result<CatalogEntry>> lock_disk(AdvisoryLockGuard& lock, std::string name);
  // As DiskManager::cancel_cleanups().
  void cancel_cleanups() {
    cleanup_cancellation_.is_requested = [] { return true; };
  }

 private:
  Task<Status> delete_disk(std::string name, Cancellation cancellation);
  Status validate_size(uint64_t size) const;
  Task<Status> check_name_is_free(std::string name);
  Task<bool> acquire_lock(AdvisoryLockGuard& lock, uint64_t disk_id, bool wait);

  // These require the disk's maintenance lock.
  // Takes the open lock exclusively, or fails with ErrorCode::busy if the disk is open or reserved.
  Task<Status> exclude_clients(AdvisoryLockGuard& open_lock, CatalogEntry entry);
  Task<Status> truncate_disk(CatalogEntry entry, uint64_t size, bool is_deleted,
                             Cancellation cancellation);
  Task<Status> finish_cleanup(CatalogEntry& entry);
  Task<Status> discard_range(uint64_t disk_id, uint64_t begin, uint64_t end,
                             const Cancellation& cancellation = no_cancellation);

  MetadataStore& store_;
  Catalog& catalog_;
  DiskIo& io_;
  OpenDiskTable& open_disks_;
  ClientSummaryStore& summaries_;
  Cancellation cleanup_cancellation_;
};

}  // namespace fencevol
