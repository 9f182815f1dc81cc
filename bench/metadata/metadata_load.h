// Contention on the volume's own metadata: in each phase, one client on every host performs the
// same kind of operation. journal/rules/generator.md describes the phases.
#pragma once

#include <cstdint>
#include <filesystem>

namespace fencevol::bench {

// bench/main.cpp describes each field as a command-line option.
struct MetadataOptions {
  std::filesystem::path directory;
  uint32_t host_count = 0;  // Zero: all.
  double fill_fraction = 0;
  uint32_t extent_count = 256;
  uint32_t disk_count = 16;
  std::filesystem::path json_path;
};

// Throws CheckError after a wrong answer or a failed request.
void run_metadata_load(const MetadataOptions& options);

}  // namespace fencevol::bench
