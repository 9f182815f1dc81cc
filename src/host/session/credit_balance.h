// A host's space credit on one data shard, in blocks (I18). A block is dirtied only against credit,
// so that its write-back cannot fail for lack of space.
#pragma once

#include <deque>

#include "protocol/shard_messages.h"
#include "runtime/loop/event_loop.h"

namespace fencevol {

class CreditBalance {
 public:
  CreditBalance(EventLoop& loop, PrimarySender& sender) : loop_(loop), sender_(sender) {}

  // Takes the credit only if it is available and no earlier caller of acquire_credit() waits.
  [[nodiscard]] bool try_acquire_credit(uint64_t block_count);
  // Calls `done`, possibly inside the call, with whether the credit was taken.
  void acquire_credit(uint64_t block_count, Callback<bool> done);
  // Credit that was taken is not needed after all.
  void release_credit(uint64_t block_count);
  // Blocks have committed, and the primary has granted `granted_count` in their place.
  void commit_credit(uint64_t committed_count, uint64_t granted_count);

  void handle_grant(const CreditGrant& grant);
  // Answers a recall. Credit that is taken stays until its blocks commit.
  void return_all() { return_credit(available_); }
  // Returns what a burst of writes has left beyond the refill size. Called periodically.
  void return_excess();

  // A new session reclaims this amount, and then repeats the request that has no answer yet.
  uint64_t get_total() const { return available_ + taken_; }
  void resend_request();
  bool has_pending_request() const { return requested_ > 0; }

 private:
  struct Waiter {
    uint64_t block_count = 0;
    Callback<bool> done;
  };

  uint64_t get_refill_size() const;
  void request_credit();
  void return_credit(uint64_t block_count);

  EventLoop& loop_;
  PrimarySender& sender_;
  uint64_t available_ = 0;
  uint64_t taken_ = 0;           // For blocks that are dirty or not committed yet.
  uint64_t requested_ = 0;       // Zero unless a CreditRequest awaits its answer.
  TimePoint next_request_time_;  // After a refusal, writers do not wait for credit until then.
  std::deque<Waiter> waiters_;
};

}  // namespace fencevol
