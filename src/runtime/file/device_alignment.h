// Compares the blocks of a device with the physical sectors below it.
#pragma once

#include <sys/types.h>

#include <string>

#include "base/error.h"

namespace fencevol {

// See File::check_alignment(). Succeeds if sysfs does not describe `device`. `path` is for the
// error message.
Status check_device_alignment(dev_t device, const std::string& path);

}  // namespace fencevol
