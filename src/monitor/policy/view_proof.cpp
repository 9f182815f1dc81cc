#include "monitor/policy/view_proof.h"

#include <algorithm>

#include "base/counters.h"
#include "base/units.h"
#include "monitor/policy/host_hold.h"
#include "monitor/policy/move_proof.h"

namespace fencevol {
namespace {

// Whether the log has an epoch that no predecessor of `view` has issued. A cold start exceeds each
// of its predecessors by override_generation_step, so a closer one is of another history.
bool has_unknown_epoch(const View& view, const ShardReport& report) {
  const ShardEntry& entry = view.get_shard(report.shard);
  const ShardEpoch epoch = std::max(report.last_position.epoch, report.committed_position.epoch);
  const Generation cold_start = report.logged_view.id.cold_start;
  return epoch > entry.epoch ||
         (epoch >= entry.override_epoch && cold_start != view.confirmed_cold_start &&
          cold_start.number + override_generation_step > view.confirmed_cold_start.number);
}

// Returns what `report` shows of a view that the monitors have lost.
std::optional<std::string> describe_lost_view(const View& view, const Evidence& evidence,
                                              TargetId target, const ShardReport& report) {
  const ShardEntry& entry = view.get_shard(report.shard);
  const ShardEpoch epoch = std::max(report.last_position, report.committed_position).epoch;
  if (has_unknown_epoch(view, report) &&
      (evidence.is_cold_start(view) || !entry.is_confirmed_excluded(target))) {
    return fmt::format("epoch {} of shard {}, and they have {}", epoch, report.shard, entry.epoch);
  }
  if (!evidence.is_cold_start(view) || report.last_position.epoch < entry.override_epoch) {
    return std::nullopt;
  }
  const auto host = std::ranges::find_if_not(
      report.logged_hosts, [&view](const LoggedHost& logged) { return logged.is_known_to(view); });
  if (host != report.logged_hosts.end()) {
    return fmt::format("records of epoch {} of host number {}, which their view does not show",
                       host->get_newest_epoch(), host->host);
  }
  if (report.logged_settings && report.logged_settings->revision > view.settings_revision) {
    return "a record of a `config apply` or `host` command that their view does not show";
  }
  if (report.logged_view.id > view.get_id()) {
    return fmt::format("a record of view {}, and they have {}", report.logged_view.id.version,
                       view.version);
  }
  return std::nullopt;
}

std::optional<std::string> describe_lost_view(const View& view, const Evidence& evidence,
                                              TargetId id) {
  const TargetEvidence& target = evidence.get_target(id);
  for (uint32_t shard = 0; shard < view.shards.size(); ++shard) {
    const ShardReport* report = target.find_report(ShardId{shard});
    if (auto detail =
            report != nullptr ? describe_lost_view(view, evidence, id, *report) : std::nullopt) {
      return detail;
    }
  }
  if (target.is_recent && target.heartbeat->get_view_id() > view.get_id() &&
      evidence.is_cold_start(view)) {
    return fmt::format("view {}, and they have {}", target.heartbeat->view_version, view.version);
  }
  return std::nullopt;
}

// Returns the running target that is behind another one on the fewest shards that have yet to be
// forced. `witness` wins a tie.
TargetId find_newest_target(const View& view, const Evidence& evidence, TargetId witness) {
  const auto count_newest_logs = [&](TargetId target) {
    size_t count = 0;
    for (uint32_t index = 0; index < view.shards.size(); ++index) {
      if (is_shard_forced(view, evidence, ShardId{index})) {
        continue;
      }
      const ShardReport* report = evidence.find_recent_report(target, ShardId{index});
      count += report != nullptr && report->has_store && !find_newer_log(view, evidence, *report)
                   ? 1
                   : 0;
    }
    return count;
  };
  TargetId newest = witness;
  for (uint32_t index = 0; index < view.targets.size(); ++index) {
    if (count_newest_logs(TargetId{index}) > count_newest_logs(newest)) {
      newest = TargetId{index};
    }
  }
  return newest;
}

std::optional<TargetId> find_unheard_target(const View& view, const Evidence& evidence) {
  for (uint32_t shard = 0; shard < view.shards.size(); ++shard) {
    for (const TargetId replica : view.shards[shard].replicas) {
      const ShardReport* report = evidence.find_recent_report(replica, ShardId{shard});
      if (report == nullptr || report->omits_logged_hosts ||
          evidence.get_target(replica).has_unknown_address) {
        return replica;
      }
    }
  }
  return std::nullopt;
}

void fence_unknown_epoch(const LoggedHost& logged, ViewDraft& draft) {
  View& view = draft.edit_view();
  const uint32_t index = to_integer(logged.host);
  // Monitors that were formatted again may have repeated the number and the epoch.
  if (index >= max_host_count || (view.has_served() && logged.is_known_to(view))) {
    return;
  }
  while (view.hosts.size() <= index) {
    view.hosts.push_back({.name = fmt::format("unknown host {}", view.hosts.size()),
                          .state = HostState::fenced,
                          .epoch = HostEpoch{1},
                          .is_removed = true});
  }
  HostEntry& entry = view.hosts[index];
  entry.state = HostState::fencing;
  entry.epoch = std::max(entry.epoch, logged.get_newest_epoch());
  draft.add_event("fencing", entry.name,
                  fmt::format("epoch {}: the monitors have lost its views", entry.epoch));
}

void restore_settings(const OperatorSettings& settings, ViewDraft& draft) {
  increment_counter<"membership.settings_restored">();
  View& view = draft.edit_view();
  view.settings_revision = settings.revision;
  view.volume_size = std::max(view.volume_size, settings.volume_size);
  view.min_copies = std::clamp<uint32_t>(settings.min_copies, 1, view.targets.size());
  draft.add_event("configuration", "volume",
                  fmt::format("restored from the log: volume_size is {}, and min_copies is {}",
                              format_size(view.volume_size), view.min_copies));
  for (HostEntry& host : view.hosts) {
    host.is_held = false;
    // The record does not say whose clients a `host fence` has revoked.
    if (!host.has_epoch()) {
      host.revoke_clients();
    }
  }
  for (const std::string& name : settings.held_host_names) {
    if (const Status status = set_hold(draft, name, true, "restored from the log"); !status) {
      draft.add_event("hold", name, "not restored: " + status.error().message);
    }
  }
}

}  // namespace

std::optional<std::string> find_lost_view(const View& view, const Evidence& evidence) {
  // The logs of such a spare would be attributed to the target that it has replaced.
  if (std::ranges::any_of(evidence.unnamed_targets, [&view](const TargetHeartbeat* target) {
        return shows_lost_replacement(view, *target);
      })) {
    return describe_lost_move(view, evidence);
  }
  for (uint32_t index = 0; index < view.targets.size(); ++index) {
    const TargetId witness{index};
    if (const auto detail = describe_lost_view(view, evidence, witness)) {
      const TargetId newest = find_newest_target(view, evidence, witness);
      return fmt::format("{} has {}", view.get_target(newest).name,
                         describe_lost_view(view, evidence, newest)
                             .value_or("the newest logs, and its peer has " + *detail));
    }
  }
  for (uint32_t shard = 0; shard < view.shards.size(); ++shard) {
    if (const ShardEpoch epoch = evidence.floors.get_floor(ShardId{shard}).epoch;
        epoch > view.shards[shard].epoch) {
      return fmt::format("a target has served epoch {} of shard {}, and they have {}", epoch, shard,
                         view.shards[shard].epoch);
    }
  }
  return describe_lost_move(view, evidence);
}

// A view that has never served is that of monitors which were formatted again.
bool is_cold_start_needed(const View& view, const Evidence& evidence) {
  return (view.has_served() ? describe_lost_move(view, evidence) : find_lost_view(view, evidence))
      .has_value();
}

std::string describe_foreign_store(std::string_view target_name) {
  return fmt::format(
      "the store of {} belongs to another volume with the same cluster_id, and is left unchanged; "
      "restart it with its own store or a blank one",
      target_name);
}

// I22
std::optional<std::string> find_view_wait_reason(const View& view, const Evidence& evidence) {
  const std::optional<TargetId> target =
      evidence.is_cold_start(view) ? find_unheard_target(view, evidence) : std::nullopt;
  if (target && evidence.get_target(*target).has_foreign_store) {
    return describe_foreign_store(view.get_target(*target).name);
  }
  std::string absence =
      target ? fmt::format(
                   "{0} may hold newer data than they know of; waiting for {0} to compare logs",
                   view.get_target(*target).name)
             : "";
  if (target && evidence.get_target(*target).is_recent &&
      evidence.get_target(*target).has_unknown_address) {
    const std::string& expected = view.get_target(*target).address;
    const std::string& actual = evidence.get_target(*target).find_heartbeat()->address;
    absence += actual != expected
                   ? fmt::format(" at {}; if it has moved to {}, run `fencevol config apply`",
                                 expected, actual)
                   : fmt::format(
                         " at the address in their file; if the store at {} is its current "
                         "one, run `fencevol config apply` with that address",
                         actual);
  }
  if (const std::optional<TargetId> diverged = find_diverged_target(view, evidence)) {
    return fmt::format(
        "the logs of {} are from another history than the monitors' state, and either can be the "
        "newer one; force the target that has served last, while the other one is stopped",
        view.get_target(*diverged).name);
  }
  if (const std::optional<std::string> detail = find_lost_view(view, evidence)) {
    return "the monitors' state is old: " + *detail + (target ? "; also " + absence : "");
  }
  if (!target) {
    return std::nullopt;
  }
  increment_counter<"membership.cold_start_waits">();
  return "most monitors have rebooted, so " + absence;
}

std::optional<TargetId> find_diverged_target(const View& view, const Evidence& evidence) {
  for (uint32_t index = 0; evidence.is_cold_start(view) && index < view.shards.size(); ++index) {
    const ShardId shard{index};
    const ShardEntry& entry = view.get_shard(shard);
    const LogPosition floor = evidence.floors.get_required_position(view, shard);
    std::vector<TargetId> lacking;
    std::ranges::copy_if(entry.replicas, std::back_inserter(lacking), [&](TargetId replica) {
      const ShardReport* report = evidence.get_target(replica).find_report(shard);
      return report != nullptr && !report->omits_logged_hosts &&
             std::ranges::none_of(report->epoch_starts, [floor](const LogPosition& start) {
               return start.epoch == floor.epoch && start.epoch_id == floor.epoch_id;
             });
    });
    // If both logs lack that epoch, there is no choice between two histories.
    if (floor.lsn != 0 && lacking.size() == 1 &&
        has_unknown_epoch(view, *evidence.get_target(lacking.front()).find_report(shard))) {
      return lacking.front();
    }
  }
  return std::nullopt;
}

std::optional<ShardId> find_shard_without_copy(const View& view, const Evidence& evidence) {
  for (uint32_t index = 0; index < view.shards.size(); ++index) {
    const ShardId shard{index};
    const auto reaches_floor = [&](TargetId target) {
      const ShardReport* report = evidence.find_recent_report(target, shard);
      return report != nullptr && report->has_store &&
             report->last_position >= evidence.floors.get_required_position(view, shard);
    };
    if (std::ranges::none_of(view.get_shard(shard).in_sync, reaches_floor)) {
      return shard;
    }
  }
  return std::nullopt;
}

bool is_shard_forced(const View& view, const Evidence& evidence, ShardId shard) {
  return !evidence.is_cold_start(view) && view.is_unverified(shard) &&
         evidence.get_target(view.get_shard(shard).primary).is_recent;
}

bool is_log_report_pending(const View& view, const Evidence& evidence) {
  return evidence.is_cold_start(view) &&
         std::ranges::any_of(evidence.targets, [](const TargetEvidence& target) {
           return target.is_recent &&
                  std::ranges::any_of(target.get_reports(), &ShardReport::omits_logged_hosts);
         });
}

std::optional<TargetId> find_newer_log(const View& view, const Evidence& evidence,
                                       const ShardReport& report) {
  for (const TargetId replica : view.get_shard(report.shard).replicas) {
    const ShardReport* other = evidence.find_recent_report(replica, report.shard);
    if (other != nullptr && other->last_position > report.last_position) {
      return replica;
    }
  }
  return std::nullopt;
}

// A lost view may have excluded a target whose marker still matches its disk. New generations void
// those proofs, and are random because the lost views may have used the next ones. A lost view may
// also have added a target that is now excluded, so its log is compared again.
void confirm_view(const Evidence& evidence, ViewDraft& draft) {
  increment_counter<"membership.cold_start_ended">();
  View& view = draft.edit_view();
  view.confirmed_cold_start = evidence.cold_start;
  // A disk that is not here may have the epochs that follow those of the view.
  view.epoch_floor = std::max(view.epoch_floor, evidence.cold_start.number);
  for (TargetEntry& target : view.targets) {
    target.generation += to_integer(evidence.cold_start.process);
  }
  for (uint32_t index = 0; index < view.shards.size(); ++index) {
    ShardEntry& entry = draft.edit_shard(ShardId{index});
    entry.unconfirmed_exclusions = entry.replicas;
    std::erase_if(entry.unconfirmed_exclusions,
                  [&entry](TargetId target) { return entry.is_in_sync(target); });
  }
  evidence.floors.raise_committed_floors(view);
}

void restore_from_logs(const Evidence& evidence, std::optional<TargetId> discarded_target,
                       ViewDraft& draft) {
  View& view = draft.edit_view();
  view.host_lease_timeouts.clear();  // I2: lost views may have named other processes.
  const OperatorSettings* newest = nullptr;
  for (uint32_t index = 0; index < evidence.targets.size(); ++index) {
    for (const ShardReport& report : evidence.targets[index].get_reports()) {
      for (const LoggedHost& logged : report.logged_hosts) {
        fence_unknown_epoch(logged, draft);
      }
      const std::optional<OperatorSettings>& settings = report.logged_settings;
      if (settings && TargetId{index} != discarded_target &&
          settings->revision > (newest != nullptr ? newest->revision : view.settings_revision)) {
        newest = &*settings;
      }
    }
  }
  if (newest != nullptr) {
    restore_settings(*newest, draft);
  }
  view.raise_settings_revision();  // Above that of a log which is not here.
}

// The monitors are in service, so that view is of a history which a cold start has abandoned. Its
// member adopts only a view that follows it.
bool renumber_cold_start(PolicyRound& round) {
  const Generation newest = round.evidence.member_cold_start;
  if (newest <= round.view.confirmed_cold_start) {
    return false;
  }
  increment_counter<"membership.abandoned_view_overtaken">();
  View& view = round.draft.edit_view();
  view.epoch_floor = round.evidence.make_floor_above(std::max(newest.number, view.epoch_floor));
  view.confirmed_cold_start = {view.epoch_floor, round.evidence.cold_start.process};
  return true;
}

}  // namespace fencevol
