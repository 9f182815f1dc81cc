#pragma once

#include "base/cancellation.h"

namespace fencevol {

// How a pin waits for the hosts that hold a conflicting lock.
struct PinOptions {
  bool is_passive = false;   // As LockPriority::passive, while no other kind of pin waits with it.
  bool is_optional = false;  // As LockPriority::optional. A refusal is ErrorCode::busy.
  // Ends the wait; see Volume::end_cancelled_waits(). May be null, and outlives the wait.
  const Cancellation* cancellation = nullptr;
};

}  // namespace fencevol
