#include "runtime/net/local_input_budget.h"

#include <utility>

#include "base/counters.h"

namespace fencevol {
namespace {

// The size of a receive while the streams hold twice the limit.
constexpr size_t min_receive_size = kibibyte;
// The kernel's search for a receive is linear in the number of streams, so they are cancelled in
// batches: one when the budget becomes exhausted, and one for each further buffer that is held.
constexpr size_t first_cancellation_count = 256;
constexpr size_t further_cancellation_count = 16;

}  // namespace

void LocalInputBudget::Account::set_held_bytes(size_t byte_count) {
  const bool was_exhausted = budget_.is_exhausted_;
  const bool has_grown = byte_count > held_bytes_;
  budget_.held_bytes_ += byte_count - std::exchange(held_bytes_, byte_count);
  budget_.update_state();
  if (!budget_.is_exhausted_ || !has_grown) {
    return;
  }
  auto& accounts = budget_.multishot_accounts_;
  if (is_linked()) {
    accounts.splice(accounts.begin(), accounts, accounts.iterator_to(*this));
  }
  for (size_t count = was_exhausted ? further_cancellation_count : first_cancellation_count;
       count != 0 && !accounts.empty(); --count) {
    accounts.front().receive_.request_cancellation();
    accounts.pop_front();
  }
}

std::optional<size_t> LocalInputBudget::Account::plan_receive() {
  if (budget_.is_exhausted_) {
    return budget_.held_bytes_ < 2 * limit ? ReceiveBuffers::buffer_size : min_receive_size;
  }
  if (!is_linked()) {
    budget_.multishot_accounts_.push_back(*this);
  }
  return std::nullopt;
}

void LocalInputBudget::update_state() {
  if (is_exhausted_) {
    is_exhausted_ = held_bytes_ > limit / 2;
  } else if (held_bytes_ >= limit) {
    increment_counter<"runtime.local_input_budget_exhausted">();
    is_exhausted_ = true;
  }
}

}  // namespace fencevol
