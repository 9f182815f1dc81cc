// Proves from log positions that a peer's copy of a block has the version of this replica's (P2).
// The CRC32C of an older store proves nothing: all blocks that end with their own have the same
// one. A lost block has no checksum.
//
// There are two proofs:
//
// 1. Neither replica has changed the block since the last committed record that they share.
// 2. The peer has committed a position of this log that was reached during the read, and no record
//    has changed the block since the read began.
//
// The store's change tracking is a superset, so the first proof can fail in an extent that is
// written continuously. The second is exact, and an in-sync peer reaches it with its next commit
// mark.
#pragma once

#include <map>

#include "target/replication/messages.h"
#include "target/store/shard_store.h"

namespace fencevol {

// Tracks the blocks that change in the extents that have a VersionProof.
class ChangeWatcher {
 public:
  void on_record_appended(const RecordHeader& header);
  // A resync may replace any block, and the log.
  void on_resync_started();

 private:
  friend class VersionProof;

  void mark_changed(const BlockSet& blocks);

  std::multimap<ExtentIndex, BlockMask> changes_;
  uint64_t resync_count_ = 0;
};

struct ProvenBlocks {
  BlockMask valid;    // The peer's version was committed at some time during the read.
  BlockMask current;  // The subset of `valid` whose version this replica still has.
};

// Exists for the duration of one read, which begins while the replica is in sync.
class VersionProof {
 public:
  VersionProof(const ShardStore& store, ChangeWatcher& watcher, ExtentIndex extent);
  ~VersionProof();
  VersionProof(const VersionProof&) = delete;
  VersionProof& operator=(const VersionProof&) = delete;

  // False once a resync has started. Nothing can be proven then.
  bool is_valid() const { return watcher_.resync_count_ == resync_count_; }
  ProvenBlocks find_proven_blocks(const FetchedBlocks& copies) const;

 private:
  const ShardStore& store_;
  ChangeWatcher& watcher_;
  const Lsn start_lsn_;  // The end of the log when the read began.
  const uint64_t resync_count_;
  const std::multimap<ExtentIndex, BlockMask>::iterator changes_;
};

// On the peer. Returns the answer to `request` without the blocks, which must be read in the same
// call stack.
FetchedBlocks describe_versions(const ShardStore& store, const FetchBlocks& request);

}  // namespace fencevol
