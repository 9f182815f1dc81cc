#pragma once

#include "client/socket.h"

namespace fencevol::client {

// Negotiates the application commands and opens the disk. Returns its size.
uint64_t run_handshake(Socket& socket, const std::string& disk_name, TimePoint deadline);

}  // namespace fencevol::client
