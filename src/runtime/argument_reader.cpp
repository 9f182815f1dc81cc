#include "runtime/argument_reader.h"

#include <thread>

#include "base/time.h"

namespace fencevol {
namespace {

// Nearly every read completes within this time, which saves its caller a second call.
constexpr Duration initial_wait = 1ms;
// The concurrent connections of a process share a result. It expires because of exec().
constexpr Duration result_lifetime = 100ms;

}  // namespace

std::optional<Result<std::vector<std::string>>> ArgumentReader::poll_arguments(
    const ProcessIdentity& process) {
  const std::scoped_lock lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  for (auto& [identity, read] : reads_) {
    if (!read.expiry && read.arguments.wait_for(0s) == std::future_status::ready) {
      read.expiry = now + result_lifetime;
    }
  }
  std::erase_if(reads_,
                [now](const auto& entry) { return entry.second.expiry.value_or(now) < now; });
  Duration wait_time{};
  if (!reads_.contains(process)) {
    std::packaged_task<Result<std::vector<std::string>>()> task(
        [process] { return read_process_arguments(process); });
    const Read read{task.get_future()};
    try {
      std::thread(std::move(task)).detach();
    } catch (const std::system_error&) {
      return std::nullopt;  // The next call tries again.
    }
    reads_[process] = read;
    wait_time = initial_wait;
  }
  Read& read = reads_.at(process);
  if (read.arguments.wait_for(wait_time) != std::future_status::ready) {
    return std::nullopt;
  }
  read.expiry = read.expiry.value_or(now + result_lifetime);
  return read.arguments.get();
}

}  // namespace fencevol
