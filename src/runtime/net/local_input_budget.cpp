#include "runtime/net/local_input_budget.h"

#include <utility>

#include "base/counters.h"

namespace fencevol {
namespace {

// The size of a receive while the streams hold twice the limit.
constexpr size_t min_receive_size = kibibyte;

}  // namespace

void LocalInputBudget::Account::set_held_bytes(size_t byte_count) {
  budget_.held_bytes_ += byte_count - std::exchange(held_bytes_, byte_count);
  budget_.update_state();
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
    multishot_accounts_.clear_and_dispose(
        [](Account* account) { account->receive_.request_cancellation(); });
  }
}

}  // namespace fencevol
