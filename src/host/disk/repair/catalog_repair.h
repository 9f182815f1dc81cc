// Rebuilds catalog pages from the headers, headers from the catalog pages, and slot pools from the
// headers. The caller holds the creation lock of every bucket.
#pragma once

#include <map>
#include <set>

#include "host/disk/catalog/name_claims.h"
#include "host/disk/repair/lost_entries.h"

namespace fencevol {

class CatalogRepair {
 public:
  // It fails with ErrorCode::busy if it meets a damaged block that is not among `damaged_blocks`.
  CatalogRepair(MetadataStore& store, Catalog& catalog, const RepairOptions& options,
                RepairReport& report)
      : store_(store),
        catalog_(catalog),
        damaged_blocks_(options.damaged_blocks.begin(), options.damaged_blocks.end()),
        open_disk_ids_(options.open_disk_ids),
        report_(report) {}

  // Afterwards, every page is intact and every disk is in the catalog. Returns false as
  // EntryRestoration::restore_entries() does.
  Task<Result<bool>> repair_pages(NameClaims& claims, Cancellation cancellation);
  // These two require repair_pages(), in this order.
  Task<Status> repair_headers();
  Task<Status> repair_slot_pools();
  // The disks whose headers repair_headers() has rebuilt, also if it has failed.
  const std::vector<uint64_t>& get_rebuilt_disk_ids() const { return rebuilt_disk_ids_; }

 private:
  // A slot that has belonged to a disk.
  struct UsedSlot {
    uint32_t slot = 0;
    BlockState state{};
    // If the block is lost: has a new id, and is not in use.
    DiskHeader header;
    CatalogEntry entry_copy;
  };

  // Every read of one block during the repair finds it damaged, or none does, until it is replaced.
  Task<Result<BlockPin>> pin_block(BlockIndex block, LockMode mode);
  Task<Result<std::vector<UsedSlot>>> read_pool_slots(uint32_t pool);
  Task<Result<std::optional<UsedSlot>>> read_slot(uint32_t slot);

  // Sets the last five members.
  Task<Status> find_missing_entries();
  Task<Status> scan_bucket(uint32_t bucket);
  Task<Status> scan_pool(uint32_t pool);
  // Returns the end of the slot's last map block that is not empty.
  Task<Result<uint64_t>> measure_map_size(uint32_t slot);
  Task<Status> measure_map_block(BlockIndex block, uint64_t& size);
  Task<std::vector<LostSlot>> identify_lost_slots();
  // Returns false if no element of `damaged_pages_` in the entry's bucket has space for it.
  bool add_to_damaged_page(const CatalogEntry& entry);
  Task<Status> rebuild_page(BlockIndex block, CatalogPage page);

  Task<Status> repair_header(const CatalogEntry& entry);
  Task<Status> repair_slot_pool(uint32_t index);

  MetadataStore& store_;
  Catalog& catalog_;
  std::set<BlockIndex> damaged_blocks_;  // Those that are not frozen yet.
  std::vector<uint64_t> open_disk_ids_;
  std::map<BlockIndex, uint64_t> frozen_versions_;
  RepairReport& report_;
  std::vector<uint64_t> rebuilt_disk_ids_;
  std::set<uint32_t> listed_slots_;
  LayerGraph graph_;  // The listed and the missing entries.
  std::map<BlockIndex, CatalogPage> damaged_pages_;
  std::map<uint32_t, CatalogEntry> missing_entries_;  // By slot. Only their headers have them.
  std::map<uint32_t, LostSlot> lost_slots_;           // Neither a page nor a header has the entry.
};

}  // namespace fencevol
