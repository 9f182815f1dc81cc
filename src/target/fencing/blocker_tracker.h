// Determines which hosts delay others, for the monitors' decision to fence.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/time.h"
#include "protocol/shard_messages.h"

namespace fencevol {

class BlockerTracker {
 public:
  struct Blockers {
    std::set<HostId> awaited;
    std::set<HostId> unresponsive;
  };

  BlockerTracker(Duration fence_timeout, Duration stall_timeout)
      : fence_timeout_(fence_timeout), stall_timeout_(stall_timeout) {}

  void record_ping(HostId host, const Ping& ping, TimePoint now);
  // A reclaim is progress, unless all pings of the host have denied progress for stall_timeout.
  void record_reclaim(HostId host, TimePoint now);
  // A ping waits behind the host's earlier messages, which after a failover can take seconds to
  // process. While those keep arriving, the host's last ping remains valid.
  void record_message(HostId host) {
    if (awaited_since_.contains(host)) {
      pings_[host].has_new_message = true;
    }
  }
  // The primary itself was not serving, so the time until now counts against no host.
  void restart_timers() { awaited_since_.clear(); }

  // Whether the host's waiting counts: it has held its lease for fence_timeout, and its pings are
  // current and not a burst that an outage delayed.
  bool is_established(HostId host, TimePoint now) const;
  // I10: every one of `hosts` waits for the reclaims of the others. Returns those of
  // `unreclaimed_hosts` that an established one waits for.
  std::set<HostId> find_awaited_reclaims(const std::set<HostId>& unreclaimed_hosts,
                                         const std::map<HostId, HostEpoch>& hosts,
                                         TimePoint now) const;
  // `awaited` are the hosts that an established host waits for at `now`.
  Blockers classify_hosts(std::set<HostId> awaited, TimePoint now);

 private:
  struct PingHistory {
    TimePoint last_ping_time;
    TimePoint last_progress_time;
    std::optional<TimePoint> established_since;
    std::optional<TimePoint> stuck_since;  // Empty if its last ping reported progress.
    bool has_new_message = false;          // Since the last classify_hosts().
  };

  Duration get_max_ping_gap() const { return 3 * get_ping_interval(fence_timeout_); }

  Duration fence_timeout_;
  Duration stall_timeout_;
  std::map<HostId, PingHistory> pings_;
  std::map<HostId, TimePoint> awaited_since_;
};

}  // namespace fencevol
