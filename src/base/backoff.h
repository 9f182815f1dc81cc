// Exponential backoff. Its user counts the consecutive failures.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace fencevol {

struct Backoff {
  // Returns `first_limit`, doubled `retry_count` times, but at most `max_limit`.
  constexpr Duration get_limit(uint64_t retry_count) const {
    Duration limit = first_limit;
    for (; retry_count > 0 && limit < max_limit; --retry_count) {
      limit *= 2;
    }
    return std::min(limit, max_limit);
  }

  // Returns a delay from half of get_limit() to get_limit(), which `random` selects. Nodes that
  // have failed at the same time thus retry at different times.
  constexpr Duration get_delay(uint64_t retry_count, uint64_t random) const {
    const Duration limit = get_limit(retry_count);
    return limit - Duration(random % (limit.count() / 2 + 1));
  }

  Duration first_limit;  // Positive.
  Duration max_limit;
};

}  // namespace fencevol
