// Recognizes what other programs keep on a device, with libblkid.
#pragma once

#include "runtime/file/file.h"

namespace fencevol {

// Implements File::find_signatures(). `descriptor` does not use direct I/O; `path` is for error
// messages.
Result<std::vector<DeviceSignature>> probe_signatures(int descriptor, const std::string& path);

}  // namespace fencevol
