// Byte strings that consist of several parts.
#pragma once

#include "base/bytes.h"

namespace fencevol {

inline size_t get_total_size(std::span<const ByteView> parts) {
  size_t size = 0;
  for (const ByteView part : parts) {
    size += part.size();
  }
  return size;
}

// Returns the end of the output.
inline uint8_t* copy_parts(std::span<const ByteView> parts, uint8_t* output) {
  for (const ByteView part : parts) {
    output = copy_bytes(part, output);
  }
  return output;
}

}  // namespace fencevol
