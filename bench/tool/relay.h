// Lets a generator use the NBD socket of a host on another machine. Each local connection becomes
// one connection between two relays, which is encrypted with the cluster key.
#pragma once

#include <string>
#include <vector>

namespace fencevol::bench {

// bench/main.cpp describes each field as a command-line option.
struct RelayOptions {
  std::string key_file;
  std::string address;
  std::vector<std::string> socket_paths;
  // Each is the path of a new socket, the address of a relay, and an index in its `socket_paths`.
  std::vector<std::tuple<std::string, std::string, uint32_t>> forwards;
};

// Returns after SIGTERM or SIGINT.
void run_relay(const RelayOptions& options);

}  // namespace fencevol::bench
