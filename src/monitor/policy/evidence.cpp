#include "monitor/policy/evidence.h"

#include <algorithm>
#include <bit>

#include "cluster/overload.h"

namespace fencevol {
namespace {

class MajorityEvaluator {
 public:
  MajorityEvaluator(std::span<const Observation* const> observations, size_t monitor_count)
      : observations_(observations), majority_(get_majority(monitor_count)) {}

  Presence evaluate_host(Incarnation incarnation) {
    return evaluate_presence([incarnation](const Observation& observation) {
      const auto found = observation.absent_hosts.find(incarnation);
      return found != observation.absent_hosts.end() ? found->second : Presence{};
    });
  }

  Presence evaluate_target(uint32_t index, Incarnation incarnation) {
    return evaluate_presence([index, incarnation](const Observation& observation) {
      if (index >= observation.targets.size()) {
        return Presence{};
      }
      const TargetPresence& target = observation.targets[index];
      return Presence{target.presence.silence,
                      target.presence.is_disconnected && target.incarnation == incarnation};
    });
  }

  bool is_lease_over(HostIdentity identity) const {
    const size_t count = std::ranges::count_if(observations_, [&](const Observation* observation) {
      return std::ranges::binary_search(observation->expired_leases, identity);
    });
    return count >= majority_;
  }

  bool is_view_required(uint32_t target_index, ViewId id) const {
    const size_t count = std::ranges::count_if(observations_, [&](const Observation* observation) {
      const std::vector<ViewId>& ids = observation->leased_view_ids;
      return target_index < ids.size() && ids[target_index] >= id;
    });
    return count >= majority_;
  }

 private:
  template <class Getter>
  Presence evaluate_presence(Getter get_presence) {
    if (observations_.size() < majority_) {
      return {};
    }
    silences_.clear();
    size_t disconnect_count = 0;
    for (const Observation* observation : observations_) {
      const Presence presence = get_presence(*observation);
      silences_.push_back(presence.silence);
      disconnect_count += presence.is_disconnected ? 1 : 0;
    }
    std::ranges::sort(silences_, std::greater());
    return {silences_[majority_ - 1], disconnect_count >= majority_};
  }

  const std::span<const Observation* const> observations_;
  const size_t majority_;
  std::vector<Duration> silences_;
};

}  // namespace

Duration MemberEvidence::get_extended_timeout(Duration timeout, const Settings& settings) const {
  const auto get_round_trip = [](const auto& member) { return member.monitor_round_trip; };
  const Duration delay =
      heartbeat != nullptr ? std::visit(get_round_trip, heartbeat->member) : Duration::max();
  return delay == Duration::max() ? timeout
                                  : extend_timeout(timeout, delay, settings.stall_timeout);
}

const HostShardReport* HostEvidence::find_report(ShardId shard) const {
  const HostHeartbeat* host = find_heartbeat();
  return host != nullptr && to_integer(shard) < host->report.shards.size()
             ? &host->report.shards[to_integer(shard)]
             : nullptr;
}

std::span<const ShardReport> TargetEvidence::get_reports() const {
  const TargetHeartbeat* target = find_heartbeat();
  return target != nullptr && !has_foreign_store ? target->shards : std::span<const ShardReport>{};
}

const ShardReport* TargetEvidence::find_report(ShardId shard) const {
  const std::span<const ShardReport> reports = get_reports();
  const auto found = std::ranges::find(reports, shard, &ShardReport::shard);
  return found != reports.end() ? &*found : nullptr;
}

Duration TargetEvidence::get_disk_stall() const {
  Duration longest{};
  for (const ShardReport& report : get_reports()) {
    longest = std::max(longest, report.disk_stall);
  }
  return longest;
}

bool has_foreign_store(const View& view, const TargetHeartbeat& target) {
  // The view registers the store of only the node that it names.
  const bool is_named = target.name == view.get_target(target.target).name;
  return std::ranges::any_of(target.shards, [&](const ShardReport& report) {
    const VolumeId logged_id = report.logged_view.volume_id;
    return report.has_records() &&
           (is_named
                ? view.is_foreign_log(logged_id, target.target, target.store.registration.store_id)
                : view.is_foreign_volume(logged_id));
  });
}

Evidence collect_evidence(const View& view, const MemberRegistry& registry,
                          std::span<const Observation* const> observations, size_t monitor_count,
                          TimePoint now, std::string_view readmitted_name) {
  MajorityEvaluator evaluator(observations, monitor_count);
  const auto is_unanswered = [monitor_count](const Heartbeat& heartbeat) {
    const size_t unreachable_count =
        std::popcount(heartbeat.unreachable_monitors & ((1U << monitor_count) - 1));
    return unreachable_count >= get_majority(monitor_count);
  };
  const auto describe_member = [&](Incarnation incarnation, Presence presence) {
    const MemberRecord* record = registry.find_record(incarnation);
    return record != nullptr
               ? MemberEvidence{presence, &record->heartbeat, registry.is_recent(*record, now),
                                is_unanswered(record->heartbeat)}
               : MemberEvidence{presence};
  };
  Evidence evidence{.now = now};
  size_t accepting_count = 0;
  for (const Observation* observation : observations) {
    evidence.floors.merge_floors(observation->floors);
    accepting_count += observation->view_version >= view.version ? 1 : 0;
  }
  evidence.are_floors_final = accepting_count >= get_majority(monitor_count);
  evidence.hosts.reserve(view.hosts.size());
  for (uint32_t index = 0; index < view.hosts.size(); ++index) {
    const HostEntry& host = view.hosts[index];
    evidence.hosts.push_back(
        {describe_member(host.incarnation, evaluator.evaluate_host(host.incarnation)),
         host.state == HostState::fencing && evaluator.is_lease_over({HostId{index}, host.epoch})});
  }
  for (uint32_t index = 0; index < view.targets.size(); ++index) {
    const Incarnation incarnation = registry.get_incarnation(TargetId{index});
    evidence.targets.push_back(
        {describe_member(incarnation, evaluator.evaluate_target(index, incarnation))});
    TargetEvidence& target = evidence.targets.back();
    if (const TargetHeartbeat* heartbeat = target.find_heartbeat();
        heartbeat != nullptr && heartbeat->is_replaced_in(view.targets[index]) &&
        heartbeat->name != readmitted_name) {
      target = {{target.presence}};
    }
    target.rejects_fencing_hosts = evaluator.is_view_required(index, view.get_id());
    target.has_foreign_store =
        target.heartbeat != nullptr && has_foreign_store(view, *target.find_heartbeat());
  }
  for (const auto& [incarnation, record] : registry.get_records()) {
    if (registry.is_recent(record, now)) {
      evidence.member_cold_start =
          std::max(evidence.member_cold_start, record.heartbeat.confirmed_cold_start);
    }
    const HostHeartbeat* host = record.heartbeat.find_host();
    if (host != nullptr && registry.is_recent(record, now)) {
      evidence.running_hosts.push_back(host);
    }
    // A host that could get no lease would only make the others wait for it.
    if (host != nullptr && !host->identity && !host->is_leaving && !host->is_join_deferred &&
        record.heartbeat.release.newest_wire_version >= view.wire_level &&
        !is_unanswered(record.heartbeat) && registry.is_recent(record, now)) {
      evidence.joiners.push_back(&record.heartbeat);
    }
  }
  return evidence;
}

const ShardReport* find_serving_report(const View& view, const Evidence& evidence, ShardId shard) {
  const ShardEntry& entry = view.get_shard(shard);
  const TargetEvidence& primary = evidence.get_target(entry.primary);
  const ShardReport* report = primary.find_report(shard);
  const bool is_serving = report != nullptr && report->role == ReplicaRole::primary &&
                          report->revision == entry.revision &&
                          primary.get_incarnation() == entry.primary_incarnation;
  return is_serving ? report : nullptr;
}

bool is_shard_serving(const View& view, const Evidence& evidence, ShardId shard) {
  return find_serving_report(view, evidence, shard) != nullptr &&
         evidence.get_target(view.get_shard(shard).primary).is_recent;
}

bool is_end_confirmed(const View& view, const Evidence& evidence, HostId host) {
  const HostHeartbeat* heartbeat = evidence.hosts.at(to_integer(host)).find_heartbeat();
  return heartbeat != nullptr && heartbeat->ended_epoch >= view.find_host(host)->epoch &&
         !heartbeat->has_promised_lease;
}

bool is_fence_in_effect(const View& view, const Evidence& evidence, HostId host) {
  return view.find_host(host)->state == HostState::fencing &&
         (evidence.hosts.at(to_integer(host)).is_lease_over ||
          is_end_confirmed(view, evidence, host)) &&
         std::ranges::all_of(evidence.targets, &TargetEvidence::rejects_fencing_hosts);
}

}  // namespace fencevol
