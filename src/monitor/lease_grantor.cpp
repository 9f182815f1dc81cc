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
    const TimePoint expiry = now + add_drift_margin(duration);
    return record_target_grant(heartbeat, accepted, now, expiry) ? duration : Duration{};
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

// P3: `host fence` may have succeeded because the target had no lease (models/pair_fence.pml). A
// running lease is always renewed, so that a fence pauses no I/O.
bool LeaseGrantor::record_target_grant(const Heartbeat& heartbeat, const View& accepted,
                                       TimePoint now, TimePoint expiry) {
  const TargetHeartbeat& target = *heartbeat.find_target();
  TargetGrant& grant = target_grants_[target.target];
  const bool is_new_process = grant.incarnation != heartbeat.incarnation;
  if ((is_new_process || now >= grant.expiry) &&
      std::ranges::count(accepted.hosts, HostState::fencing, &HostEntry::state) != 0) {
    grant.required_view_id = accepted.get_id();
  }
  if (is_new_process) {
    grant.incarnation = heartbeat.incarnation;
    grant.adopted_view_id = {};
    grant.predecessor_expiry = grant.expiry;
  }
  grant.adopted_view_id = std::max(grant.adopted_view_id, target.adopted_view_id);
  grant.expiry = std::max(grant.expiry, expiry);
  // A later leader may have dropped the required view.
  if (grant.adopted_view_id < std::min(grant.required_view_id, accepted.get_id())) {
    increment_counter<"membership.target_lease_awaits_view">();
    return false;
  }
  return true;
}

std::vector<ViewId> LeaseGrantor::list_leased_view_ids(const View& durable, TimePoint now) const {
  // The previous process may have granted every lease just before this one started.
  if (now < start_time_ + add_drift_margin(durable.max_lease_timeout)) {
    return std::vector<ViewId>(durable.targets.size());
  }
  std::vector<ViewId> ids(durable.targets.size(), durable.get_id());
  for (const auto& [target, grant] : target_grants_) {
    if (to_integer(target) < ids.size() && now < grant.expiry) {
      ids[to_integer(target)] = now < grant.predecessor_expiry
                                    ? ViewId{}
                                    : std::min(grant.adopted_view_id, durable.get_id());
    }
  }
  return ids;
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
