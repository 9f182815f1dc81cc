#include "target/store/compaction/young_generation.h"

namespace fencevol {
namespace {

// A segment with at most this live fraction is evacuated to keep the log small. Up to the higher
// fraction, it is evacuated if waiting does not make the old segments any sparser.
constexpr double min_live_limit = 0.4;
constexpr double max_live_limit = 0.7;
constexpr double min_survival_increase = 1.15;

}  // namespace

YoungGeneration::YoungGeneration(const StoreLayout& layout, const SegmentTable& segments,
                                 uint64_t cache_size)
    : segment_block_count_(layout.segment_block_count),
      usable_block_count_((layout.get_capacity_block_count() + layout.get_spare_block_count()) /
                          layout.group_count),
      cache_block_count_(cache_size / block_size),
      segments_(segments) {}

void YoungGeneration::add_segment(SegmentIndex segment, uint32_t block_count) {
  members_.push_back({segments_.identify_segment(segment), block_count, block_count});
  unsampled_count_ = std::min(unsampled_count_ + 1, members_.size());
  for (; unsampled_count_ > get_size_limit() / 2; --unsampled_count_) {
    Member& member = members_[members_.size() - unsampled_count_];
    member.half_age_live_count = segments_.get_reference_count(member.segment.index);
  }
}

// The old generation needs the rest of the unused space, to collect garbage in its segments.
uint32_t YoungGeneration::get_size_limit() const {
  const uint64_t unused_count =
      usable_block_count_ - std::min(usable_block_count_, segments_.get_total_reference_count());
  return std::min(unused_count / 2, cache_block_count_) / segment_block_count_;
}

uint32_t YoungGeneration::count_expired_segments() const {
  return members_.size() - std::min<size_t>(members_.size(), get_size_limit());
}

std::optional<YoungGeneration::Expiry> YoungGeneration::take_expired_segment(
    uint32_t old_live_count) {
  while (count_expired_segments() > 0) {
    const Member oldest = members_.front();
    members_.pop_front();
    if (segments_.is_current(oldest.segment)) {
      return Expiry{oldest.segment, is_worth_evacuating(oldest, old_live_count)};
    }
  }
  return std::nullopt;
}

bool YoungGeneration::is_worth_evacuating(const Member& member, uint32_t old_live_count) const {
  const double live_count = segments_.get_reference_count(member.segment.index);
  const double half_age_count = member.half_age_live_count;
  // Under uniform overwrites, the same fraction survives each half of the age, so waiting pays.
  const bool are_survivors_colder =
      live_count * member.written_count >= min_survival_increase * half_age_count * half_age_count;
  const bool is_compaction_behind = count_expired_segments() >= get_size_limit();
  const double live_limit = std::clamp<double>(
      old_live_count, min_live_limit * segment_block_count_, max_live_limit * segment_block_count_);
  return are_survivors_colder && !is_compaction_behind && live_count <= live_limit;
}

}  // namespace fencevol
