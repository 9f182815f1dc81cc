// Measures the machine's own disk, which bounds every figure of a run.
#pragma once

#include <filesystem>

#include "bench/load/histogram.h"

namespace fencevol::bench {

struct DiskMeasurement {
  Histogram sync_latency;       // O_DIRECT and O_DSYNC overwrites of 4 KiB at depth 1.
  double bytes_per_second = 0;  // The same with 8 MiB.
};

// Uses an unnamed file of 128 MiB in `directory`. Throws SetupError.
DiskMeasurement measure_disk(const std::filesystem::path& directory);

}  // namespace fencevol::bench
