#include "target/locks/activity_sampler.h"

#include <algorithm>

namespace fencevol {
namespace {

// Further ranges count in the totals only. A hot range is likely to be among the first.
constexpr size_t max_sampled_range_count = 8192;

}  // namespace

ReportedRange get_covering_range(const BlockSet& blocks) {
  uint32_t begin = blocks_per_extent;
  uint32_t end = 0;
  blocks.mask.for_each_block([&](uint32_t offset) {
    begin = std::min(begin, offset);
    end = offset + 1;
  });
  return {.first_block = blocks.get_block(begin), .block_count = end - begin};
}

void ActivitySampler::start_sample(TimePoint now) {
  if (open_sample_count_++ == 0) {
    start_time_ = now;
  }
}

void ActivitySampler::finish_sample(TimePoint now, ShardLockReport& report) {
  report.total_activity = total_;
  // The sample may have been started on an earlier primary.
  if (open_sample_count_ == 0) {
    return;
  }
  report.sample_time = now - start_time_;
  report.sampled_activity = sampled_;
  std::vector<std::pair<RangeKey, LockActivity>> hottest(
      std::min(ranges_.size(), max_reported_range_count));
  std::partial_sort_copy(ranges_.begin(), ranges_.end(), hottest.begin(), hottest.end(),
                         [](const auto& left, const auto& right) {
                           return get_event_count(left.second) > get_event_count(right.second);
                         });
  for (const auto& [key, activity] : hottest) {
    report.hot_ranges.push_back({{key.first, key.second}, activity});
  }
  if (--open_sample_count_ == 0) {
    sampled_ = {};
    ranges_ = {};
  }
}

void ActivitySampler::record_range_event(const BlockSet& blocks, Counter counter) {
  ++(sampled_.*counter);
  const ReportedRange range = get_covering_range(blocks);
  const RangeKey key{range.first_block, range.block_count};
  if (ranges_.size() < max_sampled_range_count || ranges_.contains(key)) {
    ++(ranges_[key].*counter);
  }
}

}  // namespace fencevol
