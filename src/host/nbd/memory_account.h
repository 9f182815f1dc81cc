// The request buffers and unsent replies of the connections of one pair.
#pragma once

#include <map>

#include "host/nbd/limits.h"

namespace fencevol::nbd {

struct MemoryAccount {
  // Scales the limits for all connections of a host, so that `host_memory` becomes `share`.
  void set_share(const Limits& limits, size_t share) {
    const auto scale = [&](size_t limit) {
      return share == limits.host_memory ? limit : limit * share / limits.host_memory;
    };
    host_memory = share;
    reserve_memory = scale(limits.reserve_memory);
    isolation_memory = scale(limits.isolation_memory);
  }

  // These three are the pair's shares of the fields of Limits.
  size_t host_memory = 0;
  size_t reserve_memory = 0;
  size_t isolation_memory = 0;
  size_t usage = 0;
  std::map<uint32_t, size_t> process_usage;  // By pid, while it has a connection.
};

}  // namespace fencevol::nbd
