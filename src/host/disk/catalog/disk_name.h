#pragma once

#include <string_view>

#include "base/error.h"

namespace fencevol {

inline constexpr size_t max_disk_name_size = 255;

// Accepts 1 to max_disk_name_size bytes of UTF-8 without control characters. Refuses a leading '-',
// which command lines take for an option, a leading '/', which NBD URIs drop, and a space at
// either end, which a listing does not show.
Status validate_disk_name(std::string_view name);

// Also accepts the direction mark U+061C, which disks of earlier releases can have in their names.
Status validate_stored_disk_name(std::string_view name);

}  // namespace fencevol
