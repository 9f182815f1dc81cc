// The one rule by which every failure detector tells an overloaded node from a failed one. It
// only postpones a decision, so safety never depends on it. journal/overload-and-liveness.md has
// the reasons.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace fencevol {

// The evidence that a node, or the path between two nodes, is overloaded.
struct OverloadEvidence {
  OverloadEvidence combine_with(OverloadEvidence other) const {
    return {std::max(delay, other.delay), is_saturated || other.is_saturated};
  }

  Duration delay{};           // For extend_timeout().
  bool is_saturated = false;  // See SaturationDetector.
};

// Returns how long a node may be silent if its messages are late by `delay`, in a queue or for a
// processor; see LatencyHistory::compute_sustained_latency(). An overload raises that delay before
// it causes a silence, and a failure does not. The extension ends at `limit`.
constexpr Duration extend_timeout(Duration timeout, Duration delay, Duration limit) {
  // Three consecutive retransmissions of a segment take about this many round trips.
  constexpr int delays_per_timeout = 16;
  return std::max(timeout, std::min(delays_per_timeout * std::min(delay, limit), limit));
}

}  // namespace fencevol
