#include "host/disk/repair/lost_data.h"

namespace fencevol {

Task<Result<BlockMask>> read_lost_blocks(MetadataStore& store, const BlockPin& map_pin,
                                         uint64_t disk_id, uint64_t disk_extent) {
  if (get_stored_map_entry(map_pin.get_bytes(), disk_extent) == 0) {
    co_return BlockMask::make_full();
  }
  const auto masks =
      co_await store.read_value<OverwriteMasks>(get_mask_block(disk_id, disk_extent));
  co_return masks.map([disk_extent](const OverwriteMasks& value) {
    return ~value.masks[disk_extent % masks_per_block];
  });
}

Task<Result<JournalPosition>> record_overwrite(MetadataStore& store, uint64_t disk_id,
                                               uint64_t disk_extent, BlockMask blocks,
                                               bool has_parent) {
  Transaction transaction = co_await store.get_journal().start_transaction(
      get_transaction_size(2, sizeof(MapEntry) + sizeof(BlockMask)));
  Result<BlockPin> map_pin =
      co_await store.pin_intact_block(get_map_block(disk_id, disk_extent), LockMode::exclusive);
  if (!map_pin) {
    co_return forward_error(map_pin);
  }
  const MapEntry entry = get_map_entry(map_pin->get_bytes(), disk_extent);
  if (entry == 0) {
    co_return transaction.finish();
  }
  auto masks = co_await store.pin_value<OverwriteMasks>(get_mask_block(disk_id, disk_extent),
                                                        LockMode::exclusive);
  if (!masks) {
    co_return forward_error(masks);
  }
  const size_t index = disk_extent % masks_per_block;
  if (!is_entry_lost(entry)) {
    if (!masks->value.masks[index].contains(blocks)) {
      co_return make_error(ErrorCode::busy, "the lost data of disk {} was zeroed", disk_id);
    }
    co_return transaction.finish();
  }
  blocks |= masks->value.masks[index];
  const bool is_restored = blocks == BlockMask::make_full();
  if (is_restored) {
    transaction.write_value(*map_pin, get_mapping(entry) | (has_parent ? opaque_entry_flag : 0),
                            get_map_entry_offset(disk_extent));
  } else if (const Status status = co_await store.ensure_block_space(masks->pin); !status) {
    co_return forward_error(status);
  }
  // I18: the last overwrite needs no new block.
  if (!is_restored || get_block_version(masks->pin.get_bytes()) != 0) {
    transaction.write_value(masks->pin, blocks, index * sizeof(BlockMask));
  }
  co_return transaction.finish();
}

Task<Status> reset_overwrite_mask(MetadataStore& store, uint64_t disk_id, uint64_t disk_extent,
                                  uint64_t disk_size, BlockMask intact_blocks) {
  auto masks = co_await store.pin_value<OverwriteMasks>(get_mask_block(disk_id, disk_extent),
                                                        LockMode::exclusive);
  if (!masks) {
    co_return forward_error(masks);
  }
  const uint64_t length = std::min<uint64_t>(extent_size, disk_size - disk_extent * extent_size);
  intact_blocks |= ~BlockMask::make_covering(0, length);
  // Without space the block stays empty, so a later growth of the disk adds lost blocks.
  if (std::exchange(masks->value.masks[disk_extent % masks_per_block], intact_blocks) !=
      intact_blocks) {
    if (const Status status = co_await store.ensure_block_space(masks->pin)) {
      store.replace_value(masks->pin, masks->value);
    }
  }
  co_return {};
}

Task<Status> record_loss(MetadataStore& store, MapPosition position) {
  auto masks = co_await store.pin_value<OverwriteMasks>(
      get_mask_block(position.slot, position.first_extent), LockMode::exclusive);
  if (masks && co_await store.ensure_block_space(masks->pin)) {
    store.replace_value(masks->pin, masks->value);
  }
  co_return masks ? Status{} : forward_error(masks);
}

Task<Result<bool>> has_recorded_loss(MetadataStore& store, MapPosition position) {
  const Result<BlockPin> pin = co_await store.pin_block(
      get_mask_block(position.slot, position.first_extent), LockMode::shared);
  co_return pin.map(
      [](const BlockPin& mask_pin) { return get_block_version(mask_pin.get_bytes()) != 0; });
}

Task<Status> zero_lost_blocks(MetadataStore& store, CatalogEntry layer) {
  const uint64_t disk_id = layer.id;
  const MapEntry flag = layer.get_parent_id() != 0 ? opaque_entry_flag : 0;
  for (uint64_t offset = 0; offset < layer.get_layer_size(); offset += map_block_span) {
    auto map = co_await store.pin_value<MapEntries>(get_map_block(disk_id, offset / extent_size),
                                                    LockMode::exclusive);
    if (!map) {
      co_return forward_error(map);
    }
    // A mapped extent still has the overwrites that a lost mask block had recorded.
    for (uint32_t index = 0; index < entries_per_map_block; ++index) {
      const MapEntry entry = map->value[index];
      if (!is_entry_lost(entry) || get_mapping(entry) == 0) {
        continue;
      }
      const Result<BlockMask> lost =
          co_await read_lost_blocks(store, map->pin, disk_id, offset / extent_size + index);
      if (!lost) {
        co_return forward_error(lost);
      }
      if (lost->is_empty()) {
        continue;
      }
      const ExtentAddress address = store.get_geometry().get_address(get_mapping(entry) - 1);
      if (const Status status = co_await store.zero_blocks(address, *lost); !status) {
        co_return status;
      }
    }
    if (std::ranges::any_of(map->value, is_entry_lost)) {
      std::ranges::transform(map->value, map->value.begin(), [flag](MapEntry entry) {
        return is_entry_lost(entry) ? get_mapping(entry) | flag : entry;
      });
      store.replace_value(map->pin, map->value);
    }
  }
  co_return {};
}

}  // namespace fencevol
