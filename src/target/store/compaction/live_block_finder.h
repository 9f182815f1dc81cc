// Finds the blocks of a segment that the index or a tail refers to.
#pragma once

#include "target/store/compaction/compaction_pacer.h"
#include "target/store/index/shard_contents.h"

namespace fencevol {

struct LiveBlock {
  ShardContents* shard = nullptr;
  BlockReference reference;
};

// One slice of computation looks up this many blocks.
inline constexpr size_t lookup_slice_count = 32;

// Starts to load the index entries of `blocks`.
void prefetch_entries(const GroupContents& contents, std::span<const LiveBlock> blocks);

class LiveBlockFinder {
 public:
  LiveBlockFinder(GroupContext& context, GroupContents& contents, CompactionPacer& pacer)
      : context_(context), contents_(contents), pacer_(pacer) {}

  // Returns those of the closed and pinned `segment`, by location.
  Task<std::vector<LiveBlock>> find_live_blocks(SegmentIndex segment);
  // Returns the ascending locations in the closed `segment` that nothing refers to or reads, and
  // keeps its summary in memory for them. Returns none if that is uncertain.
  Task<std::vector<Location>> find_dead_blocks(SegmentIndex segment);

 private:
  // The result is incomplete if the summary is.
  Task<std::vector<LiveBlock>> look_up_summary(SegmentIndex segment);
  // Scans the whole index. The summaries stay in memory until the next call.
  Task<> rebuild_summaries(std::vector<SegmentIndex> segments);
  template <class Visitor>
  void for_each_tail_block(Visitor visit);

  GroupContext& context_;
  GroupContents& contents_;
  CompactionPacer& pacer_;
  std::vector<ClosedSegment> rebuilt_segments_;
};

}  // namespace fencevol
