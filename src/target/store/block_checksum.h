// The checksum of a data block and of a batch's description.
#pragma once

#include <algorithm>
#include <vector>

#include "base/checksum.h"
#include "base/identifiers.h"

namespace fencevol {

// Whoever can compute the checksum can give two blocks the same one, and the stale contents of a
// location then be misidentified as a write that never reached it. So the key is secret. Replicas
// compare these checksums, so they share it through View::checksum_key.
class BlockChecksum {
 public:
  // Format version 3 had this key, and so has a new store until it sees a view.
  explicit BlockChecksum(ClusterId cluster_id) : keys_{to_integer(cluster_id)} {}

  // Every key that a stored checksum can have. The last is the current one.
  const std::vector<uint64_t>& get_keys() const { return keys_; }
  // Returns whether `key` is a change.
  bool set_current_key(uint64_t key) {
    const bool is_change = key != keys_.back();
    std::erase(keys_, key);
    keys_.push_back(key);
    return is_change;
  }

  uint32_t compute_checksum(ByteView data) const { return compute_with_key(data, keys_.back()); }
  // A checksum of another kind equals one with a secret key only by chance, so a stored checksum
  // needs no mark of its kind.
  bool matches_any_key(ByteView data, uint32_t checksum) const {
    return std::any_of(keys_.rbegin(), keys_.rend(),
                       [&](uint64_t key) { return compute_with_key(data, key) == checksum; });
  }
  // Also accepts the CRC32C that format versions 1 and 2 stored.
  bool is_intact(ByteView data, uint32_t checksum) const {
    return matches_any_key(data, checksum) || compute_crc32c(data) == checksum;
  }
  // Returns every checksum for which is_intact() holds.
  std::vector<uint32_t> list_checksums(ByteView data) const {
    std::vector<uint32_t> checksums{compute_crc32c(data)};
    for (const uint64_t key : keys_) {
      checksums.push_back(compute_with_key(data, key));
    }
    return checksums;
  }

 private:
  static uint32_t compute_with_key(ByteView data, uint64_t key) {
    return static_cast<uint32_t>(compute_keyed_checksum(data, key));
  }

  std::vector<uint64_t> keys_;
};

}  // namespace fencevol
