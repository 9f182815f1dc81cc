#include "monitor/policy/policy.h"

#include <algorithm>

#include "base/counters.h"
#include "monitor/policy/disk_proof.h"
#include "monitor/policy/move_proof.h"
#include "monitor/policy/override_rules.h"
#include "monitor/policy/reconfiguration.h"
#include "monitor/policy/spare_rules.h"
#include "monitor/policy/view_proof.h"

namespace fencevol {
namespace {

constexpr Duration floor_update_interval = 5s;

// I16. The new revisions void the requests and reports that concern the previous machine.
void register_target_machines(PolicyRound& round) {
  for (uint32_t index = 0; index < round.view.targets.size(); ++index) {
    const TargetEvidence& target = round.evidence.targets[index];
    const TargetHeartbeat* heartbeat = target.find_heartbeat();
    if (!target.is_recent || heartbeat == nullptr ||
        heartbeat->boot_id == round.view.targets[index].boot_id) {
      continue;
    }
    increment_counter<"membership.target_machine_registered">();
    TargetEntry& entry = round.draft.edit_view().targets[index];
    entry.boot_id = heartbeat->boot_id;
    ++entry.generation;
    for (uint32_t shard = 0; shard < round.view.shards.size(); ++shard) {
      if (round.view.shards[shard].is_replica(TargetId{index})) {
        round.draft.edit_shard(ShardId{shard});
      }
    }
  }
}

// I16: raise_committed_floors() saves the position of the same report in the same view, and that
// position covers every commit in which an excluded target took part.
void confirm_exclusions(PolicyRound& round) {
  for (uint32_t index = 0; index < round.view.shards.size(); ++index) {
    if (!round.view.shards[index].unconfirmed_exclusions.empty() &&
        find_serving_report(round.view, round.evidence, ShardId{index}) != nullptr) {
      round.draft.edit_view().shards[index].unconfirmed_exclusions.clear();
    }
  }
}

void confirm_logged_settings(PolicyRound& round) {
  const View& view = round.view;
  const ShardReport* report = find_serving_report(view, round.evidence, metadata_shard);
  if (view.logged_settings_revision != view.settings_revision && report != nullptr &&
      report->settings_revision == view.settings_revision) {
    round.draft.edit_view().logged_settings_revision = view.settings_revision;
  }
}

// The monitors are formatted separately, so the view that starts the first primary draws the id.
void assign_volume_id(PolicyRound& round) {
  if (round.view.volume_id == VolumeId{} && round.draft.has_changes() &&
      round.draft.edit_view().has_served()) {
    round.draft.edit_view().volume_id = round.evidence.new_volume_id;
    round.draft.edit_view().accepts_logs_without_volume_id = round.view.has_served();
  }
}

// For monitors that were formatted again, or whose disks are from before the upgrade.
void restore_volume_id(const Evidence& evidence, const TargetEvidence& forced_target, View& view) {
  view.volume_id = evidence.new_volume_id;
  view.accepts_logs_without_volume_id = true;
  const auto adopt_logged_id = [&view](const TargetEvidence& target) {
    for (const ShardReport& report : target.get_reports()) {
      if (report.logged_view.volume_id != VolumeId{}) {
        view.volume_id = report.logged_view.volume_id;
      }
    }
  };
  std::ranges::for_each(evidence.targets, adopt_logged_id);
  adopt_logged_id(forced_target);
}

bool has_proven_copy(const ShardEntry& entry, const Evidence& evidence, ShardId shard) {
  return std::ranges::any_of(entry.in_sync, [&](TargetId holder) {
    const ShardReport* report = evidence.find_recent_report(holder, shard);
    return report != nullptr &&
           (report->role == ReplicaRole::primary || report->role == ReplicaRole::backup);
  });
}

// I16: a shard without a proven copy may next be offered an old disk. What the hosts and the other
// replicas know is saved at once, because they forget it when they restart.
void save_known_commits(PolicyRound& round) {
  for (uint32_t index = 0; index < round.view.shards.size(); ++index) {
    const ShardId shard{index};
    const ShardEntry& entry = round.view.get_shard(shard);
    if (has_proven_copy(entry, round.evidence, shard)) {
      continue;
    }
    const LogPosition position = find_newest_commit(round.view, round.evidence, shard).position;
    if (position > entry.committed_floor) {
      increment_counter<"membership.known_commit_saved">();
      round.draft.edit_view().shards[index].committed_floor = position;
    }
  }
}

// Runs last, so that every new view covers the positions that its changes relied on. The last
// report of a primary that has gone is saved at once, before its successor's report replaces it.
void raise_committed_floors(PolicyRound& round) {
  const Duration age = round.evidence.now - round.timers.floor_update_time;
  bool is_due = false;
  for (uint32_t index = 0; index < round.view.shards.size(); ++index) {
    const ShardEntry& entry = round.view.shards[index];
    const ShardReport* report = find_serving_report(round.view, round.evidence, ShardId{index});
    if (report != nullptr && report->committed_position > entry.committed_floor) {
      is_due = is_due || round.draft.has_changes() || age >= floor_update_interval ||
               !round.evidence.get_target(entry.primary).is_recent;
    }
  }
  if (is_due) {
    raise_floors_to_reports(round.view, round.evidence, round.draft.edit_view());
    round.timers.floor_update_time = round.evidence.now;
  }
}

// Returns whether a running in-sync target reaches the committed floor and is ahead of `position`.
bool has_newer_copy(const ShardEntry& entry, const Evidence& evidence, ShardId shard,
                    LogPosition position) {
  return std::ranges::any_of(entry.in_sync, [&](TargetId holder) {
    const ShardReport* report = evidence.find_recent_report(holder, shard);
    return report != nullptr && report->last_position > position &&
           report->last_position >= entry.committed_floor;
  });
}

// A shard with a newer copy may be waiting only because another shard of that disk is stale, so it
// is forced only if no other shard is.
std::vector<ShardId> select_forced_shards(const View& view, const Evidence& evidence,
                                          const TargetEvidence& candidate) {
  std::vector<ShardId> shards;
  std::vector<ShardId> shards_with_newer_copy;
  for (uint32_t index = 0; index < view.shards.size(); ++index) {
    const ShardId shard{index};
    const ShardReport* report = candidate.find_report(shard);
    if (report != nullptr && !is_shard_serving(view, evidence, shard)) {
      const bool is_behind =
          has_newer_copy(view.get_shard(shard), evidence, shard, report->last_position);
      (is_behind ? shards_with_newer_copy : shards).push_back(shard);
    }
  }
  return shards.empty() ? shards_with_newer_copy : shards;
}

// A view that may be old does not tell which copy is in sync, so no newer log is discarded. The
// shards of the peer's override count as newer even before their first record.
std::vector<ShardId> select_newest_shards(const View& view, const Evidence& evidence,
                                          TargetId target) {
  std::vector<ShardId> shards;
  for (uint32_t index = 0; index < view.shards.size(); ++index) {
    const ShardId shard{index};
    const ShardEntry& entry = view.get_shard(shard);
    const ShardReport* report = evidence.get_target(target).find_report(shard);
    const bool is_forced =
        is_shard_forced(view, evidence, shard) &&
        (entry.primary != target ||
         entry.primary_incarnation == evidence.get_target(target).get_incarnation());
    if (report != nullptr && !is_forced && !find_newer_log(view, evidence, *report)) {
      shards.push_back(shard);
    }
  }
  return shards;
}

}  // namespace

void raise_floors_to_reports(const View& view, const Evidence& evidence, View& next) {
  for (uint32_t index = 0; index < view.shards.size(); ++index) {
    const ShardReport* report = find_serving_report(view, evidence, ShardId{index});
    if (report != nullptr && report->committed_position > view.shards[index].committed_floor) {
      LogPosition& floor = next.shards[index].committed_floor;
      floor = std::max(floor, report->committed_position);
    }
  }
}

std::optional<Decision> decide_next_view(const View& view, const Evidence& evidence,
                                         const Settings& settings, PolicyTimers& timers) {
  timers.join_times.resize(view.hosts.size());
  timers.hosts.resize(view.hosts.size());
  timers.shards.resize(view.shards.size());
  timers.backoffs.resize(view.targets.size());
  timers.targets.resize(view.targets.size());
  PolicyRound round{view, evidence, settings, timers};
  if (evidence.epoch_floor > view.epoch_floor) {
    raise_epoch_floor(round);
    return round.draft.take_decision();
  }
  if (find_view_wait_reason(view, evidence)) {
    return std::nullopt;
  }
  if (evidence.is_cold_start(view)) {
    if (!find_shard_without_copy(view, evidence)) {
      confirm_view(evidence, round.draft);
      start_move_check(evidence, round.draft);
      register_target_machines(round);
    }
    return round.draft.take_decision();
  }
  if (renumber_cold_start(round) || apply_override_rules(round)) {
    return round.draft.take_decision();
  }
  if (settings.lease_timeout > view.max_lease_timeout) {
    round.draft.edit_view().max_lease_timeout = settings.lease_timeout;
  }
  register_target_machines(round);
  apply_store_rules(round);
  apply_move_rules(round);
  apply_slow_target_rules(round);
  apply_spare_rules(round);
  apply_host_rules(round);
  confirm_exclusions(round);
  confirm_logged_settings(round);
  for (uint32_t index = 0; index < view.shards.size(); ++index) {
    if (!view.is_override_unconfirmed(ShardId{index})) {
      apply_shard_rules(round, ShardId{index});
    }
  }
  assign_volume_id(round);
  save_known_commits(round);
  raise_committed_floors(round);
  return round.draft.take_decision();
}

namespace {

Status draft_override(const View& view, const Evidence& evidence, TargetId target,
                      ViewDraft& draft) {
  const std::string& name = view.get_target(target).name;
  const TargetEvidence& candidate = evidence.get_target(target);
  if (!candidate.is_recent) {
    return make_error(ErrorCode::unavailable, "{} sends no heartbeats", name);
  }
  if (candidate.has_foreign_store) {
    return make_error(ErrorCode::invalid_argument, "{}", describe_foreign_store(name));
  }
  const std::optional<TargetId> diverged = find_diverged_target(view, evidence);
  if (diverged && std::ranges::all_of(evidence.targets, &TargetEvidence::is_recent)) {
    return make_error(ErrorCode::invalid_argument,
                      "the logs of {} and of its running peer are from different histories; stop "
                      "the target that has not served last, and force the other one",
                      name);
  }
  const bool is_view_unproven = find_view_wait_reason(view, evidence).has_value();
  const std::vector<ShardId> shards = is_view_unproven
                                          ? select_newest_shards(view, evidence, target)
                                          : select_forced_shards(view, evidence, candidate);
  if (shards.empty() && is_view_unproven) {
    return make_error(ErrorCode::invalid_argument,
                      "the running peer of {} has the newer log of every shard that is left; force "
                      "the peer, or stop it to discard its logs",
                      name);
  }
  if (shards.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "every shard that {} reports has a serving primary", name);
  }
  if (evidence.is_cold_start(view)) {
    confirm_view(evidence, draft);
    restore_from_logs(evidence, diverged != target ? diverged : std::nullopt, draft);
  } else if (is_view_unproven) {
    draft.edit_view().epoch_floor = evidence.make_floor_above(view.epoch_floor);
  }
  // A lost view may have ended a drain, which would otherwise leave one copy again.
  for (uint32_t index = 0; index < view.targets.size(); ++index) {
    if (view.targets[index].is_drained && find_lost_view(view, evidence)) {
      draft.edit_view().targets[index].is_drained = false;
      draft.add_event("undrain", view.targets[index].name, "the monitors have lost later views");
    }
  }
  adopt_recorded_moves(view, evidence, draft);
  adopt_target_names(view, evidence, draft);
  const std::string name_in_view = draft.edit_view().get_target(target).name;
  // The monitors would otherwise refuse the forced process, whose move their view lacks.
  if (const std::string& address = candidate.find_heartbeat()->address;
      address != draft.edit_view().get_target(target).address) {
    move_target(draft, target, address);
  }
  skip_move_proof(draft);
  if (view.volume_id == VolumeId{}) {
    restore_volume_id(evidence, candidate, draft.edit_view());
  }
  for (const ShardId shard : shards) {
    const ShardReport* report = candidate.find_report(shard);
    increment_counter<"membership.primary_forced">();
    if (!view.is_unverified(shard)) {
      draft.edit_view().unverified_shards.push_back(shard);  // I23
    }
    if (!view.is_override_unconfirmed(shard)) {
      draft.edit_view().unconfirmed_overrides.push_back(shard);
    }
    ShardEntry& entry = draft.edit_shard(shard);
    draft.add_event("override", name_in_view,
                    fmt::format("forced primary of shard {} at position {}:{}; the floor was {}:{}",
                                shard, report->last_position.epoch, report->last_position.lsn,
                                entry.committed_floor.epoch, entry.committed_floor.lsn));
    entry.epoch = std::max(
        {entry.epoch, evidence.floors.get_floor(shard).epoch, ShardEpoch{evidence.epoch_floor}});
    for (const TargetEvidence& replica : evidence.targets) {
      if (const ShardReport* log = replica.find_report(shard)) {
        entry.epoch = std::max(entry.epoch, log->last_position.epoch);
      }
    }
    entry.epoch = draft.edit_view().raise_to_floor(get_next(entry.epoch));
    entry.override_epoch = entry.epoch;
    entry.primary = target;
    entry.primary_incarnation = candidate.get_incarnation();
    entry.in_sync = {target};
    entry.unconfirmed_exclusions.clear();
    if (!report->last_position.reaches(entry.committed_floor)) {
      entry.committed_floor = report->last_position;
    }
  }
  return {};
}

// A target that is down, or that cannot read its store, may have the data.
Status check_store_is_blank(const View& view, const Evidence& evidence, TargetId target) {
  const std::string& name = view.get_target(target).name;
  const TargetEvidence& member = evidence.get_target(target);
  const StoreReport* store = member.find_store_report();
  if (store == nullptr) {
    return make_error(ErrorCode::busy, "{} is down; if its drive is lost, start it with a new one",
                      name);
  }
  if (store->state != StoreState::blank || store->has_deleted_store) {
    return make_error(ErrorCode::busy, "{} may have data{}", name,
                      store->problem.empty() ? "" : ": " + store->problem);
  }
  if (member.get_reports().size() != view.shards.size()) {
    return make_error(ErrorCode::busy, "{} has yet to report its shards", name);
  }
  for (const TargetHeartbeat* other : evidence.unnamed_targets) {
    if (other->target == target && other->name != member.find_heartbeat()->name) {
      return make_error(ErrorCode::busy,
                        "{0} runs beside {1}, and may have data; stop {1} and force {0}, or else "
                        "stop {0}",
                        other->name, name);
    }
  }
  return {};
}

}  // namespace

Result<Decision> decide_forced_primary(const View& view, const Evidence& evidence,
                                       TargetId target) {
  if (to_integer(target) >= view.targets.size()) {
    return make_error(ErrorCode::not_found, "target index is {}; the cluster has {} targets",
                      target, view.targets.size());
  }
  if (const TargetEvidence& candidate = evidence.get_target(target);
      candidate.is_recent &&
      !std::ranges::all_of(candidate.get_reports(), &ShardReport::has_store)) {
    return make_error(ErrorCode::invalid_argument, "{} has no usable store",
                      view.get_target(target).name);
  }
  ViewDraft draft(view);
  return draft_override(view, evidence, target, draft).map([&] { return *draft.take_decision(); });
}

Result<Decision> decide_volume_reset(const View& view, const Evidence& evidence, TargetId target,
                                     VolumeId new_volume_id) {
  Status status;
  for (uint32_t index = 0; status && index < view.targets.size(); ++index) {
    status = check_store_is_blank(view, evidence, TargetId{index});
  }
  ViewDraft draft(view);
  return status.and_then([&] { return draft_override(view, evidence, target, draft); }).map([&] {
    draft.edit_view().volume_id = new_volume_id;
    draft.edit_view().accepts_logs_without_volume_id = false;
    start_volume_epoch(draft, "the operator has reset the pair, which discards all its disks");
    return *draft.take_decision();
  });
}

std::optional<Decision> decide_override_confirmation(const View& view,
                                                     const OverrideEpochs& epochs) {
  ViewDraft draft(view);
  for (const auto& [shard, epoch] : epochs) {
    if (view.is_override_unconfirmed(shard) && view.get_shard(shard).override_epoch == epoch) {
      std::erase(draft.edit_view().unconfirmed_overrides, shard);
    }
  }
  return draft.take_decision();
}

std::string describe_shard_wait(const View& view, const Evidence& evidence, ShardId shard) {
  if (std::optional<std::string> reason = find_view_wait_reason(view, evidence)) {
    return std::move(*reason);
  }
  const ShardEntry& entry = view.get_shard(shard);
  const std::string& name = view.get_target(entry.primary).name;
  const TargetEvidence& primary = evidence.get_target(entry.primary);
  const ShardReport* report = primary.find_report(shard);
  if (view.is_override_unconfirmed(shard)) {
    return fmt::format(
        "`force {}` has not confirmed its override, so both logs are unchanged; if that command "
        "has ended, force the target whose data is to be kept",
        name);
  }
  if (!primary.is_recent) {
    return fmt::format("primary {} is down, and {}", name,
                       entry.in_sync.size() == 1 ? "no other target is in sync"
                                                 : "no other target is proven current");
  }
  if (report == nullptr) {
    return fmt::format("primary {} is starting", name);
  }
  std::optional<std::string> reason;
  if (report->last_position < evidence.floors.get_required_position(view, shard) ||
      (report->change && report->change->kind == ShardChangeKind::restart_unproven_primary)) {
    reason = find_proof_wait_reason(view, evidence, entry.primary);
  }
  if (!reason && !report->waiting_reason.empty()) {
    reason = report->waiting_reason;
  }
  return fmt::format("primary {}: {}", name, reason.value_or("it is starting the shard epoch"));
}

View make_initial_view(const ClusterConfig& cluster, Duration lease_timeout) {
  View view{.cluster_id = cluster.cluster_id,
            .version = 1,
            .volume_size = cluster.volume_size,
            .max_lease_timeout = lease_timeout,
            .min_copies = cluster.min_copies};
  for (const NodeConfig& monitor : cluster.monitors) {
    view.monitors.push_back({monitor.name, monitor.address});
  }
  for (const NodeConfig& target : cluster.targets) {
    view.targets.push_back({target.name, target.address});
  }
  view.added_targets = cluster.added_targets;
  const auto target_count = static_cast<uint32_t>(view.targets.size());
  for (uint32_t shard = 0; shard <= cluster.data_shard_count; ++shard) {
    ShardEntry& entry = view.shards.emplace_back();
    for (uint32_t replica = 0; replica < std::min(target_count, 2U); ++replica) {
      entry.replicas.push_back(TargetId{(shard + replica) % target_count});
    }
    entry.primary = entry.replicas.front();
    entry.in_sync = entry.replicas;
  }
  return view;
}

}  // namespace fencevol
