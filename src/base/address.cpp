#include "base/address.h"

#include <regex>

namespace fencevol {

Result<HostAndPort> parse_address(const std::string& address) {
  static const std::regex pattern(R"((?:([\w.-]{1,253})|\[([\w:.%]{2,64})\]):(\d{1,5}))");
  std::smatch match;
  const int port = std::regex_match(address, match, pattern) ? std::stoi(match[3]) : 0;
  if (port < 1 || port > UINT16_MAX) {
    return make_error(ErrorCode::invalid_argument,
                      "\"{}\" is not HOST:PORT or [IPv6]:PORT with a port from 1 to 65535",
                      address);
  }
  return HostAndPort{match[1].matched ? match[1] : match[2], static_cast<uint16_t>(port)};
}

}  // namespace fencevol
