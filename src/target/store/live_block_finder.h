// Finds the blocks of a segment that the index or a tail refers to.
#pragma once

#include "target/store/compaction_pacer.h"
#include "target/store/shard_contents.h"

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

  // Returns them by location. They are incomplete if the summary of the pinned `segment` is.
  Task<std::vector<LiveBlock>> find_blocks(SegmentIndex segment);
  // Scans the whole index. The summaries stay in memory until the next call.
  Task<> rebuild_summaries(std::vector<SegmentIndex> segments);

 private:
  template <class Visitor>
  void for_each_tail_block(Visitor visit);

  GroupContext& context_;
  GroupContents& contents_;
  CompactionPacer& pacer_;
  std::vector<ClosedSegment> rebuilt_segments_;
};

}  // namespace fencevol
