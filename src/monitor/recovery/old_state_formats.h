// Reads the monitor.state of earlier releases. The next save writes the current format.
#pragma once

#include "base/bytes.h"
#include "monitor/recovery/stored_state.h"

namespace fencevol {

// `version` is at least 2, and below state_format_version.
std::optional<StoredState> decode_old_state(uint32_t version, ByteView payload);
// The floors have the same encoding in all of those versions.
std::optional<StoredFloors> decode_old_floors(ByteView payload);

}  // namespace fencevol
