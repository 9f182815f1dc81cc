#include "host/session/credit_balance.h"

#include "base/counters.h"

namespace fencevol {
namespace {

constexpr uint64_t min_refill_blocks = 2 * blocks_per_extent;
constexpr Duration refusal_backoff = 100ms;

}  // namespace

bool CreditBalance::try_acquire_credit(uint64_t block_count) {
  if (available_ < block_count || !waiters_.empty()) {
    return false;
  }
  available_ -= block_count;
  taken_ += block_count;
  if (available_ < get_refill_size() / 2) {
    request_credit();
  }
  return true;
}

void CreditBalance::acquire_credit(uint64_t block_count, Callback<bool> done) {
  if (try_acquire_credit(block_count)) {
    done(true);
    return;
  }
  request_credit();
  if (requested_ == 0) {
    done(false);
  } else {
    waiters_.push_back({block_count, std::move(done)});
  }
}

void CreditBalance::release_credit(uint64_t block_count) {
  taken_ -= block_count;
  available_ += block_count;
}

void CreditBalance::commit_credit(uint64_t committed_count, uint64_t granted_count) {
  taken_ -= committed_count;
  available_ += granted_count;
}

void CreditBalance::handle_grant(const CreditGrant& grant) {
  available_ += grant.block_count;
  requested_ = 0;
  // A grant that cannot cover the largest write means that space is short.
  if (grant.block_count < blocks_per_extent) {
    increment_counter<"volume.credit_refused">();
    next_request_time_ = loop_.get_time() + refusal_backoff;
  }
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    acquire_credit(waiter.block_count, std::move(waiter.done));
  }
}

void CreditBalance::return_excess() {
  if (available_ > 2 * get_refill_size()) {
    return_credit(available_ - get_refill_size());
  }
}

void CreditBalance::resend_request() {
  if (requested_ > 0) {
    sender_.send_message(CreditRequest{requested_});
  }
}

// Grows with the dirty data, so that a fast writer needs few requests.
uint64_t CreditBalance::get_refill_size() const {
  return std::max(min_refill_blocks, taken_ / 2);
}

void CreditBalance::request_credit() {
  if (requested_ == 0 && loop_.get_time() >= next_request_time_) {
    requested_ = get_refill_size();
    resend_request();
  }
}

void CreditBalance::return_credit(uint64_t block_count) {
  if (block_count > 0) {
    available_ -= block_count;
    sender_.send_message(CreditReturn{block_count});
  }
}

}  // namespace fencevol
