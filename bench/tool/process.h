// Child processes, and the resource usage of other processes.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace fencevol::bench {

struct ProgramResult {
  int exit_status = 0;  // 128 plus the signal number if a signal ended the program.
  std::string output;
  std::string error_output;
};

// Runs the program `arguments[0]` to completion. Throws SetupError if it cannot be started.
ProgramResult run_program(const std::vector<std::string>& arguments);

std::filesystem::path get_own_executable();

struct ProcessUsage {
  Duration cpu_time{};
  uint64_t resident_bytes = 0;
};

// Returns nothing if the process has exited.
std::optional<ProcessUsage> read_process_usage(pid_t pid);

}  // namespace fencevol::bench
