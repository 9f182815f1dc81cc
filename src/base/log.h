// Thread-safe logging to the default spdlog logger.
#pragma once

#include <fmt/core.h>

#include <string>
#include <utility>

namespace fencevol {

enum class LogLevel : uint8_t { debug, info, warning, error };

// From here on a thread of its own writes the log to standard error, so that a saturated disk or a
// full pipe blocks no event loop. If that thread falls behind, the oldest messages are dropped.
// Each statement above the debug level is then limited by a LogLimiter.
void start_background_log(const std::string& logger_name);
// Waits, for at most one second, until the background thread has written the earlier messages.
// Returns false if the log is blocked.
bool flush_log();

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments);

template <class... Arguments>
void log_debug(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::debug, format, fmt::make_format_args(arguments...));
}

template <class... Arguments>
void log_info(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::info, format, fmt::make_format_args(arguments...));
}

template <class... Arguments>
void log_warning(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::warning, format, fmt::make_format_args(arguments...));
}

template <class... Arguments>
void log_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::error, format, fmt::make_format_args(arguments...));
}

}  // namespace fencevol
