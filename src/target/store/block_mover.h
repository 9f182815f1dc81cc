// Copies live blocks to the old generation.
//
// The copies bypass the log and are not synced. The checkpoint that records their locations syncs
// them first, and only that checkpoint frees their sources.
#pragma once

#include "target/store/destination_queue.h"
#include "target/store/live_block_finder.h"

namespace fencevol {

class BlockMover {
 public:
  BlockMover(GroupContext& context, GroupContents& contents, DestinationQueue& destinations,
             CompactionPacer& pacer);

  // `blocks` are of one pinned segment, by location. Returns false, and does nothing, if there is
  // no space for them.
  Task<bool> move_blocks(std::span<const LiveBlock> blocks);

 private:
  // Copies a prefix of `blocks` to one segment, and returns its length.
  Task<size_t> copy_blocks(std::span<const LiveBlock> blocks);
  // Fills the write buffer.
  Task<> gather_blocks(std::span<const LiveBlock> blocks);
  // Reads the `blocks` at a prefix of `indexes` into the write buffer, and returns its length.
  Task<size_t> read_blocks(std::span<const LiveBlock> blocks, std::span<const uint32_t> indexes);

  GroupContext& context_;
  GroupContents& contents_;
  DestinationQueue& destinations_;
  CompactionPacer& pacer_;
  AlignedBuffer read_buffer_;
  AlignedBuffer write_buffer_;
};

}  // namespace fencevol
