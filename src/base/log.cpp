#include "base/log.h"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>
#include <optional>
#include <thread>

#include "base/log_limiter.h"

namespace fencevol {
namespace {

constexpr size_t max_queued_message_count = 4096;
constexpr Duration flush_timeout = 1s;
constexpr Duration flush_poll_interval = 1ms;

// Empty in the simulator, whose logs are complete.
std::optional<LogLimiter> limiter;

std::string describe_suppression(const LogLimiter::Decision& decision) {
  if (decision.is_last) {
    return fmt::format(" (further such messages are suppressed for up to {} s)",
                       LogLimiter::interval / 1s);
  }
  return decision.suppressed_count == 0
             ? ""
             : fmt::format(" ({} such messages were suppressed)", decision.suppressed_count);
}

}  // namespace

void start_background_log(const std::string& logger_name) {
  limiter.emplace();
  spdlog::init_thread_pool(max_queued_message_count, 1);
  spdlog::set_default_logger(spdlog::create_async_nb<spdlog::sinks::stderr_sink_mt>(logger_name));
}

bool flush_log() {
  const auto pool = spdlog::thread_pool();
  if (!pool) {
    return true;
  }
  // The thread takes this request from the queue only after it has written the last message.
  spdlog::default_logger()->flush();
  for (Duration waited{}; pool->queue_size() > 0 && waited < flush_timeout;
       waited += flush_poll_interval) {
    std::this_thread::sleep_for(flush_poll_interval);
  }
  return pool->queue_size() == 0;
}

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  static constexpr std::array levels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                     spdlog::level::err};
  const auto spdlog_level = levels.at(static_cast<size_t>(level));
  if (!spdlog::should_log(spdlog_level)) {
    return;
  }
  LogLimiter::Decision decision{.is_allowed = true};
  if (limiter && level != LogLevel::debug) {
    decision =
        limiter->admit_message(format.data(), std::chrono::steady_clock::now().time_since_epoch());
  }
  if (decision.is_allowed) {
    spdlog::log(spdlog_level, "{}{}", fmt::vformat(format, arguments),
                describe_suppression(decision));
  }
}

}  // namespace fencevol
