// Selects the closed segments of a group that have the highest score.
#pragma once

#include "target/store/compaction/compaction_pacer.h"

namespace fencevol {

struct RankedSegment {
  double score = 0;
  ClosedSegment segment;
};

enum class RankingPurpose : uint8_t {
  evacuation,
  complete_evacuation,  // Only segments without a known damaged block qualify, also full ones.
  filling,              // Of dead runs. Only old segments qualify.
  damaged_filling,      // Only segments with a known damaged block qualify.
};

// Returns at most `max_count` segments with 1 to `max_live_count` live blocks, best first.
Task<std::vector<RankedSegment>> rank_segments(const GroupContext& context, CompactionPacer& pacer,
                                               RankingPurpose purpose, uint32_t max_count,
                                               uint32_t max_live_count = UINT32_MAX);

}  // namespace fencevol
