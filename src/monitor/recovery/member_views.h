// The views of the running hosts and targets, as evidence for a monitor that is recovering (I16).
//
// After a reboot an old copy of a disk looks like the current one. If that holds for a majority of
// the monitors, only a member can show that a later view was committed.
#pragma once

#include <fmt/format.h>

#include <algorithm>

#include "cluster/heartbeat.h"

namespace fencevol {

class MemberViews {
 public:
  // Every member that runs and reaches this monitor is heard within `lease_timeout` of its start.
  MemberViews(TimePoint start_time, Duration lease_timeout)
      : listening_end_(start_time + lease_timeout) {}

  void record_heartbeat(const Heartbeat& heartbeat) {
    newest_id_ = std::max(newest_id_, heartbeat.get_view_id());
    if (const TargetHeartbeat* target = heartbeat.find_target()) {
      has_used_log_ =
          has_used_log_ || std::ranges::any_of(target->shards, &ShardReport::has_records);
    }
  }
  // Whether a target has shown that the cluster has been in service.
  bool has_used_log() const { return has_used_log_; }

  bool is_offer_needed(const Heartbeat& heartbeat, const View& accepted, TimePoint now) const {
    // An ordinary recovery is over by then, and needs no view from a member.
    return now > listening_end_ &&
           heartbeat.get_view_id() >
               std::max(accepted.get_id(), offered_ ? offered_->get_id() : ViewId{});
  }

  void record_offer(View view) {
    if (!offered_ || view.get_id() > offered_->get_id()) {
      offered_ = std::make_shared<const View>(std::move(view));
    }
  }

  void discard_offer() { offered_.reset(); }

  // Whether the members have had their time, and none has a newer view than `accepted`.
  bool is_confirmed(const View& accepted, TimePoint now) const {
    return now >= listening_end_ && newest_id_ <= accepted.get_id();
  }
  // Returns nothing if `accepted` is confirmed or empty.
  std::optional<std::string> find_wait_reason(const View& accepted, TimePoint now) const {
    if (accepted.version == 0 || is_confirmed(accepted, now)) {
      return std::nullopt;
    }
    if (newest_id_ <= accepted.get_id()) {
      return "it listens for a host or target with a newer view";
    }
    return fmt::format(
        "the monitors' disks are old: they have view {}, and a member has {}{}", accepted.version,
        newest_id_.version,
        newest_id_.cold_start == accepted.confirmed_cold_start ? "" : " of a later cold start");
  }
  // Null if there is none. The running members have made their offers by get_offer_deadline().
  const ViewPointer& get_offered_view() const { return offered_; }
  TimePoint get_offer_deadline() const { return listening_end_ + 1s; }

 private:
  const TimePoint listening_end_;
  ViewId newest_id_;
  bool has_used_log_ = false;
  ViewPointer offered_;
};

}  // namespace fencevol
