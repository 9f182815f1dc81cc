#include "target/space/space_account.h"

#include <algorithm>

#include "base/counters.h"
#include "target/space/quota_policy.h"

namespace fencevol {
namespace {

constexpr uint64_t min_fair_share_blocks = 4;
// A write needs all its blocks at once, and a shard does not know which writes wait on the others.
// Credit therefore never takes the space for the largest write, even with every shard's headroom.
constexpr uint64_t low_watermark_blocks = 2 * blocks_per_extent;
// A writer can wait for the headroom of an idle shard, which therefore also adjusts between ticks.
constexpr Duration idle_adjustment_delay = 25ms;
constexpr Duration refused_quota_retry_delay = 10ms;

}  // namespace

SpaceAccount::SpaceAccount(EventLoop& loop, PrimaryLog& log, HostSender& sender)
    : log_(log),
      sender_(sender),
      waiter_timer_(loop.create_timer([this] { serve_waiters(); })),
      retry_timer_(loop.create_timer([this] { update_quota(); })) {}

void SpaceAccount::finish_recovery() {
  if (std::exchange(is_recovering_, false)) {
    waiter_timer_->start(0ns);
  }
}

void SpaceAccount::set_credit(HostId host, uint64_t block_count) {
  total_credit_ += block_count - std::exchange(credits_[host], block_count);
}

void SpaceAccount::request_credit(HostId host, uint64_t block_count) {
  block_count = std::min(block_count, get_fair_share());
  auto send_grant = [this, host, block_count](bool /*is_free*/) {
    sender_.send_message(host, CreditGrant{grant_credit(host, block_count)});
  };
  if (is_below_low_watermark() || !log_.may_raise_quota() || get_free_blocks() >= block_count) {
    send_grant(true);
  } else {
    add_waiter({host, block_count, WaiterKind::credit, send_grant});
  }
}

void SpaceAccount::return_credit(HostId host, uint64_t block_count) {
  const uint64_t credit = credits_[host];
  set_credit(host, credit - std::min(credit, block_count));
}

void SpaceAccount::cancel_requests(HostId host) {
  std::erase_if(waiters_, [&](const Waiter& waiter) {
    awaited_blocks_ -= waiter.host == host ? waiter.block_count : 0;
    return waiter.host == host;
  });
}

void SpaceAccount::spend_credit(HostId host, uint64_t block_count) {
  return_credit(host, block_count);
  uncommitted_blocks_ += block_count;
}

bool SpaceAccount::try_allocate(uint64_t block_count) {
  if (get_free_blocks() < block_count) {
    return false;
  }
  uncommitted_blocks_ += block_count;
  return true;
}

void SpaceAccount::wait_for_space(HostId host, uint64_t block_count, Callback<bool> done) {
  add_waiter({host, block_count, WaiterKind::write, std::move(done)});
}

bool SpaceAccount::has_failed_since(uint64_t start_count, uint64_t block_count) const {
  return failed_start_count_ >= start_count && failed_block_count_ <= block_count;
}

void SpaceAccount::add_waiter(Waiter waiter) {
  waiter.start_count = refusal_count_;
  awaited_blocks_ += waiter.block_count;
  waiters_.push_back(std::move(waiter));
  waiter_timer_->start(0ns);
}

void SpaceAccount::commit_blocks(uint64_t block_count) {
  uncommitted_blocks_ -= block_count;
  update_quota();
}

uint64_t SpaceAccount::grant_credit(HostId host, uint64_t block_count) {
  block_count = is_below_low_watermark() ? 0 : std::min(block_count, get_free_blocks());
  set_credit(host, credits_[host] + block_count);
  return block_count;
}

void SpaceAccount::on_quota_answer(bool is_refused) {
  is_quota_refused_ = is_refused;
  if (is_refused) {
    retry_timer_->start(refused_quota_retry_delay);
  }
  waiter_timer_->start(0ns);
}

void SpaceAccount::rebalance_quota() {
  if (is_below_low_watermark() || is_quota_refused_ ||
      (!log_.may_raise_quota() && !waiters_.empty())) {
    for (const auto& [host, credit] : credits_) {
      if (credit > 0) {
        increment_counter<"shard.recall_credit">();
        sender_.send_message(host, CreditRecall{});
      }
    }
  }
  if (std::exchange(is_quota_refused_, false) && !log_.has_excess_quota()) {
    ++refusal_count_;
  }
  has_served_waiter_ = false;
  serve_waiters();
  waiter_timer_->start_unless_pending(idle_adjustment_delay);
}

uint64_t SpaceAccount::get_used_blocks() const {
  return log_.get_live_block_count() + uncommitted_blocks_ + total_credit_;
}

uint64_t SpaceAccount::get_free_blocks() const {
  // During recovery, the rest of the quota may back credit that is not reclaimed yet.
  return is_recovering_ ? 0 : subtract_saturating(log_.get_quota(), get_used_blocks());
}

uint64_t SpaceAccount::get_available_blocks() const {
  return log_.get_unassigned_block_count() + get_free_blocks();
}

// The most credit that one request obtains.
uint64_t SpaceAccount::get_fair_share() const {
  return get_available_blocks() / (4 * std::max<uint64_t>(credits_.size(), 8));
}

bool SpaceAccount::is_below_low_watermark() const {
  return get_available_blocks() < low_watermark_blocks || get_fair_share() < min_fair_share_blocks;
}

void SpaceAccount::update_quota() {
  if (!is_recovering_) {
    adjust_quota(log_, {.used_count = get_used_blocks(),
                        .awaited_count = awaited_blocks_,
                        .has_headroom = !is_below_low_watermark(),
                        .may_raise = !retry_timer_->is_pending(),
                        .may_lower = !has_served_waiter_});
  }
}

SpaceAccount::Waiters::iterator SpaceAccount::find_servable_waiter() {
  if (waiters_.empty() || get_free_blocks() >= waiters_.front().block_count ||
      refusal_count_ - waiters_.front().start_count >= max_refusal_count) {
    return waiters_.begin();
  }
  // A host's writes wait for its credit request, but overwrites can be written through without it.
  return is_quota_refused_ || !log_.may_raise_quota()
             ? std::ranges::find(waiters_, WaiterKind::credit, &Waiter::kind)
             : waiters_.end();
}

void SpaceAccount::serve_waiters() {
  for (auto next = find_servable_waiter(); next != waiters_.end(); next = find_servable_waiter()) {
    Waiter waiter = std::move(*next);
    waiters_.erase(next);
    has_served_waiter_ = true;
    const bool is_free = get_free_blocks() >= waiter.block_count;
    if (!is_free && waiter.kind == WaiterKind::write) {
      failed_start_count_ = waiter.start_count;
      failed_block_count_ = waiter.block_count;
    }
    waiter.done(is_free);
    awaited_blocks_ -= waiter.block_count;
  }
  update_quota();
}

}  // namespace fencevol
