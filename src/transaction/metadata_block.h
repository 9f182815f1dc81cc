// The frame of every journalled metadata block: a version, then the payload. A block that was never
// written has version 0 and a payload of zeros.
#pragma once

#include <cstring>

#include "protocol/geometry.h"

namespace fencevol {

// The version, then 8 reserved bytes.
inline constexpr uint32_t metadata_header_size = 16;
inline constexpr uint32_t metadata_payload_size = block_size - metadata_header_size;

// One change of one block. It raises the version by one (I19).
struct BlockDelta {
  BlockIndex block = 0;
  uint64_t predecessor_version = 0;
  uint16_t payload_offset = 0;
  ByteView data;
};

inline uint64_t get_block_version(ByteView block) {
  uint64_t version = 0;
  std::memcpy(&version, block.data(), sizeof(version));
  return version;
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
