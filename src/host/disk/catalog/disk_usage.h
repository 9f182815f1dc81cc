// The request of `disk list --usage`, as DiskManager and host/host_admin.h take it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace fencevol {

enum class DiskPolicy : uint8_t;

// A field is empty if its metadata is unreadable, or if the disk was deleted during the request.
struct DiskUsage {
  uint64_t id = 0;
  std::string name;
  uint64_t size = 0;
  std::optional<DiskPolicy> policy;
  std::optional<uint64_t> stored_bytes;  // Of the layers that the disk and its snapshots own.
};

// The creation of each disk in the response is durable.
struct ListDiskUsageRequest {
  using Response = std::vector<DiskUsage>;
  std::vector<std::string> names;  // Empty for all disks. A name without a disk is skipped.
  bool measures_stored_bytes = false;
};

}  // namespace fencevol
