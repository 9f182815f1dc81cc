// A simulated file as the subject of patch_blocks().
#pragma once

#include "fuzz/fuzz_target.h"
#include "simulation/simulator/simulator.h"

namespace fencevol {

// Returns the pages that are not all zeros, by offset.
inline BlockSamples read_pages(const FileImage& file) {
  BlockSamples pages;
  for (const uint64_t offset : file.list_nonzero_pages()) {
    file.read_bytes(offset, pages[offset] = Bytes(file_alignment));
  }
  return pages;
}

inline void write_pages(FileImage& file, const BlockSamples& pages) {
  for (const auto& [offset, page] : pages) {
    file.write_pages(offset, page, WriteMode::durable);
  }
}

}  // namespace fencevol
