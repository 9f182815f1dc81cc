// I24: lets background work find out that an operation on an extent would wait for a silent host.
#pragma once

#include "host/cache/volume.h"
#include "runtime/loop/task.h"

namespace fencevol {

// Takes the exclusive lock of `extent` with LockPriority::optional, and leaves it cached. A refusal
// is ErrorCode::busy.
Task<Status> acquire_optional_lock(Volume& volume, ExtentAddress extent);

}  // namespace fencevol
