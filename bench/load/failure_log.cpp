#include "bench/load/failure_log.h"

#include <fmt/format.h>

#include <csignal>

namespace fencevol::bench {
namespace {

constexpr size_t max_message_count = 10;

std::atomic<int> received_signal = 0;

}  // namespace

void FailureLog::record_failure(std::string message) {
  const std::lock_guard lock(mutex_);
  if (messages_.size() < max_message_count) {
    messages_.push_back(std::move(message));
  }
  has_failure_ = true;
}

void FailureLog::throw_if_failed() const {
  if (received_signal != 0) {
    throw SetupError("interrupted by signal {}", received_signal.load());
  }
  if (has_failure()) {
    const std::lock_guard lock(mutex_);
    throw CheckError("{}", fmt::join(messages_, "\n  "));
  }
}

void install_interrupt_handlers() {
  struct sigaction action {};
  action.sa_handler = [](int signal_number) { received_signal = signal_number; };
  action.sa_flags = SA_RESTART | SA_RESETHAND;  // A second signal ends the process at once.
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
}

}  // namespace fencevol::bench
