#include "host/disk/lost_data.h"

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
                                               uint64_t disk_extent, BlockMask blocks) {
  Transaction transaction =
      co_await store.get_journal().start_transaction(get_transaction_size(1, sizeof(BlockMask)));
  Result<BlockPin> map_pin =
      co_await store.pin_intact_block(get_map_block(disk_id, disk_extent), LockMode::exclusive);
  if (!map_pin) {
    co_return forward_error(map_pin);
  }
  const MapEntry entry = get_map_entry(map_pin->get_bytes(), disk_extent);
  if (!is_entry_lost(entry)) {
    co_return transaction.finish();
  }
  auto masks = co_await store.pin_value<OverwriteMasks>(get_mask_block(disk_id, disk_extent),
                                                        LockMode::exclusive);
  if (!masks) {
    co_return forward_error(masks);
  }
  const size_t index = disk_extent % masks_per_block;
  blocks |= masks->value.masks[index];
  if (blocks == BlockMask::make_full()) {
    transaction.write_value(*map_pin, get_mapping(entry), get_map_entry_offset(disk_extent));
  } else if (const Status status = co_await store.ensure_block_space(masks->pin); !status) {
    co_return forward_error(status);
  } else {
    transaction.write_value(masks->pin, blocks, index * sizeof(BlockMask));
  }
  co_return transaction.finish();
}

Task<Status> reset_overwrite_mask(MetadataStore& store, uint64_t disk_id, uint64_t disk_extent,
                                  uint64_t disk_size) {
  auto masks = co_await store.pin_value<OverwriteMasks>(get_mask_block(disk_id, disk_extent),
                                                        LockMode::exclusive);
  if (!masks) {
    co_return forward_error(masks);
  }
  const uint64_t length = std::min<uint64_t>(extent_size, disk_size - disk_extent * extent_size);
  const BlockMask beyond_end = ~BlockMask::make_covering(0, length);
  // Without space the block stays empty, so a later growth of the disk adds lost blocks.
  if (std::exchange(masks->value.masks[disk_extent % masks_per_block], beyond_end) != beyond_end) {
    if (const Status status = co_await store.ensure_block_space(masks->pin)) {
      store.replace_value(masks->pin, masks->value);
    }
  }
  co_return {};
}

Task<> record_loss(MetadataStore& store, MapPosition position) {
  auto masks = co_await store.pin_value<OverwriteMasks>(
      get_mask_block(position.slot, position.first_extent), LockMode::exclusive);
  if (masks && co_await store.ensure_block_space(masks->pin)) {
    store.replace_value(masks->pin, masks->value);
  }
}

Task<bool> has_recorded_loss(MetadataStore& store, MapPosition position) {
  const Result<BlockPin> pin = co_await store.pin_block(
      get_mask_block(position.slot, position.first_extent), LockMode::shared);
  co_return !pin || get_block_version(pin->get_bytes()) != 0;
}

Task<Status> clear_lost_flags(MetadataStore& store, uint64_t disk_id, uint64_t disk_size) {
  for (uint64_t offset = 0; offset < disk_size; offset += map_block_span) {
    auto map = co_await store.pin_value<MapEntries>(get_map_block(disk_id, offset / extent_size),
                                                    LockMode::exclusive);
    if (!map) {
      co_return forward_error(map);
    }
    if (std::ranges::any_of(map->value, is_entry_lost)) {
      std::ranges::transform(map->value, map->value.begin(), get_mapping);
      store.replace_value(map->pin, map->value);
    }
  }
  co_return {};
}

}  // namespace fencevol
