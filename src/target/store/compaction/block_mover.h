// Copies live blocks to the old generation.
//
// The copies bypass the log and are not synced. The checkpoint that records their locations syncs
// them first, and only that checkpoint frees their sources.
#pragma once

#include "target/store/compaction/destination_queue.h"
#include "target/store/compaction/live_block_finder.h"

namespace fencevol {

enum class MoveOutcome : uint8_t {
  moved,
  no_space,  // Nothing was done.
  damaged,   // Some blocks remain, because they could not be read or verified.
};

class BlockMover {
 public:
  BlockMover(GroupContext& context, GroupContents& contents, DestinationQueue& destinations,
             CompactionPacer& pacer);

  // `blocks` are of one pinned segment, by location. Reports each damaged one to its shard, and
  // leaves it in place, because it may only be misread.
  Task<MoveOutcome> move_blocks(std::span<const LiveBlock> blocks);
  // Returns a block that the last call of move_blocks() has left in place, or no_location.
  Location get_skipped_location() const { return skipped_location_; }

 private:
  // Copies a prefix of `blocks` to one segment, and returns its length.
  Task<size_t> copy_blocks(std::span<const LiveBlock> blocks);
  // Fills the write buffer with the `blocks` that may be moved, and returns those.
  Task<std::vector<LiveBlock>> gather_blocks(std::span<const LiveBlock> blocks);
  // Reads the `blocks` at a prefix of `indexes` into the write buffer, and returns its length.
  // Sets `is_skipped` for each block that must remain.
  Task<size_t> read_blocks(std::span<const LiveBlock> blocks, std::span<const uint32_t> indexes,
                           std::vector<bool>& is_skipped);

  GroupContext& context_;
  GroupContents& contents_;
  DestinationQueue& destinations_;
  CompactionPacer& pacer_;
  AlignedBuffer read_buffer_;
  AlignedBuffer write_buffer_;
  Location skipped_location_ = no_location;
};

}  // namespace fencevol
