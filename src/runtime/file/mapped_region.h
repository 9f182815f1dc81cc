// The production VolatileRegion.
#pragma once

#include <string>

#include "runtime/file/file.h"

namespace fencevol {

// Implements Runtime::map_volatile_region().
Result<std::unique_ptr<VolatileRegion>> map_region_file(const std::string& path, size_t size);

}  // namespace fencevol
