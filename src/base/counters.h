// Process-wide counters of rare code paths. The simulator reports them as coverage of the
// recovery paths. Protocol code only increments them.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string>

namespace fencevol {

// Returns the counter called `name`, which lives until the process exits.
std::atomic<uint64_t>& register_counter(const char* name);

// Returns the value of every counter in the program, including those that are still zero.
std::map<std::string, uint64_t> get_counters();

template <size_t Size>
struct CounterName {
  constexpr CounterName(const char (&name)[Size]) { __builtin_memcpy(text, name, Size); }
  char text[Size]{};
};

template <CounterName name>
inline std::atomic<uint64_t>& named_counter = register_counter(name.text);

// Usage: increment_counter<"module.path_name">().
template <CounterName name>
void increment_counter() {
  named_counter<name>.fetch_add(1, std::memory_order_relaxed);
}

}  // namespace fencevol
