#include "host/disk/repair/unverified_data.h"

#include "host/disk/repair/lost_data.h"

namespace fencevol {
namespace {

// Sets or clears lost_entry_flag in each mapping of one disk whose extent has no stamp.
struct FlagUpdate {
  Task<Status> update_disk() {
    for (uint64_t offset = 0; offset < disk.get_layer_size(); offset += map_block_span) {
      const BlockIndex block = get_map_block(disk.id, offset / extent_size);
      const Status status =
          co_await store.run_with_transient_lock<void>(block, update_block(block));
      if (!status) {
        co_return status;
      }
    }
    co_return {};
  }

  Task<Status> update_block(BlockIndex block) {
    // A copy that became readable later would lack the flags.
    Result<BlockPin> pin = co_await store.freeze_damaged_block(block);
    if (!pin) {
      co_return forward_error(pin);
    }
    const uint64_t previous_count = extent_count;
    MapEntries entries{};
    for (uint32_t index = 0; index < entries.size(); ++index) {
      const MapEntry entry = entries[index] = get_stored_map_entry(pin->get_bytes(), index);
      const uint64_t disk_extent = get_map_position(block).first_extent + index;
      if (get_mapping(entry) == 0 || disk_extent * extent_size >= disk.get_layer_size() ||
          (!sets_flag && !is_entry_lost(entry))) {
        continue;
      }
      const Result<bool> is_selected = co_await is_unstamped(get_mapping(entry) - 1);
      if (!is_selected) {
        co_return forward_error(is_selected);
      }
      if (!*is_selected) {
        continue;
      }
      if (sets_flag) {
        const Status status =
            co_await reset_overwrite_mask(store, disk.id, disk_extent, disk.get_layer_size());
        if (!status) {
          co_return status;
        }
      }
      entries[index] = get_mapping(entry) | (sets_flag ? lost_entry_flag : 0);
      ++extent_count;
    }
    if (extent_count != previous_count) {
      store.get_journal().replace_block(*pin, encode(entries), get_block_state(pin->get_bytes()));
    }
    co_return {};
  }

  Task<Result<bool>> is_unstamped(VolumeExtent extent) {
    const VolumeGeometry geometry = store.get_geometry();
    const uint32_t bit = geometry.get_bit(extent);
    const StampBlock block{geometry.get_group(extent), bit / stamps_per_block};
    const Result<BlockPin> pin = co_await stamps.pin_block(block, LockMode::shared);
    co_return pin.map([bit](const BlockPin& pinned) {
      return !is_block_damaged(pinned.get_bytes()) &&
             get_stamp(get_block_payload(pinned.get_bytes()), bit % stamps_per_block) == 0;
    });
  }

  MetadataStore& store;
  ExtentStamps& stamps;
  const CatalogEntry& disk;
  bool sets_flag = false;
  uint64_t extent_count = 0;
};

}  // namespace

Task<Status> mark_unverified_data(MetadataStore& store, ExtentStamps& stamps, CatalogEntry disk) {
  FlagUpdate update{.store = store, .stamps = stamps, .disk = disk, .sets_flag = true};
  const Status status = co_await update.update_disk();
  if (update.extent_count != 0) {
    store.get_context().events.record_event(
        "corruption", store.get_context().node.name,
        fmt::format("{} extents of disk '{}' are from release 0.1.0 and may hold another disk's "
                    "data; their reads fail until `fencevol check --repair --accept-unverified`",
                    update.extent_count, disk.name));
  }
  co_return status;
}

Task<Result<uint64_t>> accept_unverified_data(MetadataStore& store, ExtentStamps& stamps,
                                              CatalogEntry disk) {
  FlagUpdate update{.store = store, .stamps = stamps, .disk = disk};
  const Status status = co_await update.update_disk();
  co_return status.map([&update] { return update.extent_count; });
}

}  // namespace fencevol
