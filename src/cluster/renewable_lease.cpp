#include "cluster/renewable_lease.h"

#include <algorithm>

#include "base/counters.h"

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

void RenewableLease::add_grant(MonitorId monitor, TimePoint expiry, const Generations& generations,
                               uint32_t monitor_count, TimePoint now) {
  if (const TimePoint* grant = grants_.find_value(monitor); grant != nullptr && *grant >= expiry) {
    return;
  }
  grants_.set_answer(monitor, expiry, generations, monitor_count);

  const TimePoint previous_expiry = expiry_.load();
  const TimePoint majority_expiry =
      std::max(previous_expiry, grants_.find_majority_value().value_or(TimePoint{}));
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
