#include "target/store/segment_pool.h"

#include <utility>

#include "base/counters.h"

namespace fencevol {

SegmentPool::SegmentPool(const StoreLayout& layout)
    : layout_(layout),
      is_claimed_(layout.segment_count),
      filled_block_counts_(layout.segment_count),
      victim_scores_(layout.group_count) {}

bool SegmentPool::claim_segment(SegmentIndex segment, SegmentUse use) {
  const std::lock_guard lock(mutex_);
  if (segment < layout_.get_first_segment() || segment >= layout_.segment_count ||
      is_claimed_[segment]) {
    return false;
  }
  is_claimed_[segment] = true;
  checkpoint_segment_count_ += use == SegmentUse::checkpoint ? 1 : 0;
  return true;
}

void SegmentPool::finish_claims(const std::vector<bool>& is_unwritten, Callback<> on_change,
                                Callback<> on_prewrite_demand) {
  const std::lock_guard lock(mutex_);
  on_change_ = std::move(on_change);
  on_prewrite_demand_ = std::move(on_prewrite_demand);
  for (SegmentIndex segment = layout_.segment_count; segment-- > layout_.get_first_segment();) {
    if (!is_claimed_[segment]) {
      (is_unwritten[segment] ? unwritten_segments_ : raw_segments_).push_back(segment);
    }
  }
  // An earlier process has used a reduced reserve, and compaction needs it to free a segment.
  is_checkpoint_reserve_reduced_ = count_free_segments() <= get_reserve(SegmentUse::compaction);
  update_deficit();
}

std::vector<SegmentIndex> SegmentPool::allocate_segments(SegmentUse use, uint32_t count) {
  std::vector<SegmentIndex> segments;
  {
    const std::lock_guard lock(mutex_);
    const uint32_t usable_count = use == SegmentUse::log
                                      ? count_prewritten_segments()
                                      : count_free_segments() - prewriting_count_;
    if (count_free_segments() < get_reserve(use) + count || usable_count < count) {
      return {};
    }
    std::generate_n(std::back_inserter(segments), count, [&] { return take_segment(use); });
    checkpoint_segment_count_ += use == SegmentUse::checkpoint ? count : 0;
    clock_ += count;
    update_deficit();
  }
  if (get_deficit() > 0) {
    on_change_();
  }
  report_prewrite_demand();
  return segments;
}

std::optional<SegmentIndex> SegmentPool::allocate_raw_segment() {
  const std::lock_guard lock(mutex_);
  std::vector<SegmentIndex>& stack = raw_segments_.empty() ? unwritten_segments_ : raw_segments_;
  // While space is not short, one segment less causes no deficit.
  if (stack.empty() || is_space_short_ ||
      count_prewritten_segments() > layout_.get_prewritten_segment_count()) {
    return std::nullopt;
  }
  const SegmentIndex segment = stack.back();
  stack.pop_back();
  ++clock_;
  update_deficit();
  return segment;
}

void SegmentPool::record_filled_blocks(SegmentIndex segment, uint32_t block_count) {
  const std::lock_guard lock(mutex_);
  filled_block_counts_[segment] = std::max(filled_block_counts_[segment], block_count);
}

void SegmentPool::release_segments(std::span<const SegmentIndex> segments, SegmentUse use) {
  if (segments.empty()) {
    return;
  }
  {
    const std::lock_guard lock(mutex_);
    auto& stack = use == SegmentUse::compaction ? old_segments_ : young_segments_;
    for (const SegmentIndex segment : segments) {
      (filled_block_counts_[segment] == layout_.segment_block_count ? stack : raw_segments_)
          .push_back(segment);
    }
    checkpoint_segment_count_ -= use == SegmentUse::checkpoint ? segments.size() : 0;
    update_deficit();
  }
  on_change_();
  report_prewrite_demand();
}

bool SegmentPool::can_allocate_segment(SegmentUse use) const {
  const std::lock_guard lock(mutex_);
  return count_free_segments() > get_reserve(use);
}

void SegmentPool::reduce_checkpoint_reserve() {
  std::unique_lock lock(mutex_);
  if (!std::exchange(is_checkpoint_reserve_reduced_, true)) {
    lock.unlock();
    increment_counter<"store.checkpoint_reserve_reduced">();
    on_change_();
  }
}

void SegmentPool::report_prewrite_demand() {
  if (count_missing_prewritten() > 0) {
    on_prewrite_demand_();
  }
}

uint32_t SegmentPool::count_missing_prewritten() const {
  const std::lock_guard lock(mutex_);
  const uint32_t count = layout_.get_prewritten_segment_count();
  return count - std::min(count, count_prewritten_segments());
}

bool SegmentPool::has_unwritten_segment() const {
  const std::lock_guard lock(mutex_);
  return !unwritten_segments_.empty();
}

std::vector<SegmentPool::RawSegment> SegmentPool::begin_prewrite(uint32_t max_count,
                                                                 bool includes_unwritten) {
  const uint32_t missing_count = std::min(max_count, count_missing_prewritten());
  const std::lock_guard lock(mutex_);
  std::vector<RawSegment> segments;
  const auto take_from = [&](std::vector<SegmentIndex>& stack, uint32_t count) {
    for (; segments.size() < count && !stack.empty(); stack.pop_back()) {
      segments.push_back(
          {stack.back(), &stack == &unwritten_segments_, filled_block_counts_[stack.back()]});
    }
  };
  take_from(raw_segments_, missing_count);
  take_from(unwritten_segments_,
            missing_count == 0 && includes_unwritten ? max_count : missing_count);
  prewriting_count_ += segments.size();
  return segments;
}

void SegmentPool::finish_prewrite(std::span<const RawSegment> segments, SegmentUse use) {
  {
    const std::lock_guard lock(mutex_);
    auto& stack = use == SegmentUse::compaction ? old_segments_ : young_segments_;
    for (const RawSegment& segment : segments) {
      filled_block_counts_[segment.index] = layout_.segment_block_count;
      stack.insert(stack.begin(), segment.index);  // A new store is used in ascending order.
    }
    prewriting_count_ -= segments.size();
    prewrite_count_ += use == SegmentUse::log ? 1 : 0;
  }
  on_change_();
}

uint32_t SegmentPool::get_free_count() const {
  const std::lock_guard lock(mutex_);
  return count_free_segments();
}

double SegmentPool::publish_victim_score(uint32_t group, double score) {
  std::unique_lock lock(mutex_);
  const double previous_best = std::ranges::max(victim_scores_);
  victim_scores_[group] = score;
  const double best = std::ranges::max(victim_scores_);
  lock.unlock();
  if (best < previous_best && get_deficit() > 0) {
    on_change_();  // Another group may have deferred to the previous score.
  }
  return best;
}

uint32_t SegmentPool::count_free_segments() const {
  return count_prewritten_segments() + raw_segments_.size() + unwritten_segments_.size() +
         prewriting_count_;
}

uint32_t SegmentPool::count_prewritten_segments() const {
  return young_segments_.size() + old_segments_.size();
}

SegmentIndex SegmentPool::take_segment(SegmentUse use) {
  const auto stacks =
      use == SegmentUse::compaction
          ? std::array{&old_segments_, &raw_segments_, &unwritten_segments_, &young_segments_}
          : std::array{&young_segments_, &old_segments_, &raw_segments_, &unwritten_segments_};
  std::vector<SegmentIndex>& stack =
      **std::ranges::find_if(stacks, [](const auto* segments) { return !segments->empty(); });
  const SegmentIndex segment = stack.back();
  stack.pop_back();
  return segment;
}

uint32_t SegmentPool::get_unused_checkpoint_budget() const {
  const uint32_t budget = layout_.get_checkpoint_budget();
  return std::max(budget - std::min(budget, checkpoint_segment_count_), layout_.group_count);
}

uint32_t SegmentPool::get_reserve(SegmentUse use) const {
  if (use == SegmentUse::checkpoint) {
    return 0;
  }
  const uint32_t checkpoint_reserve =
      std::max(get_unused_checkpoint_budget() / (is_checkpoint_reserve_reduced_ ? 2 : 1),
               layout_.group_count);
  return checkpoint_reserve + (use == SegmentUse::log ? layout_.get_compaction_reserve() : 0);
}

void SegmentPool::update_deficit() {
  const uint32_t target = get_unused_checkpoint_budget() + layout_.get_compaction_reserve() +
                          layout_.get_max_batch_segment_count() + layout_.get_compaction_margin();
  deficit_ = target - std::min(target, count_free_segments());
  is_space_short_ = count_free_segments() < target + layout_.get_compaction_margin();
  is_checkpoint_reserve_reduced_ = is_checkpoint_reserve_reduced_ && deficit_ > 0;
}

}  // namespace fencevol
