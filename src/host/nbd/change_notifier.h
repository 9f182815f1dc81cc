// A condition variable whose waiters resume from the event loop. Unlike with Condition, a cancelled
// wait leaves no memory behind, so it suits waits without a time limit.
#pragma once

#include <boost/intrusive/list.hpp>

#include "runtime/loop/task.h"

namespace fencevol::nbd {

class ChangeNotifier {
 public:
  explicit ChangeNotifier(EventLoop& loop)
      : timer_(loop.create_timer([this] { resume_waiters(); })) {}

  Task<> wait_for_change() {
    Waiter waiter;
    waiters_.push_back(waiter);
    co_await waiter.resumed.wait();
  }

  void notify_waiters() {
    if (!waiters_.empty()) {
      timer_->start_unless_pending(0s);
    }
  }

 private:
  struct Waiter : boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Condition resumed;
  };
  using WaiterList = boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>>;

  void resume_waiters() {
    WaiterList waiters = std::move(waiters_);
    while (!waiters.empty()) {
      Waiter& waiter = waiters.front();
      waiters.pop_front();
      waiter.resumed.notify_all();
    }
  }

  const std::unique_ptr<Timer> timer_;
  WaiterList waiters_;
};

}  // namespace fencevol::nbd
