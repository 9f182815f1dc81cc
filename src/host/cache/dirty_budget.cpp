#include "host/cache/dirty_budget.h"

#include "base/counters.h"

namespace fencevol {

DirtyBudget::DirtyBudget(EventLoop& loop, uint64_t limit_blocks, Callback<> on_pressure,
                         Function<bool()> is_cache_contended)
    : limit_(limit_blocks),
      on_pressure_(std::move(on_pressure)),
      is_cache_contended_(std::move(is_cache_contended)),
      timer_(loop.create_timer([this] { serve_waiters(); })) {}

void DirtyBudget::set_limit(uint64_t limit_blocks) {
  limit_ = limit_blocks;
  if (is_under_pressure()) {
    timer_->start_unless_pending(0ns);
  }
}

bool DirtyBudget::try_reserve(uint64_t block_count, uint64_t own_count) {
  const bool is_heavy_writer = is_heavy(own_count);
  if (!waiters_[is_heavy_writer].empty() || !has_space(block_count, is_heavy_writer)) {
    return false;
  }
  force_reserve(block_count);
  return true;
}

void DirtyBudget::reserve(uint64_t block_count, const uint64_t& own_count, Callback<> done) {
  if (try_reserve(block_count, own_count)) {
    done();
    return;
  }
  increment_counter<"volume.throttle">();
  waiters_[is_heavy(own_count)].push_back({block_count, &own_count, std::move(done)});
  timer_->start_unless_pending(0ns);
}

void DirtyBudget::force_reserve(uint64_t block_count) {
  used_ += block_count;
  if (is_under_pressure()) {
    timer_->start_unless_pending(0ns);
  }
}

void DirtyBudget::release(uint64_t block_count) {
  used_ -= block_count;
  if (has_waiters()) {
    timer_->start_unless_pending(0ns);
  }
}

bool DirtyBudget::is_under_pressure() {
  return used_ > limit_ / 2 || has_waiters() || (used_ > limit_ / 8 && is_cache_contended_());
}

// A write that is larger than the limit proceeds alone.
bool DirtyBudget::has_space(uint64_t block_count, bool is_heavy_writer) {
  uint64_t limit = limit_;
  if (is_heavy_writer) {
    // The rest of the budget can be too small for a light writer, which would wait for ever.
    if (!waiters_[0].empty()) {
      return false;
    }
    limit = is_cache_contended_() ? limit_ / 4 : limit_ - limit_ / 8;
  }
  return used_ == 0 || used_ + block_count <= limit;
}

void DirtyBudget::serve_waiters() {
  // Light writers can keep the budget above the heavy writers' limit indefinitely, so a waiter
  // joins them once its disk has been written back. One per call, because it may be heavy again.
  auto& [light_waiters, heavy_waiters] = waiters_;
  if (!heavy_waiters.empty() && !is_heavy(*heavy_waiters.front().own_count)) {
    light_waiters.push_back(std::move(heavy_waiters.front()));
    heavy_waiters.pop_front();
  }
  for (const bool is_heavy_writer : {false, true}) {
    std::deque<Waiter>& waiters = waiters_[is_heavy_writer];
    while (!waiters.empty() && has_space(waiters.front().block_count, is_heavy_writer)) {
      Waiter waiter = std::move(waiters.front());
      waiters.pop_front();
      used_ += waiter.block_count;
      waiter.done();
    }
  }
  if (is_under_pressure()) {
    on_pressure_();
  }
}

}  // namespace fencevol
