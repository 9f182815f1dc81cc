#pragma once

#include <optional>

#include "client/marker_publisher.h"
#include "client/socket.h"

namespace fencevol::client {

struct HandshakeResult {
  uint64_t disk_size = 0;
  MarkerLocation marker;
};

HandshakeResult run_handshake(Socket& socket, const std::string& disk_name, TimePoint deadline);
// Sends only `option`, and returns the concatenated data of the replies whose type equals it.
Bytes run_command_option(Socket& socket, uint32_t option, ByteView data, TimePoint deadline);

}  // namespace fencevol::client
