#include "target/fencing/blocker_tracker.h"

#include <algorithm>
#include <utility>

namespace fencevol {

void BlockerTracker::record_ping(HostId host, const Ping& ping, TimePoint now) {
  PingHistory& history = pings_[host];
  if (!ping.is_established) {
    history.established_since.reset();
  } else if (!history.established_since || now - history.last_ping_time > get_max_ping_gap()) {
    history.established_since = now;
  }
  history.last_ping_time = now;
  if (ping.is_progressing) {
    history.last_progress_time = now;
    history.stuck_since.reset();
  } else if (!history.stuck_since) {
    history.stuck_since = now;
  }
}

void BlockerTracker::record_reclaim(HostId host, TimePoint now) {
  PingHistory& history = pings_[host];
  if (!history.stuck_since || history.last_ping_time - *history.stuck_since < stall_timeout_) {
    history.last_progress_time = now;
  }
}

bool BlockerTracker::is_established(HostId host, TimePoint now) const {
  const auto found = pings_.find(host);
  return found != pings_.end() && found->second.established_since &&
         found->second.last_ping_time - *found->second.established_since >=
             get_ping_interval(fence_timeout_) / 2 &&
         now - found->second.last_ping_time <= get_max_ping_gap();
}

std::set<HostId> BlockerTracker::find_awaited_reclaims(const std::set<HostId>& unreclaimed_hosts,
                                                       const std::map<HostId, HostEpoch>& hosts,
                                                       TimePoint now) const {
  std::optional<HostId> sole_waiter;
  for (const auto& [host, epoch] : hosts) {
    if (is_established(host, now) && std::exchange(sole_waiter, host)) {
      return unreclaimed_hosts;
    }
  }
  if (!sole_waiter) {
    return {};
  }
  std::set<HostId> awaited = unreclaimed_hosts;
  awaited.erase(*sole_waiter);
  return awaited;
}

BlockerTracker::Blockers BlockerTracker::classify_hosts(std::set<HostId> awaited, TimePoint now) {
  std::erase_if(awaited_since_, [&](const auto& entry) { return !awaited.contains(entry.first); });
  Blockers blockers;
  for (const HostId host : awaited) {
    const TimePoint since = awaited_since_.try_emplace(host, now).first->second;
    PingHistory& history = pings_[host];
    if (std::exchange(history.has_new_message, false) && !history.stuck_since) {
      history.last_progress_time = now;
    }
    if (now - std::max(since, history.last_progress_time) >= fence_timeout_) {
      blockers.unresponsive.insert(host);
    }
  }
  blockers.awaited = std::move(awaited);
  return blockers;
}

}  // namespace fencevol
