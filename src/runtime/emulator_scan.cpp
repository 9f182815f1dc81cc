#include "runtime/emulator_scan.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <filesystem>
#include <future>
#include <thread>

#include "base/log.h"
#include "base/posix.h"
#include "base/time.h"
#include "runtime/process.h"

namespace fencevol {
namespace {

constexpr Duration scan_timeout = 2s;

bool has_emulator_name(uint32_t pid) {
  const std::string name = read_text_file(fmt::format("/proc/{}/comm", pid)).value_or("");
  return name.starts_with("qemu") || name == "kvm\n";
}

Result<EmulatorProcess> read_emulator_process(uint32_t pid) {
  return read_process_identity(pid).and_then([pid](const ProcessIdentity& identity) {
    return read_text_file(fmt::format("/proc/{}/cmdline", pid)).map([&](const std::string& text) {
      return EmulatorProcess{identity, absl::StrSplit(text, '\0')};
    });
  });
}

}  // namespace

std::vector<EmulatorProcess> list_emulator_processes() {
  std::vector<std::pair<uint32_t, std::future<Result<EmulatorProcess>>>> reads;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    uint32_t pid = 0;
    if (!absl::SimpleAtoi(entry->path().filename().string(), &pid) || !has_emulator_name(pid)) {
      continue;
    }
    std::packaged_task<Result<EmulatorProcess>()> task(
        [pid] { return read_emulator_process(pid); });
    auto result = task.get_future();
    try {
      std::thread(std::move(task)).detach();
      reads.emplace_back(pid, std::move(result));
    } catch (const std::system_error& failure) {
      log_warning("cannot read the command line of process {}: {}", pid, failure.what());
    }
  }
  const auto deadline = std::chrono::steady_clock::now() + scan_timeout;
  std::vector<EmulatorProcess> processes;
  for (auto& [pid, result] : reads) {
    if (result.wait_until(deadline) != std::future_status::ready) {
      log_warning("the read of the command line of process {} has timed out", pid);
    } else if (Result<EmulatorProcess> process = result.get()) {
      processes.push_back(std::move(*process));
    }
  }
  return processes;
}

}  // namespace fencevol
