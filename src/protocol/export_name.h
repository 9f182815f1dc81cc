// Client tokens, and the NBD export names that contain them. libfencevol includes this header.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace fencevol {

// Identifies one run of one client on one host, or one application lock. It is random, nonzero and
// below client_token_limit. It is not secret, and contains nothing that belongs to a pair.
enum class ClientToken : uint64_t {};

inline constexpr uint64_t client_token_limit = uint64_t{1} << 62;
inline constexpr size_t client_token_digit_count = 16;
inline constexpr std::string_view client_token_digits = "0123456789abcdef";

constexpr ClientToken make_client_token(uint64_t random) {
  return ClientToken{std::max<uint64_t>(random % client_token_limit, 1)};
}

inline std::string format_client_token(ClientToken token) {
  std::string text(client_token_digit_count, '0');
  auto value = static_cast<uint64_t>(token);
  for (auto digit = text.rbegin(); value != 0; ++digit, value /= client_token_digits.size()) {
    *digit = client_token_digits[value % client_token_digits.size()];
  }
  return text;
}

// Accepts exactly the results of format_client_token() for valid tokens.
constexpr std::optional<ClientToken> parse_client_token(std::string_view text) {
  if (text.size() != client_token_digit_count ||
      text.find_first_not_of(client_token_digits) != std::string_view::npos) {
    return std::nullopt;
  }
  uint64_t value = 0;
  for (const char digit : text) {
    value = value * client_token_digits.size() + client_token_digits.find(digit);
  }
  return value != 0 && value < client_token_limit ? std::optional(ClientToken{value})
                                                  : std::nullopt;
}

// `/CLIENT/DISK`, or the plain name `DISK`. No disk name starts with a slash.
struct ExportName {
  std::string client;  // A token or an alias; empty for a plain name.
  std::string disk_name;
};

inline std::string format_export_name(const ExportName& name) {
  return name.client.empty() ? name.disk_name : "/" + name.client + "/" + name.disk_name;
}

// Returns none if `text` starts with a slash, and lacks the client or the disk name.
inline std::optional<ExportName> parse_export_name(std::string_view text) {
  if (!text.starts_with('/')) {
    return ExportName{.disk_name = std::string(text)};
  }
  const size_t separator = text.find('/', 1);
  if (separator == std::string_view::npos || separator == 1 || separator + 1 == text.size()) {
    return std::nullopt;
  }
  return ExportName{std::string(text.substr(1, separator - 1)),
                    std::string(text.substr(separator + 1))};
}

}  // namespace fencevol
