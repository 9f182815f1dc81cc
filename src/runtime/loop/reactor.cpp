#include "runtime/loop/reactor.h"
#include "base/experiment.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <bit>
#include <ctime>
#include <thread>

namespace fencevol {
namespace {

// A zero-delay timer that another one starts runs in the same iteration, up to this depth. The
// bound keeps a chain of new timers from starving I/O.
constexpr int max_batching_round_count = 4;
// The loop polls if this many of its last 32 waits were short.
constexpr int min_short_wait_count = 24;
// Further small sends to nodes go to worker threads (journal/hot-blocks.md).
constexpr int max_inline_send_count = 8;
// In one iteration. The other buffers remain for the streams that have no backlog.
constexpr int max_queued_receive_count = ReceiveBuffers::buffer_count / 2;

}  // namespace

TimePoint read_boot_clock() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

void ReactorTimer::start(Duration delay) {
  cancel();
  if (delay > Duration::zero()) {
    const TimePoint now = read_boot_clock();
    deadline_ = now + std::min(delay, TimePoint::max() - now);
    reactor_.timers_.insert(*this);
    return;
  }
  const bool has_run = last_batching_iteration_ == reactor_.iteration_;
  (has_run ? reactor_.next_batching_timers_ : reactor_.batching_timers_).push_back(*this);
}

void ReactorTimer::start_when_idle(Duration max_delay) {
  start(std::max(max_delay, Duration(1)));
  reactor_.idle_timers_.push_back(*this);
}

void ReactorTimer::cancel() {
  UnlinkingListHook::unlink();
  UnlinkingSetHook::unlink();
}

void ReactorTimer::start_in_output_phase() {
  if (!is_pending()) {
    (is_prioritized_ ? reactor_.prioritized_output_timers_ : reactor_.output_timers_)
        .push_back(*this);
  }
}

void ReactorTimer::start_in_receive_queue() {
  if (!is_pending()) {
    reactor_.receive_timers_.push_back(*this);
  }
}

void ReactorTimer::expire() {
  cancel();
  const Lifetime::Observer observer(lifetime_);
  Callback<> on_expiry = std::move(on_expiry_);
  on_expiry();
  if (observer.is_alive()) {
    on_expiry_ = std::move(on_expiry);
  }
}

Result<std::unique_ptr<Reactor>> Reactor::create(const std::atomic<bool>& has_failed) {
  Result<std::unique_ptr<Ring>> ring = Ring::create();
  if (!ring) {
    return forward_error(ring);
  }
  FileDescriptor wakeup_event(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!wakeup_event) {
    return make_system_error("cannot create", "an eventfd");
  }
  return std::unique_ptr<Reactor>(
      new Reactor(std::move(*ring), std::move(wakeup_event), has_failed));
}

Reactor::Reactor(std::unique_ptr<Ring> ring, FileDescriptor wakeup_event,
                 const std::atomic<bool>& has_failed)
    : has_failed_(has_failed),
      ring_(std::move(ring)),
      timeout_(*ring_, [](int, ByteView) {}),
      wakeup_event_(std::move(wakeup_event)),
      wakeup_(*ring_, [](int, ByteView) {}) {}

void Reactor::run_iteration() {
  ++iteration_;
  inline_send_count_ = 0;
  batching_timers_.splice(batching_timers_.end(), next_batching_timers_);
  poll_ring();
  const TimePoint start_time = read_boot_clock();
  if (!idle_timers_.empty() && ring_->get_completion_count() == 0 && !has_posted_callbacks_ &&
      !has_ready_timers() && !is_timer_due(start_time) && !has_failed()) {
    idle_timers_.front().expire();
  }
  dispatch_completions();
  run_posted_callbacks();
  run_expired_timers();
  run_batching_timers();
  if (std::exchange(is_early_submission_requested_, false) && has_ready_timers() &&
      ring_->has_unsubmitted_entries() && !has_failed()) {
    ring_->submit();
    dispatch_completions();
  }
  run_timers(prioritized_output_timers_);
  run_receive_timers();  // Before the output phase, whose multishot receives can take every buffer.
  run_timers(output_timers_);
  const TimePoint end_time = read_boot_clock();
  if (get_switch(Switch::trace) != 0) {
    thread_local Duration busy_time{};
    busy_time += end_time - start_time;
    if (busy_time > 1ms || end_time - start_time > 200us) {
      trace_event(TraceKind::long_iteration, 0, 0, (end_time - start_time).count(), std::exchange(busy_time, {}).count());
    }
  }
  longest_turn_.record_sample(end_time - start_time, end_time);
}

void Reactor::dispatch_completions() {
  for (size_t count = ring_->get_completion_count(); count != 0 && !has_failed(); --count) {
    ring_->dispatch_completion();
  }
}

bool Reactor::try_count_inline_send() {
  return inline_send_count_++ < max_inline_send_count;
}

bool Reactor::has_ready_timers() const {
  return !batching_timers_.empty() || !receive_timers_.empty() || !output_timers_.empty() ||
         !prioritized_output_timers_.empty();
}

void Reactor::poll_ring() {
  arm_wakeup();
  if (!has_ready_timers() && idle_timers_.empty()) {
    wait_for_event();
  } else {
    ring_->poll(false);
  }
}

void Reactor::wait_for_event() {
  const TimePoint now = read_boot_clock();
  const TimePoint poll_deadline = now + poll_time_;
  const bool should_poll = std::popcount(short_waits_) >= min_short_wait_count || is_timer_due(now);
  if (!should_poll || !poll_until(poll_deadline)) {
    // Only a sleep needs a kernel timer, which costs a virtual machine two exits.
    arm_timeout();
    // post() writes the two flags in the opposite order, so one side sees the other's write.
    is_sleeping_ = true;
    ring_->poll(!has_posted_callbacks_);
    is_sleeping_.store(false, std::memory_order_relaxed);
  }
  short_waits_ = short_waits_ << 1 | (read_boot_clock() < poll_deadline ? 1 : 0);
}

// Returns whether an event arrived. Yields, so that it only uses a processor that would be idle.
bool Reactor::poll_until(TimePoint deadline) {
  while (true) {
    // Read first, so that input that arrived during a pause precedes the timeouts that expired.
    const TimePoint now = read_boot_clock();
    ring_->poll(false);
    if (ring_->get_completion_count() != 0 || has_posted_callbacks_ || is_timer_due(now)) {
      return true;
    }
    if (now >= deadline) {
      return false;
    }
    std::this_thread::yield();
  }
}

bool Reactor::is_timer_due(TimePoint now) const {
  return !timers_.empty() && timers_.begin()->deadline_ <= now;
}

void Reactor::arm_wakeup() {
  // A multishot poll is edge-triggered, so the counter is never read.
  if (!wakeup_.is_pending()) {
    io_uring_prep_poll_multishot(wakeup_.start(), wakeup_event_.get(), POLLIN);
  }
}

void Reactor::arm_timeout() {
  if (timers_.empty() ||
      (timeout_.is_pending() && timeout_deadline_ <= timers_.begin()->deadline_)) {
    return;
  }
  timeout_deadline_ = timers_.begin()->deadline_;
  const Duration since_boot = timeout_deadline_.time_since_epoch();
  timeout_specification_ = {since_boot / 1s, (since_boot % 1s).count()};
  if (!timeout_.is_pending()) {
    io_uring_prep_timeout(timeout_.start(), &timeout_specification_, 0,
                          IORING_TIMEOUT_ABS | IORING_TIMEOUT_BOOTTIME);
    return;
  }
  // The update fails only if the timeout has expired, which also ends the wait.
  io_uring_sqe* entry = ring_->get_entry();
  io_uring_prep_timeout_update(entry, &timeout_specification_,
                               reinterpret_cast<uintptr_t>(&timeout_), IORING_TIMEOUT_ABS);
  entry->flags |= IOSQE_CQE_SKIP_SUCCESS;
}

void Reactor::post(Callback<> callback) {
  {
    const std::scoped_lock lock(posted_mutex_);
    posted_callbacks_.push_back(std::move(callback));
    has_posted_callbacks_ = true;
  }
  if (is_sleeping_.exchange(false)) {
    ::eventfd_write(wakeup_event_.get(), 1);
  }
}

void Reactor::discard_posted_callbacks() {
  std::unique_lock lock(posted_mutex_);
  const std::vector<Callback<>> discarded = std::exchange(posted_callbacks_, {});
  lock.unlock();
}

void Reactor::run_posted_callbacks() {
  if (!has_posted_callbacks_) {
    return;
  }
  {
    const std::scoped_lock lock(posted_mutex_);
    running_callbacks_.swap(posted_callbacks_);
    has_posted_callbacks_ = false;
  }
  for (Callback<>& callback : running_callbacks_) {
    if (!has_failed()) {
      std::exchange(callback, nullptr)();
    }
  }
  running_callbacks_.clear();
}

void Reactor::run_expired_timers() {
  const TimePoint now = timers_.empty() ? TimePoint() : read_boot_clock();
  while (is_timer_due(now) && !has_failed()) {
    timers_.begin()->expire();
  }
}

void Reactor::run_batching_timers() {
  for (int round = 0; round < max_batching_round_count && !batching_timers_.empty(); ++round) {
    run_timers(batching_timers_);
  }
}

void Reactor::run_receive_timers() {
  for (int count = 0; count < max_queued_receive_count && has_queued_receives(); ++count) {
    receive_timers_.front().expire();
  }
}

void Reactor::run_timers(TimerList& timers) {
  TimerList due_timers;
  due_timers.swap(timers);
  while (!due_timers.empty() && !has_failed()) {
    due_timers.front().last_batching_iteration_ = iteration_;
    due_timers.front().expire();
  }
}

}  // namespace fencevol
