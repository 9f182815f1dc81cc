// I18 on the primary of a data shard: the hosts' space credit and the quota that backs it.
//
// Live blocks, uncommitted blocks and credit together stay within the shard's quota. All amounts
// are in blocks.
#pragma once

#include <deque>
#include <map>

#include "protocol/shard_messages.h"
#include "target/replication/primary_log.h"

namespace fencevol {

class SpaceAccount {
 public:
  SpaceAccount(EventLoop& loop, PrimaryLog& log, HostSender& sender);

  // Until every host has reclaimed, the credit is not fully known so the quota is not changed and
  // no space is free.
  void finish_recovery();
  // Replaces the host's credit: with its reclaimed amount, or with 0 when it is fenced.
  void set_credit(HostId host, uint64_t block_count);
  void request_credit(HostId host, uint64_t block_count);
  void return_credit(HostId host, uint64_t block_count);
  // Drops the requests of a host whose session has ended.
  void cancel_requests(HostId host);

  // A cached write turns credit into uncommitted blocks.
  void spend_credit(HostId host, uint64_t block_count);
  // A direct write takes free space instead. Returns false if there is too little.
  [[nodiscard]] bool try_allocate(uint64_t block_count);
  // Calls `done`, never inside the call: with true once `block_count` is free, and with false if
  // the store is full.
  void wait_for_space(HostId host, uint64_t block_count, Callback<bool> done);
  // Counts the calls of rebalance_quota() that followed a refused quota of a full store.
  uint64_t get_refusal_count() const { return refusal_count_; }
  // Whether a write of at most `block_count` has failed, with all its refusals after the
  // get_refusal_count() of `start_count`. A write that has waited behind it needs none of its own.
  bool has_failed_since(uint64_t start_count, uint64_t block_count) const;
  // Blocks of either kind have committed.
  void commit_blocks(uint64_t block_count);
  // Grants up to `block_count` from the free space, and returns how much.
  uint64_t grant_credit(HostId host, uint64_t block_count);

  void on_quota_answer(bool is_refused);
  // Adjusts the quota, and recalls unused credit while space is scarce. Called periodically.
  void rebalance_quota();

 private:
  enum class WaiterKind : uint8_t { credit, write };

  struct Waiter {
    HostId host{};
    uint64_t block_count = 0;
    WaiterKind kind{};
    Callback<bool> done;
    uint64_t start_count = 0;  // refusal_count_ when it began to wait.
  };
  using Waiters = std::deque<Waiter>;

  uint64_t get_used_blocks() const;
  uint64_t get_free_blocks() const;
  uint64_t get_available_blocks() const;
  uint64_t get_fair_share() const;
  bool is_below_low_watermark() const;
  void update_quota();
  void add_waiter(Waiter waiter);
  Waiters::iterator find_servable_waiter();
  void serve_waiters();

  PrimaryLog& log_;
  HostSender& sender_;
  bool is_recovering_ = true;
  std::map<HostId, uint64_t> credits_;
  uint64_t total_credit_ = 0;
  uint64_t uncommitted_blocks_ = 0;
  Waiters waiters_;
  uint64_t awaited_blocks_ = 0;
  // A served waiter allocates later, so the quota is not lowered before the next rebalance_quota().
  bool has_served_waiter_ = false;
  bool is_quota_refused_ = false;  // Since the last rebalance_quota().
  uint64_t refusal_count_ = 0;
  // Of the last write that failed.
  uint64_t failed_start_count_ = 0;
  uint64_t failed_block_count_ = UINT64_MAX;
  std::unique_ptr<Timer> waiter_timer_;
  std::unique_ptr<Timer> retry_timer_;
};

}  // namespace fencevol
