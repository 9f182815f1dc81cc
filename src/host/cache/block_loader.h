// Fetches blocks of one shard from its primary into the host's cache. The caller holds their lock.
#pragma once

#include "base/callback.h"
#include "host/cache/block_cache.h"
#include "protocol/shard_messages.h"

namespace fencevol {

// The data that a grant carries. An `id` of zero stands for none.
struct CarriedRead {
  uint64_t id = 0;
  BlockMask blocks;
};

class BlockLoader {
 public:
  BlockLoader(ShardId shard, BlockCache& cache, PrimarySender& sender)
      : shard_(shard), cache_(cache), sender_(sender) {}

  BlockMask get_cached_blocks(ExtentIndex extent) const {
    return cache_.get_contents(shard_, extent).cached;
  }
  // Those that are neither cached nor known to be zeros.
  BlockMask get_missing_blocks(const BlockSet& blocks) const;

  void fetch_blocks(const BlockSet& blocks, const CarriedRead& carried,
                    Callback<const Result<BlockData>&> done);
  CachedBlock& pin_cached_block(BlockIndex block, const uint8_t* contents_if_absent);
  // Pins those of `blocks` that are cached or known to be zeros, and returns the others.
  BlockMask pin_available_blocks(const BlockSet& blocks);
  void load_and_pin_blocks(const BlockSet& blocks, const CarriedRead& carried,
                           Callback<Status> done);
  void unpin_cached_blocks(const BlockSet& blocks);

  // Lock requests share these identifiers, because a grant can carry a ReadReply.
  uint64_t allocate_request_id() { return ++request_id_; }
  void handle_reply(const ReadReply& reply);
  void resend_reads();
  bool has_pending_reads() const { return !reads_.empty(); }

 private:
  struct PendingRead {
    BlockSet blocks;
    Callback<const Result<BlockData>&> done;
    bool was_resent = false;
  };

  void split_read(uint64_t id, PendingRead read);

  ShardId shard_;
  BlockCache& cache_;
  PrimarySender& sender_;
  uint64_t request_id_ = 0;
  boost::unordered_flat_map<uint64_t, PendingRead> reads_;
};

}  // namespace fencevol
