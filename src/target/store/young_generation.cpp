#include "target/store/young_generation.h"

#include "base/tune.h"

namespace fencevol {
namespace {

// The largest live fraction that is evacuated. Once space is short, a promoted segment is also
// compacted later, and must then be read.
constexpr double live_limit = 0.4;
constexpr double short_space_live_limit = 0.7;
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
  return std::min(uint64_t(unused_count * TUNE(YOUNG, 0.5)), cache_block_count_) /
         segment_block_count_;
}

uint32_t YoungGeneration::count_expired_segments() const {
  return members_.size() - std::min<size_t>(members_.size(), get_size_limit());
}

std::optional<YoungGeneration::Expiry> YoungGeneration::take_expired_segment(bool is_space_short) {
  while (count_expired_segments() > 0) {
    const Member oldest = members_.front();
    members_.pop_front();
    if (segments_.is_current(oldest.segment)) {
      return Expiry{oldest.segment, is_worth_evacuating(oldest, is_space_short)};
    }
  }
  return std::nullopt;
}

bool YoungGeneration::is_worth_evacuating(const Member& member, bool is_space_short) const {
  const double live_count = segments_.get_reference_count(member.segment.index);
  const double half_age_count = member.half_age_live_count;
  // Under uniform overwrites, the same fraction survives each half of the age, so waiting pays.
  const bool are_survivors_colder =
      live_count * member.written_count >= min_survival_increase * half_age_count * half_age_count;
  const bool is_compaction_behind = count_expired_segments() >= get_size_limit();
  return are_survivors_colder && !is_compaction_behind &&
         live_count <=
             segment_block_count_ * (is_space_short ? short_space_live_limit : live_limit);
}

}  // namespace fencevol
