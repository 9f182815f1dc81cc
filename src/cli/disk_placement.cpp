#include "cli/disk_placement.h"

#include <limits>
#include <map>

namespace fencevol {
namespace {

constexpr double max_fill_fraction = 0.85;
// An average disk, and an average pair, count as at least this much, so that the noise of an idle
// cluster decides nothing.
constexpr double min_bytes_per_disk = gibibyte;
constexpr double min_requests_per_pair = 2000;
constexpr double max_balanced_rate_ratio = 1.05;
// The highest result of rank_condition() for a pair that is open and accepts writes.
constexpr int max_source_rank = 2;

double get_fill_fraction(const PairUsage& pair) {
  return static_cast<double>(pair.live_bytes) /
         static_cast<double>(std::max<uint64_t>(pair.capacity_bytes, 1));
}

// Only the pairs with the lowest value receive disks.
int rank_condition(const PairUsage& pair) {
  if (pair.is_closed) {
    return 4;
  }
  if (pair.health == HealthState::unavailable || pair.health == HealthState::writes_wait) {
    return 3;
  }
  if (get_fill_fraction(pair) >= max_fill_fraction) {
    return 2;
  }
  return pair.health == HealthState::degraded || pair.is_draining ? 1 : 0;
}

// Returns the burden of each pair as a number of average disks: the highest of its disk count, its
// use of space relative to its capacity, and its load.
std::vector<double> compute_burdens(const std::vector<PairUsage>& pairs) {
  double disk_count = 0;
  double live_bytes = 0;
  double capacity_bytes = 0;
  double request_rate = 0;
  for (const PairUsage& pair : pairs) {
    disk_count += static_cast<double>(pair.disk_count);
    live_bytes += static_cast<double>(pair.live_bytes);
    capacity_bytes += static_cast<double>(pair.capacity_bytes);
    request_rate += static_cast<double>(pair.request_rate);
  }
  disk_count = std::max(disk_count, 1.0);
  const double bytes_per_disk = std::max(live_bytes / disk_count, min_bytes_per_disk);
  const double requests_per_disk =
      std::max(request_rate, min_requests_per_pair * static_cast<double>(pairs.size())) /
      disk_count;
  const double mean_capacity = capacity_bytes / static_cast<double>(pairs.size());
  std::vector<double> burdens;
  burdens.reserve(pairs.size());
  for (const PairUsage& pair : pairs) {
    burdens.push_back(std::max({static_cast<double>(pair.disk_count),
                                get_fill_fraction(pair) * mean_capacity / bytes_per_disk,
                                static_cast<double>(pair.request_rate) / requests_per_disk}));
  }
  return burdens;
}

}  // namespace

PairUsage get_pair_usage(const ClusterStatus& status) {
  PairUsage usage{.health = assess_health(status).state,
                  .is_draining = std::ranges::any_of(status.view.targets, &TargetEntry::is_drained),
                  .disk_count = status.view.name_filter.count_names(),
                  .is_closed = status.view.is_closed};
  for (const TargetStatus& target : status.targets) {
    uint64_t live_bytes = 0;
    for (const ShardReport& report : target.shards) {
      live_bytes += report.live_bytes;
      if (report.data_capacity_bytes != 0 &&
          (usage.capacity_bytes == 0 || report.data_capacity_bytes < usage.capacity_bytes)) {
        usage.capacity_bytes = report.data_capacity_bytes;
      }
    }
    usage.live_bytes = std::max(usage.live_bytes, live_bytes);
  }
  for (const HostStatus& host : status.hosts) {
    usage.request_rate += host.report.request_rate;
  }
  return usage;
}

std::vector<size_t> distribute_disks(const std::vector<PairUsage>& pairs, size_t new_disk_count) {
  std::vector<double> burdens = compute_burdens(pairs);
  const int best_rank = rank_condition(std::ranges::min(pairs, {}, rank_condition));
  for (size_t index = 0; index < pairs.size(); ++index) {
    if (rank_condition(pairs[index]) != best_rank) {
      burdens[index] = std::numeric_limits<double>::infinity();
    }
  }
  std::vector<size_t> counts(pairs.size());
  for (; new_disk_count > 0; --new_disk_count) {
    const auto lowest = std::ranges::min_element(burdens);
    ++*lowest;
    ++counts[lowest - burdens.begin()];
  }
  return counts;
}

std::vector<double> sum_pair_rates(const std::vector<DiskLoad>& disks, size_t pair_count) {
  std::vector<double> rates(pair_count);
  for (const DiskLoad& disk : disks) {
    rates[disk.pair] += disk.request_rate;
  }
  return rates;
}

bool can_receive_disk(PairUsage pair, uint64_t added_bytes) {
  pair.live_bytes += added_bytes;
  return rank_condition(pair) == 0;
}

std::vector<PlannedMove> plan_moves(const std::vector<PairUsage>& pairs,
                                    const std::vector<DiskLoad>& disks) {
  std::vector<double> rates = sum_pair_rates(disks, pairs.size());
  std::vector<std::multimap<double, size_t>> candidates(pairs.size());  // Disk indexes by rate.
  for (size_t index = 0; index < disks.size(); ++index) {
    if (disks[index].is_movable && disks[index].request_rate > 0) {
      candidates[disks[index].pair].emplace(disks[index].request_rate, index);
    }
  }
  // A full or degraded pair receives no disk. It is still a source, because an overload can be what
  // keeps it degraded.
  std::vector<size_t> sources;
  std::vector<size_t> destinations;
  for (size_t index = 0; index < pairs.size(); ++index) {
    if (rank_condition(pairs[index]) <= max_source_rank) {
      sources.push_back(index);
    }
    if (can_receive_disk(pairs[index], 0)) {
      destinations.push_back(index);
    }
  }
  const auto get_rate = [&rates](size_t pair) { return rates[pair]; };
  std::vector<PlannedMove> moves;
  while (!sources.empty() && !destinations.empty()) {
    const size_t source = std::ranges::max(sources, {}, get_rate);
    const size_t destination = std::ranges::min(destinations, {}, get_rate);
    double mean_rate = 0;
    for (const size_t pair : destinations) {
      mean_rate += rates[pair] / static_cast<double>(destinations.size());
    }
    // The busiest disk that leaves the destination no busier than the source.
    auto disk = candidates[source].upper_bound((rates[source] - rates[destination]) / 2);
    if (rates[source] <= max_balanced_rate_ratio * mean_rate ||
        disk == candidates[source].begin()) {
      std::erase(sources, source);
      continue;
    }
    --disk;
    moves.push_back({disk->second, destination});
    rates[source] -= disk->first;
    rates[destination] += disk->first;
    candidates[source].erase(disk);
  }
  return moves;
}

}  // namespace fencevol
