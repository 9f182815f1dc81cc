// What precedes TLS on a TCP connection: the connector sends a Preamble, and the acceptor answers
// with one PreambleReply. The TLS handshake then authenticates the whole Endpoint.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace fencevol {

inline constexpr std::array<char, 4> preamble_magic{'F', 'V', 'L', '1'};  // Includes the version.

struct Preamble {
  std::array<char, 4> magic = preamble_magic;
  uint32_t channel = 0;
};

inline constexpr size_t preamble_size = 8;

enum class PreambleReply : uint8_t { accepted = 'A', no_listener = 'N' };

}  // namespace fencevol
