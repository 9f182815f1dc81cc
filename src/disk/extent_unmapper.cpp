#include "disk/extent_unmapper.h"

#include "runtime/concurrency.h"

namespace fencevol {
namespace {

// Covers the map block that starts at `first_extent` of the disk.
Task<Status> unmap_in_block(MetadataStore& store, ExtentMap& map, uint64_t disk_id,
                            uint64_t first_extent, const std::set<VolumeExtent>& extents) {
  Result<BlockPin> pin =
      co_await store.pin_block(get_map_block(disk_id, first_extent), LockMode::shared);
  if (!pin) {
    co_return forward_error(pin);
  }
  std::vector<uint64_t> disk_extents;
  for (uint64_t index = first_extent; index < first_extent + entries_per_map_block; ++index) {
    const MapEntry entry = get_map_entry(pin->get_bytes(), index) & ~lost_entry_flag;
    if (entry != 0 && extents.contains(entry - 1)) {
      disk_extents.push_back(index);
    }
  }
  pin->unpin();
  DiskWriteState disk{.disk_id = disk_id};
  co_return co_await for_each_index(disk_extents.size(), 1, [&](uint64_t index) {
    return map.free_extents(disk, disk_extents[index], disk_extents[index] + 1);
  });
}

}  // namespace

Task<Status> unmap_extents(MetadataStore& store, Catalog& catalog, ExtentMap& map,
                           std::set<VolumeExtent> extents) {
  const Result<std::vector<CatalogEntry>> entries = co_await catalog.list_entries();
  if (!entries) {
    co_return forward_error(entries);
  }
  co_return co_await for_each_index(entries->size(), scan_concurrency, [&](uint64_t disk_index) {
    const CatalogEntry& entry = (*entries)[disk_index];
    return for_each_index(divide_round_up(entry.size, map_block_span), 1, [&](uint64_t index) {
      return unmap_in_block(store, map, entry.id, index * entries_per_map_block, extents);
    });
  });
}

}  // namespace fencevol
