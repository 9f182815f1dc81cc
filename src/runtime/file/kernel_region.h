// The production region of Runtime::map_kernel_region(), in System V shared memory.
#pragma once

#include <string>

#include "runtime/file/file.h"

namespace fencevol {

// Also removes this user's segments whose directories have been deleted.
Result<std::unique_ptr<VolatileRegion>> map_directory_segment(const std::string& directory);

}  // namespace fencevol
