#pragma once

#include <cstdint>
#include <cstdlib>
#include <string>

namespace fencevol {

// Returns the integer in the environment variable `name`, or `default_value` if it is not set.
inline uint64_t read_environment(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

}  // namespace fencevol
