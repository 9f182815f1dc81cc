#include "runtime/net/name_resolver.h"

#include <algorithm>
#include <thread>

#include "runtime/loop/reactor.h"

namespace fencevol {
namespace {

constexpr Duration refresh_interval = 1s;

}  // namespace

Result<SocketAddresses> NameResolver::find_addresses(const std::string& address) {
  if (Result<SocketAddresses> numeric = parse_numeric_address(address)) {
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

void NameResolver::demote_address(const std::string& address, const SocketAddress& failed_address) {
  const std::scoped_lock lock(cache_->mutex);
  SocketAddresses& addresses = cache_->entries.at(address).result->value();
  if (std::erase(addresses, failed_address) != 0) {
    addresses.push_back(failed_address);
  }
}

void NameResolver::run_lookup(const std::shared_ptr<Cache>& cache, const std::string& address) {
  Result<SocketAddresses> result = resolve_address(address);
  const std::scoped_lock lock(cache->mutex);
  Entry& entry = cache->entries[address];
  const bool has_addresses = entry.result && *entry.result;
  if (result && has_addresses) {
    // Known addresses keep their order, and precede new ones.
    std::ranges::sort(*result, {}, [&](const SocketAddress& resolved) {
      return std::ranges::find(**entry.result, resolved);
    });
  }
  if (result || !has_addresses) {
    entry.result = std::move(result);
  }
  entry.result_time = read_boot_clock();
  entry.is_lookup_running = false;
}

}  // namespace fencevol
