// Resolves host names on threads of its own, because a slow resolver must not block an event loop.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "base/time.h"
#include "runtime/net/sockets.h"

namespace fencevol {

// Thread-safe. At most one lookup runs for each address, and it may outlive this object.
// Copies share their results.
class NameResolver {
 public:
  // Never blocks. Returns the last known result for HOST:PORT, and starts a lookup if that is old.
  // A failed lookup keeps the known result. Fails with ErrorCode::busy while there is no result.
  Result<SocketAddresses> find_addresses(const std::string& address);
  // Moves `failed_address` to the end of the result for `address`.
  void demote_address(const std::string& address, const SocketAddress& failed_address);

 private:
  struct Entry {
    std::optional<Result<SocketAddresses>> result;
    TimePoint result_time;
    bool is_lookup_running = false;
  };

  struct Cache {
    std::mutex mutex;
    std::map<std::string, Entry> entries;
  };

  static void run_lookup(const std::shared_ptr<Cache>& cache, const std::string& address);

  std::shared_ptr<Cache> cache_ = std::make_shared<Cache>();
};

}  // namespace fencevol
