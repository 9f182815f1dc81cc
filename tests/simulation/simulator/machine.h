// A simulated machine: its processes, disk, volatile regions and clocks.
#pragma once

#include <map>

#include "simulation/simulator/clock.h"
#include "simulation/simulator/disk.h"
#include "simulation/simulator/process.h"

namespace fencevol {

// A loop normally wakes within 20 us. On an overloaded machine some wake-ups take longer.
struct SchedulingConditions {
  double long_delay_probability = 0;
  Duration max_long_delay = 2ms;
};

class SimulatedMachine {
 public:
  SimulatedMachine(Simulator& simulator, std::string name, size_t index);

  // Boots the machine first if it has no power.
  SimulatedProcess& start_process(const std::string& name);

  // Ends every process without a word to its peers, loses unsynced writes and clears the volatile
  // regions. Peers get a reset only when they send something after the next boot.
  void cut_power(PowerLossMode mode = PowerLossMode::any);
  void restore_power();
  bool has_power() const { return has_power_; }
  BootId get_boot_id() const { return BootId{uint64_t{index_} << 32 | boot_count_}; }

  const std::string& get_name() const { return name_; }
  size_t get_index() const { return index_; }
  Simulator& get_simulator() const { return simulator_; }
  SimulatedDisk& get_disk() { return disk_; }
  SimulatedClock& get_clock() { return clock_; }
  SchedulingConditions& get_scheduling() { return scheduling_; }
  std::map<std::string, std::shared_ptr<Bytes>>& get_volatile_regions() { return regions_; }
  bool is_process_alive(const ProcessIdentity& identity) const;

  // For Simulator's destructor.
  void destroy_process_objects();

 private:
  uint32_t find_free_pid() const;

  Simulator& simulator_;
  std::string name_;
  size_t index_;
  bool has_power_ = true;
  uint32_t boot_count_ = 1;
  SimulatedDisk disk_;
  SimulatedClock clock_;
  SchedulingConditions scheduling_;
  std::map<std::string, std::shared_ptr<Bytes>> regions_;
  std::vector<std::unique_ptr<SimulatedProcess>> processes_;
};

}  // namespace fencevol
