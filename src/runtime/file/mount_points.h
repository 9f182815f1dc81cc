// Tells a file that does not exist from one whose device or file system is not attached yet.
#pragma once

#include <string>

#include "base/error.h"

namespace fencevol {

// Returns the mount point of the file system that holds `path`, or would hold it if it existed.
std::string find_mount_point(const std::string& path);

// Implements Runtime::check_file_location().
Status check_location_is_attached(const std::string& path, const std::string& mount_point);

}  // namespace fencevol
