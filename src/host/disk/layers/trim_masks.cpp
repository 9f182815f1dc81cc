#include "host/disk/layers/trim_masks.h"

#include "base/counters.h"
#include "host/cache/optional_lock.h"
#include "host/disk/layers/layer_reader.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

// They cover the first 111 TiB of a layer.
constexpr BlockIndex trim_blocks_per_slot = BlockIndex{14} << 16;
constexpr BlockIndex trim_region_begin = mirror_offset - disk_slot_count * trim_blocks_per_slot;
constexpr uint64_t max_trim_extent_count = trim_blocks_per_slot * masks_per_block;
static_assert(mask_region_begin + disk_slot_count * mask_blocks_per_slot <= trim_region_begin);
// The exclusive map pin of a batch stops the disk's requests to 1,020 MiB.
constexpr size_t max_batch_extent_count = 8;

struct ExtentTrim {
  uint64_t disk_extent = 0;
  BlockMask blocks;
};

// Extents of one map block and one mask block.
using Batch = std::vector<ExtentTrim>;
// Replaces `mask`, that of the layer whose entry is `entry`, while the map block is pinned.
using MaskUpdate = std::function<Task<Status>(ExtentTrim trim, MapEntry entry, BlockMask& mask)>;

BlockIndex get_trim_block(uint64_t layer_id, uint64_t disk_extent) {
  return trim_region_begin + get_disk_slot(layer_id) * trim_blocks_per_slot +
         disk_extent / masks_per_block;
}

Task<Result<Pinned<OverwriteMasks>>> pin_masks(MetadataStore& store, BlockIndex block,
                                               LockMode mode) {
  auto masks = co_await store.pin_value<OverwriteMasks>(block, mode);
  store.schedule_lock_release(block);
  co_return masks;
}

void write_mask(Transaction& transaction, BlockPin& pin, uint64_t disk_extent, BlockMask mask) {
  transaction.write_value(pin, mask, disk_extent % masks_per_block * sizeof(BlockMask));
}

// Calls `visit` with each batch of the extents that have trimmed blocks in `layer`.
Task<Status> for_each_batch(MetadataStore& store, CatalogEntry layer,
                            std::function<Task<Status>(Batch)> visit) {
  const BlockIndex first_block = get_trim_block(layer.id, 0);
  const uint64_t extent_count =
      std::min(divide_round_up(layer.get_layer_size(), extent_size), max_trim_extent_count);
  const Result<std::vector<BlockIndex>> blocks = co_await list_stored_metadata_blocks(
      store.get_volume(), first_block, divide_round_up(extent_count, masks_per_block));
  if (!blocks) {
    co_return forward_error(blocks);
  }
  for (const BlockIndex block : *blocks) {
    const Result<OverwriteMasks> value = co_await store.scan_value<OverwriteMasks>(block);
    std::vector<Batch> batches;
    for (uint32_t index = 0; value && index < masks_per_block; ++index) {
      const uint64_t disk_extent = (block - first_block) * masks_per_block + index;
      if (value->masks[index].is_empty()) {
        continue;
      }
      if (batches.empty() || batches.back().size() == max_batch_extent_count ||
          get_map_block(layer.id, batches.back().back().disk_extent) !=
              get_map_block(layer.id, disk_extent)) {
        batches.emplace_back();
      }
      batches.back().push_back({disk_extent, value->masks[index]});
    }
    for (Batch& batch : batches) {
      Status status = store.get_stop_cancellation().check_caller();
      if (status) {
        status = co_await visit(std::move(batch));
      }
      if (!status) {
        co_return status;
      }
    }
  }
  co_return {};
}

// The exclusive map pin excludes the clients' requests to the extents of `batch`.
Task<Status> update_masks(MetadataStore& store, uint64_t layer_id, Batch batch, MaskUpdate update,
                          bool is_optional) {
  Transaction transaction = co_await store.get_journal().start_transaction(
      get_transaction_size(batch.size(), batch.size() * sizeof(BlockMask)));
  const uint64_t first_extent = batch.front().disk_extent;
  const Result<BlockPin> map = co_await store.pin_intact_block(
      get_map_block(layer_id, first_extent), LockMode::exclusive, {.is_optional = is_optional});
  if (!map) {
    co_return forward_error(map);
  }
  store.schedule_lock_release(map->get_block());
  auto masks =
      co_await pin_masks(store, get_trim_block(layer_id, first_extent), LockMode::exclusive);
  Status status = masks.map([](const auto&) {});
  if (status) {
    status = co_await store.ensure_block_space(masks->pin);
  }
  if (!status) {
    co_return status;
  }
  const auto get_mask = [&](const ExtentTrim& trim) -> BlockMask& {
    return masks->value.masks[trim.disk_extent % masks_per_block];
  };
  status = co_await for_each_index(batch.size(), batch.size(), [&](uint64_t index) {
    const ExtentTrim& trim = batch[index];
    return update(trim, get_map_entry(map->get_bytes(), trim.disk_extent), get_mask(trim));
  });
  for (const ExtentTrim& trim : batch) {
    write_mask(transaction, masks->pin, trim.disk_extent, get_mask(trim));
  }
  transaction.finish();
  co_return status;
}

Task<Status> inherit_mask(MetadataStore& store, ExtentTrim trim, MapEntry entry, BlockMask& mask,
                          bool is_optional) {
  if (is_entry_terminal(entry)) {
    co_return {};
  }
  if (const auto address = get_entry_address(store.get_geometry(), entry)) {
    if (is_optional) {
      if (Status status = co_await acquire_optional_lock(store.get_volume(), *address); !status) {
        co_return status;
      }
    }
    trim.blocks -= co_await find_mapped_blocks(store.get_volume(), *address, trim.blocks);
    store.get_volume().try_release_lock(*address, BlockMask::make_full());
  }
  mask |= trim.blocks;
  co_return {};
}

// Adds the blocks of `run` that read as zeros to `zero_blocks`. An unreadable run has none.
Task<Status> find_zero_blocks(Volume& volume, ExtentAddress extent, ByteRange run,
                              BlockMask& zero_blocks) {
  Bytes data(run.length);
  const Status status = co_await await_callback<Status>(
      [&](auto done) { volume.read(extent, run.offset, data, std::move(done)); });
  for (uint32_t offset = 0; status && offset < run.length; offset += block_size) {
    if (std::ranges::count(ByteView(data).subspan(offset, block_size), 0) == block_size) {
      zero_blocks.set((run.offset + offset) / block_size);
    }
  }
  co_return {};
}

// I26: an opaque entry is no reason to free a block, because a store may lack that flag.
Task<Status> free_extent_blocks(MetadataStore& store, LayerIds ancestor_ids, uint64_t disk_extent,
                                MapEntry entry, BlockMask& mask, bool is_optional) {
  const std::optional<ExtentAddress> address = get_entry_address(store.get_geometry(), entry);
  if (!address || is_entry_lost(entry) || mask.is_empty()) {
    mask = {};
    co_return {};
  }
  if (is_optional) {
    if (Status status = co_await acquire_optional_lock(store.get_volume(), *address); !status) {
      co_return status;
    }
  }
  LayerLookup ancestors(store);
  co_await ancestors.find_blocks(ancestor_ids, disk_extent, mask, LayerLookup::Precision::exact);
  const BlockMask candidates = mask - ancestors.get_occupied_blocks();
  BlockMask zero_blocks;
  std::vector<Task<Status>> reads;
  for_each_block_run(candidates, {0, extent_size}, [&](ByteRange run) {
    reads.push_back(find_zero_blocks(store.get_volume(), *address, run, zero_blocks));
  });
  Status status = co_await run_concurrently(std::move(reads));
  if (status && !zero_blocks.is_empty()) {
    increment_counter<"layers.trimmed_blocks_freed">();
    status = co_await store.zero_blocks(*address, zero_blocks);
  }
  // I24: the disk's host must not wait for this one.
  store.get_volume().try_release_lock(*address, BlockMask::make_full());
  co_return status.map([&] { mask -= candidates; });
}

Task<Status> free_batch_blocks(MetadataStore& store, Catalog& catalog, const CatalogEntry& layer,
                               std::optional<LayerChain>& ancestors, Batch batch,
                               bool is_optional) {
  if (!ancestors) {
    const CatalogEntry parent{.layer = LayerRecord{.head_id = layer.get_parent_id()}};
    Result<LayerChain> chain = co_await catalog.read_chain(parent);
    if (!chain) {
      co_return forward_error(chain);
    }
    ancestors = std::move(*chain);
  }
  const MaskUpdate update = [&](ExtentTrim trim, MapEntry entry, BlockMask& mask) {
    return free_extent_blocks(store, ancestors->layer_ids, trim.disk_extent, entry, mask,
                              is_optional);
  };
  co_return co_await update_masks(store, layer.id, std::move(batch), update, is_optional);
}

Task<Status> clear_mask(BlockMask& mask) {
  mask = {};
  co_return {};
}

}  // namespace

Task<> add_trimmed_blocks(MetadataStore& store, uint64_t layer_id, uint64_t disk_extent,
                          BlockMask blocks) {
  if (blocks.is_empty() || disk_extent >= max_trim_extent_count) {
    co_return;
  }
  Transaction transaction =
      co_await store.get_journal().start_transaction(get_transaction_size(1, sizeof(BlockMask)));
  const BlockIndex block = get_trim_block(layer_id, disk_extent);
  Result<BlockPin> pin =
      co_await store.pin_block(block, LockMode::exclusive, {.is_optional = true});
  store.schedule_lock_release(block);
  auto masks = std::move(pin).and_then(MetadataStore::decode_pinned_value<OverwriteMasks>);
  if (!masks || !co_await store.ensure_block_space(masks->pin)) {
    co_return;
  }
  const bool is_first_write = get_block_version(masks->pin.get_bytes()) == 0;
  write_mask(transaction, masks->pin, disk_extent,
             masks->value.masks[disk_extent % masks_per_block] | blocks);
  const JournalPosition position = transaction.finish();
  masks->pin.unpin();
  if (is_first_write) {
    co_await store.get_journal().commit(position);  // A merge finds only the stored blocks.
  }
}

Task<> remove_trimmed_blocks(MetadataStore& store, uint64_t layer_id, uint64_t disk_extent,
                             BlockMask blocks) {
  if (disk_extent >= max_trim_extent_count) {
    co_return;
  }
  const BlockIndex block = get_trim_block(layer_id, disk_extent);
  const size_t index = disk_extent % masks_per_block;
  if (const auto masks = co_await pin_masks(store, block, LockMode::shared);
      !masks || !masks->value.masks[index].intersects(blocks)) {
    co_return;
  }
  Transaction transaction =
      co_await store.get_journal().start_transaction(get_transaction_size(1, sizeof(BlockMask)));
  auto masks = co_await pin_masks(store, block, LockMode::exclusive);
  if (masks) {
    write_mask(transaction, masks->pin, disk_extent, masks->value.masks[index] - blocks);
    const JournalPosition position = transaction.finish();
    masks->pin.unpin();
    co_await store.get_journal().commit(position);
  }
}

Task<Status> inherit_trim_masks(MetadataStore& store, CatalogEntry parent, uint64_t child_id,
                                bool is_optional) {
  const MaskUpdate update = [&](ExtentTrim trim, MapEntry entry, BlockMask& mask) {
    return inherit_mask(store, trim, entry, mask, is_optional);
  };
  const Status status = co_await for_each_batch(store, parent, [&](Batch batch) {
    return update_masks(store, child_id, batch, update, is_optional);
  });
  Journal& journal = store.get_journal();
  co_await journal.commit(journal.get_change_position(
      get_trim_block(child_id, 0), get_trim_block(child_id, max_trim_extent_count - 1)));
  co_return status;
}

Task<Status> free_trimmed_blocks(MetadataStore& store, Catalog& catalog, CatalogEntry layer,
                                 bool is_optional) {
  std::optional<LayerChain> ancestors;
  co_return co_await for_each_batch(store, layer, [&](Batch batch) {
    return free_batch_blocks(store, catalog, layer, ancestors, std::move(batch), is_optional);
  });
}

Task<Status> clear_trim_masks(MetadataStore& store, CatalogEntry layer) {
  const MaskUpdate update = [](ExtentTrim, MapEntry, BlockMask& mask) { return clear_mask(mask); };
  co_return co_await for_each_batch(store, layer, [&](Batch batch) {
    return update_masks(store, layer.id, batch, update, /*is_optional=*/false);
  });
}

}  // namespace fencevol
