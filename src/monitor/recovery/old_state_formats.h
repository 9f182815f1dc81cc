// Reads the monitor.state of earlier releases. The next save writes the current format.
#pragma once

#include "base/bytes.h"
#include "monitor/recovery/stored_state.h"

namespace fencevol {

// `version` is at least 2, and below state_format_version.
std::optional<StoredState> decode_old_state(uint32_t version, ByteView payload);

}  // namespace fencevol
