// The data that the generator writes. All 512 bytes of a sector are a function of (seed, disk,
// sector index, version), are incompressible, and can be decoded back to those values.
#pragma once

#include "base/bytes.h"
#include "base/error.h"

namespace fencevol::bench {

inline constexpr uint32_t sector_size = 512;
inline constexpr uint32_t sectors_per_block = 8;
inline constexpr uint32_t bytes_per_block = sector_size * sectors_per_block;

// Identifies one write. Version 0 is the content of a sector that was never written: zeros.
using Version = uint32_t;

struct SectorRange {
  uint64_t get_end() const { return first + count; }
  bool overlaps(const SectorRange& other) const {
    return first < other.get_end() && other.first < get_end();
  }
  auto operator<=>(const SectorRange&) const = default;

  uint64_t first = 0;
  uint32_t count = 0;
};

class DiskContent {
 public:
  DiskContent(uint64_t seed, uint32_t disk_index) : seed_(seed), disk_index_(disk_index) {}

  // Fills `output`, a whole number of sectors, with `version` > 0 of the sectors from
  // `first_sector` on.
  void generate_sectors(uint64_t first_sector, Version version, MutableByteView output) const;

  // Returns the version that `data`, one sector, holds. Fails, naming what the data is instead,
  // unless every byte equals the content of that version of `sector_index` of this disk.
  Result<Version> decode_version(uint64_t sector_index, ByteView data) const;

 private:
  uint64_t seed_;
  uint32_t disk_index_;
};

}  // namespace fencevol::bench
