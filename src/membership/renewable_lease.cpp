#include "membership/renewable_lease.h"

#include <algorithm>

#include "base/counters.h"
#include "membership/heartbeat.h"

namespace fencevol {

Duration RenewableLease::get_held_duration(TimePoint now) const {
  return is_held(now) ? std::max(now - held_since_.load(), Duration{1}) : Duration{};
}

TimePoint RenewableLease::promise_expiry() const {
  if (is_revoked_.load()) {
    return {};
  }
  const TimePoint expiry = expiry_.load();
  promised_expiry_.store(expiry);
  return expiry;
}

void RenewableLease::add_grant(MonitorId monitor, TimePoint expiry, TimePoint now) {
  TimePoint& grant = grants_.at(to_integer(monitor));
  grant = std::max(grant, expiry);

  const TimePoint previous_expiry = expiry_.load();
  TimePoint majority_expiry = previous_expiry;
  for (const TimePoint candidate : grants_) {
    const size_t grant_count =
        std::ranges::count_if(grants_, [candidate](TimePoint other) { return other >= candidate; });
    if (grant_count >= get_majority(grants_.size())) {
      majority_expiry = std::max(majority_expiry, candidate);
    }
  }
  if (majority_expiry <= now) {
    return;
  }
  if (previous_expiry <= now) {
    if (previous_expiry != TimePoint{}) {
      increment_counter<"membership.lease_returned">();
    }
    held_since_.store(now);  // Before expiry_, so that no reader overestimates the held duration.
  }
  expiry_.store(majority_expiry);
}

}  // namespace fencevol
