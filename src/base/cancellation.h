// Tells a running request whether its caller has stopped waiting for it.
#pragma once

#include <functional>

#include "base/error.h"

namespace fencevol {

struct Cancellation {
  // Call it under the locks that order a change, directly before the change. The change then
  // precedes everything that the caller does after its timeout or exit.
  Status check_caller() const {
    if (is_requested && is_requested()) {
      return make_error(ErrorCode::timeout, "the caller no longer waits for the request");
    }
    return {};
  }

  std::function<bool()> is_requested;  // Null if the request is never cancelled.
};

}  // namespace fencevol
