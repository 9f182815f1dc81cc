// The readiness protocol of sd_notify(3).
#pragma once

#include "base/error.h"

namespace fencevol {

// Tells systemd that this process has started. Does nothing without $NOTIFY_SOCKET.
Status notify_readiness();

}  // namespace fencevol
