// Starts child processes.
#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

#include "base/posix.h"

namespace fencevol::bench {

// Starts the program `arguments[0]`. `redirections` maps its standard descriptors to descriptors of
// this process. It inherits no descriptor besides the standard ones.
Result<pid_t> spawn_program(const std::vector<std::string>& arguments,
                            const std::map<int, int>& redirections);

// Returns 128 plus the signal number if a signal ended the child.
int wait_for_exit_status(pid_t pid);

}  // namespace fencevol::bench
