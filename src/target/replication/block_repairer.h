// Reads that replace corrupt blocks with a peer's copy (P8).
#pragma once

#include <map>

#include "runtime/loop/task.h"
#include "target/replication/replica_core.h"

namespace fencevol {

// Any peer may provide a block, in sync or not: the store accepts only data that matches the
// checksum of its own committed version.
class BlockRepairer {
 public:
  explicit BlockRepairer(ReplicaCore& core) : core_(core) {}

  // Like ShardStore::read(), but the blocks that remain corrupt have no reachable copy. The result
  // holds versions that were committed during the operation. It waits for an in-sync peer that
  // does not answer until the peer answers or is excluded.
  template <class Handler>
  void read_blocks(const BlockSet& blocks, Handler done) {
    core_.store.read(blocks,
                     [this, blocks, done = std::move(done)](const StoreReadResult& result) mutable {
                       if (result.corrupt.is_empty()) {
                         done(result);
                       } else {
                         tasks_.spawn(repair_and_read(blocks, std::move(done)));
                       }
                     });
  }

 private:
  // The blocks of one read that have been obtained so far.
  struct Recovered {
    BlockSet missing;
    std::map<uint32_t, Bytes> blocks;  // By offset in the extent.
  };

  enum class FetchOutcome : uint8_t { repaired, no_match, peer_unavailable };

  Task<> repair_and_read(BlockSet blocks, Callback<const StoreReadResult&> done);
  Task<> read_missing_blocks(std::shared_ptr<Recovered> recovered);
  Task<FetchOutcome> fetch_from_peers(Recovered& recovered);
  uint32_t install_copies(const FetchedBlocks& copies, Recovered& recovered);

  ReplicaCore& core_;
  size_t active_repair_count_ = 0;
  Condition repair_finished_;
  TaskScope tasks_;
};

}  // namespace fencevol
