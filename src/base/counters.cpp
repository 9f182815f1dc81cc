#include "base/counters.h"

namespace fencevol {
namespace {

// Modified only during static initialization.
std::map<std::string, std::atomic<uint64_t>>& get_registry() {
  static std::map<std::string, std::atomic<uint64_t>> registry;
  return registry;
}

}  // namespace

std::atomic<uint64_t>& register_counter(const char* name) {
  return get_registry()[name];
}

std::map<std::string, uint64_t> get_counters() {
  std::map<std::string, uint64_t> values;
  for (const auto& [name, counter] : get_registry()) {
    values.emplace(name, counter.load(std::memory_order_relaxed));
  }
  return values;
}

}  // namespace fencevol
