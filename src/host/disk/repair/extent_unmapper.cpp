#include "host/disk/repair/extent_unmapper.h"

#include "host/disk/repair/lost_data.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

// Receives the indexes, within one map block of the disk, of the entries that were found.
using MappingVisitor = Function<Task<Status>(const CatalogEntry&, const std::vector<uint64_t>&)>;

// Covers the map block that starts at `first_extent` of the disk.
Task<Status> visit_map_block(MetadataStore& store, const CatalogEntry& disk, uint64_t first_extent,
                             const std::set<VolumeExtent>& extents, MappingVisitor& visit) {
  const BlockIndex block = get_map_block(disk.id, first_extent);
  Result<BlockPin> pin = co_await store.pin_block(block, LockMode::shared);
  // A copy that became readable later would still map the extents.
  if (pin && get_block_state(pin->get_bytes()) == BlockState::lost) {
    pin->unpin();
    pin = co_await store.freeze_damaged_block(block);
  }
  if (!pin) {
    co_return forward_error(pin);
  }
  std::vector<uint64_t> disk_extents;
  for (uint64_t index = first_extent; index < first_extent + entries_per_map_block; ++index) {
    const MapEntry entry = get_mapping(get_map_entry(pin->get_bytes(), index));
    // P1: a hole of a damaged block may have mapped one of `extents`, whose data a repair would
    // need as evidence of that.
    const bool is_unknown = is_block_damaged(pin->get_bytes()) &&
                            index * extent_size < disk.get_layer_size() &&
                            get_stored_map_entry(pin->get_bytes(), index) == 0;
    if (is_unknown || (entry != 0 && extents.contains(entry - 1))) {
      disk_extents.push_back(index);
    }
  }
  pin->unpin();
  if (disk_extents.empty()) {
    co_return {};
  }
  co_return co_await visit(disk, disk_extents);
}

Task<Status> for_each_mapping(MetadataStore& store, Catalog& catalog,
                              std::set<VolumeExtent> extents, MappingVisitor visit) {
  const Result<std::vector<CatalogEntry>> entries = co_await catalog.list_entries();
  if (!entries) {
    co_return forward_error(entries);
  }
  co_return co_await for_each_index(entries->size(), scan_concurrency, [&](uint64_t disk_index) {
    const CatalogEntry& entry = (*entries)[disk_index];
    return for_each_index(
        divide_round_up(entry.get_layer_size(), map_block_span), 1, [&](uint64_t index) {
          return visit_map_block(store, entry, index * entries_per_map_block, extents, visit);
        });
  });
}

Task<Status> mark_mappings_lost(MetadataStore& store, const CatalogEntry& disk,
                                const std::vector<uint64_t>& disk_extents) {
  const BlockIndex block = get_map_block(disk.id, disk_extents.front());
  Result<BlockPin> pin = co_await store.pin_block(block, LockMode::exclusive);
  if (!pin) {
    co_return forward_error(pin);
  }
  const ByteView payload = get_block_payload(pin->get_bytes());
  Bytes entries(payload.begin(), payload.end());
  for (const uint64_t index : disk_extents) {
    if (Status status = co_await reset_overwrite_mask(store, disk.id, index, disk.get_layer_size());
        !status) {
      co_return status;
    }
    encode_into(&entries[get_map_entry_offset(index)], lost_entry_flag);
  }
  if (Status status = co_await record_loss(store, get_map_position(block)); !status) {
    co_return status;
  }
  store.get_journal().replace_block(*pin, entries, get_block_state(pin->get_bytes()));
  co_return {};
}

// No transaction changes a damaged map block. Above a parent, a hole would show the parent's data.
Task<Status> free_mappings(MetadataStore& store, ExtentMap& map, const CatalogEntry& disk,
                           const std::vector<uint64_t>& disk_extents) {
  if (disk.get_parent_id() != 0) {
    co_return co_await mark_mappings_lost(store, disk, disk_extents);
  }
  DiskWriteState state{.disk_id = disk.id};
  const Status status = co_await for_each_index(disk_extents.size(), 1, [&](uint64_t index) {
    return map.free_extents(state, disk_extents[index], disk_extents[index] + 1);
  });
  if (status || status.error().code != ErrorCode::corruption) {
    co_return status;
  }
  co_return co_await mark_mappings_lost(store, disk, disk_extents);
}

}  // namespace

Task<Status> unmap_extents(MetadataStore& store, Catalog& catalog, ExtentMap& map,
                           std::set<VolumeExtent> extents) {
  return for_each_mapping(store, catalog, std::move(extents),
                          [&](const CatalogEntry& disk, const std::vector<uint64_t>& indexes) {
                            return free_mappings(store, map, disk, indexes);
                          });
}

Task<Status> mark_extents_lost(MetadataStore& store, Catalog& catalog,
                               std::set<VolumeExtent> extents) {
  return for_each_mapping(store, catalog, std::move(extents),
                          [&store](const CatalogEntry& disk, const std::vector<uint64_t>& indexes) {
                            return mark_mappings_lost(store, disk, indexes);
                          });
}

}  // namespace fencevol
