// Creates non-blocking sockets.
#pragma once

#include <sys/socket.h>

#include <string>
#include <vector>

#include "base/posix.h"

namespace fencevol {

struct SocketAddress {
  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
  bool operator==(const SocketAddress& other) const;

  sockaddr_storage storage{};
  socklen_t size = 0;
};

using SocketAddresses = std::vector<SocketAddress>;

// Resolves HOST:PORT or [IPv6]:PORT to at least one address. Blocks if HOST is a name.
Result<SocketAddresses> resolve_address(const std::string& address);
// The same, but fails if HOST is a name.
Result<SocketAddresses> parse_numeric_address(const std::string& address);

// Binds the first address of a name that this machine has. Loopback addresses come last.
Result<FileDescriptor> listen_on_tcp(const std::string& address);
// Returns a socket whose connection may still be in progress. `name` is for error messages.
Result<FileDescriptor> start_tcp_connection(const SocketAddress& address, const std::string& name);
std::string get_peer_address(int socket);

// The socket file has at most mode 0660. It replaces one that no process listens on.
Result<FileDescriptor> listen_on_unix_socket(const std::string& path);
// Fails with ErrorCode::busy while the listener's backlog is full.
Result<FileDescriptor> connect_to_unix_socket(const std::string& path);
// The same for an existing `socket`.
Result<FileDescriptor> connect_to_unix_socket(Result<FileDescriptor> socket,
                                              const std::string& path);

}  // namespace fencevol
