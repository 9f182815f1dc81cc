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

// The member of a revoked lease may be gone.
void RenewableLease::request_heartbeat() const {
  if (!is_revoked_.load()) {
    send_heartbeat_();
  }
}

// A committed view is the accepted one, or an older one, at some monitor of every majority.
void RenewableLease::add_view_confirmation(MonitorId monitor, TimePoint time, uint64_t version,
                                           const Generations& generations, uint32_t monitor_count) {
  confirmation_times_.set_answer(monitor, time, generations, monitor_count);
  if (const std::optional<TimePoint> majority_time = confirmation_times_.find_majority_value();
      majority_time > confirmation_time_.load()) {
    confirmed_version_.store(
        version);  // First, so that no reader pairs the time with an older one.
    confirmation_time_.store(*majority_time);
  }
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
