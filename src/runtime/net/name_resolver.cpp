#include "runtime/net/name_resolver.h"

#include <thread>

#include "runtime/loop/reactor.h"

namespace fencevol {
namespace {

constexpr Duration refresh_interval = 1s;

}  // namespace

Result<SocketAddress> NameResolver::find_address(const std::string& address) {
  if (Result<SocketAddress> numeric = parse_numeric_address(address)) {
    return numeric;
  }
  const std::scoped_lock lock(cache_->mutex);
  Entry& entry = cache_->entries[address];
  if (!entry.is_lookup_running &&
      (!entry.result || read_boot_clock() - entry.result_time >= refresh_interval)) {
    try {
      std::thread(run_lookup, cache_, address).detach();
      entry.is_lookup_running = true;
    } catch (const std::system_error& error) {
      if (!entry.result) {
        return make_error(ErrorCode::unavailable, "cannot resolve {}: {}", address, error.what());
      }
    }
  }
  if (!entry.result || (entry.is_lookup_running && !*entry.result)) {
    return make_error(ErrorCode::busy, "{} is being resolved", address);
  }
  return *entry.result;
}

void NameResolver::run_lookup(const std::shared_ptr<Cache>& cache, const std::string& address) {
  Result<SocketAddress> result = resolve_address(address);
  const std::scoped_lock lock(cache->mutex);
  Entry& entry = cache->entries[address];
  if (result || !entry.result || !*entry.result) {
    entry.result = std::move(result);
  }
  entry.result_time = read_boot_clock();
  entry.is_lookup_running = false;
}

}  // namespace fencevol
