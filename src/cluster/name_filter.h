// The hashes of the disk names of one pair. The monitors keep them in the view, so that hosts can
// rule that pair out while its targets are down (journal/rules/pairs.md, models/name_filter.pml).
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/checksum.h"
#include "protocol/view_id.h"

namespace fencevol {

using NameHash = uint32_t;

// Every view is written whole, and must fit into a slot of monitor.state.
inline constexpr size_t max_name_hash_count = 65'536;

inline NameHash compute_name_hash(std::string_view name) {
  return compute_crc32c({reinterpret_cast<const uint8_t*>(name.data()), name.size()});
}

// Changes with each rebuild and reset. It also changes with a cold start, which may have lost
// additions, and with a rollback, which may have restored deleted disks.
struct NameFilterVersion {
  bool operator==(const NameFilterVersion&) const = default;

  Generation cold_start;
  uint64_t volume_epoch = 0;
  uint64_t generation = 0;
};

struct NameFilter {
  bool operator==(const NameFilter&) const = default;
  // Includes the names that were deleted or refused since the last rebuild.
  uint32_t count_names() const { return rebuilt_count + addition_count; }

  uint64_t generation = 0;
  // The filter is complete while this is the view's version.
  std::optional<NameFilterVersion> rebuilt_version;
  bool is_saturated = false;     // The pair has more than max_name_hash_count names.
  uint32_t rebuilt_count = 0;    // The names that the last rebuild found.
  uint32_t addition_count = 0;   // In this generation. They are the last elements of `hashes`.
  std::vector<NameHash> hashes;  // Members and `status` receive none.
};

}  // namespace fencevol
