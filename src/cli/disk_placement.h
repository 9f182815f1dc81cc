// Chooses the pairs of new disks, from what the monitors know about each pair.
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

}  // namespace fencevol
