// What a client of a single-writer disk has read before its first write. It may take the disk over
// only if none of that has been overwritten (I6). journal/single-writer.md has the reasons.
#pragma once

#include <array>
#include <span>

#include "base/bytes.h"

namespace fencevol {

// Part of the client registry's format; all zeros is the empty set.
struct ReadSet {
  struct Entry {
    bool operator==(const Entry&) const = default;

    uint64_t offset = 0;
    uint64_t length = 0;
    uint64_t checksum = 0;
  };

  bool operator==(const ReadSet&) const = default;

  // Returns false if only a barrier can cover this read. An empty set adopts `key`, which is random
  // and not zero.
  bool try_add_read(uint64_t offset, ByteView content, uint64_t key);
  uint64_t compute_checksum(ByteView content) const;
  std::span<const Entry> get_entries() const;

  // The first reads, which are compared by content.
  std::array<Entry, 16> entries{};
  uint32_t entry_count = 0;
  uint8_t is_outdated = 0;  // The client's first write was refused for this set.
  // The WriterRecord::revision of the read barrier that covers all later reads; zero if none.
  uint64_t barrier_revision = 0;
  uint64_t checksum_key = 0;
};

}  // namespace fencevol
