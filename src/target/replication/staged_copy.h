// The blocks that a joiner has received of the metadata shard (I23).
//
// Metadata blocks of different ages would contradict each other, so they are staged beside the old
// copy, and replace it together with the state. An override thus always finds a prefix of the log.
#pragma once

#include <map>

#include "target/replication/messages.h"
#include "target/store/shard_store.h"

namespace fencevol {

class StagedCopy {
 public:
  // `is_full_copy`: the old copy keeps no block.
  StagedCopy(ShardStore& store, bool is_full_copy)
      : store_(store),
        is_full_copy_(is_full_copy),
        old_block_count_(store.get_live_block_count()) {}

  // Returns the blocks of both copies once `copy` is staged too.
  uint64_t count_blocks_with(const CopyBlocks& copy) const;
  void stage_blocks(const CopyBlocks& copy);
  void publish_blocks(const ShardState& state);

 private:
  uint32_t count_new_blocks(const CopyBlocks& copy) const;

  ShardStore& store_;
  const bool is_full_copy_;
  const uint64_t old_block_count_;
  uint64_t staged_block_count_ = 0;
  std::map<ExtentIndex, BlockMask> staged_blocks_;
  std::map<ExtentIndex, BlockMask> discarded_blocks_;  // Of the old copy.
};

}  // namespace fencevol
