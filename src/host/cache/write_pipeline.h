// The dirty blocks of one shard on one host, and their way to the primary.
//
// Each WriteGroup is a flow of a FairScheduler, for its flushes and its write-back alike. The rate
// of a flow is the lower of two: the primary grants one from its commit delay, and this host
// derives one from the rest of the round trip. An overload thus stays in the caches of the busiest
// disks, where rewrites of a block coalesce. Recalled blocks bypass the scheduler.
#pragma once

#include "host/cache/block_cache.h"
#include "host/cache/dirty_budget.h"
#include "host/cache/flood_detector.h"
#include "host/cache/sent_writes.h"
#include "host/locks/lock_client.h"
#include "host/session/credit_balance.h"
#include "runtime/loop/backlog_controller.h"
#include "runtime/loop/fair_scheduler.h"

namespace fencevol {

class WritePipeline;

// One WriteGroup's part of one shard.
class GroupWrites final : FairScheduler::Flow {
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
    TimePoint start_time;
    Callback<> done;
  };

  bool is_window_open() const override;
  uint64_t send_blocks(uint64_t max_block_count) override;
  bool has_due_blocks() const override;
  bool is_overdue() const override;

  WritePipeline& pipeline_;
  GroupWrites* journal_;
  const FloodDetector::Disk* disk_;
  CachedBlockList<&CachedBlock::group_hook> dirty_blocks_;  // Ascending dirty_serial.
  uint64_t dirty_count_ = 0;
  uint64_t last_sequence_ = 0;  // Of the last write that carried or superseded one of its blocks.
  uint64_t due_serial_ = 0;     // Its blocks up to this dirty_serial are due.
  std::vector<Flush> flushes_;
  CachedBlock::Hook dirty_hook_;
};

struct WritebackOptions {
  uint64_t window_blocks = 0;
  Duration dirty_timeout{};
};

class WritePipeline {
 public:
  // `credit` is null on the metadata shard, which has no rate limit.
  WritePipeline(EventLoop& loop, ShardId shard, PrimarySender& sender, BlockCache& cache,
                CrashLog& crash_log, DirtyBudget& budget, CreditBalance* credit,
                WritebackOptions options);

  // Returns true if the block was clean: it then uses one block of the budget, and of the credit,
  // that the caller has reserved.
  [[nodiscard]] bool mark_dirty(CachedBlock& block, GroupWrites& group);
  // `group` has just written `block_count` blocks. A large write starts its write-back.
  void record_write(GroupWrites& group, uint32_t block_count);
  // Supersedes the cached versions of `blocks`. `done` runs at commit.
  void zero_blocks(const BlockSet& blocks, Callback<> done);

  bool is_committed(const GroupWrites& group) const;
  // Requires that is_committed() is false. `done` never runs inside the call.
  void flush(GroupWrites& group, Callback<> done);
  // Beyond the window of recalled blocks it only queues them, and must be called again at the
  // commit of the sequence that it returns.
  LockClient::WritebackState write_back(const BlockSet& blocks);
  // As Volume::write_through().
  void write_through(std::span<const BlockIndex> blocks);
  void write_back_in_background();
  // Makes the blocks that are dirty now due for the background write-back. An overwrite holds space
  // credit until it commits, which a write of new blocks may need (I18).
  void expire_dirty_blocks();

  uint64_t get_sent_sequence() const { return sent_.get_sent_sequence(); }
  void handle_commit(const CommitNotice& notice);
  // Called at the start of each session.
  void resend_writes();
  bool has_uncommitted_writes() const { return !sent_.is_empty(); }

  // For the end of the epoch: afterwards, destroying a group sends nothing.
  void discard_dirty_blocks();

 private:
  friend class GroupWrites;

  struct CommitWaiter {
    // Makes the waiter with the lowest sequence, and then the oldest, the top of a heap.
    bool operator<(const CommitWaiter& other) const {
      return std::pair(sequence, index) > std::pair(other.sequence, other.index);
    }

    uint64_t sequence = 0;
    uint64_t index = 0;
    const GroupWrites* group = nullptr;
    Callback<> done;
  };

  bool is_window_open(const GroupWrites& group) const;
  bool is_recall_window_open() const;
  bool is_due(const CachedBlock& block) const;
  // Makes the blocks that became dirty up to `dirty_time` due.
  void write_back_until(TimePoint dirty_time);
  uint64_t send_due_blocks(GroupWrites& group, uint64_t max_block_count);
  void send_blocks(std::span<CachedBlock* const> blocks, bool is_recalled = false);
  void send_group(GroupWrites& group);
  void advance_recall_queue();
  void mark_clean(CachedBlock& block, uint64_t sequence);
  void advance_flushes(GroupWrites& group);
  void add_commit_waiter(uint64_t sequence, const GroupWrites* group, Callback<> done);
  void update_rate(const CommitNotice& notice);
  void remove_group(GroupWrites& group);

  EventLoop& loop_;
  ShardId shard_;
  BlockCache& cache_;
  DirtyBudget& budget_;
  CreditBalance* credit_;
  WritebackOptions options_;
  SentWrites sent_;
  FairScheduler scheduler_;
  std::unique_ptr<Timer> serve_timer_;
  std::optional<BacklogController> transit_rate_;  // Of the current session with a data shard.
  uint64_t dirty_serial_ = 0;
  // Blocks up to this dirty_serial, or up to this dirty_time, are due.
  uint64_t expired_serial_ = 0;
  TimePoint expired_time_ = TimePoint::min();
  boost::intrusive::list<
      GroupWrites,
      boost::intrusive::member_hook<GroupWrites, CachedBlock::Hook, &GroupWrites::dirty_hook_>,
      boost::intrusive::constant_time_size<false>>
      dirty_groups_;
  CachedBlockList<&CachedBlock::age_hook> recalled_blocks_;  // In the order of their recalls.
  std::vector<CommitWaiter> commit_waiters_;                 // A heap.
  uint64_t commit_waiter_count_ = 0;                         // Of all time.
};

}  // namespace fencevol
