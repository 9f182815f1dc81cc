// Reads that replace corrupt blocks with a peer's copy (P8).
#pragma once

#include <map>

#include "runtime/loop/task.h"
#include "target/replication/replica_core.h"

namespace fencevol {

struct RepairedRead {
  // Returns ErrorCode::corruption only if no replica can have a copy of any missing block.
  Status get_status(ShardId shard, ExtentIndex extent) const;
  BlockMask get_unavailable_blocks() const { return unreadable | unproven | unconfirmed; }

  BlockData blocks;   // Valid until the callback returns. Excludes the missing blocks.
  BlockMask missing;  // No replica has provided an intact copy.
  // The subset of `missing` for which a replica had an I/O error, returned changing bytes, or did
  // not answer.
  BlockMask unreadable;
  // The subset of `missing` of which a joiner has a copy whose version is unknown until it is in
  // sync.
  BlockMask unproven;
  // The subset of `missing` that fails its checksum on the only replica with that version. A disk
  // can misread for seconds, so that alone does not show that the stored bytes are damaged.
  BlockMask unconfirmed;
};

// Reads `blocks` from the disk, and returns those that are corrupt or unreadable.
Task<BlockMask> find_corrupt_blocks(ShardStore& store, BlockSet blocks);

// Any peer may provide a block, in sync or not, if the log positions prove that it has the same
// version (block_versions.h). A checksum only detects decay.
class BlockRepairer {
 public:
  explicit BlockRepairer(ReplicaCore& core) : core_(core) {}

  // Like ShardStore::read(), but passes a RepairedRead, which holds versions that were committed
  // during the operation. It waits for an in-sync peer that does not answer, or whose commit mark
  // lags, until the peer catches up or is excluded.
  template <class Handler>
  void read_blocks(const BlockSet& blocks, Handler done) {
    core_.store.read(blocks,
                     [this, blocks, done = std::move(done)](const StoreReadResult& result) mutable {
                       if (result.corrupt.is_empty()) {
                         done(RepairedRead{result.blocks});
                       } else {
                         report_damage({blocks.extent, result.corrupt - result.lost});
                         tasks_.spawn(repair_and_read(blocks, std::move(done)));
                       }
                     });
  }

  // Reads again the blocks whose repair has failed, and returns those that still cannot be read.
  Task<std::vector<BlockSet>> list_unreadable_blocks();
  // Until `lifetime` expires, `observer` gets the blocks that a read finds corrupt or unreadable,
  // except those that are recorded as lost.
  void add_damage_observer(std::weak_ptr<void> lifetime, Callback<const BlockSet&> observer);

 private:
  // The blocks of one read that have been obtained so far.
  struct Recovered {
    BlockSet missing;
    BlockMask unreadable;  // In the current attempt, like `unproven` and `unconfirmed`.
    BlockMask unproven;
    BlockMask unconfirmed;
    std::map<uint32_t, Bytes> blocks;  // By offset in the extent.
  };

  void report_damage(const BlockSet& blocks);
  Task<> repair_and_read(BlockSet blocks, Callback<const RepairedRead&> done);
  Task<> read_missing_blocks(std::shared_ptr<Recovered> recovered);
  // Returns false if the answer of an in-sync peer is still outstanding.
  Task<bool> fetch_from_peer(TargetId peer, const VersionProof& proof, Recovered& recovered);
  Task<> fetch_from_replaced_targets(const VersionProof& proof, Recovered& recovered);
  Task<Result<FetchedBlocks>> fetch_blocks(Endpoint endpoint, BlockSet blocks);
  void report_failure(ExtentIndex extent, const RepairedRead& result);
  Task<> wait_for_commit(LogPosition position);
  void take_copies(const std::string& peer_name, const FetchedBlocks& copies,
                   const ProvenBlocks& proven, Recovered& recovered);

  ReplicaCore& core_;
  std::map<ExtentIndex, BlockMask> failed_blocks_;
  std::vector<std::pair<std::weak_ptr<void>, Callback<const BlockSet&>>> damage_observers_;
  size_t active_repair_count_ = 0;
  TimePoint next_unavailable_event_time_;
  std::map<std::string, TimePoint> next_fetch_times_;  // By the name of a replaced target.
  Condition repair_finished_;
  TaskScope tasks_;
};

}  // namespace fencevol
