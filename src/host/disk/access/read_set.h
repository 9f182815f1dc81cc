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
  // A flag in `barrier_revision`: the barrier is the first change to the single-writer policy after
  // the revision in the other bits.
  static constexpr uint64_t deferred_barrier = uint64_t{1} << 63;

  struct Entry {
    bool operator==(const Entry&) const = default;

    uint64_t offset = 0;
    uint64_t length = 0;
    uint64_t checksum = 0;
  };

  bool operator==(const ReadSet&) const = default;

  // Whether it is QEMU's read of a LUKS header. A guest reads only whole sectors.
  static bool is_luks_header(uint64_t offset, size_t length);

  // Returns false if the barrier covers a read that starts now.
  bool needs_content(uint64_t offset, size_t length) const;
  // Call it before try_add_read() for a client with ClientTraits::discards_early_reads. Returns
  // true if the read needs no entry. It may empty the set.
  bool apply_migration_rules(uint64_t offset, ByteView content);
  // Returns false if only a barrier can cover this read. An empty set adopts `key`, which is random
  // and not zero.
  bool try_add_read(uint64_t offset, ByteView content, uint64_t key);
  // Whether the client has read just the range that this write starts to replace, apart from the
  // metadata of LUKS. `may_continue` says that `length` is the maximum of a request.
  bool is_replaced_by_write(uint64_t offset, uint64_t length, bool may_continue) const;
  void clear_reads() { *this = {.is_outdated = is_outdated}; }
  // Replaces the set by a deferred barrier.
  void defer_barrier(uint64_t revision) {
    *this = {.is_outdated = is_outdated, .barrier_revision = deferred_barrier | revision};
  }
  // Call it when a change of the policy has erased the disk's writer.
  void record_erased_writer() { unverified_count = static_cast<uint16_t>(entry_count); }
  bool is_barrier_deferred() const { return (barrier_revision & deferred_barrier) != 0; }
  uint64_t compute_checksum(ByteView content) const;
  std::span<const Entry> get_entries() const;

  // The first reads, which are compared by content. They include a migration destination's.
  std::array<Entry, 16> entries{};
  uint32_t entry_count = 0;
  uint8_t is_outdated = 0;  // The client's first write was refused for this set.
  // An earlier writer has read under the single-writer policy since its last write, so the grants
  // of the shared policy pass its barrier too.
  uint8_t is_barrier_pinned = 0;
  // The number of first entries that a writer may have overwritten before the header erased it.
  uint16_t unverified_count = 0;
  // The WriterRecord::revision of the read barrier that covers all later reads; zero if none.
  uint64_t barrier_revision = 0;
  uint64_t checksum_key = 0;  // Zero for the CRC-64 of the registry's versions 1 and 2.
};

}  // namespace fencevol
