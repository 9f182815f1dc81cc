// I18 on the primary of the metadata shard. Metadata is written without credit and never freed, so
// a host asks before it first writes a block for a new disk or a new extent.
#pragma once

#include <map>

#include "target/locks/lock_master.h"
#include "target/replication/primary_log.h"

namespace fencevol {

class MetadataSpace {
 public:
  MetadataSpace(PrimaryLog& log, const LockMaster& locks, HostSender& sender)
      : log_(log), locks_(locks), sender_(sender) {}

  // Sets space aside again for the blocks that an earlier primary admitted.
  void reclaim_blocks(HostId host, const std::vector<BlockIndex>& blocks);
  // Until every host has reclaimed, or is fenced and its journal replayed, the admitted blocks are
  // not fully known, so the quota is not changed and no request is answered.
  void finish_recovery();
  // Answers whether `host`, which holds the exclusive lock of `block`, may write it. The space
  // stays set aside until the block is committed or the host has lost the lock.
  void request_block(HostId host, BlockIndex block);
  // Drops the requests of a host whose session has ended.
  void cancel_requests(HostId host);
  void on_quota_answer(bool is_refused);
  // Answers the requests that had to wait, and releases settled blocks. Called periodically.
  void run_maintenance();

 private:
  struct BlockRequest {
    HostId host{};
    uint32_t refusal_count = 0;
  };

  void answer_requests();
  bool try_admit_block(HostId host, BlockIndex block);
  void release_settled_blocks();
  bool is_stored(BlockIndex block) const;
  uint64_t count_needed_blocks() const { return log_.get_live_block_count() + admitted_.size(); }

  PrimaryLog& log_;
  const LockMaster& locks_;
  HostSender& sender_;
  bool is_recovering_ = true;
  std::map<BlockIndex, BlockRequest> requests_;
  std::map<BlockIndex, HostId> admitted_;
  BlockIndex next_checked_block_ = 0;
  bool is_quota_refused_ = false;  // Since the last run_maintenance().
};

}  // namespace fencevol
