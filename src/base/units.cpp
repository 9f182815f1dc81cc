#include "base/units.h"

#include <absl/strings/match.h>

#include <array>
#include <optional>
#include <regex>
#include <span>

#include "base/bytes.h"

namespace fencevol {
namespace {

struct Unit {
  const char* suffix;
  uint64_t factor;
};

// Descending; the last factor is 1.
constexpr std::array<Unit, 6> size_units{{{"P", 1024 * tebibyte},
                                          {"T", tebibyte},
                                          {"G", gibibyte},
                                          {"M", mebibyte},
                                          {"K", kibibyte},
                                          {"", 1}}};
constexpr std::array<Unit, 7> duration_units{{{"d", 24h / 1ns},
                                              {"h", 1h / 1ns},
                                              {"min", 1min / 1ns},
                                              {"s", 1s / 1ns},
                                              {"ms", 1ms / 1ns},
                                              {"us", 1us / 1ns},
                                              {"ns", 1}}};

// Returns nothing if `text` is malformed, or its value is fractional or exceeds INT64_MAX.
std::optional<uint64_t> parse_quantity(const std::string& text, const std::string& suffix_pattern,
                                       std::span<const Unit> units) {
  const std::regex pattern(R"( *(\d{1,19})(?:\.(\d{1,9}))? *)" + suffix_pattern + " *",
                           std::regex::icase);
  std::smatch match;
  if (text.size() > 64 || !std::regex_match(text, match, pattern)) {
    return std::nullopt;
  }
  for (const Unit& unit : units) {
    if (!absl::EqualsIgnoreCase(match.str(3), unit.suffix)) {
      continue;
    }
    const __uint128_t divisor = std::stoull("1" + std::string(match.length(2), '0'));
    const __uint128_t fraction = __uint128_t{std::stoull("0" + match.str(2))} * unit.factor;
    const __uint128_t value = __uint128_t{std::stoull(match[1])} * unit.factor + fraction / divisor;
    if (fraction % divisor == 0 && value <= INT64_MAX) {
      return static_cast<uint64_t>(value);
    }
  }
  return std::nullopt;
}

std::string format_quantity(uint64_t value, std::span<const Unit> units) {
  while (units.size() > 1 && (value == 0 || value % units.front().factor != 0)) {
    units = units.subspan(1);
  }
  return fmt::format("{}{}", value / units.front().factor, units.front().suffix);
}

}  // namespace

Result<uint64_t> parse_size(const std::string& text) {
  if (const auto size = parse_quantity(text, "(?:([kmgtp])(?:i?b|i)?|b?)", size_units)) {
    return *size;
  }
  return make_error(ErrorCode::invalid_argument,
                    "\"{}\" is not a size; expected a whole number of bytes below 8192P, such as "
                    "4096, 64M or 1.5G",
                    text);
}

Result<Duration> parse_duration(const std::string& text) {
  if (const auto ticks = parse_quantity(text == "0" ? "0s" : text, "([a-z]+)", duration_units)) {
    return Duration(*ticks);
  }
  return make_error(ErrorCode::invalid_argument,
                    "\"{}\" is not a duration; expected a number and one of the units ns, us, ms, "
                    "s, min, h or d, such as 100ms",
                    text);
}

std::string format_size(uint64_t size) {
  return format_quantity(size, size_units);
}

std::string format_duration(Duration duration) {
  return duration == 0s ? "0s" : format_quantity(duration.count(), duration_units);
}

std::string format_rounded_size(uint64_t size) {
  for (const Unit& unit : size_units) {
    if (unit.factor > 1 && size >= unit.factor) {
      return fmt::format("{:.1f} {}iB",
                         static_cast<double>(size) / static_cast<double>(unit.factor), unit.suffix);
    }
  }
  return fmt::format("{} B", size);
}

}  // namespace fencevol
