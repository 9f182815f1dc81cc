#include "runtime/loop/fair_scheduler.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/counters.h"

namespace fencevol {
namespace {

// A limited flow waits for the blocks of this time, to save messages.
constexpr Duration min_turn_interval = RateController::max_block_interval;
// A flow may send the blocks of this time at once. With a fixed burst, a low rate would take effect
// only after seconds, and thousands of flows would fill the receiver's queue meanwhile.
constexpr Duration burst_time = 250ms;
constexpr int64_t min_burst_block_count = 16;
constexpr int64_t max_burst_block_count = 128;

}  // namespace

FairScheduler::FairScheduler(EventLoop& loop)
    : loop_(loop), timer_(loop.create_timer([this] { serve_flows(); })) {}

void FairScheduler::activate_flow(Flow& flow) {
  if (!flow.is_linked() && flow.has_due_blocks()) {
    flow.tag_ = std::max(flow.tag_, virtual_time_ - get_burst_block_count());
    waiting_flows_.insert(flow);
  }
}

void FairScheduler::serve_flows() {
  if (waiting_flows_.empty()) {
    return;
  }
  advance_virtual_time();
  while (!waiting_flows_.empty() && may_serve_flow(*waiting_flows_.begin())) {
    Flow& flow = *waiting_flows_.begin();
    flow.unlink();
    serve_flow(flow);
    activate_flow(flow);
  }
}

void FairScheduler::set_block_interval(BlockInterval interval) {
  if (interval == block_interval_) {
    return;
  }
  advance_virtual_time();
  if (block_interval_ == 0ns) {
    advance_time_ = loop_.get_time();
    virtual_time_ += max_burst_block_count;
  }
  block_interval_ = interval;
}

void FairScheduler::advance_virtual_time() {
  if (block_interval_ != 0ns) {
    const int64_t block_count = (loop_.get_time() - advance_time_) / block_interval_;
    virtual_time_ += block_count;
    advance_time_ += block_count * block_interval_;
  }
}

int64_t FairScheduler::get_burst_block_count() const {
  return block_interval_ == 0ns ? max_burst_block_count
                                : std::clamp(burst_time / block_interval_, min_burst_block_count,
                                             max_burst_block_count);
}

int64_t FairScheduler::get_min_turn_block_count() const {
  return std::clamp<int64_t>(min_turn_interval / block_interval_, 1, max_turn_block_count);
}

bool FairScheduler::may_serve_flow(const Flow& flow) {
  if (!flow.is_window_open()) {
    return false;
  }
  if (block_interval_ == 0ns) {
    return true;
  }
  const int64_t start_tag = flow.tag_ + get_min_turn_block_count();
  if (start_tag <= virtual_time_) {
    return true;
  }
  increment_counter<"scheduler.rate_limited">();
  const TimePoint due_time = advance_time_ + (start_tag - virtual_time_) * block_interval_;
  timer_->start(std::max<Duration>(due_time - loop_.get_time(), 1ns));
  return false;
}

void FairScheduler::serve_flow(Flow& flow) {
  if (block_interval_ == 0ns) {
    virtual_time_ += static_cast<int64_t>(flow.send_blocks(max_turn_block_count));
    flow.tag_ = virtual_time_;
    return;
  }
  flow.tag_ = std::max(flow.tag_, virtual_time_ - get_burst_block_count());
  const uint64_t blocks_per_tag =
      flow.is_overdue()
          ? divide_round_up(block_interval_.count(), RateController::max_block_interval.count())
          : 1;
  const uint64_t block_count = flow.send_blocks(
      std::min<uint64_t>((virtual_time_ - flow.tag_) * blocks_per_tag, max_turn_block_count));
  flow.tag_ += static_cast<int64_t>(divide_round_up(block_count, blocks_per_tag));
}

}  // namespace fencevol
