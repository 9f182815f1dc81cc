// The host's lease, as the users of one epoch's volume see it.
#pragma once

#include <deque>
#include <memory>
#include <utility>

#include "cluster/member.h"
#include "runtime/loop/event_loop.h"

namespace fencevol {

class LeaseGate {
 public:
  // I1: every completion that a client can observe passes this check first. Volume operations do
  // not check the lease themselves.
  bool is_lease_held() const;
  void wait_for_lease(Callback<> done);
  // As Lease::promise_expiry().
  TimePoint promise_lease_expiry() { return lease_->promise_expiry(); }
  const Lease& get_lease() const { return *lease_; }

 protected:
  LeaseGate(EventLoop& loop, std::shared_ptr<const Lease> lease);
  ~LeaseGate() = default;

  Duration get_lease_held_duration() const { return lease_->get_held_duration(loop_.get_time()); }
  // The lease is never held again.
  void close_lease_gate();
  void destroy_lease_waiters() { std::exchange(waiters_, {}).clear(); }

 private:
  void serve_lease_waiters();

  EventLoop& loop_;
  std::shared_ptr<const Lease> lease_;
  bool is_closed_ = false;
  std::deque<Callback<>> waiters_;
  std::unique_ptr<Timer> poll_timer_;
};

}  // namespace fencevol
