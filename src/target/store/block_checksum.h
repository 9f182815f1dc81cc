// The checksum of a data block and of a batch's description.
#pragma once

#include "base/checksum.h"
#include "base/identifiers.h"

namespace fencevol {

// A CRC is the same for all pages that embed their own CRC, so the stale contents of a location
// could pass for a write that never reached it. Replicas compare these checksums, so they share the
// key.
class BlockChecksum {
 public:
  explicit BlockChecksum(ClusterId cluster_id) : key_(to_integer(cluster_id)) {}

  uint32_t compute_checksum(ByteView data) const {
    return static_cast<uint32_t>(compute_keyed_checksum(data, key_));
  }
  // Also accepts the CRC32C that format versions 1 and 2 stored. That equals a keyed checksum only
  // by chance, so a stored checksum needs no mark of its kind.
  bool is_intact(ByteView data, uint32_t checksum) const {
    return compute_checksum(data) == checksum || compute_crc32c(data) == checksum;
  }

 private:
  uint64_t key_;
};

}  // namespace fencevol
