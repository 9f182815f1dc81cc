// Tells late hosts from dead ones. Its rules only delay a fence, so safety depends on none of them.
// journal/saturation.md has the reasons.
#pragma once

#include "monitor/policy/policy_round.h"

namespace fencevol {

// Valid for one round, and updates the round's HostTimers.
class HostDelays {
 public:
  // `is_unresponsive` is indexed by HostId, and has the verdicts of the primaries.
  HostDelays(PolicyRound& round, const std::vector<bool>& is_unresponsive);

  // Limits `duration` to the time since `outage_time` and since the host's join, during which some
  // host has held a lease. That host is the proof that the monitors and the network were up.
  Duration limit_to_service(Duration duration, size_t index, TimePoint outage_time) const;
  Duration get_silence(size_t index) const;
  // Returns by how much delays extend the host's `fence_timeout`.
  Duration get_allowance(size_t index) const;
  // The same for a host that a primary reports as unresponsive.
  Duration get_progress_allowance(size_t index) const;
  // Whether a saturated or lossy link explains that the running host shows a primary no progress.
  bool is_late_by_congestion(size_t index, Duration unresponsive_duration) const;

 private:
  // Whether the monitors consider the host `active`, and have not seen its process exit.
  bool may_be_running(size_t index) const;
  Duration get_min_delay() const { return settings_.fence_timeout / 5; }
  Duration get_delay(size_t index) const;
  Duration compute_allowance(Duration delay) const;
  Duration compute_extension(const MemberEvidence& member) const;
  void record_silences();
  void collect_delays();
  void update_late_host(size_t index, bool is_unresponsive);
  bool was_recently_late(size_t index) const;

  const View& view_;
  const Evidence& evidence_;
  const Settings& settings_;
  PolicyTimers& timers_;
  Duration longest_lease_{};
  Duration cluster_delay_{};    // The delay that many hosts have reached.
  Duration confirmed_delay_{};  // The one that min_late_host_count hosts have reached.
  size_t late_host_count_ = 0;
};

}  // namespace fencevol
