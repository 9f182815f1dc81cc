// What a client of a single-writer disk has read before its first write. It may take the disk over
// only if none of that has been overwritten (I6). journal/single-writer.md has the reasons.
#pragma once

#include <array>
#include <span>

#include "base/bytes.h"

namespace fencevol {

// Part of the client registry's format; all zeros is the empty set.
struct ReadSet {
  static constexpr size_t sector_size = 512;

  struct Entry {
    bool operator==(const Entry&) const = default;

    uint64_t offset = 0;
    uint64_t length = 0;
    uint64_t checksum = 0;  // CRC-64. A block that ends in its own CRC32C has a constant CRC32C.
  };

  bool operator==(const ReadSet&) const = default;

  // Returns false if the barrier covers a read that starts now.
  bool needs_content(uint64_t offset, size_t length) const;
  // Returns false if only a barrier can cover this read.
  bool try_add_read(uint64_t offset, ByteView content);
  std::span<const Entry> get_entries() const;

  // The first reads, which are compared by content. They include a migration destination's.
  std::array<Entry, 16> entries{};
  uint32_t entry_count = 0;
  uint32_t is_outdated = 0;  // The client's first write was refused for this set.
  // The WriterRecord::revision of the read barrier that covers all later reads; zero if none.
  uint64_t barrier_revision = 0;
};

}  // namespace fencevol
