// The kernel closes the sockets of a dead process only after it has freed the memory, which takes
// 20 ms for each GiB, and the failover of a target waits for that (journal/failover-stalls.md).
#pragma once

#include "base/error.h"

namespace fencevol {

// Starts a child process that shares this one's address space, has none of its files, and exits
// when those have been closed. That child then frees the memory. Call once, before any thread
// starts.
Status start_memory_holder();

}  // namespace fencevol
