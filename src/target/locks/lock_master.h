// Grants the cache locks of one shard, calls holders back, and orders direct operations among them.
#pragma once

#include <absl/container/btree_set.h>
#include <boost/container/small_vector.hpp>

#include <list>
#include <map>
#include <optional>
#include <vector>

#include "runtime/loop/event_loop.h"
#include "target/locks/activity_sampler.h"
#include "target/locks/contention_tracker.h"
#include "target/locks/lock_table.h"

namespace fencevol {

// Called with a host that waits and a host that it waits for.
using BlockerVisitor = Callback<HostId, HostId>;

struct LockMasterOptions {
  bool widens_grants = false;
  bool uses_direct_mode = false;
};

// Waiters are served in FIFO order among those that conflict. The master starts suspended.
class LockMaster {
 public:
  // Must not call the master, except for retry_extent().
  class Delegate {
   public:
    // The blocks that direct operations have written and that are not committed yet (I9).
    virtual BlockMask get_uncommitted_blocks(ExtentIndex extent) const = 0;
    virtual bool has_mapped_blocks(ExtentIndex extent) const = 0;
    // The grant for `request` has been sent.
    virtual void on_grant(HostId host, const LockRequest& request, const LockRights& added) = 0;

   protected:
    ~Delegate() = default;
  };

  LockMaster(EventLoop& loop, HostSender& sender, Delegate& delegate, LockMasterOptions options);

  // While suspended, requests queue and nothing is granted, recalled or executed.
  void set_suspended(bool is_suspended);

  void request_lock(HostId host, const LockRequest& request);
  void promote_request(HostId host, const PromoteLockRequest& promotion);
  // Calls `execute` once no host, `host` included, holds a right that conflicts with `mode`. If it
  // returns false it keeps its position in the queue, and is called again after retry_extent().
  void request_direct(HostId host, const BlockSet& blocks, LockMode mode, Function<bool()> execute);
  // The waiters are served as after retry_extent().
  void release_lock(HostId host, const ExtentLock& lock);
  // Examines the extent's waiters again, at the loop's next batching point.
  void retry_extent(ExtentIndex extent);

  // The host's session has ended. Its locks remain (I5).
  void cancel_requests(HostId host);
  // I10: the locks that the host reclaims in a new session replace its earlier ones.
  void start_reclaim(HostId host);
  // Returns false if `lock` conflicts with a lock of another host.
  [[nodiscard]] bool reclaim_region(HostId host, RegionLock lock);
  void finish_reclaim(HostId host);
  // The host is fenced or stopped. Its waiters go first; its records are freed in slices.
  void drop_host(HostId host);

  bool holds_lock(HostId host, const BlockSet& blocks, LockMode mode) const;
  BlockMask get_direct_blocks(ExtentIndex extent) const;
  // Includes the passive requests that have waited for at least `passive_timeout`.
  void for_each_blocker(BlockerVisitor visit, Duration passive_timeout = Duration::max()) const;
  // Counts grants and executed direct operations.
  uint64_t get_served_count() const { return served_count_; }

  void start_sample() { sampler_.start_sample(loop_.get_time()); }
  // Sets the parts of `report` that concern cache locks and direct operations.
  void finish_sample(ShardLockReport& report);

 private:
  struct Waiter {
    HostId host{};
    LockRequest request;
    Function<bool()> execute;                  // Set for a direct operation.
    TimePoint start_time;                      // Set when the waiter is queued.
    TimePoint recall_time = TimePoint::max();  // When it first called holders back.
  };

  struct SentRecall {
    LockRights rights;
    TimePoint send_time;
  };

  // What one host has not yet released of an extent. Each right ages from its own recall.
  struct PendingRecall {
    bool has_recall_sent_by(const BlockMask& blocks, TimePoint time) const;
    void remove_released_rights(const LockRights& held);

    HostId host{};
    LockRights rights;                                    // The union of `parts`.
    boost::container::small_vector<SentRecall, 1> parts;  // Disjoint, and oldest first.
  };

  struct Queue {
    std::list<Waiter> waiters;
    std::vector<PendingRecall> recalls;  // Ascending by host.
    BlockMask shared_blocks;             // Of the shared waiters, as of the last scan or arrival.
  };

  void enqueue_waiter(Waiter waiter);
  void record_contention(const Waiter& waiter, const Queue* queue);
  void process_queue(ExtentIndex extent);
  void process_all_queues();
  bool redirect_waiter(const Waiter& waiter);
  bool refuse_waiter(const Waiter& waiter, const Queue& queue);
  bool serve_waiter(Waiter& waiter, const Queue* queue);
  void recall_conflicting_rights(const Waiter& waiter, Queue& queue);
  bool is_blocked_by_slow_holder(const Waiter& waiter, const Queue& queue) const;
  BlockMask get_conflicting_blocks(ExtentIndex extent, LockMode mode,
                                   std::optional<HostId> ignored_host) const;
  void grant_lock(const Waiter& waiter, const BlockMask& unavailable);
  void forget_recalls(HostId host);
  void describe_range(ReportedRange& range) const;

  EventLoop& loop_;
  HostSender& sender_;
  Delegate& delegate_;
  LockMasterOptions options_;
  bool is_suspended_ = true;
  uint64_t served_count_ = 0;
  LockTable table_;
  ContentionTracker contention_;
  ActivitySampler sampler_;
  std::map<ExtentIndex, Queue> queues_;  // Only extents with a waiter or a pending recall.
  absl::btree_set<ExtentIndex> retried_extents_;
  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<Timer> slow_holder_timer_;
  std::unique_ptr<Timer> period_timer_;
  std::unique_ptr<Timer> free_timer_;
};

}  // namespace fencevol
