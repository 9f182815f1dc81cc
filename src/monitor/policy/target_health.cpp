#include "monitor/policy/target_health.h"

#include <algorithm>

#include "base/backoff.h"

namespace fencevol {
namespace {

constexpr Backoff target_backoff{5s, 60s};

template <class Predicate>
bool is_reported_by_most_hosts(const PolicyRound& round, ShardId shard, Predicate predicate) {
  size_t host_count = 0;
  size_t match_count = 0;
  for (size_t index = 0; index < round.view.hosts.size(); ++index) {
    const HostEvidence& host = round.evidence.hosts[index];
    const HostShardReport* report = host.find_report(shard);
    if (round.view.hosts[index].state == HostState::active && report != nullptr &&
        host.get_lease_held_duration() >= round.settings.target_timeout) {
      ++host_count;
      match_count += predicate(*report) ? 1 : 0;
    }
  }
  return 2 * match_count > host_count;
}

bool is_silent_to_most_hosts(const PolicyRound& round, ShardId shard) {
  const ShardEpoch epoch = round.view.get_shard(shard).epoch;
  return is_reported_by_most_hosts(round, shard, [epoch](const HostShardReport& report) {
    return report.adopted_epoch == epoch && !report.is_answering;
  });
}

}  // namespace

bool is_unreachable_for_most_hosts(const PolicyRound& round, ShardId shard) {
  return is_reported_by_most_hosts(
      round, shard, [](const HostShardReport& report) { return !report.is_reachable; });
}

Duration TargetHealth::get_timeout(TargetId target) const {
  return round_.evidence.get_target(target).get_extended_timeout(round_.settings.target_timeout,
                                                                 round_.settings);
}

bool TargetHealth::is_silent(TargetId target) const {
  return round_.evidence.get_target(target).presence.silence >= get_timeout(target);
}

bool TargetHealth::is_disk_stalling(TargetId target) const {
  const TargetEvidence& evidence = round_.evidence.get_target(target);
  return evidence.is_recent && evidence.get_disk_stall() >= get_timeout(target) / 2;
}

bool TargetHealth::is_unreachable_for_hosts(TargetId target) const {
  return has_served_shard(target, is_unreachable_for_most_hosts);
}

bool TargetHealth::is_silent_to_hosts(TargetId target) const {
  return has_served_shard(target, is_silent_to_most_hosts);
}

bool TargetHealth::has_working_link(TargetId target, TargetId peer) const {
  return std::ranges::any_of(
      round_.evidence.get_target(target).get_reports(), [&](const ShardReport& report) {
        if (to_integer(report.shard) >= round_.view.shards.size()) {
          return false;
        }
        const ShardEntry& entry = round_.view.get_shard(report.shard);
        return entry.is_in_sync(target) && entry.is_in_sync(peer) &&
               report.revision == entry.revision && !report.change &&
               (report.role == ReplicaRole::primary || report.role == ReplicaRole::backup);
      });
}

bool TargetHealth::has_served_shard(TargetId target,
                                    bool (*predicate)(const PolicyRound&, ShardId)) const {
  for (uint32_t index = 0; index < round_.view.shards.size(); ++index) {
    const ShardId shard{index};
    if (round_.view.get_shard(shard).primary == target &&
        is_shard_serving(round_.view, round_.evidence, shard) && predicate(round_, shard)) {
      return true;
    }
  }
  return false;
}

bool TargetHealth::is_in_backoff(TargetId target) const {
  return round_.evidence.now < round_.timers.backoffs[to_integer(target)].end_time;
}

void TargetHealth::start_backoff(TargetId target) {
  if (!is_in_backoff(target)) {
    TargetBackoff& backoff = round_.timers.backoffs[to_integer(target)];
    const bool is_repeated = round_.evidence.now - backoff.end_time < target_backoff.max_limit;
    backoff.retry_count = is_repeated ? backoff.retry_count : 0;
    backoff.end_time = round_.evidence.now + target_backoff.get_limit(backoff.retry_count++);
  }
}

std::tuple<bool, bool, bool, bool, bool> TargetHealth::rank_health(TargetId target) const {
  return {round_.evidence.get_target(target).has_lease(),
          !round_.view.get_target(target).is_store_lost(), !is_disk_stalling(target),
          !is_silent_to_hosts(target), !is_in_backoff(target)};
}

// Only a primary is known to be reachable for the hosts.
std::tuple<int64_t, int64_t, int64_t> TargetHealth::rank_preference(TargetId target) const {
  return {
      std::ranges::count_if(round_.view.shards,
                            [target](const ShardEntry& entry) { return entry.is_in_sync(target); }),
      std::ranges::count(round_.view.shards, target, &ShardEntry::primary),
      -int64_t{to_integer(target)}};
}

}  // namespace fencevol
