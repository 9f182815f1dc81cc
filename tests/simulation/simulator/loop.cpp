#include "simulation/simulator/loop.h"

#include <algorithm>

#include "base/check.h"
#include "simulation/simulator/simulator.h"

namespace fencevol {
namespace {

// Keeps time arithmetic from overflowing; no simulation runs this long.
constexpr Duration max_timer_delay = 24h * 365;

class SimulatedTimer final : public Timer {
 public:
  SimulatedTimer(SimulatedLoop& loop, Callback<> on_expiry)
      : loop_(loop),
        clock_(loop.get_process().get_machine().get_clock()),
        on_expiry_(std::make_shared<Callback<>>(std::move(on_expiry))),
        expiry_(loop.get_process().get_simulator().get_scheduler(), [this] { check_deadline(); }) {}

  void start(Duration delay) override {
    loop_.check_thread("Timer::start");
    run_event_.unlink();
    if (delay <= 0ns) {
      expiry_.cancel();
      loop_.enqueue_event(run_event_, SimulatedLoop::Phase::zero_delay_timers);
      return;
    }
    deadline_ = clock_.get_time() + std::min(delay, max_timer_delay);
    check_deadline();
  }

  // Computation takes no simulated time, so some of the calls stand in for those on a busy loop.
  void start_when_idle(Duration max_delay) override {
    constexpr uint32_t busy_interval = 5;
    start(++idle_start_count_ % busy_interval == 0 ? std::max(max_delay, 1ns) : 1ns);
  }

  void cancel() override {
    expiry_.cancel();
    run_event_.unlink();
  }

  bool is_pending() const override { return expiry_.is_scheduled() || run_event_.is_linked(); }

 private:
  // The clock's rate may have changed since the expiry was scheduled.
  void check_deadline() {
    if (!loop_.get_process().is_alive()) {
      return;
    }
    const Duration remaining = deadline_ - clock_.get_time();
    if (remaining > 0ns) {
      expiry_.schedule_after(clock_.convert_to_true_delay(remaining));
    } else {
      loop_.enqueue_event(run_event_);
    }
  }

  void run_callback() {
    const std::shared_ptr<Callback<>> on_expiry = on_expiry_;
    (*on_expiry)();
  }

  SimulatedLoop& loop_;
  uint32_t idle_start_count_ = 0;
  const SimulatedClock& clock_;
  std::shared_ptr<Callback<>> on_expiry_;  // Outlives a timer that its callback destroys.
  TimePoint deadline_;
  ScheduledEvent expiry_;
  LoopEvent run_event_{[this] { run_callback(); }};
};

}  // namespace

SimulatedLoop::SimulatedLoop(SimulatedProcess& process, std::string name)
    : process_(process),
      scheduler_(process.get_simulator().get_scheduler()),
      name_(std::move(name)),
      iteration_(scheduler_, [this] { run_iteration(); }) {}

TimePoint SimulatedLoop::get_time() const {
  return process_.get_machine().get_clock().get_time();
}

Duration SimulatedLoop::get_wall_time() const {
  return process_.get_machine().get_clock().get_wall_time();
}

uint64_t SimulatedLoop::get_random() {
  check_thread("EventLoop::get_random");
  return scheduler_.get_random().draw_bits();
}

std::unique_ptr<Timer> SimulatedLoop::create_timer(Callback<> on_expiry) {
  check_thread("EventLoop::create_timer");
  return std::make_unique<SimulatedTimer>(*this, std::move(on_expiry));
}

void SimulatedLoop::post(Callback<> callback) {
  posted_.push_back(std::move(callback));
  enqueue_event(posted_event_);
}

std::unique_ptr<Stream> SimulatedLoop::connect(const Endpoint& endpoint) {
  check_thread("EventLoop::connect");
  return process_.get_simulator().get_network().connect_remote(*this, endpoint);
}

Result<std::unique_ptr<Listener>> SimulatedLoop::listen(const Endpoint& endpoint,
                                                        AcceptHandler on_accept) {
  check_thread("EventLoop::listen");
  return process_.get_simulator().get_network().listen_remote(*this, endpoint,
                                                              std::move(on_accept));
}

std::unique_ptr<Stream> SimulatedLoop::connect_local(const std::string& path) {
  check_thread("EventLoop::connect_local");
  return process_.get_simulator().get_network().connect_local(*this, path);
}

Result<std::unique_ptr<Listener>> SimulatedLoop::listen_local(const std::string& path,
                                                              AcceptHandler on_accept) {
  check_thread("EventLoop::listen_local");
  return process_.get_simulator().get_network().listen_local(*this, path, std::move(on_accept));
}

Result<std::unique_ptr<File>> SimulatedLoop::open_file(const std::string& path) {
  check_thread("EventLoop::open_file");
  return process_.get_machine().get_disk().open_file(*this, path);
}

void SimulatedLoop::resume_loop() {
  is_paused_ = false;
  schedule_iteration();
}

void SimulatedLoop::enqueue_event(LoopEvent& event, Phase phase) {
  if (event.is_linked()) {
    return;
  }
  if (phase == Phase::batch && scheduler_.get_random().draw_chance(0.5)) {
    get_queue(phase).push_front(event);
  } else {
    get_queue(phase).push_back(event);
  }
  schedule_iteration();
}

void SimulatedLoop::check_thread(const char* operation) const {
  const SimulatedLoop* running = process_.get_simulator().get_running_loop();
  // A test may call into one process from a callback of another.
  FENCEVOL_CHECK(running == nullptr || running == this || &running->process_ != &process_,
                 "{} on loop {} was called from loop {}", operation, name_, running->name_);
}

void SimulatedLoop::drop_posted_callbacks() {
  while (!posted_.empty()) {
    std::exchange(posted_, {}).clear();
  }
}

void SimulatedLoop::schedule_iteration() {
  if (is_iterating_ || is_paused_ || iteration_.is_scheduled() || !process_.is_alive()) {
    return;
  }
  Random& random = scheduler_.get_random();
  const SchedulingConditions& conditions = process_.get_machine().get_scheduling();
  const Duration max_delay =
      random.draw_chance(conditions.long_delay_probability) ? conditions.max_long_delay : 20us;
  iteration_.schedule_after(random.draw_duration(1us, max_delay));
}

void SimulatedLoop::run_iteration() {
  if (is_paused_) {
    return;
  }
  Simulator& simulator = process_.get_simulator();
  simulator.set_running_loop(this);
  is_iterating_ = true;
  if (!std::exchange(is_output_delayed_, false)) {
    run_phase(Phase::batch);
    run_phase(Phase::zero_delay_timers);
    is_output_delayed_ =
        !get_queue(Phase::output).empty() && scheduler_.get_random().draw_chance(0.1);
  }
  if (!is_output_delayed_) {
    run_phase(Phase::output);
  }
  is_iterating_ = false;
  simulator.set_running_loop(nullptr);
  if (!process_.is_alive()) {
    process_.destroy_objects();
  } else if (!std::ranges::all_of(queues_, &EventList::empty)) {
    schedule_iteration();
  }
}

void SimulatedLoop::run_phase(Phase phase) {
  EventList events;
  events.swap(get_queue(phase));
  while (!events.empty() && process_.is_alive()) {
    LoopEvent& event = events.front();
    events.pop_front();
    event.run();
  }
}

void SimulatedLoop::run_posted_callbacks() {
  for (size_t count = posted_.size(); count > 0 && process_.is_alive(); --count) {
    Callback<> callback = std::move(posted_.front());
    posted_.pop_front();
    callback();
  }
}

}  // namespace fencevol
