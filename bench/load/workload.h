// The parameters of a workload. The default values are the `fleet` job.
#pragma once

#include <map>
#include <string>

#include "base/time.h"
#include "bench/verify/sector_content.h"

namespace fencevol::bench {

// bench/main.cpp describes each field as a command-line option.
struct Workload {
  bool is_open_loop() const { return rate > 0; }
  bool has_shared_disk() const { return shared_fraction > 0; }
  uint64_t get_regions_per_disk() const;
  // The busy disks have the lowest indexes.
  uint32_t get_busy_disk_count() const;
  // The number of registers of the shared disk, over all positions of the hot spot.
  uint32_t get_shared_register_count() const;

  // Private disks. The working set of each consists of regions at random offsets.
  uint32_t disk_count = 2400;
  uint64_t disk_size = 3 * gibibyte;
  uint64_t working_set_size = 8 * gibibyte;
  uint32_t region_size = bytes_per_block;
  uint32_t min_request_size = bytes_per_block;
  uint32_t max_request_size = bytes_per_block;
  double busy_disk_fraction = 0.01;
  double busy_traffic_fraction = 0.4;
  double zipf_exponent = 0.9;
  bool is_sequential = false;
  uint32_t misalignment = 0;  // Added to the offset of each random request.
  double append_fraction = 0;

  // In units of 4 KiB per second. Zero selects the closed loop, which uses `depth`.
  double rate = 150'000;
  uint32_t depth = 1;
  uint32_t max_queued_count = 2'000'000;  // For each thread; 32 bytes each.
  // Polling removes the generator's wake-ups from the latencies, but takes one core for each thread
  // from the servers. Use it if cores are idle (journal/benchmark-verifier.md).
  Duration poll_time{};
  double write_fraction = 0.7;
  uint32_t writes_per_flush = 5;  // Zero: no flushes.
  double fua_fraction = 0;
  double burst_factor = 1;
  Duration burst_period = 5s;
  Duration burst_length = 1s;

  // The shared disk.
  double shared_fraction = 0.03;
  uint32_t shared_client_count = 0;  // Zero: one on each host.
  uint32_t shared_block_count = 64;
  uint32_t shared_block_size = bytes_per_block;
  bool is_partitioned = false;
  Duration hot_spot_period{};  // Zero: the hot spot does not move.
  Duration quiet_after{};      // Zero: never.

  double first_write_rate = 1000;
  bool has_only_first_writes = false;  // In a closed loop.
  double migration_rate = 2;
  Duration evacuate_after{};  // From the end of the warm-up. Zero: never.
  uint64_t evacuation_dirty_size = 0;
  bool should_reboot = false;
};

inline constexpr uint32_t hot_spot_position_count = 8;

struct WorkloadPreset {
  std::string description;
  Workload workload;
};

const std::map<std::string, WorkloadPreset>& get_workload_presets();

// Fails with the names and values of options that contradict each other.
Status validate_workload(const Workload& workload);

// Returns the part of `workload` that one of `share_count` generators runs.
Workload divide_workload(Workload workload, uint32_t share_count);

}  // namespace fencevol::bench
