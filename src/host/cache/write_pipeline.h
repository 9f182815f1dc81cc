// The dirty blocks of one shard on one host, and their way to the primary.
//
// Each flush and the background write-back have a window of their
// own, so none of them queues behind another's backlog. While commits are slow they share one
// window, so an overload stays in the hosts' caches, where rewrites of a block coalesce.
// A disk that floods has a small window while its neighbours are in use, because their requests
// follow its writes through the connection, the event loops and the logs.
// A write in flight is a copy outside the cache, so all senders together have a limit too.
#pragma once

#include <deque>
#include <list>
#include <map>

#include "host/cache/block_cache.h"
#include "host/cache/dirty_budget.h"
#include "host/cache/flood_detector.h"
#include "host/cache/sent_writes.h"
#include "host/locks/lock_client.h"
#include "host/session/credit_balance.h"

namespace fencevol {

class WritePipeline;

// The blocks that one sender has in flight.
class SendWindow {
 public:
  // Both forget the writes up to `committed_sequence`.
  void add_write(uint64_t sequence, uint64_t block_count, uint64_t committed_sequence);
  uint64_t count_blocks(uint64_t committed_sequence);

 private:
  std::deque<std::pair<uint64_t, uint64_t>> writes_;  // Sequence and block count.
  uint64_t block_count_ = 0;
};

// One WriteGroup's part of one shard.
class GroupWrites {
 public:
  // `disk` is null on the metadata shard.
  GroupWrites(WritePipeline& pipeline, GroupWrites* journal, const FloodDetector::Disk* disk)
      : pipeline_(pipeline), journal_(journal), disk_(disk) {}
  GroupWrites(const GroupWrites&) = delete;
  GroupWrites& operator=(const GroupWrites&) = delete;
  ~GroupWrites();

  const uint64_t& get_dirty_count() const { return dirty_count_; }
  bool is_flooding() const { return disk_ != nullptr && disk_->is_flooding(); }

 private:
  friend class WritePipeline;

  // A flush that has not yet sent every block that became dirty up to `dirty_serial`.
  struct Flush {
    uint64_t dirty_serial = 0;
    Callback<> done;
  };

  WritePipeline& pipeline_;
  GroupWrites* journal_;
  const FloodDetector::Disk* disk_;
  CachedBlockList<&CachedBlock::group_hook> dirty_blocks_;  // Ascending dirty_serial.
  uint64_t dirty_count_ = 0;
  uint64_t last_sequence_ = 0;  // Of the last write that carried or superseded one of its blocks.
  SendWindow window_;
  std::list<Flush> flushes_;
};

struct WritebackOptions {
  uint64_t window_blocks = 0;
  Duration dirty_timeout{};
  uint64_t flood_window_blocks = 0;
};

class WritePipeline {
 public:
  // `credit` is null on the metadata shard.
  WritePipeline(EventLoop& loop, ShardId shard, PrimarySender& sender, BlockCache& cache,
                CrashLog& crash_log, DirtyBudget& budget, CreditBalance* credit,
                WritebackOptions options);

  // Returns true if the block was clean: it then uses one block of the budget, and of the credit,
  // that the caller has reserved.
  [[nodiscard]] bool mark_dirty(CachedBlock& block, GroupWrites& group);
  // Supersedes the cached versions of `blocks`. `done` runs at commit.
  void zero_blocks(const BlockSet& blocks, Callback<> done);

  bool is_committed(const GroupWrites& group) const;
  // Requires that is_committed() is false. `done` never runs inside the call.
  void flush(GroupWrites& group, Callback<> done);
  // Beyond the limit of writes in flight it only queues the blocks, and must be called again at the
  // commit of the sequence that it returns.
  LockClient::WritebackState write_back(const BlockSet& blocks);
  // As Volume::write_through().
  void write_through(std::span<const BlockIndex> blocks);
  void write_back_in_background();
  // Makes the blocks that are dirty now due for the background write-back. An overwrite holds space
  // credit until it commits, which a write of new blocks may need (I18).
  void expire_dirty_blocks();

  void handle_commit(const CommitNotice& notice);
  void resend_writes() { sent_.resend_writes(); }
  bool has_uncommitted_writes() const { return !sent_.is_empty(); }

  // For the end of the epoch: afterwards, destroying a group sends nothing.
  void discard_dirty_blocks();
  void remove_group(GroupWrites& group);

 private:
  struct CommitWaiter {
    const GroupWrites* group = nullptr;
    Callback<> done;
  };

  bool has_space(SendWindow& window) const;
  size_t get_batch_limit(const GroupWrites& group, SendWindow* window) const;
  bool has_space_for_recall() const;
  template <class List, class Predicate>
  void send_prefix(List& list, SendWindow* window, Predicate is_due);
  void send_blocks(std::span<CachedBlock* const> blocks, SendWindow* window,
                   bool is_recalled = false);
  void queue_recalled_blocks(std::span<CachedBlock* const> blocks);
  void send_recalled_blocks(std::span<CachedBlock* const> blocks);
  void advance_recall_queue();
  void send_group(GroupWrites& group);
  void mark_clean(CachedBlock& block, uint64_t sequence);
  void advance_flushing_groups();
  void advance_flushes(GroupWrites& group);

  EventLoop& loop_;
  ShardId shard_;
  BlockCache& cache_;
  DirtyBudget& budget_;
  CreditBalance* credit_;
  WritebackOptions options_;
  SentWrites sent_;
  uint64_t dirty_serial_ = 0;
  uint64_t expired_serial_ = 0;  // Blocks up to this dirty_serial are due at any age.
  CachedBlockList<&CachedBlock::age_hook> dirty_blocks_;  // Oldest first.
  // Moved here from dirty_blocks_, in the order of their recalls.
  CachedBlockList<&CachedBlock::age_hook> recalled_blocks_;
  SendWindow background_window_;
  std::vector<GroupWrites*> flushing_groups_;  // Those whose window holds a flush back.
  uint64_t flush_turn_count_ = 0;  // Their turns since the write-back last sent a block.
  std::multimap<uint64_t, CommitWaiter> commit_waiters_;
};

}  // namespace fencevol
