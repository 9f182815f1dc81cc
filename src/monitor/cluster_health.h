// What `fencevol status` says first: whether the data is redundant, and what waits for what.
#pragma once

#include "monitor/monitor_admin.h"

namespace fencevol {

enum class HealthState : uint8_t {
  redundant,    // Every shard serves, and has a running in-sync backup.
  degraded,     // Every shard serves, but some have one current copy.
  writes_wait,  // Every shard serves reads, but some have fewer copies than min_copies.
  unavailable,  // The monitors have no quorum, or a shard does not serve.
};

std::string_view get_state_name(HealthState state);

struct ClusterHealth {
  HealthState state{};
  std::vector<std::string> details;  // One sentence for each thing that is down or waits.
};

struct ResyncProgress {
  uint64_t copied_bytes = 0;
  uint64_t remaining_bytes = 0;            // An upper estimate.
  std::optional<Duration> remaining_time;  // At the rate so far; empty until there is one.
};

ClusterHealth assess_health(const ClusterStatus& status);
// Returns the indexes of the serving shards whose primaries do not answer the running `host`.
std::vector<size_t> list_unreachable_shards(const ClusterStatus& status, const HostStatus& host);
// Returns an empty string unless the whole disk of the running `target` is unreadable or stalled.
std::string describe_disk_failure(const TargetStatus& target);
// Returns nothing unless a shard of `target` is being copied.
std::optional<ResyncProgress> get_resync_progress(const TargetStatus& target);

}  // namespace fencevol
