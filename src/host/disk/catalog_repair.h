// Rebuilds catalog pages from the headers, headers from the catalog pages, and slot pools from the
// headers. The caller holds the creation lock of every bucket.
#pragma once

#include <map>
#include <set>

#include "host/disk/catalog.h"

namespace fencevol {

class CatalogRepair {
 public:
  CatalogRepair(MetadataStore& store, Catalog& catalog, RepairReport& report)
      : store_(store), catalog_(catalog), report_(report) {}

  // Afterwards, every page is intact and every disk is in the catalog.
  Task<Status> repair_pages();
  // These two require repair_pages(), in this order.
  Task<Status> repair_headers();
  Task<Status> repair_slot_pools();

 private:
  // A slot that has belonged to a disk.
  struct UsedSlot {
    uint32_t slot = 0;
    BlockState state{};
    DiskHeader header;  // Has a new id, and is not in use, if the block is lost.
    CatalogEntry entry_copy;
  };

  Task<Result<std::vector<UsedSlot>>> read_pool_slots(uint32_t pool);
  Task<Result<std::optional<UsedSlot>>> read_slot(uint32_t slot);

  // Sets the three members below.
  Task<Status> find_missing_entries();
  Task<Status> scan_bucket(uint32_t bucket);
  Task<Status> scan_pool(uint32_t pool);
  // Returns the end of the slot's last map block that is not empty.
  Task<Result<uint64_t>> measure_map_size(uint32_t slot);
  Task<Status> measure_map_block(BlockIndex block, uint64_t& size);
  Task<Status> rebuild_page(BlockIndex block);
  Task<Status> insert_missing_entry(CatalogEntry entry);

  Task<Status> repair_header(const CatalogEntry& entry);
  Task<Status> repair_slot_pool(uint32_t index);

  MetadataStore& store_;
  Catalog& catalog_;
  RepairReport& report_;
  std::set<uint32_t> listed_slots_;
  std::vector<BlockIndex> damaged_pages_;
  std::map<uint32_t, CatalogEntry> missing_entries_;  // By slot. A name that is lost is empty.
};

}  // namespace fencevol
