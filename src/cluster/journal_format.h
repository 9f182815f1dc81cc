// The stored format of a host's journal; docs/internals/metadata.md describes it.
//
// A journal is a byte stream that starts anew with each host epoch. Block number `sequence` of the
// stream is stored in slot `sequence % ring size` of the host's ring. The stream is a series of
// records, each an encoded ByteView that holds the BlockDelta values of one transaction.
#pragma once

#include <optional>

#include "base/error.h"
#include "cluster/view.h"
#include "protocol/geometry.h"

namespace fencevol {

// A byte offset in the stream.
using JournalPosition = uint64_t;

inline constexpr uint32_t max_ring_block_count = 2 * blocks_per_extent;
inline constexpr BlockIndex journal_region_begin = BlockIndex{1} << 24;
inline constexpr BlockIndex journal_region_end =
    journal_region_begin + BlockIndex{max_host_count} * max_ring_block_count;

inline constexpr uint32_t journal_header_size = 56;
inline constexpr uint32_t journal_payload_size = block_size - journal_header_size;

// The encoded sizes of a record without deltas, and of a delta without data.
inline constexpr uint32_t record_overhead = 4;
inline constexpr uint32_t delta_overhead = 22;

struct JournalBlockHeader {
  ClusterId cluster_id{};
  HostIdentity host;
  uint64_t sequence = 0;
  // Every record before this position is committed in place.
  JournalPosition replay_position = 0;
  uint32_t used_size = 0;  // A block that is not full ends the stream.
};

constexpr BlockIndex get_ring_begin(HostId host) {
  return journal_region_begin + BlockIndex{to_integer(host)} * max_ring_block_count;
}

constexpr bool is_journal_block(BlockIndex block) {
  return block >= journal_region_begin && block < journal_region_end;
}

// Requires is_journal_block().
constexpr HostId get_ring_owner(BlockIndex block) {
  return static_cast<HostId>((block - journal_region_begin) / max_ring_block_count);
}

// Writes the header and the checksum of `block`, whose payload is already set.
void seal_journal_block(const JournalBlockHeader& header, MutableByteView block);

// Returns nullopt for a block that was never written, and an error for a damaged one (I20).
Result<std::optional<JournalBlockHeader>> parse_journal_block(ByteView block);

}  // namespace fencevol
