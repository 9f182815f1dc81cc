// The blocks that a joiner has received of the metadata shard (I23).
//
// Metadata blocks of different ages would contradict each other, so they are staged beside the old
// copy, and replace it together with the state. An override thus always finds a prefix of the log.
//
// A store without room for both collects a full copy in memory; see staging_file.h.
#pragma once

#include <map>

#include "target/replication/messages.h"
#include "target/replication/resync/staging_file.h"

namespace fencevol {

class StagedCopy {
 public:
  // The old copy keeps no block, except in the first mode.
  enum class Mode : uint8_t { incremental, full, full_in_memory };

  StagedCopy(ShardStore& store, Mode mode)
      : store_(store), mode_(mode), old_block_count_(store.get_live_block_count()) {}

  bool is_in_memory() const { return mode_ == Mode::full_in_memory; }
  // Returns the blocks that the store holds once `copy` is staged too.
  uint64_t count_blocks_with(const CopyBlocks& copy) const;
  // Returns a superset of the staged blocks.
  std::vector<BlockSet> list_staged_blocks() const;
  BlockMask get_staged_blocks(ExtentIndex extent) const;  // Also a superset.
  void stage_blocks(const CopyBlocks& copy);
  // Passes the intact staged copies of `blocks`, possibly after this object's destruction.
  void read_blocks(const BlockSet& blocks, Callback<MemoryBlocks> done) const;
  // Unless is_in_memory().
  void publish_blocks(const ShardState& state);
  MemoryBlocks take_memory_blocks() { return std::move(memory_blocks_); }

  // A restart drops the staged blocks, so their cursor is not stored.
  std::optional<ResyncCursor> cursor;

 private:
  uint32_t count_new_blocks(const CopyBlocks& copy) const;
  void keep_in_memory(const CopyBlocks& copy);

  ShardStore& store_;
  Mode mode_;
  uint64_t old_block_count_;
  uint64_t staged_block_count_ = 0;
  std::map<ExtentIndex, BlockMask> staged_blocks_;
  std::map<ExtentIndex, BlockMask> discarded_blocks_;  // Of the old copy.
  MemoryBlocks memory_blocks_;
};

// Puts the `staged` blocks of `extent` into `reply`, in place of the old copy's. They
// have no log position, so only the receiver's keyed checksum can prove their version.
void add_staged_blocks(FetchedBlocks& reply, ExtentIndex extent, const MemoryBlocks& staged);

}  // namespace fencevol
