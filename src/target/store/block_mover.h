// Copies live blocks to the old generation.
//
// The copies bypass the log and are not synced. The checkpoint that records their locations syncs
// them first, and only that checkpoint frees their sources.
#pragma once

#include <map>

#include "target/store/destination_queue.h"
#include "target/store/live_block_finder.h"

namespace fencevol {

enum class MoveOutcome : uint8_t {
  moved,
  no_space,  // Nothing was done.
  damaged,   // Some blocks remain, because they could not be read or verified.
};

// A block that still differs from its checksum after this many attempts is probably corrupt.
inline constexpr uint32_t corruption_failure_count = 5;

// For each block of a segment that differs from its checksum, the number of such attempts in a row.
// The key includes the checksum, because a dead location can be filled again.
using MismatchCounts = std::map<std::pair<Location, uint32_t>, uint32_t>;

class BlockMover {
 public:
  BlockMover(GroupContext& context, GroupContents& contents, DestinationQueue& destinations,
             CompactionPacer& pacer);

  // `blocks` are of one pinned segment, by location. Reports each damaged one to its shard. An
  // unreadable block is never moved; one that differs from its checksum only if
  // `moves_corrupt_blocks` and it has reached corruption_failure_count. Updates `mismatch_counts`.
  Task<MoveOutcome> move_blocks(std::span<const LiveBlock> blocks, bool moves_corrupt_blocks,
                                MismatchCounts& mismatch_counts);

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
  // Of the current call of move_blocks().
  bool moves_corrupt_blocks_ = false;
  bool has_skipped_block_ = false;
  MismatchCounts earlier_counts_;
  MismatchCounts new_counts_;
};

}  // namespace fencevol
