// Finds out which blocks of an extent are mapped, and caches the answer under the blocks' lock.
#pragma once

#include "host/cache/block_cache.h"
#include "host/locks/lock_client.h"
#include "host/session/direct_client.h"

namespace fencevol {

// Its public methods implement those of Volume with the same meaning.
class MaskReader {
 public:
  MaskReader(ShardId shard, BlockCache& cache, LockClient& locks, DirectClient& direct)
      : shard_(shard), cache_(cache), locks_(locks), direct_(direct) {}

  std::optional<BlockMask> try_get_mapped_blocks(const BlockSet& blocks);
  void get_mapped_blocks(const BlockSet& blocks, bool is_passive, Callback<BlockMask> done);

 private:
  std::optional<BlockMask> find_cached_mask(const BlockSet& blocks) const;
  // Requires a shared pin of `blocks`, and unpins them.
  void fetch_mask(const BlockSet& blocks, Callback<BlockMask> done);

  ShardId shard_;
  BlockCache& cache_;
  LockClient& locks_;
  DirectClient& direct_;
};

}  // namespace fencevol
