#include "simulation/simulator/machine.h"

#include <algorithm>

#include "simulation/simulator/simulator.h"

namespace fencevol {

SimulatedMachine::SimulatedMachine(Simulator& simulator, std::string name, size_t index)
    : simulator_(simulator),
      name_(std::move(name)),
      index_(index),
      disk_(simulator.get_scheduler()),
      clock_(simulator.get_scheduler()) {}

SimulatedProcess& SimulatedMachine::start_process(const std::string& name) {
  restore_power();
  const ProcessIdentity identity{.pid = find_free_pid(), .start_time = processes_.size() + 1};
  return *processes_.emplace_back(std::make_unique<SimulatedProcess>(*this, name, identity));
}

void SimulatedMachine::cut_power(PowerLossMode mode) {
  has_power_ = false;
  for (const auto& process : processes_) {
    process->kill_process();
    // The operating system may still hold segments of a process that ended earlier.
    simulator_.get_network().close_sockets(*process);
  }
  disk_.lose_unsynced_writes(mode);
  regions_.clear();
}

void SimulatedMachine::restore_power() {
  if (!std::exchange(has_power_, true)) {
    ++boot_count_;
    clock_.restart_clock();
    simulator_.get_network().retransmit_held_segments();
  }
}

bool SimulatedMachine::is_process_alive(const ProcessIdentity& identity) const {
  return std::ranges::any_of(processes_, [&](const auto& process) {
    return process->is_alive() && !process->has_parent_exited() &&
           process->get_identity() == identity;
  });
}

void SimulatedMachine::destroy_process_objects() {
  for (const auto& process : processes_) {
    process->kill_process();
    process->destroy_objects();
  }
}

// Reuses pids as early as possible, so that only the start time distinguishes processes.
uint32_t SimulatedMachine::find_free_pid() const {
  uint32_t pid = 100;
  while (std::ranges::any_of(processes_, [&](const auto& process) {
    return process->is_alive() && process->get_identity().pid == pid;
  })) {
    ++pid;
  }
  return pid;
}

}  // namespace fencevol
