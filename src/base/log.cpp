#include "base/log.h"

#include <spdlog/spdlog.h>

#include <array>

namespace fencevol {

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  static constexpr std::array levels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                     spdlog::level::err};
  const auto spdlog_level = levels.at(static_cast<size_t>(level));
  if (spdlog::should_log(spdlog_level)) {
    spdlog::log(spdlog_level, "{}", fmt::vformat(format, arguments));
  }
}

}  // namespace fencevol
