// Measures a host's disks while one more disk of that host writes as fast as it can.
#pragma once

#include "bench/tool/session.h"

namespace fencevol::bench {

// bench/main.cpp describes each field as a command-line option.
struct FloodOptions {
  uint64_t disk_size = gibibyte;
  uint32_t request_size = mebibyte;
  uint32_t depth = 32;
  uint32_t writes_per_flush = 0;  // Zero: no flushes.
};

// One host's share of `fleet`, without the shared disk and the migrations.
Workload make_neighbour_workload();
// Uniformly random writes to the whole of one disk, in a closed loop.
Workload make_flood_workload(const FloodOptions& options);

// Reports `neighbours` in the phases "alone" and "flood". `flood` runs on the first host.
void run_flood(const SessionOptions& options, const Workload& neighbours, const Workload& flood);

}  // namespace fencevol::bench
