#include "target/store/compactor.h"

#include "base/counters.h"
#include "base/tune.h"

namespace fencevol {
namespace {

// Bounds the memory of the summaries that one scan rebuilds to 128 MiB.
constexpr uint32_t max_rebuilt_block_count = 16 * mebibyte;
// Bounds how often a group that is short of space examines all segments.
constexpr Duration garbage_check_interval = 2ms;

uint32_t get_pass_segment_count(const StoreLayout& layout) {
  return std::min(2 + layout.segment_count / 512, 16U);
}

}  // namespace

Compactor::Compactor(GroupContext& context, GroupContents& contents, CheckpointWriter& checkpoints)
    : context_(context),
      checkpoints_(checkpoints),
      pacer_(context),
      finder_(context, contents, pacer_),
      destinations_(context),
      mover_(context, contents, destinations_, pacer_),
      garbage_timer_(context.loop.create_timer([this] { on_pool_change(); })) {}

void Compactor::on_pool_change() {
  is_change_pending_ = true;
  has_changed_.notify_all();
}

void Compactor::on_references_dropped() {
  if (!garbage_timer_->is_pending() &&
      (context_.pool.get_deficit() > 0 || context_.young.count_expired_segments() > 0)) {
    garbage_timer_->start(garbage_check_interval);
  }
}

Task<> Compactor::wait_for_change() {
  if (!is_change_pending_) {
    co_await has_changed_.wait();
  }
  is_change_pending_ = false;
}

Task<> Compactor::run_passes() {
  while (true) {
    co_await expire_young_segments();
    const std::vector<RankedSegment> victims = co_await choose_victims();
    if (victims.empty()) {
      co_await wait_for_change();
      continue;
    }
    increment_counter<"store.compaction_pass">();
    for (const RankedSegment& victim : victims) {
      while (!co_await evacuate_segment(victim.segment) && reclaim_segments(false) > 0) {
        increment_counter<"store.compaction_waits_for_space">();
        checkpoints_.request_checkpoint();
        co_await wait_for_change();
      }
      reclaim_segments(true);
      co_await expire_young_segments();
    }
  }
}

Task<> Compactor::expire_young_segments() {
  while (const std::optional<ClosedSegment> segment = context_.young.take_expired_segment()) {
    context_.segments.pin_segment(segment->index);
    if (context_.young.is_worth_evacuating(segment->index) && co_await evacuate_segment(*segment)) {
      increment_counter<"store.young_segment_evacuated">();
    } else {
      increment_counter<"store.young_segment_promoted">();
      context_.segments.promote_segment(segment->index);
      co_await context_.summaries.write_summary(*context_.file, segment->index);
    }
    context_.segments.unpin_segment(segment->index);
    reclaim_segments(true);
  }
}

uint32_t Compactor::reclaim_segments(bool is_pass_running) {
  const StoreLayout& layout = context_.layout;
  const uint32_t reclaimable_count = context_.segments.count_reclaimable_segments();
  // One checkpoint frees several segments, unless the log is about to wait for them.
  const uint32_t deficit = context_.pool.get_deficit();
  uint32_t batch_count = layout.get_compaction_reserve() / layout.group_count / 2;
  if (deficit == 0) {
    batch_count = std::max(batch_count, context_.young.get_size_limit() / 16 + 1);
  } else if (!is_pass_running && deficit >= layout.get_compaction_margin() / 2) {
    batch_count = 0;
  }
  if (reclaimable_count > batch_count) {
    checkpoints_.request_checkpoint();
  }
  return reclaimable_count + context_.segments.get_releasing_count();
}

Task<std::vector<RankedSegment>> Compactor::choose_victims() {
  std::vector<RankedSegment> victims;
  if (const uint32_t deficit = context_.pool.get_deficit();
      deficit > 0 && reclaim_segments(false) < deficit) {
    // I18: the queued destinations may hold all the garbage.
    do {
      victims = co_await rank_segments(context_, pacer_, RankingPurpose::evacuation,
                                       get_pass_segment_count(context_.layout),
                                       destinations_.count_reservable_blocks());
    } while (victims.empty() && destinations_.cancel_dead_runs());
  }
  const double score = victims.empty() ? 0 : victims.front().score;
  if (score < context_.pool.publish_victim_score(context_.group, score) / 2) {
    victims.clear();  // The group with the best victim compacts instead.
  }
  co_return victims;
}

Task<bool> Compactor::evacuate_segment(ClosedSegment victim) {
  if (!context_.segments.is_current(victim) ||
      context_.segments.get_reference_count(victim.index) == 0) {
    co_return true;
  }
  // From here on the victim must not be reused, even if all its blocks die.
  context_.segments.pin_segment(victim.index);
  co_await replenish_dead_runs();
  const std::vector<LiveBlock> blocks = co_await find_all_blocks(victim.index);
  const bool is_moved = co_await mover_.move_blocks(blocks);
  context_.segments.unpin_segment(victim.index);
  co_return is_moved;
}

// The queue lasts for about two checkpoints, so that its first part is writable.
Task<> Compactor::replenish_dead_runs() {
  const uint32_t segment_count = get_pass_segment_count(context_.layout);
  if (!TUNE(FILL, 1) || !context_.pool.is_space_short() ||
      destinations_.count_queued_blocks() >=
          segment_count * context_.layout.segment_block_count / 4) {
    co_return;
  }
  for (const RankedSegment& candidate :
       co_await rank_segments(context_, pacer_, RankingPurpose::filling, segment_count)) {
    if (context_.segments.get_reference_count(candidate.segment.index) <
        TUNE(UMIN, 0) * context_.layout.segment_block_count)
      co_return;
    if (context_.segments.is_current(candidate.segment)) {
      co_await queue_dead_runs(candidate.segment.index);
    }
  }
  if (destinations_.count_queued_blocks() > destinations_.count_writable_blocks()) {
    checkpoints_.request_checkpoint();
  }
}

Task<> Compactor::queue_dead_runs(SegmentIndex segment) {
  SegmentTable& table = context_.segments;
  const uint32_t live_count = table.get_reference_count(segment);
  table.pin_segment(segment);
  const std::vector<LiveBlock> blocks = co_await find_all_blocks(segment);
  table.unpin_segment(segment);
  // I17: each found block was live before the search, so only the full count proves that the others
  // are dead. A read in flight may be of a dead block.
  if (blocks.empty() || blocks.size() != live_count || table.get_pin_count(segment) > 0) {
    increment_counter<"store.dead_runs_unproven">();
    co_return;
  }
  const Location end = context_.layout.get_summary_location(segment);
  std::vector<Location> dead_locations;
  auto live = blocks.begin();
  for (Location location = context_.layout.get_start(segment); location < end; ++location) {
    if (live != blocks.end() && live->reference.stored.location == location) {
      ++live;
    } else {
      dead_locations.push_back(location);
    }
  }
  for (const auto& [shard, reference] : blocks) {
    context_.summaries.record_block(reference.stored.location, shard->get_shard(), reference.block);
  }
  context_.summaries.set_writable(segment, live == blocks.end());
  destinations_.add_dead_runs(segment, std::move(dead_locations));
}

Task<std::vector<LiveBlock>> Compactor::find_all_blocks(SegmentIndex segment) {
  std::vector<LiveBlock> blocks = co_await finder_.find_blocks(segment);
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
  co_await finder_.rebuild_summaries(std::move(segments));
  co_return co_await finder_.find_blocks(segment);
}

}  // namespace fencevol
