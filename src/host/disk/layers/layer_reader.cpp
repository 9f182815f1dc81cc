#include "host/disk/layers/layer_reader.h"

#include "host/disk/access/extent_parts.h"
#include "host/disk/repair/lost_data.h"

namespace fencevol {
namespace {

constexpr uint64_t max_allocation_query_size = 4 * gibibyte;

}  // namespace

void append_allocation_run(std::vector<AllocationRun>& runs, const AllocationRun& run) {
  if (runs.empty() || runs.back().is_allocated != run.is_allocated ||
      runs.back().is_lost != run.is_lost) {
    runs.push_back(run);
  } else {
    runs.back().length += run.length;
  }
}

// The provider's pin suffices: a merge or a trim that hides its blocks leaves them unchanged, and
// each one that changes them pins its map block exclusively.
PinnedExtent LayerReader::try_pin_provider(uint64_t disk_extent, const BlockMask& blocks) const {
  for (size_t index = 0;; ++index) {
    BlockPin pin =
        volume_.try_pin_block(get_map_block(layer_ids_[index], disk_extent), LockMode::shared);
    const MapEntry entry = pin ? get_map_entry(pin.get_bytes(), disk_extent) : lost_entry_flag;
    if (is_entry_lost(entry)) {
      return {};
    }
    const std::optional<ExtentAddress> address = get_entry_address(geometry_, entry);
    const bool is_last = is_entry_opaque(entry) || index + 1 == layer_ids_.size();
    std::optional<BlockMask> mapped = BlockMask{};
    if (address && (!is_last || store_.is_passive())) {
      mapped = volume_.try_get_mapped_blocks(*address, blocks);
    }
    if (mapped && (is_last || *mapped == blocks)) {
      return {std::move(pin), address};
    }
    if (!mapped || !mapped->is_empty()) {
      return {};
    }
  }
}

Task<Status> LayerReader::read(uint64_t offset, MutableByteView output) {
  return for_each_part(offset, offset + output.size(), transfer_concurrency,
                       [=, this](uint64_t part_offset, uint32_t length) {
                         return read_part(part_offset,
                                          output.subspan(part_offset - offset, length));
                       });
}

// A passive reader fetches every mask, because that obtains the lock which its read then uses.
Task<Status> LayerReader::read_part(uint64_t offset, MutableByteView output) {
  const ByteRange range{static_cast<uint32_t>(offset % extent_size),
                        static_cast<uint32_t>(output.size())};
  LayerLookup lookup(store_);
  co_await lookup.find_blocks(
      layer_ids_, offset / extent_size, range.get_blocks(),
      store_.is_passive() ? LayerLookup::Precision::exact : LayerLookup::Precision::skip_last_mask);
  if (Status status = lookup.get_status(); !status) {
    co_return status;
  }
  const auto get_output = [&](ByteRange run) {
    return output.subspan(run.offset - range.offset, run.length);
  };
  for_each_block_run(range.get_blocks() - lookup.get_occupied_blocks(), range,
                     [&](ByteRange run) { std::ranges::fill(get_output(run), 0); });
  std::vector<Task<Status>> reads;
  for (const LayerLookup::Layer& layer : lookup.get_layers()) {
    for_each_block_run(layer.blocks, range, [&](ByteRange run) {
      reads.push_back(read_bytes(*layer.address, run.offset, get_output(run)));
    });
  }
  Task<Status> task = reads.size() == 1 ? std::move(reads[0]) : run_concurrently(std::move(reads));
  co_return co_await task;
}

Task<Status> LayerReader::read_bytes(ExtentAddress extent, uint32_t offset,
                                     MutableByteView output) {
  co_return co_await await_callback<Status>(
      [&](auto done) { volume_.read(extent, offset, output, std::move(done)); });
}

Task<Status> LayerReader::verify_stored_range(uint64_t offset, uint64_t length) {
  return for_each_part(offset, offset + length, transfer_concurrency,
                       [this](uint64_t part_offset, uint32_t part_length) {
                         return verify_stored_part(part_offset, part_length);
                       });
}

Task<Status> LayerReader::verify_stored_part(uint64_t offset, uint32_t length) {
  LayerLookup lookup(store_);
  co_await lookup.find_blocks(layer_ids_, offset / extent_size,
                              BlockMask::make_covering(offset % extent_size, length),
                              LayerLookup::Precision::exact);
  Status status = lookup.get_status();
  for (const LayerLookup::Layer& layer : lookup.get_layers()) {
    if (status && !layer.blocks.is_empty()) {
      status = co_await await_callback<Status>([&](auto done) {
        volume_.verify_stored_blocks(*layer.address, layer.blocks, std::move(done));
      });
    }
  }
  co_return status;
}

Task<Result<std::vector<AllocationRun>>> LayerReader::get_allocation(uint64_t offset,
                                                                     uint64_t length) {
  const uint64_t end = offset + std::min(length, max_allocation_query_size);
  std::vector<AllocationRun> runs;
  while (offset < end) {
    ChainEntries entries;
    if (const Status status =
            co_await entries.pin_blocks_for_scan(store_, layer_ids_, offset / extent_size);
        !status) {
      co_return forward_error(status);
    }
    const uint64_t block_end = std::min(end, (offset / map_block_span + 1) * map_block_span);
    while (offset < block_end) {
      const uint64_t disk_extent = offset / extent_size;
      const std::optional<size_t> layer = entries.find_occupied_layer(0, disk_extent);
      AllocationRun run{std::min(end - offset, extent_size - offset % extent_size),
                        layer.has_value()};
      if (layer && is_entry_lost(entries.get_entry(*layer, disk_extent))) {
        run.is_lost = co_await is_extent_lost(entries, *layer, disk_extent);
      }
      append_allocation_run(runs, run);
      offset += run.length;
    }
  }
  co_return runs;
}

Task<bool> LayerReader::is_extent_lost(const ChainEntries& entries, size_t layer_index,
                                       uint64_t disk_extent) {
  const BlockPin& pin = entries.get_pin(layer_index);
  if (!pin) {
    co_return true;
  }
  const Result<BlockMask> lost =
      co_await read_lost_blocks(store_, pin, layer_ids_[layer_index], disk_extent);
  co_return lost == BlockMask::make_full();
}

}  // namespace fencevol
