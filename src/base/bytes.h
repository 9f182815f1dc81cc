// Byte containers and size constants.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace fencevol {

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;
using MutableByteView = std::span<uint8_t>;

inline constexpr uint64_t kibibyte = 1024;
inline constexpr uint64_t mebibyte = 1024 * kibibyte;
inline constexpr uint64_t gibibyte = 1024 * mebibyte;
inline constexpr uint64_t tebibyte = 1024 * gibibyte;

// Returns the end of the output. This calls memmove(); std::ranges::copy() of libstdc++ 12 compiles
// to a loop of 16-byte moves instead.
inline uint8_t* copy_bytes(ByteView input, uint8_t* output) {
  return std::copy_n(input.data(), input.size(), output);
}

constexpr uint64_t subtract_saturating(uint64_t minuend, uint64_t subtrahend) {
  return minuend > subtrahend ? minuend - subtrahend : 0;
}

constexpr uint64_t divide_round_up(uint64_t value, uint64_t divisor) {
  return (value + divisor - 1) / divisor;
}

}  // namespace fencevol
