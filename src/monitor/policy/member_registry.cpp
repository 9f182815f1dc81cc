#include "monitor/policy/member_registry.h"

#include <algorithm>
#include <set>

#include "base/counters.h"

namespace fencevol {
namespace {

constexpr Duration record_lifetime = 30s;
constexpr int recent_interval_count = 4;

// A member that has closed its connection counts again once it is heard through another monitor.
bool has_exited(const MemberRecord& record) {
  return record.is_disconnected && record.report_time <= record.direct_time;
}

}  // namespace

MemberRegistry::MemberRegistry(const Settings& settings, size_t target_count, TimePoint now)
    : heartbeat_interval_(settings.heartbeat_interval),
      lease_timeout_(settings.lease_timeout),
      displacement_timeout_(std::max(settings.lease_timeout, settings.target_timeout)),
      target_incarnations_(target_count),
      last_run_time_(now),
      listening_since_(now) {}

void MemberRegistry::advance_time(TimePoint now) {
  const TimePoint previous_time = std::exchange(last_run_time_, now);
  const Duration gap = now - previous_time;
  if (gap > monitor_pause_threshold) {
    increment_counter<"membership.monitor_paused">();
    // Connections outlast a short pause, so the next run receives the heartbeats sent during it.
    if (gap >= lease_timeout_ / 2 ||
        previous_time - listening_since_ >= recent_interval_count * heartbeat_interval_) {
      absence_start_ = run_time_;
    }
    listening_since_ = now;
  } else {
    run_time_ += gap;
  }
}

bool MemberRegistry::record_heartbeat(const Heartbeat& heartbeat, bool is_direct, TimePoint now) {
  const bool is_new = !records_.contains(heartbeat.incarnation);
  if (is_new && records_.size() >= max_record_count) {
    return false;
  }
  MemberRecord& record = records_[heartbeat.incarnation];
  if (is_direct) {
    record.direct_time = now;
    record.direct_run_time = run_time_;
    record.is_unanswered =
        (heartbeat.unreachable_monitors >> to_integer(heartbeat.receiver.monitor) & 1U) != 0;
  }
  if (heartbeat.sequence > record.heartbeat.sequence) {
    if (is_new || now - record.report_time > lease_timeout_) {
      record.contact_start_time = now;
    }
    record.heartbeat = heartbeat;
    // A heartbeat that an outage has delayed still claims the lease from before the outage.
    record.heartbeat.lease_held_duration =
        std::min(heartbeat.lease_held_duration, now - record.contact_start_time + 1ns);
    record.report_time = now;
  }
  if (const TargetHeartbeat* target = heartbeat.find_target()) {
    target_incarnations_.at(to_integer(target->target)) = heartbeat.incarnation;
  }
  return true;
}

void MemberRegistry::add_connection(Incarnation incarnation) {
  MemberRecord& record = records_.at(incarnation);
  ++record.connection_count;
  record.is_disconnected = false;
}

void MemberRegistry::remove_connection(Incarnation incarnation, bool is_closed_by_member) {
  MemberRecord& record = records_.at(incarnation);
  // A running host closes a connection only after this monitor's answers have been missing.
  const bool may_reconnect =
      record.heartbeat.find_host() != nullptr &&
      (record.is_unanswered ||
       run_time_ - record.direct_run_time >= recent_interval_count * heartbeat_interval_);
  record.is_disconnected = --record.connection_count == 0 && is_closed_by_member && !may_reconnect;
}

void MemberRegistry::remove_old_records(const View& view, TimePoint now) {
  std::set<Incarnation> named(target_incarnations_.begin(), target_incarnations_.end());
  for (const HostEntry& host : view.hosts) {
    named.insert(host.incarnation);
  }
  std::erase_if(records_, [&](const auto& entry) {
    const auto& [incarnation, record] = entry;
    return record.connection_count == 0 && now - record.report_time > record_lifetime &&
           !named.contains(incarnation);
  });
}

const MemberRecord* MemberRegistry::find_record(Incarnation incarnation) const {
  const auto found = records_.find(incarnation);
  return found != records_.end() ? &found->second : nullptr;
}

Incarnation MemberRegistry::get_incarnation(TargetId target) const {
  return to_integer(target) < target_incarnations_.size() ? target_incarnations_[to_integer(target)]
                                                          : Incarnation{};
}

// A displaced process stays refused, so a pause that causes no failover must not displace it.
const TargetHeartbeat* MemberRegistry::find_other_process(TargetId target, Incarnation incarnation,
                                                          TimePoint now) const {
  const MemberRecord* current = find_record(get_incarnation(target));
  const bool is_running =
      current != nullptr && current->heartbeat.incarnation != incarnation &&
      !has_exited(*current) &&
      now - std::max(current->report_time, listening_since_) < displacement_timeout_;
  return is_running ? current->heartbeat.find_target() : nullptr;
}

bool MemberRegistry::is_recent(const MemberRecord& record, TimePoint now) const {
  return !has_exited(record) &&
         now - record.report_time < recent_interval_count * heartbeat_interval_;
}

bool MemberRegistry::is_absent(Incarnation incarnation) const {
  const MemberRecord* record = find_record(incarnation);
  const Duration start =
      record != nullptr ? std::max(record->direct_run_time, absence_start_) : absence_start_;
  return (record != nullptr && record->is_disconnected) ||
         run_time_ - start >= recent_interval_count * heartbeat_interval_;
}

Presence MemberRegistry::get_presence(Incarnation incarnation, TimePoint now) const {
  const MemberRecord* record = find_record(incarnation);
  if (record == nullptr) {
    return {.silence = now - listening_since_};
  }
  return {now - std::max(record->direct_time, listening_since_), record->is_disconnected};
}

std::vector<std::string> MemberRegistry::list_unobserved_addresses(const View& view,
                                                                   const ClusterConfig& cluster,
                                                                   TimePoint now) const {
  if (now - listening_since_ < lease_timeout_) {
    return {};
  }
  std::set<std::string_view> addresses;
  for (const TargetEntry& target : view.targets) {
    addresses.insert(target.address);
  }
  for (const HostEntry& host : view.hosts) {
    if (!host.is_removed && !host.address.empty()) {
      addresses.insert(host.address);
    }
  }
  for (const std::vector<NodeConfig>* nodes : {&cluster.targets, &cluster.hosts}) {
    for (const NodeConfig& node : *nodes) {
      addresses.insert(node.address);
    }
  }
  for (const auto& [incarnation, record] : records_) {
    if (get_presence(incarnation, now).silence < lease_timeout_) {
      std::visit([&](const auto& member) { addresses.erase(member.address); },
                 record.heartbeat.member);
    }
  }
  return {addresses.begin(), addresses.end()};
}

Observation MemberRegistry::make_observation(const View& view, TimePoint now) const {
  Observation observation;
  for (const HostEntry& host : view.hosts) {
    if (host.state == HostState::active) {
      const Presence presence = get_presence(host.incarnation, now);
      if (presence.is_disconnected || presence.silence > 2 * heartbeat_interval_) {
        observation.absent_hosts.emplace(host.incarnation, presence);
      }
    }
  }
  for (const Incarnation incarnation : target_incarnations_) {
    observation.targets.push_back(
        {incarnation, get_presence(incarnation, now), is_absent(incarnation)});
  }
  return observation;
}

}  // namespace fencevol
