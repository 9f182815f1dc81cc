#include "target/store/compaction/segment_ranking.h"

#include <cmath>

namespace fencevol {
namespace {

// One slice of computation scores this many segments.
constexpr uint32_t slice_segment_count = 2048;

// The space that is freed, and how long it is likely to stay free, over the cost of the copy.
double compute_score(const GroupContext& context, ClosedSegment segment) {
  const uint32_t live_count = context.segments.get_reference_count(segment.index);
  const auto age = static_cast<double>(1 + context.pool.get_clock() - segment.close_clock);
  return (context.layout.segment_block_count - live_count) * std::sqrt(age) / live_count;
}

bool is_eligible(const SegmentTable& table, SegmentIndex segment, RankingPurpose purpose,
                 TimePoint now) {
  const EvacuationFailures& failures = table.get_failures(segment);
  switch (purpose) {
    case RankingPurpose::evacuation:
      return failures.retry_time <= now;
    case RankingPurpose::complete_evacuation:
      return failures.count == 0;
    case RankingPurpose::filling:
      return table.get_generation(segment) == SegmentGeneration::old;
    case RankingPurpose::damaged_filling:
      return failures.count > 0;
  }
  return false;
}

// `heap` has the worst segment first.
void keep_best(std::vector<RankedSegment>& heap, uint32_t max_count, RankedSegment candidate) {
  if (heap.size() == max_count && candidate.score > heap.front().score) {
    std::ranges::pop_heap(heap, std::greater{}, &RankedSegment::score);
    heap.pop_back();
  }
  if (heap.size() < max_count) {
    heap.push_back(candidate);
    std::ranges::push_heap(heap, std::greater{}, &RankedSegment::score);
  }
}

}  // namespace

Task<std::vector<RankedSegment>> rank_segments(const GroupContext& context, CompactionPacer& pacer,
                                               RankingPurpose purpose, uint32_t max_count,
                                               uint32_t max_live_count) {
  const uint32_t size = context.layout.segment_block_count;
  if (purpose != RankingPurpose::complete_evacuation) {
    max_live_count = std::min(max_live_count, size - std::max(1U, size / 32));
  }
  const SegmentTable& table = context.segments;
  const TimePoint now = context.loop.get_time();
  std::vector<RankedSegment> heap;
  for (SegmentIndex index = 0; index < context.layout.segment_count; ++index) {
    const uint32_t live_count = table.get_reference_count(index);
    if (live_count > 0 && live_count <= max_live_count &&
        table.get_state(index) == SegmentState::closed && is_eligible(table, index, purpose, now)) {
      const ClosedSegment segment = table.identify_segment(index);
      keep_best(heap, max_count, {compute_score(context, segment), segment});
    }
    if ((index + 1) % slice_segment_count == 0) {
      co_await pacer.finish_slice();
    }
  }
  std::ranges::sort_heap(heap, std::greater{}, &RankedSegment::score);
  co_return heap;
}

}  // namespace fencevol
