#include "bench/load/access_pattern.h"

#include <algorithm>

#include "protocol/geometry.h"

namespace fencevol::bench {

std::vector<uint64_t> choose_regions(const Workload& workload, uint64_t seed, uint32_t disk_index) {
  // The first steps of a Fisher-Yates shuffle, over an array that stores only its moved elements.
  Random random(combine_hash(seed, disk_index));
  const uint64_t candidate_count = workload.disk_size / workload.region_size;
  boost::unordered_flat_map<uint64_t, uint64_t> moved;
  std::vector<uint64_t> regions(workload.get_regions_per_disk());
  moved.reserve(2 * regions.size());
  for (uint64_t index = 0; index < regions.size(); ++index) {
    const uint64_t other = index + random.draw_below(candidate_count - index);
    const uint64_t current = moved.try_emplace(index, index).first->second;
    const uint64_t chosen = std::exchange(moved.try_emplace(other, other).first->second, current);
    regions[index] = chosen * (workload.region_size / sector_size);
  }
  return regions;
}

PrivateDiskSnapshot make_empty_snapshot(const Workload& workload,
                                        const std::vector<uint64_t>& regions) {
  std::vector<uint64_t> sorted_regions = regions;
  std::ranges::sort(sorted_regions);
  PrivateDiskSnapshot snapshot;
  if (sorted_regions.front() != 0) {
    snapshot.blocks.emplace_back();
  }
  for (const uint64_t first_sector : sorted_regions) {
    for (uint64_t index = 0; index < workload.region_size / bytes_per_block; ++index) {
      snapshot.blocks.emplace_back(first_sector / sectors_per_block + index, BlockVersions{});
    }
  }
  return snapshot;
}

double compute_mean_request_size(const Workload& workload) {
  const double min_size = workload.min_request_size;
  const double max_size = workload.max_request_size;
  return min_size == max_size ? min_size : (max_size - min_size) / std::log(max_size / min_size);
}

PrivateAccessPattern::PrivateAccessPattern(const Workload& workload,
                                           const WeightedSampler& region_sampler,
                                           std::vector<uint64_t> regions,
                                           const PrivateDiskSnapshot& snapshot)
    : workload_(workload),
      region_sampler_(region_sampler),
      regions_(std::move(regions)),
      is_extent_allocated_(workload.disk_size / extent_size) {
  for (const auto& [block_index, versions] : snapshot.blocks) {
    if (block_index / blocks_per_extent < is_extent_allocated_.size()) {
      is_extent_allocated_[block_index / blocks_per_extent] = true;
    }
  }
}

// Log-uniform: each doubling of the size is equally likely.
uint32_t PrivateAccessPattern::draw_sector_count(Random& random) const {
  const uint32_t min_count = workload_.min_request_size / sector_size;
  if (workload_.min_request_size == workload_.max_request_size) {
    return min_count;
  }
  const double ratio = static_cast<double>(workload_.max_request_size) / workload_.min_request_size;
  return static_cast<uint32_t>(std::lround(min_count * std::pow(ratio, random.draw_fraction())));
}

SectorRange PrivateAccessPattern::advance_sequential_position(Command command,
                                                              uint32_t sector_count) {
  const uint64_t sectors_per_region = workload_.region_size / sector_size;
  uint64_t& position = sequential_positions_[command == Command::write ? 1 : 0];
  const uint64_t offset = position % sectors_per_region;
  const SectorRange range{
      regions_[position / sectors_per_region % regions_.size()] + offset,
      static_cast<uint32_t>(std::min<uint64_t>(sector_count, sectors_per_region - offset))};
  position += range.count;
  return range;
}

std::vector<SectorRange> PrivateAccessPattern::list_sequential_writes(uint64_t size) {
  std::vector<SectorRange> ranges;
  uint64_t remaining_count = std::min(size, regions_.size() * workload_.region_size) / sector_size;
  for (; remaining_count > 0; remaining_count -= ranges.back().count) {
    ranges.push_back(advance_sequential_position(
        Command::write, std::min<uint64_t>(remaining_count, extent_size / sector_size)));
  }
  return ranges;
}

std::optional<SectorRange> PrivateAccessPattern::draw_range(Random& random, Command command,
                                                            Duration /*elapsed*/) {
  if (command == Command::write && workload_.append_fraction > 0 &&
      random.draw_bool(workload_.append_fraction)) {
    return advance_sequential_position(command, 1 + random.draw_below(sectors_per_block - 1));
  }
  const uint32_t count = draw_sector_count(random);
  if (workload_.is_sequential) {
    return advance_sequential_position(command, count);
  }
  // Requests are aligned to the smallest request size.
  const uint32_t alignment = workload_.min_request_size / sector_size;
  const uint64_t sector_count = (workload_.region_size - workload_.misalignment) / sector_size;
  const uint64_t offset = random.draw_below((sector_count - count) / alignment + 1) * alignment +
                          workload_.misalignment / sector_size;
  return SectorRange{regions_[region_sampler_.draw_index(random)] + offset, count};
}

std::optional<SectorRange> PrivateAccessPattern::draw_unallocated_block(Random& random) {
  const size_t extent_count = is_extent_allocated_.size();
  const size_t first_candidate = random.draw_below(extent_count);
  for (size_t step = 0; step < extent_count; ++step) {
    const size_t extent = (first_candidate + step) % extent_count;
    if (!is_extent_allocated_[extent]) {
      is_extent_allocated_[extent] = true;
      const uint64_t block = extent * blocks_per_extent + random.draw_below(blocks_per_extent);
      return SectorRange{block * sectors_per_block, sectors_per_block};
    }
  }
  return std::nullopt;
}

std::optional<SectorRange> SharedAccessPattern::draw_range(Random& random, Command /*command*/,
                                                           Duration elapsed) {
  if (client_index_ != 0 && workload_.quiet_after > 0s && elapsed >= workload_.quiet_after) {
    return std::nullopt;
  }
  const uint32_t block_count = workload_.shared_block_count;
  uint64_t index =
      workload_.is_partitioned ? client_index_ % block_count : random.draw_below(block_count);
  if (workload_.hot_spot_period > 0s) {
    index += elapsed / workload_.hot_spot_period % hot_spot_position_count * block_count;
  }
  const uint32_t sector_count = workload_.shared_block_size / sector_size;
  return SectorRange{index * sector_count, sector_count};
}

}  // namespace fencevol::bench
