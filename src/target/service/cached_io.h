// The primary's handling of the reads and writes that hosts make under their cache locks.
#pragma once

#include <deque>
#include <set>

#include "target/locks/lock_master.h"
#include "target/service/commit_rate.h"
#include "target/space/space_account.h"

namespace fencevol {

class CachedIo {
 public:
  // `space` is null on the metadata shard, whose space is reserved and whose rate has no limit.
  CachedIo(EventLoop& loop, PrimaryLog& log, const LockMaster& locks, SpaceAccount* space,
           HostSender& sender);

  Status handle_read(HostId host, const ReadRequest& request);
  Status handle_write(HostIdentity host, WriteRequest& request);
  Status handle_zero(HostIdentity host, const ZeroRequest& request);
  // The small writes of one loop iteration share a record. This appends it now, unless paused.
  void append_batch();
  void set_paused(bool is_paused);

  // On an operator's order: each of `blocks` counts as lost, until it is written or becomes
  // readable, or until end_abandonment().
  void abandon_unavailable_blocks(std::span<const BlockIndex> blocks) {
    abandoned_blocks_.insert(blocks.begin(), blocks.end());
  }
  void end_abandonment() { abandoned_blocks_.clear(); }

  bool has_pending_read(HostId host) const;
  // No reply to an earlier request of `host` is sent afterwards.
  void cancel_requests(HostId host) { ++session_numbers_[host]; }
  // Acknowledges the writes that have committed.
  void on_commit();

 private:
  struct PendingWrite {
    Lsn lsn = 0;  // UINT64_MAX while the write is in the open batch.
    HostId host{};
    uint64_t session_number = 0;
    uint64_t sequence = 0;
    uint64_t block_count = 0;
    TimePoint arrival_time;
    bool is_duplicate = false;
  };

  struct Batch {
    std::vector<AppliedRequest> requests;
    WriteBlocks write;
    Bytes data;
  };

  Status add_to_batch(const RequestId& id, const WriteBlocks& write, ByteView data);
  bool is_block_lost(BlockIndex block, const Error& read_error) const;
  Status append_record(HostIdentity host, uint64_t sequence, RecordBody body, ByteView data);
  bool is_covered_by_locks(HostId host, const RecordBody& body) const;

  EventLoop& loop_;
  PrimaryLog& log_;
  const LockMaster& locks_;
  SpaceAccount* space_;
  HostSender& sender_;
  CommitRate rate_;
  boost::unordered_flat_map<HostId, uint64_t> session_numbers_;
  boost::unordered_flat_map<HostId, uint64_t> pending_read_counts_;  // Of all sessions.
  std::deque<PendingWrite> pending_writes_;
  uint64_t pending_block_count_ = 0;
  std::set<BlockIndex> abandoned_blocks_;
  Batch open_batch_;
  bool is_paused_ = false;
  std::unique_ptr<Timer> batch_timer_;
};

}  // namespace fencevol
