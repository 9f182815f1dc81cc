#include "host/disk/layers/layer_writer.h"

#include "base/counters.h"
#include "host/disk/access/extent_parts.h"
#include "host/disk/layers/layer_reader.h"
#include "host/disk/layers/trim_masks.h"
#include "host/disk/redundancy.h"

namespace fencevol {
namespace {

constexpr size_t map_block_concurrency = 8;

ByteView get_zeros(size_t length) {
  static const Bytes zeros(extent_size);
  return ByteView(zeros).first(length);
}

// Returns their begin and end. The rest of the range is at most one partial block on each side.
std::pair<uint64_t, uint64_t> find_whole_blocks(uint64_t offset, uint64_t length) {
  const uint64_t end = offset + length;
  const uint64_t begin = std::min(end, divide_round_up(offset, block_size) * block_size);
  return {begin, std::max(begin, end / block_size * block_size)};
}

}  // namespace

Task<Status> LayerWriter::write(const DiskInfo& info, uint64_t offset, ByteView data,
                                const Cancellation& cancellation) {
  const auto [blocks_begin, blocks_end] = find_whole_blocks(offset, data.size());
  Status status = co_await modify_edges(info, offset, data.size(), {.data = data});
  if (status && blocks_begin != blocks_end) {
    status = co_await io_.write(head_, blocks_begin,
                                data.subspan(blocks_begin - offset, blocks_end - blocks_begin),
                                cancellation);
  }
  co_return status;
}

Task<Result<uint64_t>> LayerWriter::execute_atomic(uint64_t offset, AtomicOperation operation) {
  const Result<PinnedExtent> head = co_await copy_up_block(offset, /*needs_extent=*/true);
  if (!head) {
    co_return forward_error(head);
  }
  if (head->has_lost_blocks) {
    co_return co_await io_.execute_atomic(head_, offset, std::move(operation));
  }
  co_await io_.get_map().commit_mappings(head_.disk_id, {offset, 1});
  co_return co_await await_callback<Result<uint64_t>>([&](auto done) {
    store_.get_volume().execute_atomic(*head->address, offset % extent_size, std::move(operation),
                                       std::move(done));
  });
}

Task<Status> LayerWriter::modify_edges(const DiskInfo& info, uint64_t offset, uint64_t length,
                                       Content content) {
  const uint64_t end = offset + length;
  const auto [blocks_begin, blocks_end] = find_whole_blocks(offset, length);
  const auto modify_edge = [&](uint64_t edge_begin, uint64_t edge_end) {
    Content edge = content;
    if (!content.data.empty()) {
      edge.data = content.data.subspan(edge_begin - offset, edge_end - edge_begin);
    }
    return modify_partial_block(edge_begin, edge_end - edge_begin, edge);
  };
  std::vector<Task<Status>> tasks;
  if (offset != blocks_begin) {
    tasks.push_back(modify_edge(offset, blocks_begin));
  }
  Bytes last_block;
  if (DiskIo::covers_partial_last_block(info, offset, length)) {
    const ByteView tail = content.data.last(std::min(content.data.size(), end - blocks_end));
    last_block.assign(tail.begin(), tail.end());
    last_block.resize(block_size);
    tasks.push_back(io_.modify_last_block(info, modify_edge(blocks_end, end),
                                          io_.write(head_, blocks_end, last_block)));
  } else if (blocks_end != end) {
    tasks.push_back(modify_edge(blocks_end, end));
  }
  co_return co_await run_concurrently(std::move(tasks));
}

Task<Status> LayerWriter::modify_partial_block(uint64_t offset, uint32_t length, Content content) {
  const Result<PinnedExtent> head = co_await copy_up_block(offset, !content.deallocates);
  if (!head) {
    co_return forward_error(head);
  }
  const bool is_zeroing = content.data.empty();
  const uint32_t begin = offset % extent_size;
  if (head->has_lost_blocks) {
    Task<Status> task = is_zeroing ? io_.zero_part(head_, offset, length, !content.deallocates)
                                   : io_.write_part(head_, offset, content.data);
    co_return co_await task;
  }
  Task<Status> task =
      is_zeroing ? io_.zero_bytes(head_, head->address, begin, begin + length, !content.deallocates)
                 : io_.write_bytes(head_, *head->address, begin, content.data);
  co_return co_await task;
}

// P6: another client may write the block after the lookup, so the copy must not replace it. The
// head's pin keeps a trim from hiding the inherited block before the copy arrives.
Task<Result<PinnedExtent>> LayerWriter::copy_up_block(uint64_t offset, bool needs_extent) {
  const ByteRange range{static_cast<uint32_t>(offset % extent_size / block_size * block_size),
                        block_size};
  for (Result<PinnedExtent> mapped = PinnedExtent{};;
       mapped = co_await io_.get_map().pin_mapped_extent(head_, offset / extent_size)) {
    if (!mapped) {
      co_return forward_error(mapped);
    }
    LayerLookup lookup(store_, std::move(mapped->pin));
    co_await lookup.find_blocks(layer_ids_, offset / extent_size, range.get_blocks(),
                                LayerLookup::Precision::exact);
    if (const Status status = lookup.get_status(); !status) {
      co_return forward_error(status);
    }
    const std::span<const LayerLookup::Layer> layers = lookup.get_layers();
    const std::optional<ExtentAddress> address = layers.front().address;
    if (is_entry_lost(get_map_entry(layers.front().pin.get_bytes(), offset / extent_size))) {
      co_return PinnedExtent{BlockPin{}, address, /*has_lost_blocks=*/true};
    }
    const auto provider =
        std::ranges::find(layers, range.get_blocks(), &LayerLookup::Layer::blocks);
    const bool is_inherited = provider != layers.end() && provider != layers.begin();
    if (!address && (is_inherited || needs_extent)) {
      continue;
    }
    if (is_inherited) {
      if (const Status status = co_await copy_block(*provider->address, *address, range); !status) {
        co_return forward_error(status);
      }
    }
    co_return PinnedExtent{lookup.take_head_pin(), address};
  }
}

Task<Status> LayerWriter::copy_block(ExtentAddress source, ExtentAddress destination,
                                     ByteRange range) {
  Volume& volume = store_.get_volume();
  WriteIfAbsent copy{Bytes(block_size)};
  const Status status = co_await await_callback<Status>(
      [&](auto done) { volume.read(source, range.offset, copy.data, std::move(done)); });
  if (!status) {
    co_return status;
  }
  increment_counter<"layers.block_copied_up">();
  const Result<Bytes> result = co_await await_callback<Result<Bytes>>([&](auto done) {
    volume.execute_direct(destination, range, std::move(copy), std::move(done));
  });
  co_return result.map([](const Bytes&) {});
}

// The whole blocks come first: on a full store they release the space that the rest needs.
Task<Status> LayerWriter::zero(const DiskInfo& info, uint64_t offset, uint64_t length,
                               ZeroMode mode, const Cancellation& cancellation) {
  const auto [blocks_begin, blocks_end] = find_whole_blocks(offset, length);
  const Status status = co_await zero_blocks(blocks_begin, blocks_end, mode, cancellation);
  if (!status) {
    co_return status;
  }
  const Content zeros{.deallocates = mode != ZeroMode::allocate && !must_record_holes(mode)};
  co_return co_await run_unless_cancelled(modify_edges(info, offset, length, zeros), cancellation);
}

Task<Status> LayerWriter::zero_blocks(uint64_t begin, uint64_t end, ZeroMode mode,
                                      const Cancellation& cancellation) {
  const uint64_t first_extent = divide_round_up(begin, extent_size);
  const uint64_t end_extent = end / extent_size;
  if (first_extent >= end_extent) {
    return zero_parts(begin, end, mode, cancellation);
  }
  std::vector<Task<Status>> tasks;
  tasks.push_back(
      mode != ZeroMode::allocate
          ? free_extents(first_extent, end_extent, mode, cancellation)
          : zero_parts(first_extent * extent_size, end_extent * extent_size, mode, cancellation));
  tasks.push_back(zero_parts(begin, first_extent * extent_size, mode, cancellation));
  tasks.push_back(zero_parts(end_extent * extent_size, end, mode, cancellation));
  return head_.large_zero_limiter.run_task(run_concurrently(std::move(tasks)));
}

Task<Status> LayerWriter::zero_parts(uint64_t begin, uint64_t end, ZeroMode mode,
                                     const Cancellation& cancellation) {
  return for_each_part(begin, end, transfer_concurrency,
                       [=, this, &cancellation](uint64_t offset, uint32_t length) {
                         return run_unless_cancelled(zero_part(offset, length, mode), cancellation);
                       });
}

// A merge must not free a reserved block. It can add the parent's trim mask until the head has it.
Task<Status> LayerWriter::zero_part(uint64_t offset, uint32_t length, ZeroMode mode) {
  const uint64_t disk_extent = offset / extent_size;
  const BlockMask blocks = BlockMask::make_covering(offset % extent_size, length);
  if (mode == ZeroMode::allocate) {
    co_await remove_trimmed_blocks(store_, head_.disk_id, disk_extent, blocks);
  }
  BlockMask stored;
  const Status status = co_await zero_head_blocks(offset, length, mode, stored);
  if (mode == ZeroMode::allocate) {
    co_await remove_trimmed_blocks(store_, head_.disk_id, disk_extent, blocks);
  } else {
    co_await add_trimmed_blocks(store_, head_.disk_id, disk_extent, stored);
  }
  co_return status;
}

// A merge can copy the head's blocks into its parent, so the pins last until the head is changed.
Task<Status> LayerWriter::zero_head_blocks(uint64_t offset, uint32_t length, ZeroMode mode,
                                           BlockMask& stored) {
  const uint64_t disk_extent = offset / extent_size;
  const ByteRange range{static_cast<uint32_t>(offset % extent_size), length};
  const bool deallocate = mode != ZeroMode::allocate;
  if (has_dirty_bitmaps_) {
    co_await try_mark_extent(disk_extent, mode);
  }
  for (Task<Result<PinnedExtent>> pinning = io_.get_map().pin_extent(head_.disk_id, disk_extent);;
       pinning = io_.get_map().pin_mapped_extent(head_, disk_extent)) {
    Result<PinnedExtent> head = co_await pinning;
    if (!head) {
      co_return forward_error(head);
    }
    if (is_entry_terminal(get_map_entry(head->pin.get_bytes(), disk_extent))) {
      // A concurrent trim may not have committed the opaque flag yet.
      co_await io_.get_map().commit_mappings(head_.disk_id, {offset, length});
      if (head->address && !head->has_lost_blocks) {
        // I26: a store that lacks the flag would show the ancestor's block in place of a freed one.
        const BlockMask shadowing =
            co_await find_shadowing_blocks(disk_extent, *head->address, range.get_blocks());
        if (!shadowing.is_empty() &&
            !co_await confirm_redundancy_under_pin(store_.get_context(), store_.get_volume())) {
          stored = shadowing;
          co_return co_await store_zeros(*head->address, range, stored, range.get_blocks() - stored,
                                         mode);
        }
      }
      head->pin.unpin();
      co_return co_await io_.zero_part(head_, offset, length, !deallocate);
    }
    LayerLookup ancestors(store_);
    co_await ancestors.find_blocks(layer_ids_.subspan(1), disk_extent, range.get_blocks(),
                                   LayerLookup::Precision::exact);
    const BlockMask inherited = ancestors.get_occupied_blocks();
    if (head->address) {
      co_return co_await zero_pinned_part(*head->address, range, inherited, mode, stored);
    }
    if (deallocate && inherited.is_empty() && !must_record_holes(mode)) {
      co_return {};
    }
  }
}

// A reserved block may count as unmapped, so only a block of zeros hides an inherited one.
Task<Status> LayerWriter::zero_pinned_part(ExtentAddress extent, ByteRange range,
                                           BlockMask inherited, ZeroMode mode, BlockMask& stored) {
  BlockMask rest = range.get_blocks() - inherited;
  stored = inherited;
  if (must_record_holes(mode)) {
    stored |= std::exchange(rest, {});
  } else if (has_dirty_bitmaps_ && !rest.is_empty()) {
    // P6: the other blocks are holes now, so the trim need not erase a later write to them.
    stored |= co_await find_mapped_blocks(store_.get_volume(), extent, std::exchange(rest, {}));
  }
  co_return co_await store_zeros(extent, range, stored, rest, mode);
}

Task<Status> LayerWriter::zero_shadowing_extent(uint64_t disk_extent, ExtentAddress extent,
                                                BlockMask& stored) {
  stored = co_await find_shadowing_blocks(disk_extent, extent, BlockMask::make_full());
  co_return co_await store_zeros(extent, {0, extent_size}, stored, ~stored, ZeroMode::trim);
}

Task<BlockMask> LayerWriter::find_shadowing_blocks(uint64_t disk_extent, ExtentAddress extent,
                                                   BlockMask blocks) {
  LayerLookup ancestors(store_);
  co_await ancestors.find_blocks(layer_ids_.subspan(1), disk_extent, blocks,
                                 LayerLookup::Precision::exact);
  blocks = ancestors.get_occupied_blocks();
  if (!blocks.is_empty()) {
    blocks = co_await find_mapped_blocks(store_.get_volume(), extent, blocks);
  }
  co_return blocks;
}

Task<Status> LayerWriter::store_zeros(ExtentAddress extent, ByteRange range, BlockMask stored,
                                      BlockMask rest, ZeroMode mode) {
  std::vector<Task<Status>> tasks;
  if (mode == ZeroMode::allocate) {
    for_each_block_run(rest, range,
                       [&](ByteRange run) { tasks.push_back(io_.reserve_blocks(extent, run)); });
  } else if (!rest.is_empty()) {
    tasks.push_back(store_.zero_blocks(extent, rest));
  }
  for_each_block_run(stored, range, [&](ByteRange run) {
    increment_counter<"layers.inherited_run_zeroed">();
    tasks.push_back(io_.write_bytes(head_, extent, run.offset, get_zeros(run.length)));
  });
  co_return co_await run_concurrently(std::move(tasks));
}

// No layer gains an extent that it and its ancestors lack, so the lookup's pins need not last.
Task<> LayerWriter::try_mark_extent(uint64_t disk_extent, ZeroMode mode) {
  {
    ChainEntries entries;
    if (!co_await entries.pin_blocks(store_, layer_ids_, disk_extent)) {
      co_return;
    }
    const MapEntry entry = entries.get_entry(0, disk_extent);
    if (is_entry_terminal(entry) || (entry == 0 && !must_record_holes(mode)) ||
        entries.find_occupied_layer(1, disk_extent)) {
      co_return;
    }
  }
  co_await io_.get_map().try_set_opaque_flag(head_.disk_id, disk_extent);
}

Task<Status> LayerWriter::free_extents(uint64_t begin, uint64_t end, ZeroMode mode,
                                       const Cancellation& cancellation) {
  const uint64_t first_block = begin / entries_per_map_block;
  const uint64_t block_count = divide_round_up(end, entries_per_map_block) - first_block;
  return for_each_index(
      block_count, map_block_concurrency, [=, this, &cancellation](uint64_t index) {
        const uint64_t block_begin = (first_block + index) * entries_per_map_block;
        return run_unless_cancelled(
            free_block_extents(std::max(begin, block_begin),
                               std::min(end, block_begin + entries_per_map_block), mode,
                               cancellation),
            cancellation);
      });
}

Task<Status> LayerWriter::free_block_extents(uint64_t begin, uint64_t end, ZeroMode mode,
                                             const Cancellation& cancellation) {
  std::map<uint64_t, BlockMask> stored_blocks;  // By extent.
  TrimOptions options;
  options.zero_mapped_extents = [=, this, &cancellation](uint64_t first, uint64_t next) {
    return zero_parts(first * extent_size, next * extent_size, mode, cancellation);
  };
  options.zero_shadowing_extent = [this, &stored_blocks](uint64_t extent, ExtentAddress address) {
    return zero_shadowing_extent(extent, address, stored_blocks[extent]);
  };
  Status status = co_await list_inheriting_extents(begin, end, mode, options);
  if (status) {
    status = co_await io_.get_map().trim_extents(head_, begin, end, cancellation, options);
  }
  for (const auto& [extent, blocks] : stored_blocks) {
    co_await add_trimmed_blocks(store_, head_.disk_id, extent, blocks);
  }
  co_return status;
}

Task<Status> LayerWriter::list_inheriting_extents(uint64_t begin, uint64_t end, ZeroMode mode,
                                                  TrimOptions& options) {
  ChainEntries entries;
  const Status status = co_await entries.pin_blocks(store_, layer_ids_, begin);
  for (uint64_t extent = begin; status && extent < end; ++extent) {
    // The head's map block may be readable again by the time that its extents are freed.
    const bool is_hidden = entries.get_pin(0) && is_entry_terminal(entries.get_entry(0, extent));
    const bool is_shadowing = entries.find_occupied_layer(1, extent).has_value();
    if (!is_hidden && (must_record_holes(mode) || is_shadowing)) {
      options.inheriting_extents.push_back(extent);
    }
    if (is_shadowing) {
      options.shadowing_extents.push_back(extent);
    }
  }
  co_return status;
}

}  // namespace fencevol
