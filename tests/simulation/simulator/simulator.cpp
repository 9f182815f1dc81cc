#include "simulation/simulator/simulator.h"

#include "simulation/simulator/log_sink.h"

namespace fencevol {

NodeConfig make_node_config(const std::string& name) {
  return {.name = name,
          .address = name + ":7000",
          .data_directory = "/data/" + name,
          .runtime_directory = "/run/" + name,
          .store_path = "/data/" + name + "/store",
          .nbd_socket = "/run/" + name + "/nbd.sock"};
}

ClusterConfig make_cluster_config(size_t monitor_count, size_t target_count, size_t host_count) {
  const auto make_nodes = [](const char* role, size_t count) {
    std::vector<NodeConfig> nodes;
    nodes.reserve(count);
    for (size_t index = 0; index < count; ++index) {
      nodes.push_back(make_node_config(fmt::format("{}-{}", role, index)));
    }
    return nodes;
  };
  return {.cluster_id = ClusterId{0x51a1'c105},
          .monitors = make_nodes("monitor", monitor_count),
          .targets = make_nodes("target", target_count),
          .hosts = make_nodes("host", host_count)};
}

Simulator::Simulator(uint64_t seed)
    : scheduler_(seed), cluster_config_(make_cluster_config(0, 0, 0)), network_(scheduler_) {
  attach_log_sink(*this);
}

Simulator::~Simulator() {
  for (const auto& machine : machines_) {
    machine->destroy_process_objects();
  }
  detach_log_sink(*this);
}

SimulatedMachine& Simulator::get_machine(const std::string& name) {
  const auto found = std::ranges::find(machines_, name, &SimulatedMachine::get_name);
  if (found != machines_.end()) {
    return **found;
  }
  machines_.push_back(std::make_unique<SimulatedMachine>(*this, name, machines_.size()));
  network_.add_machine(*machines_.back());
  return *machines_.back();
}

SimulatedProcess& Simulator::start_process(const std::string& name) {
  return get_machine(name).start_process(name);
}

void Simulator::run_for(Duration duration) {
  const Duration deadline = get_time() + duration;
  while (scheduler_.run_next_event(deadline)) {
  }
}

bool Simulator::run_until(Function<bool()> predicate, Duration timeout) {
  const Duration deadline = get_time() + timeout;
  while (!predicate()) {
    if (!scheduler_.run_next_event(deadline)) {
      return predicate();
    }
  }
  return true;
}

void Simulator::run_task(Task<> task, Duration timeout) {
  TaskScope scope;
  scope.spawn(std::move(task));
  run_scope(scope, timeout);
}

void Simulator::run_scope(const TaskScope& scope, Duration timeout) {
  if (!run_until([&] { return scope.is_empty(); }, timeout)) {
    throw std::runtime_error(
        fmt::format("the task did not finish within {} simulated ms", timeout / 1ms));
  }
}

}  // namespace fencevol
