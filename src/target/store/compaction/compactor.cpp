#include "target/store/compaction/compactor.h"

#include "base/backoff.h"
#include "base/counters.h"

namespace fencevol {
namespace {

constexpr uint32_t max_candidate_count = 32;
// Bounds how often a group that is short of space examines all segments.
constexpr Duration garbage_check_interval = 2ms;
// The delay before a segment with damaged blocks is evacuated again doubles with each failure.
constexpr Duration min_retry_delay = 100ms;
constexpr Backoff evacuation_backoff{min_retry_delay, 128 * min_retry_delay};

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
      garbage_timer_(context.loop.create_timer([this] { on_pool_change(); })),
      retry_timer_(context.loop.create_timer([this] { on_pool_change(); })) {}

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
    if (context_.loop.get_time() < last_retry_time_ + min_retry_delay) {
      retry_timer_->start_unless_pending(min_retry_delay);
    }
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
      while (co_await evacuate_segment(victim.segment) == MoveOutcome::no_space &&
             reclaim_segments(false) > 0) {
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
  while (const auto expiry = context_.young.take_expired_segment(
             context_.pool.is_space_short() ? old_live_count_ : 0)) {
    const SegmentIndex segment = expiry->segment.index;
    context_.segments.pin_segment(segment);
    if (expiry->is_worth_evacuating &&
        co_await evacuate_segment(expiry->segment) == MoveOutcome::moved) {
      increment_counter<"store.young_segment_evacuated">();
    } else if (context_.segments.get_reference_count(segment) > 0) {
      increment_counter<"store.young_segment_promoted">();
      context_.segments.promote_segment(segment);
      co_await context_.summaries.write_summary(*context_.file, segment);
    }
    context_.segments.unpin_segment(segment);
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
    victims = co_await rank_segments(context_, pacer_, RankingPurpose::evacuation,
                                     get_pass_segment_count(context_.layout),
                                     destinations_.count_reservable_blocks());
    // I18: the queued destinations may hold all the garbage.
    if (victims.empty() && (destinations_.cancel_dead_runs() || co_await fill_damaged_segments() ||
                            co_await reserve_compaction_space())) {
      is_change_pending_ = true;
    }
  }
  const double score = victims.empty() ? 0 : victims.front().score;
  if (score < context_.pool.publish_victim_score(context_.group, score) / 2) {
    victims.clear();  // The group with the best victim compacts instead.
  }
  co_return victims;
}

Task<MoveOutcome> Compactor::evacuate_segment(ClosedSegment victim) {
  if (!context_.segments.is_current(victim) ||
      context_.segments.get_reference_count(victim.index) == 0) {
    co_return MoveOutcome::moved;
  }
  // From here on the victim must not be reused, even if all its blocks die.
  context_.segments.pin_segment(victim.index);
  co_await replenish_dead_runs();
  std::vector<LiveBlock> blocks = co_await finder_.find_live_blocks(victim.index);
  // While a damaged block keeps the segment, moving the others would only use up free segments.
  MoveOutcome outcome = MoveOutcome::moved;
  if (const auto damaged = damaged_locations_.find(victim.index);
      damaged != damaged_locations_.end()) {
    const auto block = std::ranges::find(blocks, damaged->second, [](const LiveBlock& live) {
      return live.reference.stored.location;
    });
    if (block != blocks.end()) {
      outcome = co_await mover_.move_blocks({block, 1});
      blocks.erase(block);
    }
  }
  if (outcome == MoveOutcome::moved) {
    damaged_locations_.erase(victim.index);
    outcome = co_await mover_.move_blocks(blocks);
  }
  if (outcome == MoveOutcome::damaged) {
    defer_segment(victim.index);
  }
  context_.segments.unpin_segment(victim.index);
  co_return outcome;
}

void Compactor::defer_segment(SegmentIndex segment) {
  damaged_locations_[segment] = mover_.get_skipped_location();
  const TimePoint retry_time =
      context_.loop.get_time() +
      evacuation_backoff.get_limit(context_.segments.get_failures(segment).count);
  context_.segments.record_failure(segment, retry_time);
  context_.segments.promote_segment(segment);
  last_retry_time_ = std::max(last_retry_time_, retry_time);
}

// I18: a victim that keeps a damaged block has used the reserve, and returns only its dead runs.
Task<bool> Compactor::reserve_compaction_space() {
  if (reclaim_segments(false) > 0 || context_.pool.can_allocate_segment(SegmentUse::compaction)) {
    co_return false;
  }
  const std::vector<RankedSegment> candidates =
      co_await rank_segments(context_, pacer_, RankingPurpose::filling, 1);
  if (candidates.empty()) {
    co_return false;
  }
  const ClosedSegment candidate = candidates.front().segment;
  const uint32_t size = context_.layout.count_blocks_before_summary(0);
  const uint32_t dead_count =
      size - std::min(size, context_.segments.get_reference_count(candidate.index));
  const std::vector<RankedSegment> victims =
      co_await rank_segments(context_, pacer_, RankingPurpose::evacuation, 2,
                             destinations_.count_writable_blocks() + dead_count);
  const auto is_candidate = [&](const RankedSegment& victim) {
    return victim.segment.index == candidate.index;
  };
  if (std::ranges::all_of(victims, is_candidate) || !context_.segments.is_current(candidate)) {
    co_return false;
  }
  std::vector<Location> dead_locations = co_await finder_.find_dead_blocks(candidate.index);
  if (dead_locations.empty()) {
    garbage_timer_->start_unless_pending(min_retry_delay);
    co_return false;
  }
  increment_counter<"store.dead_runs_replace_reserve">();
  destinations_.add_dead_runs(candidate.index, std::move(dead_locations));
  co_await wait_for_dead_runs();
  co_return true;
}

// I18: segments that keep a damaged block can hold all the garbage. Their dead runs then take the
// blocks of another segment, however full that is.
Task<bool> Compactor::fill_damaged_segments() {
  const StoreLayout& layout = context_.layout;
  const std::vector<RankedSegment> candidates = co_await rank_segments(
      context_, pacer_, RankingPurpose::damaged_filling, layout.segment_block_count);
  const std::vector<RankedSegment> victims =
      candidates.empty()
          ? candidates
          : co_await rank_segments(context_, pacer_, RankingPurpose::complete_evacuation, 1);
  if (victims.empty()) {
    co_return false;
  }
  const ClosedSegment victim = victims.front().segment;
  const auto has_room = [&] {
    return destinations_.count_queued_blocks() >=
           context_.segments.get_reference_count(victim.index);
  };
  for (const RankedSegment& candidate : candidates) {
    const SegmentIndex segment = candidate.segment.index;
    if (!has_room() && context_.segments.is_current(candidate.segment)) {
      std::vector<Location> dead_locations = co_await finder_.find_dead_blocks(segment);
      if (dead_locations.empty()) {
        garbage_timer_->start_unless_pending(min_retry_delay);
      }
      destinations_.add_dead_runs(segment, std::move(dead_locations));
    }
  }
  if (!has_room()) {
    destinations_.cancel_dead_runs();
    co_return false;
  }
  increment_counter<"store.damaged_segments_filled">();
  co_await wait_for_dead_runs();
  co_await evacuate_segment(victim);
  co_return true;
}

Task<> Compactor::wait_for_dead_runs() {
  checkpoints_.request_checkpoint();
  while (destinations_.count_queued_blocks() > destinations_.count_writable_blocks()) {
    co_await sleep_for(context_.loop, garbage_check_interval);
  }
}

// The blocks that remain when the queue is replenished last until the next checkpoint is durable.
// Each run takes a request, so short ones are left to grow (journal/compaction-requests.md).
Task<> Compactor::replenish_dead_runs() {
  const uint32_t min_block_count = std::max(2U, get_pass_segment_count(context_.layout) / 4) *
                                   context_.layout.segment_block_count;
  if (!context_.pool.is_space_short() || destinations_.count_queued_blocks() >= min_block_count) {
    co_return;
  }
  const std::vector<RankedSegment> candidates =
      co_await rank_segments(context_, pacer_, RankingPurpose::filling, max_candidate_count);
  old_live_count_ = candidates.empty()
                        ? 0
                        : context_.segments.get_reference_count(candidates.front().segment.index);
  if (old_live_count_ < context_.layout.segment_block_count / 4) {
    co_return;  // Evacuating such a segment costs about as much, and keeps the writes sequential.
  }
  for (const RankedSegment& candidate : candidates) {
    if (destinations_.count_queued_blocks() >= 2 * min_block_count) {
      break;
    }
    const SegmentIndex segment = candidate.segment.index;
    if (context_.segments.is_current(candidate.segment) &&
        context_.segments.get_pin_count(segment) == 0) {
      const std::vector<Location> dead_locations = co_await finder_.find_dead_blocks(segment);
      destinations_.add_dead_runs(
          segment, select_longest_runs(dead_locations, pacer_.get_dead_block_count()));
    }
  }
  if (destinations_.count_queued_blocks() > destinations_.count_writable_blocks()) {
    checkpoints_.request_checkpoint();
  }
}

}  // namespace fencevol
