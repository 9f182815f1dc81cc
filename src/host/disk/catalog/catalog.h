// The hash table of disks by name, and the disks' headers. Each change is one transaction.
#pragma once

#include "host/disk/catalog/layer_chain.h"
#include "host/disk/disk_manager.h"
#include "host/disk/metadata_store.h"

namespace fencevol {

// Its ranges are catalog buckets: the creation locks. No disk has this id.
inline constexpr AdvisoryResource creation_resource{AdvisoryNamespace::disk_maintenance, 0};

constexpr AdvisoryResource get_maintenance_resource(uint64_t disk_id) {
  return {AdvisoryNamespace::disk_maintenance, disk_id};
}

// The LayerChain of a layered entry holds this lock of each layer shared. No disk has this id.
constexpr AdvisoryResource get_layer_resource(uint64_t layer_id) {
  return {AdvisoryNamespace::disk_maintenance, layer_id | uint64_t{1} << 62};
}

// The scans of one list of all pairs share it from before the first starts until their own has
// ended. The source of a move is deleted under it, so one of them has the disk. No disk has this
// id.
inline constexpr AdvisoryResource departure_resource{AdvisoryNamespace::disk_maintenance,
                                                     UINT64_MAX - 4};

// For a request that has met an unsettled entry, or whose disk has left the pair meanwhile.
tl::unexpected<Error> make_moved_disk_error(std::string_view name);

class Catalog {
 public:
  // Called while `page` is pinned.
  using PageVisitor = Function<Task<Status>(uint32_t bucket, const CatalogPage& page)>;

  struct ListedPage {
    uint32_t bucket = 0;
    CatalogPage page;
  };

  // Only a repair, which has frozen the damaged pages, may add an entry behind one.
  enum class DamagedPage : uint8_t { fail, skip };

  explicit Catalog(MetadataStore& store) : store_(store) {}

  // The snapshots of a disk share one bucket.
  static uint32_t get_bucket(std::string_view name);

  // Returns the disk that owns `name`, or ErrorCode::not_found. Fails with ErrorCode::busy if its
  // entry is unsettled.
  Task<Result<CatalogEntry>> find_entry(std::string name);
  // The same, but it returns an unsettled entry.
  Task<Result<CatalogEntry>> find_name_owner(std::string name);
  Task<Result<NameEntry>> read_name_entry(std::string name);
  // Returns the current state of `entry`, deleted or not, or ErrorCode::not_found.
  Task<Result<CatalogEntry>> reload_entry(CatalogEntry entry);
  // Returns the disk `name`, or else the complete snapshot that it names as DISK@SNAPSHOT.
  Task<Result<CatalogEntry>> find_export(std::string name);
  // The snapshot may be pending.
  Task<Result<CatalogEntry>> find_snapshot(CatalogEntry disk, std::string snapshot_name);
  // Returns the header's copy of the entry, deleted or not.
  Task<Result<CatalogEntry>> read_layer_entry(uint64_t layer_id);
  // Requires a lock that prevents the deletion of `entry`: its open lock, or its owner's
  // maintenance lock. `entry` was read under that lock.
  Task<Result<LayerChain>> read_chain(CatalogEntry entry);
  // Returns the snapshots of the disk, from the oldest. Includes pending ones.
  Task<Result<std::vector<CatalogEntry>>> list_snapshots(uint64_t disk_id);
  // Returns each NameEntry::bucket_version.
  Task<Result<std::vector<uint64_t>>> read_bucket_versions();
  // Includes deleted entries and snapshots.
  Task<Result<std::vector<CatalogEntry>>> list_entries();
  // The same for one of the lists of all pairs. The caller's answer to the probe confirms that all
  // hold `departure_resource`. Without a probe, it takes no further lock.
  Task<Result<std::vector<CatalogEntry>>> list_entries_with_other_pairs(Cancellation cancellation);
  // These two find each disk that exists throughout the call exactly once. The second is not for a
  // passive store.
  Task<Result<std::vector<ListedPage>>> list_pages();
  Task<Status> for_each_page(PageVisitor visit);
  // Those scans hold it shared.
  Task<bool> acquire_scan_lock(AdvisoryLockGuard& lock, LockMode mode);

  // Requires the creation lock of the bucket, and that the name is not taken. Does not commit. Sets
  // the id, which also becomes the head and the owner of a LayerRecord without an owner.
  Task<Result<JournalPosition>> insert_entry(CatalogEntry& entry, DiskPolicy policy,
                                             DamagedPage damaged_page = DamagedPage::fail);
  // The same for a repair, and an entry whose header exists.
  Task<Status> restore_entry(CatalogEntry entry);
  // These two require the owner's maintenance lock, and complete at commit. The entry's encoded
  // size does not grow.
  Task<Status> update_entry(CatalogEntry entry);
  Task<Status> remove_entry(CatalogEntry entry);

  // These two require the locks of insert_entry() and of update_entry(), and complete at commit.
  Task<Status> grow_entry(CatalogEntry entry);
  Task<Status> rename_entry(CatalogEntry entry, std::string new_name);

  Task<Result<DiskHeader>> read_header(uint64_t disk_id);
  // The changes complete at commit. `update` increments each counter at most once.
  Task<Result<DiskHeader>> update_header(uint64_t disk_id, Callback<DiskHeader&> update);
  Task<Result<DiskHeader>> record_open(uint64_t disk_id);
  // For a shrink or a rollback. Counts as an open that is foreign to every host.
  Task<Result<DiskHeader>> record_data_removal(uint64_t disk_id);
  // Changes nothing if the policy is `shared`, if the client is superseded, or if another
  // client has passed its read barrier or displaced its source, or unless the header has
  // `attachments`.
  Task<Result<DiskHeader>> record_writer(uint64_t disk_id, const WriterState& client,
                                         uint64_t barrier_revision, AttachmentRecord attachments);
  // Changes nothing unless the policy is `shared` and WriterRecord::needs_shared_grant().
  Task<Result<DiskHeader>> record_shared_writer(uint64_t disk_id);
  Task<Result<WriterRecord>> record_read_barrier(uint64_t disk_id);
  Task<Status> set_policy(uint64_t disk_id, DiskSettings settings, Cancellation cancellation);
  Task<Result<OpenHistory>> get_open_history(uint64_t disk_id);

 private:
  struct Location {
    BlockIndex block = 0;
    CatalogEntry entry;
  };

  // Searches for the entry with `name` and `disk_id`, or without an id for the owner of `name`.
  Task<Result<Location>> locate_entry(std::string name, std::optional<uint64_t> disk_id);
  Task<Status> add_page_versions(uint32_t bucket, uint64_t& sum);
  // The result has no locks.
  Task<Result<LayerChain>> list_layers(CatalogEntry top_entry);
  Task<Result<CatalogEntry>> read_entry_copy(uint64_t disk_id);
  Task<Result<BlockIndex>> find_page_with_space(const CatalogEntry& entry,
                                                BlockIndex first_block = 0,
                                                DamagedPage damaged_page = DamagedPage::fail);
  Task<Result<Pinned<SlotPool>>> pin_slot_pool(uint32_t index);
  // Starts at the pool of this host, and skips one whose next free header is damaged.
  Task<Result<Pinned<SlotPool>>> pin_pool_with_free_slot();
  Task<Status> visit_buckets(PageVisitor& visit);
  Task<Status> visit_bucket(uint32_t bucket, PageVisitor& visit);
  Task<Result<JournalPosition>> erase_entry(BlockIndex block, uint64_t disk_id);
  Task<Result<Pinned<DiskHeader>>> pin_header(uint64_t disk_id, LockMode mode);
  // Replaces the entry with the id of `entry`. The two pages may be the same.
  Task<Result<JournalPosition>> move_entry(BlockIndex source, BlockIndex destination,
                                           CatalogEntry entry);
  Task<Status> commit_change(Task<Result<JournalPosition>> change);

  MetadataStore& store_;
};

}  // namespace fencevol
