// Operational errors are values. A broken invariant is not an error: see base/check.h.
#pragma once

#include <fmt/core.h>
#include <tl/expected.hpp>

#include <cstdint>
#include <string>
#include <utility>

namespace fencevol {

// The values are part of the wire format: append only.
enum class ErrorCode : uint8_t {
  invalid_argument,
  not_found,
  already_exists,
  busy,
  no_space,
  io_error,
  corruption,
  timeout,
  connection_refused,  // The peer's machine answered, and nothing listens there.
  connection_closed,   // End of stream or reset.
  unauthenticated,
  protocol_violation,
  unavailable,
  stale,     // The client or its host was fenced (I6).
  outdated,  // The request refers to a view, epoch or revision that has changed. It had no effect.
  inconclusive,  // Stored data may be incomplete, and does not show whether a saved write is lost.
  connection_replaced,  // A shared connection was reopened, so its streams must be too.
};

struct Error {
  ErrorCode code{};
  std::string message;
};

template <class Value>
using Result = tl::expected<Value, Error>;
using Status = Result<void>;

template <class... Arguments>
[[nodiscard]] tl::unexpected<Error> make_error(ErrorCode code,
                                               fmt::format_string<Arguments...> format,
                                               Arguments&&... arguments) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// Converts the error of a failed `result` to any other Result type.
template <class Value>
[[nodiscard]] tl::unexpected<Error> forward_error(const Result<Value>& result) {
  return tl::unexpected(result.error());
}

// Prefixes the message of a failed `result` with "<context>: ".
template <class Value>
[[nodiscard]] Result<Value> add_error_context(const std::string& context, Result<Value> result) {
  if (!result) {
    result.error().message.insert(0, context + ": ");
  }
  return result;
}

}  // namespace fencevol
