#include "target/store/compactor.h"

#include <cmath>

#include "base/checksum.h"
#include "base/counters.h"

namespace fencevol {
namespace {

// Reading this many dead blocks costs less than another request.
constexpr uint32_t max_read_gap = 8;
// Bounds the memory of a pass to 128 MiB.
constexpr uint64_t max_pass_block_count = 4 * mebibyte;
// One slice of computation: entries and blocks of the index scan, lookups, or copied blocks.
constexpr size_t scan_slice_cost = 4096;
constexpr size_t lookup_slice_count = 48;
constexpr size_t copy_slice_count = 16;
// Bounds how often a group that is short of space examines all segments.
constexpr Duration garbage_check_interval = 2ms;

struct Victim {
  double score = 0;
  SegmentIndex segment = 0;
  auto operator<=>(const Victim&) const = default;
};

}  // namespace

Compactor::Compactor(GroupContext& context, GroupContents& contents, CheckpointWriter& checkpoints)
    : context_(context),
      contents_(contents),
      checkpoints_(checkpoints),
      pacer_(context),
      read_buffer_(context.allocate_buffer(CompactionPacer::max_io_block_count)),
      write_buffer_(context.allocate_buffer(CompactionPacer::max_io_block_count)),
      garbage_timer_(context.loop.create_timer([this] { has_changed_.notify_all(); })) {}

void Compactor::on_references_dropped() {
  if (context_.pool.get_deficit() > 0) {
    garbage_timer_->start_unless_pending(garbage_check_interval);
  }
}

Task<> Compactor::run_passes() {
  while (true) {
    std::vector<SegmentIndex> victims;
    if (const uint32_t deficit = context_.pool.get_deficit();
        deficit > 0 && reclaim_segments(false) < deficit) {
      victims = choose_victims();
    } else {
      context_.pool.publish_victim_score(context_.group, 0);
    }
    if (victims.empty()) {
      co_await has_changed_.wait();
      continue;
    }
    increment_counter<"store.compaction_pass">();
    VictimBlocks blocks = co_await find_live_blocks(victims);
    if (blocks.empty()) {
      co_await sleep_for(context_.loop, garbage_check_interval);  // Only reads refer to them.
    }
    for (const SegmentIndex victim : victims) {
      while (!co_await evacuate_victim(victim, blocks[victim]) && reclaim_segments(false) > 0) {
        increment_counter<"store.compaction_waits_for_space">();
        checkpoints_.request_checkpoint();
        co_await has_changed_.wait();
      }
      reclaim_segments(true);
    }
  }
}

uint32_t Compactor::reclaim_segments(bool is_pass_running) {
  const StoreLayout& layout = context_.layout;
  uint32_t reclaimable_count = 0;
  uint32_t releasing_count = 0;
  for (SegmentIndex segment = 0; segment < layout.segment_count; ++segment) {
    reclaimable_count += context_.segments.is_reclaimable(segment) ? 1 : 0;
    releasing_count += context_.segments.get_state(segment) == SegmentState::releasing ? 1 : 0;
  }
  // One checkpoint frees several segments, unless the log is about to wait for them.
  const bool is_urgent =
      !is_pass_running && context_.pool.get_deficit() >= layout.get_compaction_margin() / 2;
  const uint32_t batch_count = layout.get_compaction_reserve() / layout.group_count / 2;
  if (reclaimable_count > (is_urgent ? 0 : batch_count)) {
    checkpoints_.request_checkpoint();
  }
  return reclaimable_count + releasing_count;
}

std::vector<SegmentIndex> Compactor::choose_victims() {
  const StoreLayout& layout = context_.layout;
  const uint32_t size = layout.segment_block_count;
  uint32_t max_live_count = size - std::max(1U, size / 32);
  if (!context_.pool.can_allocate_segment(SegmentUse::compaction)) {
    max_live_count = std::min(max_live_count, get_writable_block_count());
  }
  const uint64_t clock = context_.pool.get_clock();
  std::vector<Victim> candidates;
  for (SegmentIndex segment = 0; segment < layout.segment_count; ++segment) {
    const uint32_t live_count = context_.segments.get_reference_count(segment);
    if (context_.segments.get_state(segment) == SegmentState::closed && live_count > 0 &&
        live_count <= max_live_count) {
      // The space that is freed, and how long it is likely to stay free, over the cost of the copy.
      const auto age = static_cast<double>(1 + clock - context_.segments.get_close_clock(segment));
      candidates.push_back({(size - live_count) * std::sqrt(age) / live_count, segment});
    }
  }
  const auto best_end = candidates.begin() +
                        std::min<ptrdiff_t>(std::ssize(candidates), 2 + layout.segment_count / 128);
  std::partial_sort(candidates.begin(), best_end, candidates.end(), std::greater{});
  const double best_score = context_.pool.publish_victim_score(
      context_.group, candidates.empty() ? 0 : candidates.front().score);
  if (candidates.empty() || candidates.front().score < best_score / 2) {
    return {};  // The group with the best victim compacts instead.
  }
  std::vector<SegmentIndex> victims;
  uint64_t block_count = 0;
  for (auto victim = candidates.begin(); victim != best_end && block_count < max_pass_block_count;
       ++victim) {
    victims.push_back(victim->segment);
    block_count += context_.segments.get_reference_count(victim->segment);
  }
  return victims;
}

Task<Compactor::VictimBlocks> Compactor::find_live_blocks(std::vector<SegmentIndex> victims) {
  const StoreLayout& layout = context_.layout;
  std::vector<bool> is_victim(layout.segment_count);
  for (const SegmentIndex victim : victims) {
    is_victim[victim] = true;
  }
  const auto is_in_victim = [&](StoredBlock stored) -> bool {
    return is_victim[layout.get_segment(stored.location)];
  };
  VictimBlocks blocks;
  for (ShardContents& shard : contents_) {
    const auto add_block = [&](BlockIndex block, StoredBlock stored, Lsn tail_lsn = 0) {
      if (is_in_victim(stored)) {
        blocks[layout.get_segment(stored.location)].push_back({&shard, {block, tail_lsn, stored}});
      }
    };
    // The tail comes first, because its blocks can enter the index behind the scan.
    for (const TailRecord& record : shard.get_tail()) {
      for (size_t index = 0; index < record.blocks.size(); ++index) {
        add_block(std::get<WriteBlocks>(record.header.body).blocks[index], record.blocks[index],
                  record.header.position.lsn);
      }
    }
    const auto add_extent = [&](ExtentIndex extent, const ExtentEntry& entry) {
      if (std::ranges::any_of(entry.get_blocks(), is_in_victim)) {
        for_each_stored_block(extent, entry, add_block);
      }
    };
    for (std::optional<ExtentIndex> start = 0; start;) {
      start = shard.get_index().visit_extents(*start, scan_slice_cost, add_extent);
      co_await pacer_.finish_slice();
    }
  }
  co_return blocks;
}

// Calls `visit` with the index in `blocks` of each one, which it may look up in its shard's index.
template <class Visitor>
Task<> Compactor::visit_in_slices(std::span<const LiveBlock> blocks, Visitor visit) {
  std::vector<BlockIndex> shard_blocks;
  for (size_t begin = 0; begin < blocks.size(); begin += lookup_slice_count) {
    const size_t end = std::min(blocks.size(), begin + lookup_slice_count);
    for (const ShardContents& shard : contents_) {
      shard_blocks.clear();
      for (const LiveBlock& block : blocks.subspan(begin, end - begin)) {
        if (block.shard == &shard) {
          shard_blocks.push_back(block.reference.block);
        }
      }
      shard.get_index().prefetch_blocks(shard_blocks);
    }
    for (size_t index = begin; index < end; ++index) {
      visit(index);
    }
    co_await pacer_.finish_slice();
  }
}

Task<bool> Compactor::evacuate_victim(SegmentIndex victim, std::span<const LiveBlock> candidates) {
  // A checkpoint may have freed the victim since the scan. From here on it must not be reused, even
  // if all its blocks die.
  if (context_.segments.get_reference_count(victim) == 0) {
    co_return true;
  }
  context_.segments.add_reference(context_.layout.get_start(victim));
  std::vector<LiveBlock> blocks;
  co_await visit_in_slices(candidates, [&](size_t index) {
    if (candidates[index].shard->is_live(candidates[index].reference)) {
      blocks.push_back(candidates[index]);
    }
  });
  const bool is_moved = co_await move_blocks(std::move(blocks));
  context_.segments.remove_reference(context_.layout.get_start(victim));
  co_return is_moved;
}

Task<bool> Compactor::move_blocks(std::vector<LiveBlock> blocks) {
  const auto get_location = [](const LiveBlock& block) { return block.reference.stored.location; };
  std::ranges::sort(blocks, {}, get_location);
  blocks.erase(std::ranges::unique(blocks, {}, get_location).begin(), blocks.end());

  // I18: a victim is started only with room for all its blocks, so each segment that compaction
  // takes from the reserve returns at least one.
  std::vector<SegmentIndex> next_segment;
  if (blocks.size() > get_writable_block_count()) {
    next_segment = context_.pool.allocate_segments(SegmentUse::compaction, 1);
    if (next_segment.empty()) {
      co_return false;
    }
  }
  for (std::span<const LiveBlock> remaining = blocks; !remaining.empty();) {
    if (write_location_ == no_location) {
      context_.segments.set_state(next_segment.front(), SegmentState::open);
      write_location_ = context_.layout.get_start(next_segment.front());
    }
    remaining = remaining.subspan(co_await copy_blocks(remaining));
  }
  co_return true;
}

size_t Compactor::copy_cached_blocks(std::span<const LiveBlock> blocks,
                                     MutableByteView output) const {
  size_t count = 0;
  for (; count < std::min(blocks.size(), copy_slice_count); ++count) {
    const StoredBlock stored = blocks[count].reference.stored;
    const uint8_t* cached = context_.cache.find_block(stored.location);
    if (cached == nullptr || compute_crc32c({cached, block_size}) != stored.checksum) {
      break;
    }
    copy_bytes({cached, block_size}, &output[count * block_size]);
  }
  return count;
}

Task<size_t> Compactor::read_blocks(std::span<const LiveBlock> blocks, MutableByteView output) {
  if (const size_t count = copy_cached_blocks(blocks, output); count > 0) {
    co_await pacer_.finish_slice();
    co_return count;
  }
  ReadPlan plan;
  std::vector<uint32_t> buffer_indexes;
  const uint32_t max_count = pacer_.get_read_block_count();
  while (buffer_indexes.size() < blocks.size() &&
         plan.get_block_count() + max_read_gap < max_count) {
    buffer_indexes.push_back(
        plan.add_block(blocks[buffer_indexes.size()].reference.stored.location, max_read_gap));
  }
  context_.statistics.compaction_read_bytes += size_t{plan.get_block_count()} * block_size;
  const TimePoint start_time = context_.loop.get_time();
  read_buffer_ = co_await await_callback<AlignedBuffer>(
      [&](auto done) { context_.file->read(plan, std::move(read_buffer_), std::move(done)); });
  co_await pacer_.pause_after_io(start_time);

  for (size_t index = 0; index < buffer_indexes.size(); ++index) {
    const ByteView data = get_blocks(read_buffer_, buffer_indexes[index], 1);
    // A damaged block keeps its checksum, so it remains corrupt until it is repaired.
    if (compute_crc32c(data) != blocks[index].reference.stored.checksum) {
      increment_counter<"store.corrupt_block_compacted">();
      ++context_.statistics.corrupt_block_count;
    }
    copy_bytes(data, &output[index * block_size]);
    if ((index + 1) % copy_slice_count == 0) {
      co_await pacer_.finish_slice();
    }
  }
  co_return buffer_indexes.size();
}

Task<size_t> Compactor::copy_blocks(std::span<const LiveBlock> blocks) {
  blocks = blocks.first(std::min<size_t>(
      {blocks.size(), pacer_.get_write_block_count(), get_writable_block_count()}));
  for (size_t index = 0; index < blocks.size();) {
    index += co_await read_blocks(blocks.subspan(index),
                                  get_blocks(write_buffer_, index, blocks.size() - index));
  }
  const TimePoint start_time = context_.loop.get_time();
  co_await context_.file->write_blocks(write_location_,
                                       get_blocks(write_buffer_, 0, blocks.size()));
  co_await pacer_.pause_after_io(start_time);
  context_.statistics.compaction_bytes += blocks.size() * block_size;

  const Location first_location = write_location_;
  if (blocks.size() == get_writable_block_count()) {
    context_.segments.close_segment(context_.layout.get_segment(write_location_),
                                    context_.pool.get_clock());
    write_location_ = no_location;
  } else {
    write_location_ += blocks.size();
  }
  // I17: a checkpoint between two slices must not free the segment that has just been closed.
  context_.segments.add_reference(first_location);
  co_await visit_in_slices(blocks, [&](size_t index) {
    blocks[index].shard->relocate_block(blocks[index].reference, first_location + index);
  });
  context_.segments.remove_reference(first_location);
  co_return blocks.size();
}

uint32_t Compactor::get_writable_block_count() const {
  return write_location_ == no_location ? 0
                                        : context_.layout.count_remaining_blocks(write_location_);
}

}  // namespace fencevol
