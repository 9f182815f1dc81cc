// Sizes and durations as text. Suffixes are case-insensitive and may follow a space.
#pragma once

#include <string>

#include "base/error.h"
#include "base/time.h"

namespace fencevol {

// Parses a byte count such as "4096", "64M" or "1.5 GiB". K, KB and KiB all mean 1024.
Result<uint64_t> parse_size(const std::string& text);
// Parses a duration such as "100ms" or "1.5 s". The units are ns, us, ms, s, min, h and d.
Result<Duration> parse_duration(const std::string& text);

// Exact, in the largest unit that divides the value.
std::string format_size(uint64_t size);
std::string format_duration(Duration duration);

// Rounded for display, such as "1.5 GiB".
std::string format_rounded_size(uint64_t size);

}  // namespace fencevol
