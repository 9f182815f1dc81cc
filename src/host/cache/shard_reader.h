// Coherent reads of one shard's data: from the cache, from the primary, or in direct mode.
#pragma once

#include <list>

#include "base/node_pool.h"
#include "host/cache/block_loader.h"
#include "host/cache/prefetch_options.h"
#include "host/locks/lock_client.h"
#include "host/session/direct_client.h"

namespace fencevol {

class ShardReader {
 public:
  ShardReader(ShardId shard, BlockCache& cache, LockClient& locks, BlockLoader& loader,
              DirectClient& direct)
      : shard_(shard), cache_(cache), locks_(locks), loader_(loader), direct_(direct) {}

  // See Volume::try_read().
  std::span<const ByteView> try_read(ExtentIndex extent, ByteRange range);
  // See Volume::read().
  void read(ExtentIndex extent, uint32_t offset, MutableByteView output, Callback<Status> done);
  // See Volume::prefetch().
  bool prefetch(const BlockSet& blocks, PrefetchOptions options);
  // See Volume::verify_stored_blocks().
  void verify_stored_blocks(const BlockSet& blocks, Callback<Status> done);

 private:
  enum class BlockOrigin : uint8_t { read, prefetch, scan };

  // Pooled, so that each callback is two pointers, which a Callback stores inline.
  struct ReadOperation {
    BlockSet blocks;
    ByteRange range;
    uint8_t* output = nullptr;
    Callback<Status> done;
    BlockMask missing;  // The blocks that it requests from the primary.
  };
  using ReadIterator = std::list<ReadOperation>::iterator;

  struct Prefetch {
    BlockOrigin origin{};
    BlockSet blocks;
    BlockMask missing;                  // The blocks that it requests from the primary.
    std::vector<ReadIterator> waiters;  // They have pinned their locks.
  };
  using PrefetchIterator = std::list<Prefetch>::iterator;

  BlockMask copy_cached_blocks(const ReadOperation& read);
  void read_pinned(ReadIterator read, const CarriedRead& carried);
  void read_direct(ReadIterator read);
  void finish_read(ReadIterator read, Status status);
  void prefetch_pinned(const BlockSet& blocks, BlockOrigin origin, const CarriedRead& carried);
  void finish_prefetch(PrefetchIterator prefetch, const Result<BlockData>& contents);
  void store_fetched_blocks(const BlockSet& blocks, const BlockData& contents, BlockOrigin origin);

  ShardId shard_;
  BlockCache& cache_;
  LockClient& locks_;
  BlockLoader& loader_;
  DirectClient& direct_;
  std::vector<ByteView> views_;  // The result of try_read().
  NodePool<ReadOperation> read_pool_;
  std::list<ReadOperation> reads_;
  std::list<Prefetch> prefetches_;   // Those that have pinned their locks.
  size_t prefetch_block_count_ = 0;  // Also of those that wait for their locks.
};

}  // namespace fencevol
