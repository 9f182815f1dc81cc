// Finds the running QEMU processes through /proc.
#pragma once

#include <string>
#include <vector>

#include "runtime/net/stream.h"

namespace fencevol {

struct EmulatorProcess {
  ProcessIdentity identity;
  std::vector<std::string> arguments;  // Not shortened.
};

// Returns the processes whose name starts with "qemu" or is "kvm". It omits those whose command
// line cannot be read within 2 s in all, because that read waits for the lock of their memory map.
std::vector<EmulatorProcess> list_emulator_processes();

// list_emulator_processes(), or null if the client processes are simulated.
using EmulatorScanner = std::vector<EmulatorProcess> (*)();

}  // namespace fencevol
