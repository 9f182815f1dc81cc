// A host's cache locks on one shard.
//
// An operation pins the blocks that it uses. A pin needs the cluster-wide right, and is also a FIFO
// reader-writer lock within the host. Rights stay after the last pin, until the master recalls them
// or the host evicts them.
//
// Shared pins pass a waiter whose upgrade is overdue, because it may await the fence of a dead
// host. They request the shared right themselves if the host lacks it. They pass only while that
// request is unanswered: the master then knows of the wait, and ends it with a grant or a fence.
#pragma once

#include <absl/container/btree_set.h>
#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include <deque>
#include <list>
#include <memory>

#include "host/locks/pin_options.h"
#include "protocol/shard_messages.h"
#include "runtime/loop/event_loop.h"

namespace fencevol {

struct PinRequest {
  BlockSet blocks;
  LockMode mode{};
  bool allows_direct = false;
  BlockMask read_blocks;  // The blocks whose data a grant should carry.
  PinOptions options;
};

struct PinResult {
  bool is_direct = false;  // Nothing is pinned: the caller sends a direct operation instead.
  uint64_t read_id = 0;    // If nonzero, a ReadReply with this id and `read_blocks` follows.
  Status status;           // Nothing is pinned after a refusal or a cancellation; see PinOptions.
};

struct LockClientOptions {
  Duration max_hold_time{};
  bool has_widened_grants = false;
};

class LockClient {
 public:
  struct WritebackState {
    BlockMask uncommitted;
    uint64_t sequence = 0;  // When to ask again: at the commit of this sequence.
  };

  // Must not call the client.
  class Delegate {
   public:
    // Sends the dirty ones of `blocks` to the primary, or queues them for sending.
    virtual WritebackState write_back(const BlockSet& blocks) = 0;
    // I8: the host is losing its last right on `blocks`, which are clean.
    virtual void drop_blocks(const BlockSet& blocks) = 0;
    virtual BlockMask get_cached_blocks(ExtentIndex extent) const = 0;
    // Returns an identifier that no ReadRequest or LockRequest of the host has used.
    virtual uint64_t allocate_request_id() = 0;

   protected:
    ~Delegate() = default;
  };

  LockClient(EventLoop& loop, PrimarySender& sender, Delegate& delegate, LockClientOptions options);
  ~LockClient();

  // Whether the caller may use `blocks` until it returns to the event loop, without a pin.
  bool try_use(const BlockSet& blocks, LockMode mode);
  // Whether an operation of this host has pinned one of `blocks`, or may be waiting for it.
  bool is_in_use(const BlockSet& blocks) const;
  bool try_pin(const BlockSet& blocks, LockMode mode);
  // `done` may run inside the call.
  void pin(const PinRequest& request, Callback<PinResult> done);
  // Runs no callback: waiters and recalls continue at the loop's next batching point.
  void unpin(const BlockSet& blocks, LockMode mode);
  // Turns an exclusive pin into a shared one, ahead of all waiters. Runs no callback.
  void downgrade_pin(const BlockSet& blocks);
  // As Volume::end_cancelled_waits().
  void end_cancelled_waits();

  // Whether pin() would report direct mode, as far as the host knows.
  bool is_direct(const BlockSet& blocks) const;
  void set_direct_blocks(const BlockSet& blocks);

  bool has_request(const LockGrant& grant) const;
  // Requires has_request().
  void handle_grant(const LockGrant& grant);
  void handle_recall(const LockRecall& recall);
  void handle_commit(uint64_t sequence);

  // The first and the last step of a new session.
  void send_reclaim();
  void resend_requests();

  // Returns a mark for evict_locks(). Uses after the call are newer than the mark.
  uint64_t get_use_mark() const { return use_count_; }
  // As Volume::is_unchanged_since(), for a mark of get_use_mark().
  bool is_unchanged_since(const BlockSet& blocks, uint64_t mark) const;
  // Starts to release up to `count` least recently used locks that were last used before `mark`.
  void evict_locks(size_t count, uint64_t mark);
  // As Volume::try_release_lock().
  bool try_release_lock(const BlockSet& blocks);
  // As Volume::get_lock_generation().
  uint64_t get_lock_generation(const BlockSet& blocks) const;
  // Excludes the locks that are being evicted.
  size_t get_lock_count() const { return recency_.size(); }
  // Includes the allocator's header and each lock's share of the hash table.
  uint64_t get_lock_memory() const { return extents_.size() * (sizeof(Extent) + 48); }
  bool has_pending_requests() const { return request_count_ > 0; }
  bool has_pending_recalls() const { return recalled_extent_count_ > 0; }
  TimePoint get_last_release_time() const { return last_release_time_; }

 private:
  struct Waiter {
    PinRequest request;
    Callback<PinResult> done;
    uint64_t request_id = 0;        // Of the LockRequest that was sent for this waiter.
    bool has_carried_read = false;  // That request has the waiter's `read_blocks`.
    bool is_refused = false;
  };

  // The union of the blocks of an extent's requests, for each mode.
  struct RequestedBlocks {
    void add_request(const LockRequest& request) {
      (request.mode == LockMode::exclusive ? exclusive : shared) |= request.blocks.mask;
    }

    BlockMask shared;
    BlockMask exclusive;
  };

  // The state of an extent that is in use or in transition. Pooled; all zeros when idle.
  struct Activity {
    bool is_idle() const {
      return pinned.is_empty() && waiters.empty() && requests.empty() && recalled.is_empty();
    }

    LockRights pinned;
    std::array<uint32_t, blocks_per_extent> shared_pin_counts{};
    std::list<Waiter> waiters;
    LockRights awaited;  // A superset of what `waiters` ask for.
    std::vector<LockRequest> requests;
    RequestedBlocks requested;
    BlockMask overdue_upgrades;  // Shared pins pass the waiters for these blocks.
    // Overdue upgrades that are granted. No recall takes them before their waiter has run.
    BlockMask granted_upgrades;
    // Those of them whose waiter has run. They last while further waiters are ready at once.
    BlockMask used_upgrades;
    LockRights recalled;
    // While it is pending, the recalled rights stay usable: the minimum hold time.
    std::unique_ptr<Timer> hold_timer;
    bool is_scheduled = false;
    bool is_processing = false;
  };

  struct Extent : boost::intrusive::list_base_hook<> {
    ExtentIndex index = 0;
    TimePoint grant_time;
    uint64_t generation = 0;  // Changes with each release.
    // Each use of the lock accesses the remaining fields.
    LockRights rights;
    uint64_t last_use = 0;
    uint64_t last_change = 0;   // The value of use_count_ at the last exclusive use or release.
    uint64_t append_index = 0;  // The value of append_count_ when it last became the newest.
    std::unique_ptr<Activity> activity;
  };

  // An exclusive request for one block of metadata, or on which the host has the shared right.
  struct Upgrade {
    TimePoint deadline;
    ExtentIndex extent = 0;
    uint64_t request_id = 0;
  };

  Extent* find_extent(ExtentIndex index) const;
  Activity& get_activity(Extent& extent);
  void mark_used(Extent& extent, LockMode mode);
  static LockRights get_usable_rights(const Extent& extent);
  static bool is_pinnable(const Extent& extent, const BlockSet& blocks, LockMode mode);
  // Whether `awaited`, which earlier waiters ask for, keeps a request from pinning `blocks`.
  static bool is_queued(const Activity& activity, const LockRights& awaited,
                        const BlockMask& blocks, LockMode mode);
  Extent* find_pinnable(const BlockSet& blocks, LockMode mode);
  void add_pin(Extent& extent, const BlockMask& blocks, LockMode mode);

  void process_extent(ExtentIndex index, uint64_t granted_id = 0);
  BlockMask get_arriving_blocks(const Extent& extent) const;
  bool run_ready_waiters(Extent& extent, uint64_t granted_id);
  std::optional<PinResult> try_finish_wait(Extent& extent, const Waiter& waiter, bool is_first,
                                           bool is_granted, const BlockMask& arriving);
  static Status check_waiter(const Waiter& waiter);
  static void drop_unneeded_upgrades(Activity& activity);
  static void drop_answered_upgrades(Activity& activity);
  // Returns whether there were any.
  static bool drop_used_upgrades(Activity& activity);
  void schedule_extent(Extent& extent);
  static bool is_requested(const Activity& activity, const PinRequest& needed);
  void request_lock(Extent& extent, Waiter& waiter);
  void promote_requests(Activity& activity, const BlockMask& blocks);
  void mark_overdue_upgrades();
  void add_recall(Extent& extent, const LockRights& rights);
  void start_hold(Extent& extent);
  void release_recalled_rights(Extent& extent);
  void free_if_idle(Extent& extent);

  EventLoop& loop_;
  PrimarySender& sender_;
  Delegate& delegate_;
  LockClientOptions options_;
  boost::unordered_flat_map<ExtentIndex, std::unique_ptr<Extent>> extents_;
  boost::intrusive::list<Extent> recency_;  // Least recently used first; see mark_used().
  uint64_t append_count_ = 0;
  boost::unordered_flat_map<ExtentIndex, BlockMask> direct_blocks_;
  absl::btree_set<std::pair<uint64_t, ExtentIndex>> awaited_commits_;
  std::vector<std::unique_ptr<Activity>> activity_pool_;
  std::vector<ExtentIndex> scheduled_extents_;
  uint64_t use_count_ = 0;
  uint64_t last_release_mark_ = 0;  // Of any extent, since a released one is forgotten.
  uint64_t last_generation_ = 0;
  size_t request_count_ = 0;
  size_t recalled_extent_count_ = 0;
  TimePoint last_release_time_;
  std::unique_ptr<Timer> process_timer_;
  std::deque<Upgrade> upgrades_;  // Oldest first.
  std::unique_ptr<Timer> upgrade_timer_;
};

}  // namespace fencevol
