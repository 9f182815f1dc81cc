// Coherent reads of one shard's data: from the cache, from the primary, or in direct mode.
#pragma once

#include <deque>
#include <set>

#include "host/cache/block_loader.h"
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
  // See Volume::verify_stored_blocks().
  void verify_stored_blocks(const BlockSet& blocks, Callback<Status> done);

 private:
  struct ReadOperation {
    BlockSet blocks;
    ByteRange range;
    uint8_t* output = nullptr;
    Callback<Status> done;
  };

  BlockMask copy_cached_blocks(const ReadOperation& read);
  BlockMask pin_read_ahead(const ReadOperation& read);
  void read_pinned(ReadOperation read, const CarriedRead& carried);
  void store_fetched_blocks(const ReadOperation& read, const BlockSet& blocks,
                            const BlockData& contents);
  void read_direct(ReadOperation read);

  ShardId shard_;
  BlockCache& cache_;
  LockClient& locks_;
  BlockLoader& loader_;
  DirectClient& direct_;
  std::vector<ByteView> views_;               // The result of try_read().
  std::set<ExtentIndex> read_ahead_extents_;  // Those with a read-ahead in flight.
  // The last extents whose read-ahead failed. The next one would wait for the same block.
  std::deque<ExtentIndex> failed_extents_;
};

}  // namespace fencevol
