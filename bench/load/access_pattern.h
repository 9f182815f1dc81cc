// Which sectors a client accesses next.
#pragma once

#include <optional>
#include <vector>

#include "bench/load/weighted_sampler.h"
#include "bench/load/workload.h"
#include "bench/verify/private_disk_model.h"

namespace fencevol::bench {

// Returns the first sector of each region of a disk's working set, the most popular first.
std::vector<uint64_t> choose_regions(const Workload& workload, uint64_t seed, uint32_t disk_index);

// Returns the expected content of a new disk: the blocks of `regions` and block 0, which a
// migration reads, all unwritten.
PrivateDiskSnapshot make_empty_snapshot(const Workload& workload,
                                        const std::vector<uint64_t>& regions);

double compute_mean_request_size(const Workload& workload);

class AccessPattern {
 public:
  virtual ~AccessPattern() = default;

  // `elapsed` counts from the start of the load. Returns nothing if the client has gone quiet.
  virtual std::optional<SectorRange> draw_range(Random& random, Command command,
                                                Duration elapsed) = 0;
  // Returns a block of an extent that was never written, unless none is left.
  virtual std::optional<SectorRange> draw_unallocated_block(Random& /*random*/) {
    return std::nullopt;
  }
};

class PrivateAccessPattern final : public AccessPattern {
 public:
  // `region_sampler` draws indexes of `regions`. `snapshot` tells which extents are allocated.
  PrivateAccessPattern(const Workload& workload, const WeightedSampler& region_sampler,
                       std::vector<uint64_t> regions, const PrivateDiskSnapshot& snapshot);

  std::optional<SectorRange> draw_range(Random& random, Command command, Duration elapsed) override;
  std::optional<SectorRange> draw_unallocated_block(Random& random) override;

  // Returns the next `size` bytes of the concatenated regions, or all of them if they are smaller.
  std::vector<SectorRange> list_sequential_writes(uint64_t size);
  SectorRange get_hottest_block() const { return {regions_.front(), sectors_per_block}; }

 private:
  uint32_t draw_sector_count(Random& random) const;
  // Returns at most `sector_count` sectors: a range ends with its region.
  SectorRange advance_sequential_position(Command command, uint32_t sector_count);

  const Workload& workload_;
  const WeightedSampler& region_sampler_;
  std::vector<uint64_t> regions_;
  std::vector<bool> is_extent_allocated_;
  // For reads and for writes: the next sector of the concatenated regions.
  std::array<uint64_t, 2> sequential_positions_{};
};

class SharedAccessPattern final : public AccessPattern {
 public:
  SharedAccessPattern(const Workload& workload, uint32_t client_index)
      : workload_(workload), client_index_(client_index) {}

  std::optional<SectorRange> draw_range(Random& random, Command command, Duration elapsed) override;

 private:
  const Workload& workload_;
  uint32_t client_index_;
};

}  // namespace fencevol::bench
