#include "monitor/lease_grantor.h"

#include <algorithm>

#include "base/counters.h"

namespace fencevol {
namespace {

// A monitor that is behind may renew an epoch that it has not heard of: the member learned of it
// from a committed view, and this monitor reports the grant once it accepts `fencing`.
bool is_renewable(const View& accepted, HostIdentity identity, Incarnation incarnation) {
  const HostEntry* entry = accepted.find_host(identity.host);
  if (entry == nullptr || entry->epoch < identity.epoch) {
    return true;
  }
  if (entry->epoch > identity.epoch || entry->state == HostState::fencing) {
    return false;
  }
  return entry->state != HostState::active || entry->incarnation == incarnation;
}

// Returns the longest lease that any monitor has granted for the host's current epoch.
Duration get_lease_bound(const View& view, size_t host_index) {
  const std::vector<Duration>& timeouts = view.host_lease_timeouts;
  return host_index < timeouts.size() && timeouts[host_index] > Duration{}
             ? std::min(timeouts[host_index], view.max_lease_timeout)
             : view.max_lease_timeout;
}

}  // namespace

// I2: no lease is renewed for an epoch that is `fencing` or over.
Duration LeaseGrantor::grant_lease(const Heartbeat& heartbeat, const View& accepted,
                                   const View& committed, TimePoint now) {
  const Duration duration = std::max(
      std::min({heartbeat.lease_timeout, lease_timeout_, committed.max_lease_timeout}), Duration{});
  const HostHeartbeat* host = heartbeat.find_host();
  if (host == nullptr) {
    return duration;
  }
  if (!host->identity) {
    return {};
  }
  const size_t index = to_integer(host->identity->host);
  if (index >= max_host_count || !is_renewable(accepted, *host->identity, heartbeat.incarnation)) {
    increment_counter<"membership.lease_refused">();
    return {};
  }
  expiries_.resize(std::max(expiries_.size(), index + 1));
  expiries_[index] = std::max(expiries_[index], now + add_drift_margin(duration));
  return duration;
}

std::vector<HostIdentity> LeaseGrantor::list_expired_leases(const View& durable,
                                                            TimePoint now) const {
  std::vector<HostIdentity> expired;
  for (uint32_t index = 0; index < durable.hosts.size(); ++index) {
    const HostEntry& host = durable.hosts[index];
    // I2: the previous process may have granted every lease just before this one started.
    if (host.state == HostState::fencing &&
        now >= start_time_ + add_drift_margin(get_lease_bound(durable, index)) &&
        (index >= expiries_.size() || expiries_[index] <= now)) {
      expired.push_back({HostId{index}, host.epoch});
    }
  }
  return expired;
}

}  // namespace fencevol
