// The rates that the clients of a disk may use on each host (docs/guide/vms.md).
#pragma once

#include <optional>

#include "base/bytes.h"

namespace fencevol {

// Zero means no limit.
struct DiskLimits {
  // A smaller number is more likely a count of megabytes without its unit.
  static constexpr uint64_t min_bytes_per_second = 64 * kibibyte;

  bool operator==(const DiskLimits&) const = default;

  uint64_t requests_per_second = 0;
  uint64_t bytes_per_second = 0;
};

// An empty field keeps its value.
struct DiskLimitsChange {
  bool is_empty() const { return !requests_per_second && !bytes_per_second; }
  DiskLimits apply_to(DiskLimits limits) const {
    return {requests_per_second.value_or(limits.requests_per_second),
            bytes_per_second.value_or(limits.bytes_per_second)};
  }

  std::optional<uint64_t> requests_per_second;
  std::optional<uint64_t> bytes_per_second;
};

}  // namespace fencevol
