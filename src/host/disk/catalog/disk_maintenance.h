// Creates, deletes, resizes and renames disks, and changes their policy.
//
// Deleting and shrinking first commit the new size and a cleanup limit in the catalog, and then
// free the extents in between. Any host can finish a cleanup that a crash interrupted.
#pragma once

#include "host/disk/access/client_summary_store.h"
#include "host/disk/access/open_disk_table.h"
#include "host/disk/catalog/layer_collector.h"
#include "host/disk/catalog/name_claims.h"

namespace fencevol {

// Call it under the locks that order a change, directly before the change. The change then
// precedes every change that the caller requests after its timeout or exit.
Task<Status> confirm_change(Cancellation cancellation);

// Whether a move may have taken the disk between the read of `listed` and its reload.
bool has_left_pair(const CatalogEntry& listed, const Result<CatalogEntry>& reloaded);

class DiskMaintenance {
 public:
  DiskMaintenance(const LayerContext& context, ClientSummaryStore& summaries,
                  LayerCollector& collector, NameClaims& names)
      : store_(context.store),
        catalog_(context.catalog),
        io_(context.io),
        open_disks_(context.open_disks),
        cleanup_cancellation_(context.cancellation),
        summaries_(summaries),
        collector_(collector),
        names_(names) {}

  NameClaims& get_name_claims() const { return names_; }

  Task<Status> create_disks(std::vector<std::string> names, uint64_t size, DiskPolicy policy,
                            Cancellation cancellation);
  // As create_disks(), for the disk names of `claim`, with the other fields from `prototype`.
  Task<Status> insert_disks(NameClaim claim, CatalogEntry prototype, DiskPolicy policy,
                            Cancellation cancellation);
  Task<Status> delete_disks(std::vector<std::string> names, Cancellation cancellation);
  Task<Status> resize_disk(std::string name, uint64_t size, bool may_shrink,
                           Cancellation cancellation);
  // `is_recovery` is that of NameClaim.
  Task<Status> rename_disk(std::string name, std::string new_name, bool is_recovery,
                           Cancellation cancellation);
  Task<Status> set_policy(std::string name, DiskSettings settings, Cancellation cancellation);
  // Returns the disk's id. The caller announces the change.
  Task<Result<uint64_t>> set_limits(std::string name, DiskLimitsChange change,
                                    Cancellation cancellation);
  // Skips each disk that needs a cleanup but whose maintenance lock is taken, and adds its id to
  // `skipped_ids`.
  Task<Status> finish_interrupted_cleanups(std::set<uint64_t>& skipped_ids);
  Status validate_size(uint64_t size) const;
  // Returns the names of the unsettled entries that it has found since the previous call.
  std::set<std::string> take_unsettled_names() { return std::exchange(unsettled_names_, {}); }
  // Takes the disk's maintenance lock, and returns its entry with no cleanup pending.
  Task<Result<CatalogEntry>> lock_disk(AdvisoryLockGuard& lock, std::string name,
                                       Cancellation cancellation);
  // Takes the maintenance locks of the disks whose ids are the keys. While it waits for one that is
  // held for long, it holds none of the others.
  Task<Status> acquire_locks(std::map<uint64_t, AdvisoryLockGuard*> locks,
                             Cancellation cancellation);

  // These, and the private ones that take an entry, require the disk's maintenance lock.
  // Returns the current entry of `listed`, with no cleanup pending.
  Task<Result<CatalogEntry>> reload_locked_entry(CatalogEntry listed);
  // Takes the open lock of a disk or a snapshot exclusively, or fails with ErrorCode::busy if that
  // is open or reserved.
  Task<Status> exclude_clients(AdvisoryLockGuard& open_lock, uint64_t id, std::string name);
  // Replaces the stored entry by `entry` under `new_name`, in one transaction.
  Task<Status> assign_name(CatalogEntry entry, std::string new_name, bool is_recovery,
                           Cancellation cancellation);
  // Zeroes the rest of the disk's last extent, before that becomes readable or immutable.
  Task<Status> discard_tail(CatalogEntry entry);
  // Requires that no handle of it is open. The caller collects the layers of a layered entry.
  Task<Status> delete_unsettled_entry(CatalogEntry entry);

 private:
  // Adds the id of a layered disk to `owner_ids`, whose layers the caller then collects.
  Task<Status> delete_disk(std::string name, Cancellation cancellation,
                           std::set<uint64_t>& owner_ids);

  Task<Result<CatalogEntry>> read_head(CatalogEntry entry);
  Task<Status> grow_disk(CatalogEntry entry, uint64_t size);
  Task<Status> check_may_truncate(CatalogEntry entry, bool is_deleted);
  Task<Status> exclude_snapshot_clients(std::list<AdvisoryLockGuard>& open_locks,
                                        CatalogEntry entry);
  Task<Status> truncate_disk(CatalogEntry entry, uint64_t size, bool is_deleted,
                             Cancellation cancellation);
  Task<Status> finish_cleanup(CatalogEntry& entry);

  MetadataStore& store_;
  Catalog& catalog_;
  DiskIo& io_;
  OpenDiskTable& open_disks_;
  const Cancellation& cleanup_cancellation_;
  ClientSummaryStore& summaries_;
  LayerCollector& collector_;
  NameClaims& names_;
  std::set<std::string> unsettled_names_;
};

}  // namespace fencevol
