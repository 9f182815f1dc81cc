#include "monitor/monitor_status.h"

#include <fmt/format.h>

#include <algorithm>

#include "monitor/policy/move_proof.h"
#include "monitor/policy/spare_rules.h"
#include "monitor/policy/view_proof.h"

namespace fencevol {
namespace {

MonitorStatus describe_monitor(const Monitor& monitor, MonitorId id, TimePoint now) {
  const bool is_self = id == monitor.get_id();
  const ConsensusStatus own = monitor.get_consensus().get_status(now);
  const ConsensusStatus* consensus = is_self ? &own : monitor.get_consensus().find_status(id, now);
  MonitorStatus status{.name = monitor.get_name(id)};
  if (consensus == nullptr) {
    return status;
  }
  status.release = monitor.get_release(id);
  status.term = consensus->term;
  status.view_version = consensus->accepted.version;
  if (consensus->condition != DiskCondition::current ||
      (is_self && !monitor.get_consensus().is_voter())) {
    status.state = MonitorState::waiting;
    status.waiting_reason = is_self ? monitor.describe_wait() : "its disk is not proven current";
  } else if (consensus->is_disk_stalled && consensus->role != ConsensusRole::leader) {
    // A leader resigns unless its disk is always that slow.
    status.state = MonitorState::waiting;
    status.waiting_reason = "its disk has stalled";
  } else {
    status.state =
        consensus->role == ConsensusRole::leader ? MonitorState::leader : MonitorState::follower;
  }
  return status;
}

Duration get_silence(const Monitor& monitor, const MemberEvidence& member, TimePoint now) {
  const MemberRecord* record = monitor.get_registry().find_record(member.get_incarnation());
  return record != nullptr ? now - record->report_time : member.presence.silence;
}

HostStatus describe_host(const Monitor& monitor, const Evidence& evidence, size_t index) {
  const HostEntry& entry = monitor.get_view().hosts[index];
  const HostEvidence& host = evidence.hosts[index];
  HostStatus status{.name = entry.name,
                    .state = entry.state,
                    .epoch = entry.epoch,
                    .silence = get_silence(monitor, host, evidence.now)};
  if (host.heartbeat != nullptr) {
    status.release = host.heartbeat->release;
  }
  const HostHeartbeat* heartbeat = host.find_heartbeat();
  if (heartbeat != nullptr && heartbeat->identity && heartbeat->identity->epoch == entry.epoch) {
    status.has_lease = host.has_lease();
    status.report = heartbeat->report;
  }
  return status;
}

bool is_in_sync(const View& view, const TargetEvidence& evidence, TargetId target) {
  for (uint32_t index = 0; index < view.shards.size(); ++index) {
    const ShardEntry& entry = view.shards[index];
    const ShardReport* report = evidence.find_report(ShardId{index});
    const bool has_role = report != nullptr && (report->role == ReplicaRole::primary ||
                                                report->role == ReplicaRole::backup);
    if (entry.is_replica(target) && (!entry.is_in_sync(target) || !has_role)) {
      return false;
    }
  }
  return true;
}

TargetStatus describe_target(const Monitor& monitor, const Evidence& evidence, TargetId id) {
  const View& view = monitor.get_view();
  const TargetEvidence& target = evidence.get_target(id);
  TargetStatus status{.name = view.get_target(id).name,
                      .state = TargetState::down,
                      .is_up = target.is_recent,
                      .has_lease = target.has_lease(),
                      .silence = get_silence(monitor, target, evidence.now),
                      .shards = {target.get_reports().begin(), target.get_reports().end()}};
  if (const StoreReport* store = target.find_store_report()) {
    status.store = *store;
    status.release = target.heartbeat->release;
  }
  if (view.get_target(id).is_drained) {
    status.state = view.is_in_any_sync_set(id) ? TargetState::draining : TargetState::drained;
  } else if (target.is_recent) {
    status.state = is_in_sync(view, target, id) && status.store.state != StoreState::lost
                       ? TargetState::in_sync
                       : TargetState::resyncing;
  }
  return status;
}

// While the only in-sync target and its peer both run, an operator can force either one, so the
// reason shows which log is newer.
ShardStatus describe_shard(const View& view, const Evidence& evidence, ShardId shard) {
  const ShardEntry& entry = view.get_shard(shard);
  if (is_shard_serving(view, evidence, shard) && !find_view_wait_reason(view, evidence)) {
    // I22: a primary keeps its lease during a cold start, but no host does.
    if (const std::optional<ShardId> blocking_shard =
            evidence.is_cold_start(view) ? find_shard_without_copy(view, evidence) : std::nullopt) {
      return {.waiting_reason = fmt::format(
                  "the cold start waits for an in-sync log that reaches the floor of shard {}",
                  *blocking_shard)};
    }
    if (evidence.get_target(entry.primary).has_lease()) {
      return {.is_serving = true};
    }
    return {.waiting_reason =
                fmt::format("primary {} has no lease", view.get_target(entry.primary).name)};
  }
  // The other reasons would follow from this one, and their remedies can lose data.
  for (const TargetId target : entry.in_sync) {
    const StoreReport* store = evidence.get_target(target).find_store_report();
    if (store != nullptr && store->is_unusable() &&
        (store->state != StoreState::blank || target == entry.primary)) {
      return {.waiting_reason =
                  fmt::format("{}: {}", view.get_target(target).name, store->problem)};
    }
  }
  std::vector<std::string> positions;
  for (const TargetId replica : entry.replicas) {
    if (const ShardReport* report = evidence.find_recent_report(replica, shard)) {
      positions.push_back(fmt::format("{}:{} on {}", report->last_position.epoch,
                                      report->last_position.lsn, view.get_target(replica).name));
    }
  }
  std::string reason = describe_shard_wait(view, evidence, shard);
  if (positions.size() > 1 &&
      (entry.in_sync.size() == 1 || find_view_wait_reason(view, evidence))) {
    reason += fmt::format("; the log ends at {}", fmt::join(positions, " and at "));
  }
  return {.waiting_reason = std::move(reason)};
}

std::vector<std::string> list_warnings(const View& view, const Evidence& evidence) {
  std::vector<std::string> warnings;
  for (size_t index = 0; index < view.targets.size(); ++index) {
    if (evidence.targets[index].is_recent && evidence.targets[index].has_foreign_store) {
      warnings.push_back(describe_foreign_store(view.targets[index].name));
    }
  }
  for (uint32_t index = 0; index < view.targets.size(); ++index) {
    for (const SpareOffer* spare : evidence.spares) {
      const auto mismatch = find_spare_mismatch(view, evidence, TargetId{index}, *spare);
      if (mismatch && !view.is_in_any_sync_set(TargetId{index})) {
        warnings.push_back(fmt::format("{} cannot replace {}: {}", spare->name,
                                       view.targets[index].name, *mismatch));
      }
    }
  }
  if (view.is_move_check_pending && (!evidence.joiners.empty() || !view.unrecorded_moves.empty())) {
    if (std::optional<std::string> reason = find_move_check_wait_reason(view, evidence)) {
      warnings.push_back(std::move(*reason));
    }
  }
  for (const Heartbeat* joiner : evidence.joiners) {
    const HostHeartbeat& host = *joiner->find_host();
    const auto entry = std::ranges::find(view.hosts, host.name, &HostEntry::name);
    if (entry == view.hosts.end()) {
      if (view.hosts.size() >= max_host_count) {
        warnings.push_back(fmt::format("{} cannot join: the cluster has the maximum of {} hosts",
                                       host.name, max_host_count));
      }
    } else if (entry->state == HostState::active && entry->incarnation != joiner->incarnation &&
               evidence.hosts[entry - view.hosts.begin()].is_recent) {
      warnings.push_back(fmt::format("a second process named {}, at {}, waits for the one at {}",
                                     host.name, host.address, entry->address));
    }
  }
  return warnings;
}

}  // namespace

ClusterStatus make_cluster_status(const NodeContext& context, Monitor& monitor) {
  const View& view = monitor.get_view();
  const Evidence evidence = monitor.collect_current_evidence();
  ClusterStatus status{.monitor_name = context.node.name,
                       .has_quorum = monitor.get_consensus().has_quorum(evidence.now),
                       .view = view,
                       .warnings = list_warnings(view, evidence)};
  status.view.name_filter.hashes = {};
  for (const SpareOffer* spare : evidence.spares) {
    status.spares.emplace_back(*spare).problem = find_spare_problem(view, evidence, *spare);
  }
  status.is_view_unconfirmed = monitor.get_consensus().is_view_unconfirmed();
  status.is_view_old = find_lost_view(view, evidence).has_value();
  std::ranges::copy(monitor.list_conflicts(evidence.now), std::back_inserter(status.warnings));
  for (uint32_t index = 0; index < monitor.count_known_monitors(); ++index) {
    status.monitors.push_back(describe_monitor(monitor, MonitorId{index}, evidence.now));
  }
  for (size_t index = 0; index < view.hosts.size(); ++index) {
    status.hosts.push_back(describe_host(monitor, evidence, index));
  }
  for (uint32_t index = 0; index < view.targets.size(); ++index) {
    status.targets.push_back(describe_target(monitor, evidence, TargetId{index}));
  }
  for (uint32_t index = 0; index < view.shards.size(); ++index) {
    status.shards.push_back(describe_shard(view, evidence, ShardId{index}));
  }
  return status;
}

}  // namespace fencevol
