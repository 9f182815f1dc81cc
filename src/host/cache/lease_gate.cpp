#include "host/cache/lease_gate.h"

#include "base/counters.h"

namespace fencevol {
namespace {

constexpr Duration lease_poll_interval = 5ms;

}  // namespace

LeaseGate::LeaseGate(EventLoop& loop, std::shared_ptr<const Lease> lease)
    : loop_(loop),
      lease_(std::move(lease)),
      poll_timer_(loop.create_timer([this] { serve_lease_waiters(); })) {}

// I1: the clock is read at each call.
bool LeaseGate::is_lease_held() const {
  return !is_closed_ && lease_->is_held(loop_.get_time());
}

void LeaseGate::wait_for_lease(Callback<> done) {
  if (is_lease_held()) {
    done();
  } else if (!is_closed_) {
    increment_counter<"volume.wait_for_lease">();
    waiters_.push_back(std::move(done));
    poll_timer_->start_unless_pending(lease_poll_interval);
  }
}

void LeaseGate::close_lease_gate() {
  is_closed_ = true;
  poll_timer_->cancel();
}

void LeaseGate::serve_lease_waiters() {
  while (!waiters_.empty() && is_lease_held()) {
    Callback<> done = std::move(waiters_.front());
    waiters_.pop_front();
    done();
  }
  if (!waiters_.empty()) {
    poll_timer_->start(lease_poll_interval);
  }
}

}  // namespace fencevol
