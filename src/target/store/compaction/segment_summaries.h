// Which block of which shard was written at each location of a group's segments.
//
// A summary is only a hint: compaction verifies each entry in the index, and rebuilds a summary
// that lacks a live block. It therefore needs no checksum and no sync, and may be absent.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "target/store/store_file.h"

namespace fencevol {

class SummaryEntry {
 public:
  SummaryEntry() = default;
  SummaryEntry(ShardId shard, BlockIndex block)
      : bits_((uint64_t{to_integer(shard)} + 1) << block_bit_count | block) {}

  // That of an empty entry does not exist.
  ShardId get_shard() const { return static_cast<ShardId>((bits_ >> block_bit_count) - 1); }
  BlockIndex get_block() const { return bits_ % (uint64_t{1} << block_bit_count); }

 private:
  static constexpr int block_bit_count = 50;

  uint64_t bits_ = 0;
};

// One entry for each block of the segment.
using SegmentSummary = std::vector<SummaryEntry>;

class SegmentSummaries {
 public:
  explicit SegmentSummaries(const StoreLayout& layout) : layout_(layout) {}

  void record_block(Location location, ShardId shard, BlockIndex block);
  // Declares whether the last blocks of `segment` will be unused when it is closed.
  void set_writable(SegmentIndex segment, bool is_writable);

  bool is_in_memory(SegmentIndex segment) const { return summaries_.contains(segment); }
  void drop_summary(SegmentIndex segment) { summaries_.erase(segment); }
  // The same, unless the store is so small that all its summaries may stay in memory.
  void evict_summary(SegmentIndex segment);

  // For these two, `segment` is closed and pinned.
  //
  // Moves the summary from memory to the last blocks of the segment, if those are unused.
  Task<> write_summary(StoreFile& file, SegmentIndex segment);
  // The result is arbitrary if the segment has no summary.
  Task<SegmentSummary> read_summary(StoreFile& file, SegmentIndex segment) const;

 private:
  struct Summary {
    SegmentSummary entries;
    bool is_writable = false;
  };

  Summary& get_or_create_summary(SegmentIndex segment);

  const StoreLayout layout_;
  boost::unordered_flat_map<SegmentIndex, Summary> summaries_;
};

}  // namespace fencevol
