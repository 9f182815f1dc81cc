// I18 on the primary of the metadata shard. Metadata is written without credit and never freed, so
// a host asks before it first writes a disk header or a map block, whose number has no other bound.
#pragma once

#include <map>

#include "lock/lock_master.h"
#include "replication/primary_log.h"

namespace fencevol {

class MetadataSpace {
 public:
  MetadataSpace(PrimaryLog& log, const LockMaster& locks) : log_(log), locks_(locks) {}

  // Returns whether `host`, which holds the exclusive lock of `block`, may write it. The space
  // stays set aside until the block is committed or the host has lost the lock.
  bool admit_block(HostId host, BlockIndex block);
  // Forgets some of the blocks that need no space set aside any more. Called periodically.
  void release_settled_blocks();

 private:
  bool is_stored(BlockIndex block) const;
  uint64_t count_needed_blocks() const { return log_.get_live_block_count() + admitted_.size(); }
  void request_quota();

  PrimaryLog& log_;
  const LockMaster& locks_;
  std::map<BlockIndex, HostId> admitted_;
  BlockIndex next_checked_block_ = 0;
  uint64_t requested_quota_ = 0;
};

}  // namespace fencevol
