// One monitor's side of the leases (I2).
#pragma once

#include <map>
#include <vector>

#include "cluster/heartbeat.h"

namespace fencevol {

class LeaseGrantor {
 public:
  // `start_time` is that of this process.
  LeaseGrantor(Duration lease_timeout, TimePoint start_time)
      : lease_timeout_(lease_timeout), start_time_(start_time) {}

  // Returns the duration of the lease that `heartbeat` is granted; zero for none. `accepted` is
  // the newest view that this monitor has accepted, durably or not. The duration is the least of
  // the member's, this monitor's and the cluster's limit, so their settings need not agree.
  Duration grant_lease(const Heartbeat& heartbeat, const View& accepted, const View& committed,
                       TimePoint now);

  // A predecessor of this process may have granted every lease until `time`.
  void assume_grants_at(TimePoint time) { start_time_ = time; }

  // Returns the `fencing` hosts of `durable` that hold no grant of this monitor, nor of an earlier
  // process of it, in ascending order.
  std::vector<HostIdentity> list_expired_leases(const View& durable, TimePoint now) const;
  // Returns a view for each target. If `durable` has a `fencing` host, a process of the target has
  // a grant of this monitor, now or later, only while it uses that view or a newer one.
  std::vector<ViewId> list_leased_view_ids(const View& durable, TimePoint now) const;

 private:
  struct TargetGrant {
    Incarnation incarnation{};  // Of the last heartbeat.
    ViewId adopted_view_id;     // Of that process.
    TimePoint expiry;           // These two include the drift margin.
    TimePoint predecessor_expiry;
    ViewId required_view_id;
  };

  // Returns false if the target must first adopt a newer view.
  bool record_target_grant(const Heartbeat& heartbeat, const View& accepted, TimePoint now,
                           TimePoint expiry);

  const Duration lease_timeout_;
  TimePoint start_time_;
  std::vector<TimePoint> expiries_;  // Indexed by HostId; includes the drift margin.
  std::map<TargetId, TargetGrant> target_grants_;
};

}  // namespace fencevol
