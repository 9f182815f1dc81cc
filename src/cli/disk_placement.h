// Chooses the pairs of new and of busy disks, from what the monitors know about each pair.
#pragma once

#include "monitor/cluster_health.h"

namespace fencevol {

struct PairUsage {
  HealthState health = HealthState::unavailable;
  bool is_draining = false;
  uint64_t disk_count = 0;
  uint64_t live_bytes = 0;      // Of the fuller store.
  uint64_t capacity_bytes = 0;  // Of the smaller store.
  uint64_t request_rate = 0;    // NBD requests per second, from all hosts.
  bool is_closed = false;
};

PairUsage get_pair_usage(const ClusterStatus& status);

// Returns how many of the new disks each of `pairs` receives.
std::vector<size_t> distribute_disks(const std::vector<PairUsage>& pairs, size_t new_disk_count);

struct DiskLoad {
  std::string name;
  size_t pair = 0;
  double request_rate = 0;
  bool is_movable = false;
};

struct PlannedMove {
  size_t disk_index = 0;
  size_t destination = 0;
};

std::vector<double> sum_pair_rates(const std::vector<DiskLoad>& disks, size_t pair_count);
// Whether `pair` is healthy, and would not be nearly full with `added_bytes` more.
bool can_receive_disk(PairUsage pair, uint64_t added_bytes);
// Returns few moves after which no pair is much busier than the mean, as far as the disks allow.
std::vector<PlannedMove> plan_moves(const std::vector<PairUsage>& pairs,
                                    const std::vector<DiskLoad>& disks);

}  // namespace fencevol
