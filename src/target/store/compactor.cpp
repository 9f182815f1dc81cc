#include "target/store/compactor.h"

#include "base/counters.h"

namespace fencevol {
namespace {

constexpr uint32_t max_candidate_count = 32;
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
  while (const auto expiry = context_.young.take_expired_segment(
             context_.pool.is_space_short() ? old_live_count_ : 0)) {
    const SegmentIndex segment = expiry->segment.index;
    context_.segments.pin_segment(segment);
    if (expiry->is_worth_evacuating && co_await evacuate_segment(expiry->segment)) {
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
    is_change_pending_ |= victims.empty() && destinations_.cancel_dead_runs();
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
  const std::vector<LiveBlock> blocks = co_await finder_.find_live_blocks(victim.index);
  const bool is_moved = co_await mover_.move_blocks(blocks);
  context_.segments.unpin_segment(victim.index);
  co_return is_moved;
}

// The blocks that remain when the queue is replenished last until the next checkpoint is durable.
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
      destinations_.add_dead_runs(segment, co_await finder_.find_dead_blocks(segment));
    }
  }
  if (destinations_.count_queued_blocks() > destinations_.count_writable_blocks()) {
    checkpoints_.request_checkpoint();
  }
}

}  // namespace fencevol
