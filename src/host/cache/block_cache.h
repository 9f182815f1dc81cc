// A host's cached blocks. The cache knows nothing of locks: its user drops a block before it gives
// up the lock (I8).
//
// Eviction is segmented LRU: a block enters the probation list and moves to the protected list when
// it is used again, so a scan evicts only other blocks that were used once. The blocks of
// a flood enter at the eviction end of the probation list, so they replace each other. So do
// those of a long sequential read after their use, whose buffers are then in the processor's cache.
//
// A hit writes only the block's own entry, because its neighbours in a list are rarely in the
// processor's cache: the protected list gives used blocks a second chance instead of moving them,
// and a pinned block leaves its list only when eviction reaches it.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include <memory>

#include "base/time.h"
#include "host/cache/block_pool.h"

namespace fencevol {

class GroupWrites;

struct CachedBlock {
  using Hook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  bool is_dirty() const { return group != nullptr; }

  ShardId shard{};
  uint32_t pin_count = 0;  // Pinned blocks are not evicted. Dirty and uncommitted ones are pinned.
  BlockIndex block = 0;
  bool is_prefetched = false;  // And not used since.
  bool is_scanned = false;     // Valid with `is_prefetched`: its use moves it to the eviction end.
  bool is_protected = false;
  bool is_referenced = false;     // Used since it was last at the front of the protected list.
  bool is_evicted_first = false;  // Set while the block is pinned; cleared by its next use.
  uint32_t crash_log_slot = 0;    // Owned by CrashLog.
  // Replaced by each write to a data block. A metadata block is modified in place, under its pin.
  BlockBuffer buffer;
  Hook eviction_hook;

  // Owned by WritePipeline.
  GroupWrites* group = nullptr;
  uint64_t dirty_serial = 0;
  TimePoint dirty_time;
  uint64_t sequence = 0;  // Of the newest uncommitted write that carries the block, or 0.
  Hook group_hook;
  Hook age_hook;
};

template <CachedBlock::Hook CachedBlock::*hook>
using CachedBlockList =
    boost::intrusive::list<CachedBlock,
                           boost::intrusive::member_hook<CachedBlock, CachedBlock::Hook, hook>,
                           boost::intrusive::constant_time_size<false>>;

class BlockCache {
 public:
  struct ExtentContents {
    bool is_empty() const { return (cached | zero | listed).is_empty(); }

    BlockMask cached;
    BlockMask zero;    // Known to be unmapped or only reserved, and without a CachedBlock.
    BlockMask listed;  // Each of these is mapped unless it is in `zero`, even after an eviction.
  };

  // Pinned blocks can exceed `size`, which includes the cache's own bookkeeping. The dirty
  // and uncommitted versions of blocks take at most `dirty_limit` bytes.
  BlockCache(uint64_t size, uint64_t dirty_limit);

  BlockPool& get_pool() { return pool_; }

  // Evicts the blocks that no longer fit.
  void set_size(uint64_t size);
  // Counts the memory of the locks that cover the blocks as bookkeeping, and evicts to make room.
  void set_lock_memory(uint64_t byte_count);

  ExtentContents get_contents(ShardId shard, ExtentIndex extent) const;
  CachedBlock* find_block(ShardId shard, BlockIndex block) const;
  // Adds a block that is not cached, with one pin and a new buffer.
  CachedBlock& insert_pinned_block(ShardId shard, BlockIndex block);
  // The blocks are not cached.
  void add_zero_blocks(ShardId shard, const BlockSet& blocks);
  // Records that of `blocks`, those in `unmapped` are unmapped. These are not cached.
  void add_listed_blocks(ShardId shard, const BlockSet& blocks, const BlockMask& unmapped);
  void drop_blocks(ShardId shard, const BlockSet& blocks);

  void pin_block(CachedBlock& block) { ++block.pin_count; }
  void unpin_block(CachedBlock& block) {
    if (--block.pin_count == 0 && !block.eviction_hook.is_linked()) {
      link_block(block);
    }
  }
  // Records a use of a block that was already cached.
  void touch_block(CachedBlock& block) {
    block.is_referenced = block.is_protected;
    if (!block.is_protected) {
      protect_block(block);
    }
  }

  // The next use of a prefetched block counts as its first.
  void mark_prefetched(CachedBlock& block, bool is_scanned) {
    block.is_scanned = is_scanned;
    prefetched_count_ += std::exchange(block.is_prefetched, true) ? 0 : 1;
  }
  // Whether a sequential read of `run_length` bytes has outgrown the probation list of a busy
  // cache.
  bool is_scan(uint64_t run_length) const;
  // Whether further prefetched blocks, beside `pending_count` others, would stay until their use.
  bool has_room_for_prefetch(size_t pending_count) const {
    return pending_count + (is_full() ? prefetched_count_ : 0) < get_capacity() / 8;
  }

  bool is_full() const { return blocks_.size() >= get_capacity(); }
  uint64_t get_cached_bytes() const { return blocks_.size() * block_size; }
  // Includes the bookkeeping.
  uint64_t get_memory_usage() const;

 private:
  static uint64_t make_key(ShardId shard, uint64_t index) {
    return to_integer(shard) * max_block_count + index;
  }

  uint64_t get_table_memory() const;
  size_t get_capacity() const;
  ExtentContents& get_or_create_contents(ShardId shard, ExtentIndex extent);
  // Evicts until `free_count` more blocks fit. Returns the last evicted block, if any, for reuse.
  std::unique_ptr<CachedBlock> evict_blocks(size_t free_count);
  void shrink_to_capacity();
  std::unique_ptr<CachedBlock> extract_block(CachedBlock& block);
  void link_block(CachedBlock& block);
  void protect_block(CachedBlock& block);
  // Requires that the protected list is not empty.
  CachedBlock& select_protected_victim();

  BlockPool pool_;
  uint64_t size_;
  uint64_t lock_memory_ = 0;
  size_t protected_count_ = 0;
  size_t prefetched_count_ = 0;
  CachedBlockList<&CachedBlock::eviction_hook> probation_;  // Least recently used first.
  CachedBlockList<&CachedBlock::eviction_hook> protected_;
  boost::unordered_flat_map<uint64_t, std::unique_ptr<CachedBlock>> blocks_;
  boost::unordered_flat_map<uint64_t, std::unique_ptr<ExtentContents>> extents_;
};

}  // namespace fencevol
