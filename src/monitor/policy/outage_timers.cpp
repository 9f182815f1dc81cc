// Records the outages of the shards, for which no host may be fenced.
#include <algorithm>
#include <utility>

#include "monitor/policy/target_health.h"

namespace fencevol {
namespace {

Duration get_short_outage(const Settings& settings) {
  return settings.fence_timeout / 4;
}

// A shard that waits for a host's reclaim has the role `primary`, so that is no outage. One that
// waits for its hand-over has that role too, but serves no request.
bool is_shard_healthy(const PolicyRound& round, ShardId shard) {
  if (!is_shard_serving(round.view, round.evidence, shard)) {
    return false;
  }
  const ShardReport& report = *find_serving_report(round.view, round.evidence, shard);
  const bool is_paused = report.change && report.change->kind == ShardChangeKind::hand_over;
  return !is_paused && round.view.has_min_copies(shard);
}

bool has_stalled_commits(const PolicyRound& round, ShardId shard) {
  const ShardReport* report = find_serving_report(round.view, round.evidence, shard);
  return report != nullptr && report->commit_stall >= get_short_outage(round.settings);
}

// Such a primary is presumably at fault. But if it is not replaced and another host keeps waiting
// there, the hosts that cannot reach it are the ones that are cut off.
bool is_primary_unreachable(PolicyRound& round) {
  bool is_unreachable = false;
  bool has_waiter = false;
  for (uint32_t index = 0; index < round.view.shards.size(); ++index) {
    const ShardReport* report = find_serving_report(round.view, round.evidence, ShardId{index});
    is_unreachable = is_unreachable || is_unreachable_for_most_hosts(round, ShardId{index});
    has_waiter = has_waiter || (report != nullptr && !report->fencing.awaited_hosts.empty());
  }
  Duration& wait = round.timers.minority_wait;
  if (!is_unreachable) {
    wait = {};
  } else if (has_waiter) {
    wait += std::min(round.evidence.now - round.timers.outage_update_time, monitor_pause_threshold);
  }
  return is_unreachable && wait < round.settings.stall_timeout;
}

}  // namespace

// An ordinary failover is shorter than fence_timeout. It exempts a host that made no progress,
// but not one that is silent: the new primary waits for that host's reclaim. Neither do
// stalled commits of any length explain a host's silence toward the monitors.
bool update_outage_timers(PolicyRound& round) {
  bool is_service_up = !is_primary_unreachable(round);
  bool is_stalled = false;
  for (uint32_t index = 0; index < round.view.shards.size(); ++index) {
    is_service_up = is_service_up && is_shard_healthy(round, ShardId{index});
    is_stalled = is_stalled || has_stalled_commits(round, ShardId{index});
  }
  PolicyTimers& timers = round.timers;
  const TimePoint now = round.evidence.now;
  Duration outage = timers.outage.update(!is_service_up, now);
  // Nothing proves that the shards served while this monitor did not run.
  const Duration gap = now - std::exchange(timers.outage_update_time, now);
  if (gap > monitor_pause_threshold) {
    outage = std::max(outage, gap);
  }
  if (is_stalled || outage >= get_short_outage(round.settings)) {
    timers.short_outage_time = now;
  }
  if (outage >= round.settings.fence_timeout) {
    timers.long_outage_time = now;
  }
  return is_service_up;
}

void record_outages(const View& view, const Evidence& evidence, const Settings& settings,
                    PolicyTimers& timers) {
  PolicyRound round{view, evidence, settings, timers};
  update_outage_timers(round);
}

}  // namespace fencevol
