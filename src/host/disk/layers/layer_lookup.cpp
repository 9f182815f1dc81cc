#include "host/disk/layers/layer_lookup.h"

#include "base/check.h"
#include "host/disk/allocation/extent_map.h"
#include "host/disk/repair/lost_data.h"
#include "runtime/loop/concurrency.h"
#include "runtime/loop/work_scheduler.h"

namespace fencevol {
namespace {

Task<Status> append_stored_blocks(Volume& volume, ExtentIndex extent,
                                  std::vector<BlockIndex>& blocks) {
  const BlockSet stored{extent, co_await read_stored_blocks(volume, {metadata_shard, extent})};
  stored.mask.for_each_block([&](uint32_t offset) { blocks.push_back(stored.get_block(offset)); });
  co_return {};
}

}  // namespace

Task<BlockMask> read_stored_blocks(Volume& volume, ExtentAddress extent) {
  const Result<Bytes> reply = co_await await_callback<Result<Bytes>>([&](auto done) {
    volume.execute_direct(extent, {0, extent_size}, ReadBlockMask{}, std::move(done));
  });
  const std::optional<BlockMask> stored = reply ? decode<BlockMask>(*reply) : std::nullopt;
  FENCEVOL_CHECK(stored.has_value(), "the mask of extent {} is malformed", extent.extent);
  co_return *stored;
}

Task<BlockMask> find_mapped_blocks(Volume& volume, ExtentAddress extent, BlockMask blocks) {
  co_return co_await await_callback<BlockMask>([&](auto done) {
    volume.get_mapped_blocks(extent, blocks, /*is_passive=*/false, std::move(done));
  });
}

Task<Result<std::vector<BlockIndex>>> list_stored_metadata_blocks(Volume& volume,
                                                                  BlockIndex first_block,
                                                                  uint64_t count) {
  std::vector<BlockIndex> blocks;
  const Status status = co_await for_each_index(
      divide_round_up(count, blocks_per_extent), scan_concurrency, [&](uint64_t index) {
        return append_stored_blocks(volume, first_block / blocks_per_extent + index, blocks);
      });
  std::erase_if(blocks, [=](BlockIndex block) { return block >= first_block + count; });
  std::ranges::sort(blocks);
  co_return status.map([&] { return std::move(blocks); });
}

Task<> LayerLookup::find_blocks(LayerIds layer_ids, uint64_t disk_extent, BlockMask blocks,
                                Precision precision) {
  const VolumeGeometry geometry = store_.get_geometry();
  BlockMask remaining = blocks;
  for (size_t index = 0; index < layer_ids.size() && !remaining.is_empty(); ++index) {
    const BlockIndex map_block = get_map_block(layer_ids[index], disk_extent);
    Result<BlockPin> pin = head_pin_
                               ? std::move(head_pin_)
                               : store_.get_volume().try_pin_block(map_block, LockMode::shared);
    if (!*pin || is_block_damaged(pin->get_bytes())) {
      pin->unpin();
      pin = co_await store_.pin_block(map_block, LockMode::shared);
    }
    const Result<MapEntry> entry =
        pin.and_then([&](const BlockPin& value) { return read_map_entry(value, disk_extent); });
    if (!entry) {
      failure_ = forward_error(entry);
      unknown_blocks_ = remaining;
      break;
    }
    layers_.push_back({std::move(*pin), get_entry_address(geometry, *entry)});
    if (is_entry_lost(*entry)) {
      unknown_blocks_ = remaining & co_await find_lost_blocks(layer_ids[index], disk_extent);
      remaining -= unknown_blocks_;
    }
    has_terminal_entry_ = is_entry_terminal(*entry);
    const bool is_last = has_terminal_entry_ || index + 1 == layer_ids.size();
    if (layers_.back().address && is_last && precision == Precision::skip_last_mask) {
      layers_.back().blocks = remaining;
    } else if (layers_.back().address && !remaining.is_empty()) {
      request_mask(remaining);
    }
    remaining -= layers_.back().blocks;
    if (is_last) {
      break;
    }
  }
  if (pending_mask_count_ != 0) {
    co_await await_callback([this](auto done) { on_masks_fetched_ = std::move(done); });
  }
  for (Layer& layer : layers_) {
    layer.blocks &= blocks;
    blocks -= layer.blocks;
  }
  unknown_blocks_ &= blocks;
}

// The task is cancelled only after Volume::close(), when the callback can no longer run.
void LayerLookup::request_mask(const BlockMask& blocks) {
  ++pending_mask_count_;
  store_.get_volume().get_mapped_blocks(*layers_.back().address, blocks, store_.is_passive(),
                                        [this, index = layers_.size() - 1](BlockMask mapped) {
                                          layers_[index].blocks = mapped;
                                          if (--pending_mask_count_ == 0 && on_masks_fetched_) {
                                            std::exchange(on_masks_fetched_, nullptr)();
                                          }
                                        });
}

Task<BlockMask> LayerLookup::find_lost_blocks(uint64_t layer_id, uint64_t disk_extent) {
  const Result<BlockMask> lost =
      co_await read_lost_blocks(store_, layers_.back().pin, layer_id, disk_extent);
  failure_ = lost ? make_lost_data_error(layer_id, disk_extent * extent_size) : forward_error(lost);
  co_return lost.value_or(BlockMask::make_full());
}

BlockMask LayerLookup::get_occupied_blocks() const {
  BlockMask blocks = unknown_blocks_;
  for (const Layer& layer : layers_) {
    blocks |= layer.blocks;
  }
  return blocks;
}

Task<Status> ChainEntries::pin_blocks(MetadataStore& store, LayerIds layer_ids,
                                      uint64_t disk_extent) {
  for (const uint64_t layer_id : layer_ids) {
    Result<BlockPin> pin =
        co_await store.pin_block(get_map_block(layer_id, disk_extent), LockMode::shared);
    if (!pin && !is_unavailable(pin)) {
      co_return forward_error(pin);
    }
    pins_.push_back(pin ? std::move(*pin) : BlockPin{});
  }
  co_return {};
}

// One grant can resume thousands of tasks, so the step is requested after the pins.
Task<Status> ChainEntries::pin_blocks_for_scan(MetadataStore& store, LayerIds layer_ids,
                                               uint64_t disk_extent) {
  const Status status = co_await pin_blocks(store, layer_ids, disk_extent);
  if (!status || get_work_scheduler(store.get_context().loop).try_start_step()) {
    co_return status;
  }
  pins_.clear();
  co_await wait_for_step(store.get_context().loop, {WorkFlow::Kind::disk, layer_ids.front()});
  co_return co_await pin_blocks(store, layer_ids, disk_extent);
}

std::optional<size_t> ChainEntries::find_occupied_layer(size_t layer_index,
                                                        uint64_t disk_extent) const {
  for (; layer_index < pins_.size(); ++layer_index) {
    if (const MapEntry entry = get_entry(layer_index, disk_extent); entry != 0) {
      return entry == opaque_entry_flag ? std::nullopt : std::optional(layer_index);
    }
  }
  return std::nullopt;
}

}  // namespace fencevol
