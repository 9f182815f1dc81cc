#pragma once

#include <string>

#include "base/error.h"

namespace fencevol {

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

// Parses HOST:PORT or [IPv6]:PORT.
Result<HostAndPort> parse_address(const std::string& address);

}  // namespace fencevol
