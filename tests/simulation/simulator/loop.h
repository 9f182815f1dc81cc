// One simulated thread. An iteration runs a batch of ready events in a random order, then the
// zero-delay timers, and then sends stream output.
#pragma once

#include <boost/intrusive/list.hpp>

#include <deque>

#include "runtime/loop/work_scheduler.h"
#include "simulation/simulator/scheduler.h"

namespace fencevol {

class SimulatedProcess;

// Work that waits for its turn on a loop. Destruction cancels it.
struct LoopEvent
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  explicit LoopEvent(Callback<> on_run) : run(std::move(on_run)) {}
  Callback<> run;
};

class SimulatedLoop final : public ScheduledLoop {
 public:
  enum class Phase : uint8_t { batch, zero_delay_timers, output };

  SimulatedLoop(SimulatedProcess& process, std::string name);

  TimePoint get_time() const override;
  Duration get_wall_time() const override;
  uint64_t get_random() override;
  std::unique_ptr<Timer> create_timer(Callback<> on_expiry) override;
  void post(Callback<> callback) override;
  std::unique_ptr<Stream> connect(const Endpoint& endpoint) override;
  Result<std::unique_ptr<Listener>> listen(const Endpoint& endpoint,
                                           AcceptHandler on_accept) override;
  std::unique_ptr<Stream> connect_local(const std::string& path) override;
  // A simulated process has no descriptors.
  std::unique_ptr<Stream> adopt_local_socket(int, const std::string&) override { abort(); }
  Result<std::unique_ptr<Listener>> listen_local(const std::string& path,
                                                 AcceptHandler on_accept) override;
  Result<std::unique_ptr<File>> open_file(const std::string& path) override;

  // A paused loop runs nothing; its sockets and its disk continue.
  void pause_loop() { is_paused_ = true; }
  void resume_loop();

  const std::string& get_name() const { return name_; }
  SimulatedProcess& get_process() const { return process_; }

  // The following functions are for the other classes of the simulator.

  // Does nothing if `event` is already queued.
  void enqueue_event(LoopEvent& event, Phase phase = Phase::batch);
  // Aborts if another loop is running: in production that would be a data race.
  void check_thread(const char* operation) const;
  void drop_posted_callbacks();

 private:
  using EventList = boost::intrusive::list<LoopEvent, boost::intrusive::constant_time_size<false>>;

  EventList& get_queue(Phase phase) { return queues_[static_cast<size_t>(phase)]; }
  void schedule_iteration();
  void run_iteration();
  void run_phase(Phase phase);
  void run_posted_callbacks();

  SimulatedProcess& process_;
  Scheduler& scheduler_;
  std::string name_;
  std::array<EventList, 3> queues_;
  std::deque<Callback<>> posted_;
  LoopEvent posted_event_{[this] { run_posted_callbacks(); }};
  ScheduledEvent iteration_;
  bool is_paused_ = false;
  bool is_iterating_ = false;
  // The thread was preempted between its callbacks and the sending of their output.
  bool is_output_delayed_ = false;
};

}  // namespace fencevol
