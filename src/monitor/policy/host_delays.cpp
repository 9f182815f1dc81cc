#include "monitor/policy/host_delays.h"

#include <algorithm>
#include <utility>

namespace fencevol {
namespace {

// One late host proves nothing, because it may be the one that fails.
constexpr size_t min_late_host_count = 2;
// Hosts that become silent together count as late from this number on. Fewer count as dead.
constexpr size_t min_silent_host_count = 4;
// The whole cluster is slow if one host in this many is delayed.
constexpr size_t hosts_per_late_host = 8;
// The delays of starved hosts are unequal, so one may be this many times later than those.
constexpr int delay_factor = 8;

}  // namespace

HostDelays::HostDelays(PolicyRound& round, const std::vector<bool>& is_unresponsive)
    : view_(round.view),
      evidence_(round.evidence),
      settings_(round.settings),
      timers_(round.timers) {
  for (size_t index = 0; index < view_.hosts.size(); ++index) {
    if (view_.hosts[index].state == HostState::active) {
      longest_lease_ = std::max(longest_lease_, evidence_.hosts[index].get_lease_held_duration());
    } else {
      timers_.hosts[index] = {};
    }
    update_late_host(index, is_unresponsive[index]);
    late_host_count_ += was_recently_late(index) ? 1 : 0;
  }
  record_silences();
  collect_delays();
}

// The observations of the other monitors can be older than the join.
Duration HostDelays::limit_to_service(Duration duration, size_t index,
                                      TimePoint outage_time) const {
  return std::min(
      {duration, evidence_.now - std::max(outage_time, timers_.join_times[index]), longest_lease_});
}

Duration HostDelays::get_silence(size_t index) const {
  return limit_to_service(evidence_.hosts[index].presence.silence, index, timers_.long_outage_time);
}

bool HostDelays::may_be_running(size_t index) const {
  return view_.hosts[index].state == HostState::active &&
         !evidence_.hosts[index].presence.is_disconnected;
}

// A silence is a delay once it has ended.
void HostDelays::record_silences() {
  const Duration shared_silence = settings_.fence_timeout / 3;
  std::vector<size_t> silent_hosts;
  for (size_t index = 0; index < view_.hosts.size(); ++index) {
    HostTimers& timers = timers_.hosts[index];
    const Duration silence = may_be_running(index) ? get_silence(index) : Duration{};
    if (silence >= shared_silence && silence < settings_.fence_timeout) {
      silent_hosts.push_back(index);
    }
    if (evidence_.hosts[index].presence.silence < get_min_delay()) {
      if (timers.silence >= get_min_delay()) {
        timers.recovery_time = evidence_.now;
      }
      timers.is_silence_shared = false;
      timers.ended_silences.record_sample(std::exchange(timers.silence, {}), evidence_.now);
    } else {
      timers.silence = std::max(timers.silence, silence);
    }
  }
  if (silent_hosts.size() >= min_silent_host_count) {
    for (const size_t index : silent_hosts) {
      timers_.hosts[index].is_silence_shared = true;
    }
  }
}

// It stays constant while the host is silent.
Duration HostDelays::get_delay(size_t index) const {
  const Heartbeat* heartbeat = evidence_.hosts[index].heartbeat;
  const Duration delay = std::max(timers_.hosts[index].ended_silences.get_maximum(),
                                  heartbeat != nullptr ? heartbeat->scheduling_delay : Duration{});
  return delay >= get_min_delay() ? delay : Duration{};
}

// Many delayed hosts mean a slow cluster. Fewer, but at least two, mean that those are slow.
void HostDelays::collect_delays() {
  std::vector<Duration> delays;
  size_t active_count = 0;
  for (size_t index = 0; index < view_.hosts.size(); ++index) {
    active_count += view_.hosts[index].state == HostState::active ? 1 : 0;
    const Duration delay = get_delay(index);
    // A host that has outlasted its own delay is presumably dead, and excuses no other.
    if (may_be_running(index) && delay > Duration{} &&
        get_silence(index) < settings_.fence_timeout + compute_allowance(delay)) {
      delays.push_back(delay);
    }
  }
  std::ranges::sort(delays, std::greater());
  const auto get_delay_reached_by = [&delays](size_t host_count) {
    return delays.size() >= host_count ? delays[host_count - 1] : Duration{};
  };
  cluster_delay_ =
      get_delay_reached_by(std::max(min_late_host_count, active_count / hosts_per_late_host));
  confirmed_delay_ = get_delay_reached_by(min_late_host_count);
}

Duration HostDelays::compute_allowance(Duration delay) const {
  const Duration limit = std::max(settings_.idle_fence_timeout - settings_.fence_timeout, {});
  return std::min(delay_factor * std::min(delay, limit), limit);
}

// A process that has exited is dead, however slow the cluster is.
Duration HostDelays::get_allowance(size_t index) const {
  if (!may_be_running(index)) {
    return {};
  }
  Duration delay = get_delay(index) > Duration{} ? confirmed_delay_ : cluster_delay_;
  // Until some of them return, the silent hosts may as well have lost power, so this is short.
  if (timers_.hosts[index].is_silence_shared) {
    delay = std::max(confirmed_delay_, settings_.fence_timeout / 6);
  }
  return std::max(compute_allowance(delay), compute_extension(evidence_.hosts[index]));
}

// An overloaded primary reads a host's messages late.
Duration HostDelays::get_progress_allowance(size_t index) const {
  Duration allowance = get_allowance(index);
  for (const TargetEvidence& target : evidence_.targets) {
    if (may_be_running(index) && target.is_recent) {
      allowance = std::max(allowance, compute_extension(target));
    }
  }
  return allowance;
}

Duration HostDelays::compute_extension(const MemberEvidence& member) const {
  return member.get_extended_timeout(settings_.fence_timeout, settings_) - settings_.fence_timeout;
}

void HostDelays::update_late_host(size_t index, bool is_unresponsive) {
  const HostEvidence& host = evidence_.hosts[index];
  const HostHeartbeat* heartbeat = host.find_heartbeat();
  if (heartbeat == nullptr || !may_be_running(index) ||
      host.presence.silence >= settings_.target_timeout) {
    return;
  }
  HostTimers& timers = timers_.hosts[index];
  uint64_t recovery_count = 0;
  bool is_late = is_unresponsive;
  for (const HostShardReport& report : heartbeat->report.shards) {
    recovery_count += report.recovery_count;
    is_late = is_late || !report.is_reachable;
  }
  if (std::exchange(timers.recovery_count, recovery_count).value_or(recovery_count) <
      recovery_count) {
    timers.recovery_time = timers_.host_recovery_time = evidence_.now;
  }
  if (is_late) {
    timers.late_start_time = timers.late_start_time.value_or(evidence_.now);
    timers.last_late_time = evidence_.now;
  } else if (std::exchange(timers.late_start_time, std::nullopt)) {
    timers_.host_recovery_time = evidence_.now;
  }
}

bool HostDelays::was_recently_late(size_t index) const {
  const std::optional<TimePoint>& late_time = timers_.hosts[index].last_late_time;
  return late_time && evidence_.now - *late_time < settings_.fence_timeout;
}

// Connections recover on a saturated or lossy link, and never behind a cut.
bool HostDelays::is_late_by_congestion(size_t index, Duration unresponsive_duration) const {
  const HostTimers& timers = timers_.hosts[index];
  if (!was_recently_late(index)) {
    return false;
  }
  const Duration wait = unresponsive_duration + settings_.fence_timeout;
  if (late_host_count_ < min_late_host_count) {
    return timers.recovery_time &&
           evidence_.now - *timers.recovery_time < settings_.stall_timeout &&
           wait < settings_.stall_timeout;
  }
  const TimePoint recovery_time =
      std::max(timers_.host_recovery_time, timers.late_start_time.value_or(evidence_.now));
  return evidence_.now - recovery_time < settings_.stall_timeout &&
         wait < settings_.idle_fence_timeout;
}

}  // namespace fencevol
