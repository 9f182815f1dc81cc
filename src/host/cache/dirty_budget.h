// Keeps a host's dirty and uncommitted blocks within host.dirty_limit by delaying writers.
#pragma once

#include <array>
#include <deque>

#include "runtime/loop/event_loop.h"

namespace fencevol {

// A disk that already has much dirty data is a heavy writer. Heavy writers wait earlier, and in a
// queue of their own, so that one disk cannot delay the writes of its neighbours.
class DirtyBudget {
 public:
  // `on_pressure` runs at the loop's batching point when background write-back is needed.
  // While `is_cache_contended` holds, heavy writers get only a quarter of the limit, because each
  // dirty block evicts a neighbour's block.
  DirtyBudget(EventLoop& loop, uint64_t limit_blocks, Callback<> on_pressure,
              Function<bool()> is_cache_contended);

  void set_limit(uint64_t limit_blocks);

  // `own_count` is the writer's dirty block count.
  bool try_reserve(uint64_t block_count, uint64_t own_count);
  // Calls `done`, possibly inside the call, once the blocks are reserved. Until then `own_count`
  // stays valid and current.
  void reserve(uint64_t block_count, const uint64_t& own_count, Callback<> done);
  // For metadata, which never waits.
  void force_reserve(uint64_t block_count);
  // Runs no callback.
  void release(uint64_t block_count);

  bool is_under_pressure();
  uint64_t get_used_blocks() const { return used_; }

 private:
  struct Waiter {
    uint64_t block_count = 0;
    const uint64_t* own_count = nullptr;
    Callback<> done;
  };

  bool is_heavy(uint64_t own_count) const { return own_count > limit_ / 32; }
  bool has_space(uint64_t block_count, bool is_heavy_writer);
  bool has_waiters() const { return !waiters_[0].empty() || !waiters_[1].empty(); }
  void serve_waiters();

  uint64_t limit_;
  uint64_t used_ = 0;
  Callback<> on_pressure_;
  Function<bool()> is_cache_contended_;
  std::array<std::deque<Waiter>, 2> waiters_;  // Indexed by is_heavy().
  std::unique_ptr<Timer> timer_;
};

}  // namespace fencevol
