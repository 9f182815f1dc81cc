// The production region of Runtime::map_kernel_region(), in System V shared memory.
#pragma once

#include <string>

#include "base/callback.h"
#include "runtime/file/file.h"

namespace fencevol {

// Also removes this user's segments whose directories have been deleted.
Result<std::unique_ptr<VolatileRegion>> map_directory_segment(const std::string& directory);
// Calls `visit` with the directory and the region of each segment of this user.
void visit_directory_segments(Callback<std::string_view, MutableByteView> visit);

}  // namespace fencevol
