#include "shard/space_account.h"

#include <algorithm>

#include "base/counters.h"

namespace fencevol {
namespace {

// The quota runs this far ahead of use, so that requests for credit need no round trip to the peer.
constexpr uint64_t max_headroom_blocks = 16384;
constexpr uint64_t min_fair_share_blocks = 4;
// Time for the hosts to return recalled credit, and for the other shards to lower their quotas.
constexpr Duration recall_time = 300ms;

}  // namespace

SpaceAccount::SpaceAccount(EventLoop& loop, PrimaryLog& log, HostSender& sender)
    : loop_(loop),
      log_(log),
      sender_(sender),
      waiter_timer_(loop.create_timer([this] { serve_waiters(); })) {}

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
  auto send_grant = [this, host, block_count] {
    sender_.send_message(host, CreditGrant{grant_credit(host, block_count)});
  };
  if (is_scarce() || is_quota_frozen() || get_free_blocks() >= block_count) {
    send_grant();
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

void SpaceAccount::wait_for_space(HostId host, uint64_t block_count, Callback<> done) {
  add_waiter({host, block_count, WaiterKind::write, std::move(done)});
}

void SpaceAccount::add_waiter(Waiter waiter) {
  awaited_blocks_ += waiter.block_count;
  waiters_.push_back(std::move(waiter));
  is_quota_refused_ = false;
  update_quota();
  waiter_timer_->start(0ns);
}

bool SpaceAccount::is_exhausted() const {
  return refusal_start_ && loop_.get_time() - *refusal_start_ >= recall_time;
}

void SpaceAccount::commit_blocks(uint64_t block_count) {
  uncommitted_blocks_ -= block_count;
  update_quota();
}

uint64_t SpaceAccount::grant_credit(HostId host, uint64_t block_count) {
  block_count = is_scarce() ? 0 : std::min(block_count, get_free_blocks());
  set_credit(host, credits_[host] + block_count);
  if (block_count > 0) {
    refusal_start_.reset();  // This credit can be recalled before a writer is refused.
  }
  return block_count;
}

void SpaceAccount::on_quota_answer() {
  is_quota_requested_ = false;
  is_quota_refused_ = log_.get_quota() < requested_quota_;
  // A request that a frozen quota has ended does not show that the store is full.
  if (!is_quota_refused_ || is_quota_frozen()) {
    refusal_start_.reset();
  } else if (!refusal_start_) {
    refusal_start_ = loop_.get_time();
  }
  waiter_timer_->start(0ns);
}

void SpaceAccount::rebalance() {
  if (is_scarce() || is_quota_refused_ || (is_quota_frozen() && !waiters_.empty())) {
    for (const auto& [host, credit] : credits_) {
      if (credit > 0) {
        increment_counter<"shard.recall_credit">();
        sender_.send_message(host, CreditRecall{});
      }
    }
  }
  is_quota_refused_ = false;
  has_served_waiter_ = false;
  serve_waiters();
}

uint64_t SpaceAccount::get_used_blocks() const {
  return log_.get_live_block_count() + uncommitted_blocks_ + total_credit_;
}

uint64_t SpaceAccount::get_free_blocks() const {
  // During recovery, the rest of the quota may back credit that is not reclaimed yet.
  const bool is_unknown = is_recovering_ || (is_quota_estimated_ && is_quota_frozen());
  const uint64_t quota = is_unknown ? 0 : log_.get_quota();
  return quota - std::min(quota, get_used_blocks());
}

// The most credit that one request obtains.
uint64_t SpaceAccount::get_fair_share() const {
  return (log_.get_unassigned_block_count() + get_free_blocks()) /
         (4 * std::max<uint64_t>(credits_.size(), 8));
}

bool SpaceAccount::is_scarce() const {
  return get_fair_share() < min_fair_share_blocks;
}

bool SpaceAccount::is_quota_frozen() const {
  return is_quota_restored_ && !log_.may_raise_quota();
}

void SpaceAccount::request_quota(uint64_t block_count) {
  is_quota_requested_ = true;
  requested_quota_ = block_count;
  log_.set_desired_quota(block_count);
}

// Covers what the hosts have reclaimed, and nothing more.
void SpaceAccount::restore_quota() {
  const uint64_t quota = log_.get_quota();
  const uint64_t used = get_used_blocks();
  if (!is_quota_restored_) {
    is_quota_estimated_ = quota < used;
  }
  if (is_quota_estimated_ && (quota > used || (quota < used && !is_quota_refused_))) {
    request_quota(used);
  }
  if (!std::exchange(is_quota_restored_, true)) {
    log_.mark_quota_restored();
  }
}

// I18: keeps the quota a little ahead of the used and the awaited space, unless it is frozen.
void SpaceAccount::update_quota() {
  if (is_quota_requested_ || is_recovering_) {
    return;
  }
  if (!is_quota_restored_ || is_quota_frozen()) {
    if (is_quota_restored_ && !waiters_.empty()) {
      increment_counter<"shard.wait_for_frozen_quota">();
    }
    restore_quota();
    return;
  }
  is_quota_estimated_ = false;
  const uint64_t needed = get_used_blocks() + awaited_blocks_;
  const uint64_t headroom =
      is_scarce() ? 0 : std::min(log_.get_unassigned_block_count() / 16, max_headroom_blocks);
  const uint64_t quota = log_.get_quota();
  const bool is_low = quota < needed + headroom / 2 && !is_quota_refused_;
  const bool is_high = quota > needed + 2 * headroom && !has_served_waiter_;
  if (is_low || is_high) {
    request_quota(needed + headroom);
  }
}

SpaceAccount::Waiters::iterator SpaceAccount::find_servable_waiter() {
  if (waiters_.empty() || get_free_blocks() >= waiters_.front().block_count ||
      (is_quota_refused_ && is_exhausted())) {
    return waiters_.begin();
  }
  // A host's writes wait for its credit request, but overwrites can be written through without it.
  return is_quota_frozen() ? std::ranges::find(waiters_, WaiterKind::credit, &Waiter::kind)
                           : waiters_.end();
}

void SpaceAccount::serve_waiters() {
  for (auto next = find_servable_waiter(); next != waiters_.end(); next = find_servable_waiter()) {
    Waiter waiter = std::move(*next);
    waiters_.erase(next);
    has_served_waiter_ = true;
    waiter.done();
    awaited_blocks_ -= waiter.block_count;
  }
  update_quota();
}

}  // namespace fencevol
