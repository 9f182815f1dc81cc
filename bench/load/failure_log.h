// How a run fails. The load threads report to a FailureLog; the controlling thread, which blocks
// and runs no event loop, throws.
#pragma once

#include <fmt/core.h>

#include <atomic>
#include <mutex>
#include <stdexcept>
#include <string>
#include <vector>

namespace fencevol::bench {

// The system under test gave a wrong answer or an I/O error, stalled, or broke a promise.
class CheckError : public std::runtime_error {
 public:
  template <class... Values>
  explicit CheckError(fmt::format_string<Values...> format, Values&&... values)
      : runtime_error(fmt::format(format, std::forward<Values>(values)...)) {}
};

// The run could not be carried out as requested.
class SetupError : public std::runtime_error {
 public:
  template <class... Values>
  explicit SetupError(fmt::format_string<Values...> format, Values&&... values)
      : runtime_error(fmt::format(format, std::forward<Values>(values)...)) {}
};

// Thread-safe. Keeps the first few messages.
class FailureLog {
 public:
  void record_failure(std::string message);
  bool has_failure() const { return has_failure_.load(std::memory_order_relaxed); }

  // Throws CheckError after a failure, and SetupError after SIGINT or SIGTERM.
  void throw_if_failed() const;

 private:
  std::atomic<bool> has_failure_ = false;
  mutable std::mutex mutex_;
  std::vector<std::string> messages_;
};

// Makes SIGINT and SIGTERM end the run through FailureLog::throw_if_failed(), so that destructors
// resume paused nodes and stop a cluster that the run started.
void install_interrupt_handlers();

}  // namespace fencevol::bench
