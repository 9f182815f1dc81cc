#include "target/store/compaction/live_block_finder.h"

#include <absl/container/inlined_vector.h>

#include "base/counters.h"
#include "target/store/compaction/segment_ranking.h"

namespace fencevol {
namespace {

// Bounds the memory of the summaries that one scan rebuilds to 128 MiB.
constexpr uint32_t max_rebuilt_block_count = 16 * mebibyte;
// The entries and blocks that one slice of an index scan examines.
constexpr size_t scan_slice_cost = 4096;

// A publication changes the index of a staged block, but not its location.
std::optional<BlockReference> find_reference(const ShardIndex& index, BlockIndex block,
                                             Location location) {
  constexpr BlockIndex first_staging_block = first_staging_extent * blocks_per_extent;
  if (const auto stored = index.find_block(block); stored && stored->location == location) {
    return BlockReference{block, 0, *stored};
  }
  return block >= first_staging_block ? find_reference(index, block - first_staging_block, location)
                                      : std::nullopt;
}

}  // namespace

void prefetch_entries(const GroupContents& contents, std::span<const LiveBlock> blocks) {
  absl::InlinedVector<BlockIndex, lookup_slice_count> shard_blocks;
  for (const ShardContents& shard : contents) {
    shard_blocks.clear();
    for (const LiveBlock& block : blocks) {
      if (block.shard == &shard) {
        shard_blocks.push_back(block.reference.block);
      }
    }
    shard.get_index().prefetch_blocks(shard_blocks);
  }
}

template <class Visitor>
void LiveBlockFinder::for_each_tail_block(Visitor visit) {
  for (ShardContents& shard : contents_) {
    for (const TailRecord& record : shard.get_tail()) {
      for (size_t index = 0; index < record.blocks.size(); ++index) {
        visit(LiveBlock{&shard,
                        {std::get<WriteBlocks>(record.header.body).blocks[index],
                         record.header.position.lsn, record.blocks[index]}});
      }
    }
  }
}

Task<std::vector<LiveBlock>> LiveBlockFinder::find_live_blocks(SegmentIndex segment) {
  std::vector<LiveBlock> blocks = co_await look_up_summary(segment);
  if (blocks.size() >= context_.segments.get_reference_count(segment)) {
    co_return blocks;
  }
  // The next victims may lack their summaries too, and one scan serves all of them.
  const StoreLayout& layout = context_.layout;
  const std::vector<RankedSegment> victims =
      co_await rank_segments(context_, pacer_, RankingPurpose::evacuation,
                             std::min(8 + layout.segment_count / 16,
                                      max_rebuilt_block_count / layout.segment_block_count));
  std::vector<SegmentIndex> segments{segment};
  for (const RankedSegment& victim : victims) {
    segments.push_back(victim.segment.index);
  }
  co_await rebuild_summaries(std::move(segments));
  co_return co_await look_up_summary(segment);
}

Task<std::vector<Location>> LiveBlockFinder::find_dead_blocks(SegmentIndex segment) {
  SegmentTable& table = context_.segments;
  const uint32_t live_count = table.get_reference_count(segment);
  table.pin_segment(segment);
  table.start_watching(segment);
  const std::vector<LiveBlock> blocks = co_await find_live_blocks(segment);
  table.unpin_segment(segment);
  const Location start = context_.layout.get_start(segment);
  std::vector<bool> was_live(context_.layout.segment_block_count);
  for (const Location location : table.stop_watching()) {
    was_live[location - start] = true;
  }
  for (const LiveBlock& block : blocks) {
    was_live[block.reference.stored.location - start] = true;
  }
  // I17: only the full count proves that the summary hides no live block. A read in flight may be
  // of a dead block.
  if (std::ranges::count(was_live, true) != live_count || table.get_pin_count(segment) > 0) {
    increment_counter<"store.dead_runs_unproven">();
    co_return {};
  }
  const uint32_t end = context_.layout.count_blocks_before_summary(start);
  std::vector<Location> dead_locations;
  for (uint32_t offset = 0; offset < end; ++offset) {
    if (!was_live[offset]) {
      dead_locations.push_back(start + offset);
    }
  }
  for (const auto& [shard, reference] : blocks) {
    context_.summaries.record_block(reference.stored.location, shard->get_shard(), reference.block);
  }
  context_.summaries.set_writable(segment, dead_locations.size() + live_count == end);
  co_return dead_locations;
}

Task<std::vector<LiveBlock>> LiveBlockFinder::look_up_summary(SegmentIndex segment) {
  const StoreLayout& layout = context_.layout;
  const SegmentSummary summary = co_await context_.summaries.read_summary(*context_.file, segment);
  std::vector<LiveBlock> blocks;
  blocks.reserve(context_.segments.get_reference_count(segment));
  // The tails come first, because their blocks can enter the index behind the lookups.
  std::map<Location, LiveBlock> tail_blocks;
  for_each_tail_block([&](const LiveBlock& block) {
    if (layout.get_segment(block.reference.stored.location) == segment) {
      tail_blocks.emplace(block.reference.stored.location, block);
    }
  });
  std::vector<LiveBlock> candidates;
  for (uint32_t offset = 0; offset < summary.size();) {
    candidates.clear();
    for (; offset < summary.size() && candidates.size() < lookup_slice_count; ++offset) {
      const Location location = layout.get_start(segment) + offset;
      if (const auto found = tail_blocks.find(location); found != tail_blocks.end()) {
        candidates.push_back(found->second);
      } else if (auto* shard = find_shard_contents(contents_, summary[offset].get_shard())) {
        candidates.push_back({shard, {summary[offset].get_block(), 0, {location}}});
      }
    }
    prefetch_entries(contents_, candidates);
    for (const auto& [shard, candidate] : candidates) {
      const auto reference =
          candidate.tail_lsn != 0
              ? candidate
              : find_reference(shard->get_index(), candidate.block, candidate.stored.location);
      if (reference) {
        blocks.push_back({shard, *reference});
      }
    }
    co_await pacer_.finish_slice();
  }
  co_return blocks;
}

Task<> LiveBlockFinder::rebuild_summaries(std::vector<SegmentIndex> segments) {
  increment_counter<"store.summaries_rebuilt">();
  for (const ClosedSegment previous : std::exchange(rebuilt_segments_, {})) {
    if (context_.segments.is_current(previous)) {
      context_.summaries.drop_summary(previous.index);
    }
  }
  std::vector<bool> is_selected(context_.layout.segment_count);
  for (const SegmentIndex segment : segments) {
    is_selected[segment] = true;
    if (!context_.summaries.is_in_memory(segment)) {
      rebuilt_segments_.push_back(context_.segments.identify_segment(segment));
    }
  }
  const auto is_in_selection = [&](StoredBlock stored) -> bool {
    return is_selected[context_.layout.get_segment(stored.location)];
  };
  const auto record_block = [&](const LiveBlock& block) {
    if (is_in_selection(block.reference.stored)) {
      context_.summaries.record_block(block.reference.stored.location, block.shard->get_shard(),
                                      block.reference.block);
    }
  };
  for_each_tail_block(record_block);
  for (ShardContents& shard : contents_) {
    const auto record_extent = [&](ExtentIndex extent, const ExtentEntry& entry) {
      if (std::ranges::any_of(entry.get_blocks(), is_in_selection)) {
        for_each_stored_block(extent, entry, [&](BlockIndex block, StoredBlock stored) {
          record_block({&shard, {block, 0, stored}});
        });
      }
    };
    for (std::optional<ExtentIndex> start = 0; start;) {
      start = shard.get_index().visit_extents(*start, scan_slice_cost, record_extent);
      co_await pacer_.finish_slice();
    }
  }
}

}  // namespace fencevol
