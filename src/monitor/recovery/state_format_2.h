// Reads the monitor.state of version 0.1.0. The next save writes the current format.
#pragma once

#include "base/bytes.h"
#include "monitor/recovery/stored_state.h"

namespace fencevol {

std::optional<StoredState> decode_state_format_2(ByteView payload);

}  // namespace fencevol
