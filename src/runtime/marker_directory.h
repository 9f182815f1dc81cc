// Reads the markers of base/holder_marker.h.
#pragma once

#include "runtime/marker_reader.h"

namespace fencevol {

// The result keeps the socket's directory open, so a test of a marker needs no new descriptor.
Result<std::unique_ptr<HolderMarkers>> open_holder_markers(const std::string& socket_path);

}  // namespace fencevol
