#include "target/store/compaction/block_mover.h"

#include "base/counters.h"

namespace fencevol {
namespace {

// Reading this many dead blocks costs less than another request.
constexpr uint32_t max_read_gap = 2;
// One slice of computation copies this many blocks.
constexpr size_t copy_slice_count = 16;

}  // namespace

BlockMover::BlockMover(GroupContext& context, GroupContents& contents,
                       DestinationQueue& destinations, CompactionPacer& pacer)
    : context_(context),
      contents_(contents),
      destinations_(destinations),
      pacer_(pacer),
      read_buffer_(context.allocate_buffer(CompactionPacer::max_io_block_count)),
      write_buffer_(context.allocate_buffer(CompactionPacer::max_io_block_count)) {}

Task<MoveOutcome> BlockMover::move_blocks(std::span<const LiveBlock> blocks) {
  // I18: a victim is started only with room for all its blocks, so each segment that compaction
  // takes from the reserve returns at least one.
  if (!destinations_.reserve_blocks(blocks.size())) {
    co_return MoveOutcome::no_space;
  }
  skipped_location_ = no_location;
  while (!blocks.empty()) {
    blocks = blocks.subspan(co_await copy_blocks(blocks));
  }
  co_return skipped_location_ != no_location ? MoveOutcome::damaged : MoveOutcome::moved;
}

Task<size_t> BlockMover::copy_blocks(std::span<const LiveBlock> blocks) {
  const uint32_t request_count = pacer_.get_request_count();
  const size_t max_count = std::min<size_t>(blocks.size(), pacer_.get_block_count());
  const size_t prefix_length =
      destinations_.get_next_blocks(max_count, request_count).plan.get_block_count();
  const std::vector<LiveBlock> gathered_blocks =
      co_await gather_blocks(blocks.first(prefix_length));
  if (gathered_blocks.empty()) {
    co_return prefix_length;
  }
  blocks = gathered_blocks;
  const auto [segment, plan] = destinations_.get_next_blocks(blocks.size(), request_count);
  const TimePoint start_time = context_.loop.get_time();
  co_await context_.file->write_ranges(plan, write_buffer_.get_bytes(), WriteMode::unsynced);
  co_await pacer_.pause_after_io(start_time);
  context_.statistics.compaction_bytes += blocks.size() * block_size;

  // I17: a checkpoint between two slices must not free the segment that is closed here.
  context_.segments.pin_segment(segment);
  const bool is_closed = destinations_.consume_blocks(blocks.size());
  size_t index = 0;
  for (const TransferPlan::Range& range : plan.get_ranges()) {
    for (uint32_t offset = 0; offset < range.block_count; ++offset, ++index) {
      if (index % lookup_slice_count == 0) {
        co_await pacer_.finish_slice();
        prefetch_entries(
            contents_, blocks.subspan(index, std::min(lookup_slice_count, blocks.size() - index)));
      }
      const auto& [shard, reference] = blocks[index];
      context_.summaries.record_block(range.location + offset, shard->get_shard(), reference.block);
      shard->relocate_block(reference, range.location + offset);
    }
  }
  if (is_closed) {
    co_await context_.summaries.write_summary(*context_.file, segment);
  }
  context_.segments.unpin_segment(segment);
  co_return prefix_length;
}

Task<std::vector<LiveBlock>> BlockMover::gather_blocks(std::span<const LiveBlock> blocks) {
  std::vector<uint32_t> uncached_indexes;
  for (uint32_t index = 0; index < blocks.size(); ++index) {
    const StoredBlock stored = blocks[index].reference.stored;
    const uint8_t* cached = context_.cache.find_block(stored.location);
    if (cached == nullptr || !context_.checksums.is_intact({cached, block_size}, stored.checksum)) {
      uncached_indexes.push_back(index);
      continue;
    }
    copy_bytes({cached, block_size}, get_blocks(write_buffer_, index, 1).data());
    if ((index + 1 - uncached_indexes.size()) % copy_slice_count == 0) {
      co_await pacer_.finish_slice();
    }
  }
  std::vector<bool> is_skipped(blocks.size());
  for (std::span<const uint32_t> indexes = uncached_indexes; !indexes.empty();) {
    indexes = indexes.subspan(co_await read_blocks(blocks, indexes, is_skipped));
  }
  std::vector<LiveBlock> gathered_blocks;
  gathered_blocks.reserve(blocks.size());
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (is_skipped[index]) {
      skipped_location_ = blocks[index].reference.stored.location;
      continue;
    }
    if (gathered_blocks.size() != index) {
      copy_bytes(get_blocks(write_buffer_, index, 1),
                 get_blocks(write_buffer_, gathered_blocks.size(), 1).data());
    }
    gathered_blocks.push_back(blocks[index]);
  }
  co_return gathered_blocks;
}

Task<size_t> BlockMover::read_blocks(std::span<const LiveBlock> blocks,
                                     std::span<const uint32_t> indexes,
                                     std::vector<bool>& is_skipped) {
  TransferPlan plan;
  std::vector<uint32_t> buffer_indexes;
  const uint32_t max_count = pacer_.get_block_count();
  const uint32_t max_request_count = pacer_.get_request_count();
  while (buffer_indexes.size() < indexes.size() && plan.get_ranges().size() < max_request_count &&
         plan.get_block_count() + max_read_gap < max_count) {
    const LiveBlock& block = blocks[indexes[buffer_indexes.size()]];
    buffer_indexes.push_back(plan.add_block(block.reference.stored.location, max_read_gap));
  }
  context_.statistics.compaction_read_bytes += size_t{plan.get_block_count()} * block_size;
  const TimePoint start_time = context_.loop.get_time();
  TransferResult result = co_await await_callback<TransferResult>(
      [&](auto done) { context_.file->read(plan, std::move(read_buffer_), std::move(done)); });
  for (size_t index = 0; index < buffer_indexes.size(); ++index) {
    context_.resolve_zero_sectors(result, buffer_indexes[index],
                                  blocks[indexes[index]].reference.stored.checksum);
  }
  read_buffer_ = std::move(result.buffer);
  co_await pacer_.pause_after_io(start_time);

  for (size_t index = 0; index < buffer_indexes.size(); ++index) {
    const ByteView data = get_blocks(read_buffer_, buffer_indexes[index], 1);
    const auto& [shard, reference] = blocks[indexes[index]];
    const bool is_unreadable = result.is_unreadable(buffer_indexes[index]);
    if (is_unreadable || !context_.checksums.is_intact(data, reference.stored.checksum)) {
      ++context_.statistics.corrupt_block_count;
      shard->report_damage(reference.block);
      increment_counter<"store.damaged_block_skipped">();
      is_skipped[indexes[index]] = true;
    }
    copy_bytes(data, get_blocks(write_buffer_, indexes[index], 1).data());
    if ((index + 1) % copy_slice_count == 0) {
      co_await pacer_.finish_slice();
    }
  }
  co_return buffer_indexes.size();
}

}  // namespace fencevol
