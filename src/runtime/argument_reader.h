// Reads command lines on threads of their own, because /proc/PID/cmdline waits without a bound for
// the lock of the process's memory map.
#pragma once

#include <future>
#include <map>
#include <mutex>
#include <optional>

#include "runtime/process.h"

namespace fencevol {

class ArgumentReader {
 public:
  // As Runtime::poll_process_arguments().
  std::optional<Result<std::vector<std::string>>> poll_arguments(const ProcessIdentity& process);

 private:
  struct Read {
    std::shared_future<Result<std::vector<std::string>>> arguments;
    std::optional<std::chrono::steady_clock::time_point> expiry;  // Set once it has completed.
  };

  std::mutex mutex_;
  std::map<ProcessIdentity, Read> reads_;
};

}  // namespace fencevol
