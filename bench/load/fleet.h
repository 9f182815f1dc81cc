// All clients of a run, on their threads, controlled through blocking calls.
#pragma once

#include <functional>
#include <future>
#include <thread>

#include "bench/load/worker.h"
#include "runtime/system_runtime.h"

namespace fencevol::bench {

struct FleetOptions {
  std::vector<std::string> socket_paths;  // By host index.
  uint32_t thread_count = 1;
  Duration stall_timeout = 60s;
  bool uses_attachments = false;  // For the private disks that receive load.
  // The last of `socket_paths` are relayed, and serve only clients that migrate or restart.
  uint32_t remote_host_count = 0;
};

// Runs `function` on `loop` and returns its result.
template <class Callable>
auto call_on_loop(EventLoop& loop, Callable function) {
  std::packaged_task task(std::move(function));
  auto result = task.get_future();
  loop.post(std::move(task));
  return result.get();
}

// Called from the thread that created it; take_statistics() also from one other thread. A call that
// waits throws CheckError once any client has failed.
class Fleet {
 public:
  // Counts the clients that have not yet finished an action.
  using PendingCount = std::shared_ptr<std::atomic<size_t>>;

  // Of the disks of `state`, only those within `workload.disk_count` receive load.
  Fleet(const Workload& workload, FleetState state, FleetOptions options);
  ~Fleet();

  TimePoint get_time() const { return runtime_->get_main_loop().get_time(); }
  EventLoop& get_worker_loop() { return *loops_.front(); }

  // Returns false if `is_satisfied`, which is called every `poll_interval`, is still false after
  // `timeout`.
  bool wait_until(const std::function<bool()>& is_satisfied, Duration timeout,
                  Duration poll_interval);
  void wait_for_duration(Duration duration);
  // Needs no timeout: a request that stalls is a failure.
  void wait_for_clients(const PendingCount& pending);

  void open_disks();
  // Writes every block that is expected on the disks that receive load. It does not flush.
  void prefill_disks();
  void flush_disks();
  // Reads every block that is expected on any disk.
  void read_back_disks();
  // Reports a violation that SharedHistory has deferred. The load must be stopped.
  void check_shared_history();

  // Flushes, disconnects and detaches the private disks. Requires that the load is stopped.
  void shut_down_clients();
  // Starts the load, and opens each private disk on another host without waiting for it.
  void boot_clients();

  void start_load(Duration warmup = {});
  // Multiplies the workload's rates, and starts the load if it is stopped.
  void set_rate_factor(double factor);
  // Waits for every unfinished operation.
  void stop_load();
  Statistics take_statistics();
  // Flushes every disk and returns its expected content. Requires that the load is stopped.
  FleetState take_state();

  PendingCount start_batch(uint32_t disk_index, std::vector<Operation> operations, uint32_t depth);
  // Calls `visit` on the thread of each disk, one disk at a time.
  void visit_private_disks(const std::function<void(PrivateDisk&)>& visit);

  // The three steps of a host's loss: before any write through it, before the fault, and after it.
  void expect_host_loss(uint32_t host_index);
  void begin_host_loss();
  PendingCount restart_clients(uint32_t lost_host_index);
  PendingCount restart_selected_clients(const std::function<bool(const Client&)>& is_selected);
  // From now on a client reconnects after a disconnect, and resends its unanswered requests.
  void begin_reconnects(std::optional<uint32_t> interrupted_host_index);
  // Returns once no migration runs.
  void suspend_migrations();
  // Reverts begin_host_loss(), begin_reconnects() and suspend_migrations().
  void end_fault();
  // `is_counted` runs on the threads of the clients.
  size_t count_clients(const std::function<bool(const Client&)>& is_counted);

 private:
  // Runs `action` on all workers concurrently and waits until it has returned everywhere.
  void run_on_workers(const std::function<void(Worker&)>& action);
  void wait_for_all_clients(const std::function<bool(const Client&)>& condition);
  void sweep_private_disks(Command command, uint32_t disk_count);
  void sweep_shared_disk(Command command);

  Workload workload_;
  FleetState state_;  // Without the snapshots, which the models hold.
  FleetOptions options_;
  uint32_t shared_client_count_ = 0;
  FailureLog failures_;
  WeightedSampler region_sampler_;
  SharedHistory shared_history_;
  std::unique_ptr<SystemRuntime> runtime_;
  std::vector<EventLoop*> loops_;
  std::unique_ptr<AttachmentController> attachments_;
  // Disk i and shared client i belong to worker i % workers_.size().
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace fencevol::bench
