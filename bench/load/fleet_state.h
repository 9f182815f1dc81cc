// The expected content of every disk of a run, and the file that keeps it between runs.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "bench/load/workload.h"
#include "bench/verify/private_disk_model.h"
#include "bench/verify/shared_disk_model.h"

namespace fencevol::bench {

// The workload parameters that determine which blocks the prefill writes.
struct FleetLayout {
  static FleetLayout from_workload(const Workload& workload);
  bool operator==(const FleetLayout&) const = default;

  uint32_t disk_count = 0;
  uint64_t disk_size = 0;
  uint64_t regions_per_disk = 0;
  uint32_t region_size = 0;
  uint32_t shared_register_count = 0;
  uint32_t shared_block_size = 0;
};

struct DiskState {
  std::string name;
  uint64_t size = 0;
  uint32_t content_index = 0;  // The disk index in its sectors. Unique within a run.
  // Unless it is set, the disks are distributed over the hosts in turn.
  std::optional<uint32_t> host_index;
  PrivateDiskSnapshot snapshot;
};

struct FleetState {
  std::string cluster_id;  // Empty unless the run created its disks in a fencevol cluster.
  uint64_t seed = 0;
  uint32_t run_count = 0;  // Zero until the working set is prefilled.
  FleetLayout layout;
  // The first `layout.disk_count` carry the load. A scenario appends auxiliary disks.
  std::vector<DiskState> disks;
  std::string shared_disk_name;  // Empty if there is no shared disk.
  uint64_t shared_disk_size = 0;
  SharedDiskSnapshot shared_snapshot;
};

// The disks are named `name_prefix` followed by their index, or by "shared".
FleetState make_empty_state(const Workload& workload, const std::string& name_prefix,
                            uint64_t seed);

// Removes the disks that are not in `names`. Throws SetupError if a name is unknown.
void select_disks(FleetState& state, const std::vector<std::string>& names);

// Both throw SetupError.
FleetState load_state(const std::filesystem::path& path);
void save_state(const std::filesystem::path& path, const FleetState& state);

}  // namespace fencevol::bench
