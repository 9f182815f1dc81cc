// The frame of every journalled metadata block: a header, then the payload. A block that was never
// written has version 0 and a payload of zeros.
#pragma once

#include <cstddef>
#include <cstring>

#include "cluster/view.h"
#include "protocol/record.h"

namespace fencevol {

enum class BlockState : uint8_t {
  intact,
  incomplete,  // It may lack changes that only a lost journal block held.
  lost,        // It had no intact copy. The payload is zeros.
  // It cannot be read now, but a copy may exist. Never stored, and never in a host's cache.
  unavailable,
  // Only in a DamagedBlock. The contents are intact; see cluster/metadata_mirror.h.
  single_copy,  // Either the block or its mirror cannot be read.
  unmirrored,   // It has no mirror yet, which is no damage.
};

// Names the host epoch whose journal may hold changes that the block lacks; all zeros if none does.
struct WriteIntent {
  bool operator==(const WriteIntent&) const = default;

  uint16_t host_number = 0;  // The host id plus one.
  std::array<uint16_t, 2> epoch_bits{};
};

inline WriteIntent make_write_intent(HostIdentity host) {
  const uint64_t epoch = to_integer(host.epoch);
  return {static_cast<uint16_t>(to_integer(host.host) + 1),
          {static_cast<uint16_t>(epoch), static_cast<uint16_t>(epoch >> 16)}};
}

struct MetadataBlockHeader {
  uint64_t version = 0;
  BlockState state{};
  // Zero if only releases without write intents have written the block.
  uint8_t uses_write_intents = 0;
  WriteIntent intent;
};

inline constexpr uint32_t metadata_header_size = 16;
static_assert(sizeof(MetadataBlockHeader) == metadata_header_size);
inline constexpr uint32_t metadata_payload_size = block_size - metadata_header_size;

// One change of one block. It raises the version by one (I19).
struct BlockDelta {
  BlockIndex block = 0;
  uint64_t predecessor_version = 0;
  uint16_t payload_offset = 0;
  ByteView data;
};

struct DamagedBlock {
  BlockIndex block = 0;
  BlockState state{};
};

inline MetadataBlockHeader get_block_header(ByteView block) {
  MetadataBlockHeader header;
  std::memcpy(&header, block.data(), sizeof(header));
  return header;
}

inline void set_block_header(MutableByteView block, const MetadataBlockHeader& header) {
  std::memcpy(block.data(), &header, sizeof(header));
}

inline uint64_t get_block_version(ByteView block) {
  return get_block_header(block).version;
}

inline BlockState get_block_state(ByteView block) {
  return get_block_header(block).state;
}

inline void set_block_state(MutableByteView block, BlockState state) {
  block[offsetof(MetadataBlockHeader, state)] = to_integer(state);
}

inline bool is_content_missing(BlockState state) {
  return state == BlockState::lost || state == BlockState::unavailable;
}

// Also valid for a journal block, whose magic occupies the offset of the state.
inline bool is_block_damaged(ByteView block) {
  const BlockState state = get_block_state(block);
  return state == BlockState::incomplete || is_content_missing(state);
}

// One record of the shard's log carries fewer deltas than this.
inline constexpr uint64_t versions_per_lsn = uint64_t{1} << 16;

// Returns the image that replaces an unreadable block while the shard's log ends at `lsn`.
// I19: its version exceeds every version that the block has had.
inline Bytes make_lost_block(Lsn lsn) {
  Bytes block(block_size);
  set_block_header(block, {.version = (lsn + 1) * versions_per_lsn, .state = BlockState::lost});
  return block;
}

inline ByteView get_block_payload(ByteView block) {
  return block.subspan(metadata_header_size);
}

// Requires that `block` has the predecessor version, and that the delta lies within the payload.
inline void apply_delta(const BlockDelta& delta, MutableByteView block) {
  const uint64_t version = delta.predecessor_version + 1;
  std::memcpy(block.data(), &version, sizeof(version));
  std::memcpy(&block[metadata_header_size + delta.payload_offset], delta.data.data(),
              delta.data.size());
}

}  // namespace fencevol
