// Lock modes and atomic operations, as clients, hosts and targets name them.
#pragma once

#include <compare>
#include <variant>

#include "base/bytes.h"

namespace fencevol {

enum class LockMode : uint8_t { shared, exclusive };

// Writes `replacement` if the bytes equal `expected`, which has the same size. The result is 1 if
// they did, otherwise 0.
struct CompareAndWrite {
  Bytes expected;
  Bytes replacement;
};

// Sets or clears bit `bit` (0 is the least significant) of one byte. The result is its old value.
struct AssignBit {
  uint8_t bit = 0;
  bool value = false;
};

// Applies to bytes within one block.
using AtomicOperation = std::variant<CompareAndWrite, AssignBit>;

inline uint32_t get_operand_size(const AtomicOperation& operation) {
  const auto* compare = std::get_if<CompareAndWrite>(&operation);
  return compare == nullptr ? 1 : static_cast<uint32_t>(compare->expected.size());
}

enum class AdvisoryNamespace : uint8_t {
  open_disk,         // Held shared by every host that has the disk open.
  application,       // Byte ranges that applications lock.
  disk_maintenance,  // Held to delete or resize a disk; on disk 0, by bucket, to create one.
  disk_writer,       // Never held. Its probes go to the holders of `open_disk`.
  // One byte for each connected writer and VM. Its probes go to the holders of `writable_disk`.
  client_claim,
  attachment,     // One byte for each attachment. Its probes go to the holders of `open_disk`.
  writable_disk,  // Held shared by every host with a client that may modify or lock the disk.
  read_barrier,   // Never held. Its probes go to the holders of `writable_disk`.
};

struct AdvisoryResource {
  AdvisoryNamespace lock_namespace{};
  uint64_t disk_id = 0;
  auto operator<=>(const AdvisoryResource&) const = default;
};

// A lock that protects no cached data and is never called back. Locks conflict with one another
// even if one host holds both.
struct AdvisoryLock {
  AdvisoryResource resource;
  uint64_t begin = 0;
  uint64_t end = UINT64_MAX;
  LockMode mode{};
};

// Held shared for each `fencevol lock` that descends from the process with `process_key`, which is
// below 2^62. The id is above those of disks, and below the reserved ones.
constexpr AdvisoryResource get_nesting_resource(uint64_t process_key) {
  return {AdvisoryNamespace::disk_maintenance, uint64_t{1} << 63 | process_key};
}

constexpr bool is_nesting_resource(const AdvisoryResource& resource) {
  return resource == get_nesting_resource(resource.disk_id & (UINT64_MAX >> 2));
}

// The `end` of the lock that the host of that process itself holds on the resource.
inline constexpr uint64_t nesting_owner_lock_end = 1;

}  // namespace fencevol
