// A value that is stored at the start of whole blocks, preceded by its size and its CRC32C.
#pragma once

#include "base/checksum.h"
#include "base/codec.h"
#include "runtime/file/file.h"
#include "target/store/store_layout.h"

namespace fencevol {

struct ChecksummedPrefix {
  uint32_t size = 0;
  uint32_t checksum = 0;
};

template <class Value>
AlignedBuffer encode_checksummed(const Value& value) {
  const Bytes payload = encode(value);
  AlignedBuffer buffer(size_t{count_blocks_for_bytes(sizeof(ChecksummedPrefix) + payload.size())} *
                       block_size);
  std::ranges::fill(buffer.get_bytes(), 0);
  const ChecksummedPrefix prefix{static_cast<uint32_t>(payload.size()), compute_crc32c(payload)};
  std::ranges::copy(payload, encode_into(buffer.get_bytes().data(), prefix));
  return buffer;
}

// Returns the encoded value, or an empty view if it is damaged.
inline ByteView get_checksummed_payload(ByteView bytes) {
  Decoder decoder(bytes);
  ChecksummedPrefix prefix;
  if (!decoder.read(prefix) || prefix.size > decoder.get_remaining().size()) {
    return {};
  }
  const ByteView payload = decoder.get_remaining().first(prefix.size);
  return compute_crc32c(payload) == prefix.checksum ? payload : ByteView{};
}

}  // namespace fencevol
