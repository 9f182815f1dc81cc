// What the lock master of one shard shows to an operator. Every list is bounded.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/time.h"
#include "protocol/geometry.h"
#include "protocol/operations.h"

namespace fencevol {

inline constexpr size_t max_reported_waiter_count = 256;
inline constexpr size_t max_reported_range_count = 100;
inline constexpr size_t max_reported_application_lock_count = 4096;

struct LockHolder {
  HostId host{};
  LockMode mode{};
};

// Consecutive blocks of one extent, and the hosts that have cache locks on any of them.
struct ReportedRange {
  BlockIndex first_block = 0;
  uint32_t block_count = 0;
  bool is_direct = false;
  std::vector<LockHolder> holders;
};

struct ReportedWaiter {
  HostId host{};
  LockMode mode{};
  bool is_direct_operation = false;
  Duration wait_time{};
  ReportedRange range;
};

struct LockActivity {
  uint64_t recall_count = 0;
  uint64_t direct_operation_count = 0;
};

inline uint64_t get_event_count(const LockActivity& activity) {
  return activity.recall_count + activity.direct_operation_count;
}

struct HotRange {
  ReportedRange range;
  LockActivity activity;  // During ShardLockReport::sample_time.
};

struct ReportedApplicationLock {
  HostId host{};
  AdvisoryLock lock;
  bool is_granted = false;
};

struct ShardLockReport {
  ShardId shard{};
  ShardEpoch epoch{};
  std::vector<std::string> host_names;  // By HostId.
  std::vector<HostId> unreclaimed_hosts;
  std::map<HostId, uint64_t> record_counts;

  LockActivity total_activity;  // Since the start of the shard epoch.
  Duration sample_time{};
  LockActivity sampled_activity;
  std::vector<HotRange> hot_ranges;

  // Each count includes the entries that its list omits.
  uint64_t waiter_count = 0;
  std::vector<ReportedWaiter> waiters;
  uint64_t application_lock_count = 0;
  std::vector<ReportedApplicationLock> application_locks;
};

}  // namespace fencevol
