// Measures the machine's own disk, which bounds every figure of a run.
#pragma once

#include <filesystem>

#include "base/posix.h"
#include "bench/load/histogram.h"
#include "runtime/file/file.h"

namespace fencevol::bench {

struct DiskMeasurement {
  Histogram sync_latency;       // O_DIRECT and O_DSYNC overwrites of 4 KiB at depth 1.
  double bytes_per_second = 0;  // The same with 8 MiB.
};

// These throw SetupError.

// Returns an unnamed file in `directory` whose writes are direct and synced.
FileDescriptor create_probe_file(const std::filesystem::path& directory);
// Returns incompressible data in huge pages, like the buffers of a store.
AlignedBuffer make_probe_data(size_t size);
Duration time_write(const FileDescriptor& file, ByteView data, uint64_t offset);

// A short measurement, on a file of 128 MiB.
DiskMeasurement measure_disk(const std::filesystem::path& directory);

}  // namespace fencevol::bench
