#pragma once

#include <mutex>

namespace fencevol {

// liburing maps and unmaps a ring with raw system calls, which ThreadSanitizer does not see. Held
// around those and around munmap(), this mutex shows it that one thread's mapping is gone before
// another thread's ring reuses the addresses.
inline std::mutex mapping_mutex;

}  // namespace fencevol
