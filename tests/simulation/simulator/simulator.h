// A seeded, single-threaded implementation of the interfaces of runtime/.
//
//   Simulator simulator(seed);                        // Declare it before what uses it.
//   simulator.get_cluster_config() = make_cluster_config(3, 2, 4);  // Optional.
//   SimulatedProcess& process = simulator.start_process("target-0");
//   Server& server = process.create_object<Server>(process.get_context());
//   Status status = simulator.run_task(server.open_store());
//   EXPECT_TRUE(simulator.run_until([&] { return server.is_ready(); }));
//   process.get_machine().cut_power();                // Destroys `server`.
//
// Between runs, a test may call any object of any loop directly. Logging is off unless the
// environment variable FENCEVOL_SIMULATOR_LOG is debug, info, warning or error.
#pragma once

#include <optional>
#include <stdexcept>

#include "runtime/loop/task.h"
#include "simulation/simulator/machine.h"
#include "simulation/simulator/network.h"

namespace fencevol {

// The address is NAME:7000, and the directories are /data/NAME and /run/NAME.
NodeConfig make_node_config(const std::string& name);
// The nodes are monitor-0, target-0, host-0 and so on.
ClusterConfig make_cluster_config(size_t monitor_count, size_t target_count, size_t host_count);

class Simulator {
 public:
  static constexpr Duration default_timeout = 60s;

  explicit Simulator(uint64_t seed = 1);
  Simulator(const Simulator&) = delete;
  Simulator& operator=(const Simulator&) = delete;
  ~Simulator();

  // Creates the machine at its first use.
  SimulatedMachine& get_machine(const std::string& name);
  // Starts a process on the machine of the same name.
  SimulatedProcess& start_process(const std::string& name);
  SimulatedNetwork& get_network() { return network_; }
  // The configuration that SimulatedProcess::get_context() refers to.
  ClusterConfig& get_cluster_config() { return cluster_config_; }

  void run_for(Duration duration);
  // Evaluates `predicate` after every event. Returns false at the timeout.
  [[nodiscard]] bool run_until(Function<bool()> predicate, Duration timeout = default_timeout);

  // Runs `task` to completion. Throws std::runtime_error at the timeout.
  template <class Value>
  Value run_task(Task<Value> task, Duration timeout = default_timeout) {
    std::optional<Value> result;
    TaskScope scope;
    scope.spawn(std::move(task), [&](Value value) { result.emplace(std::move(value)); });
    run_scope(scope, timeout);
    return std::move(*result);
  }
  void run_task(Task<> task, Duration timeout = default_timeout);

  Duration get_time() const { return scheduler_.get_time(); }
  Random& get_random() { return scheduler_.get_random(); }
  Scheduler& get_scheduler() { return scheduler_; }

  // Null outside the callbacks of loops.
  SimulatedLoop* get_running_loop() const { return running_loop_; }
  void set_running_loop(SimulatedLoop* loop) { running_loop_ = loop; }

 private:
  void run_scope(const TaskScope& scope, Duration timeout);

  Scheduler scheduler_;
  ClusterConfig cluster_config_;
  SimulatedLoop* running_loop_ = nullptr;
  std::vector<std::unique_ptr<SimulatedMachine>> machines_;
  SimulatedNetwork network_;
};

}  // namespace fencevol
