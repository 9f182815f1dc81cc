// Measures what a disk sustains under the access pattern of the targets' logs, without fencevol.
// A virtual disk can be several times slower over a minute and many GiB than in a short probe.
#pragma once

#include <filesystem>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"

namespace fencevol::bench {

struct DiskRooflineOptions {
  std::filesystem::path directory;
  uint64_t file_size = 32 * gibibyte;
  uint32_t log_count = 4;
  std::vector<uint32_t> rates = {450, 900, 1350};  // MB/s
  Duration duration = 60s;
};

// Prints one line for the first write of the file, one for overwrites in a closed loop, and one for
// each rate. Throws SetupError.
void measure_disk_roofline(const DiskRooflineOptions& options);

}  // namespace fencevol::bench
