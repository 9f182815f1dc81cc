#include "monitor/policy/move_proof.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <set>
#include <string_view>

namespace fencevol {
namespace {

using HostNames = std::set<std::string_view>;

// In View::unrecorded_moves. It is no target's id, so it delays no write.
constexpr TargetId blank_target_marker{
    std::numeric_limits<std::underlying_type_t<TargetId>>::max()};

// The monitor's file can lack a host that was added, and list one that was removed.
HostNames list_host_names(const View& view, const Evidence& evidence) {
  HostNames names;
  for (const NodeConfig& host : evidence.configured_hosts) {
    names.insert(host.name);
  }
  for (const HostEntry& host : view.hosts) {
    if (host.is_removed) {
      names.erase(host.name);
    } else {
      names.insert(host.name);
    }
  }
  return names;
}

// Returns nothing until the host has read its disk. A move of another volume counts as none.
std::optional<ViewId> find_recorded_move(const View& view, const HostHeartbeat& host) {
  if (!host.last_move) {
    return std::nullopt;
  }
  const bool is_foreign = !view.has_served() || view.is_foreign_volume(host.last_move->volume_id);
  return is_foreign ? ViewId{} : host.last_move->id;
}

// Returns those of `names` that do not report `move` or a later one.
HostNames list_missing_hosts(const View& view, const Evidence& evidence, HostNames names,
                             ViewId move) {
  for (const HostHeartbeat* host : evidence.running_hosts) {
    if (find_recorded_move(view, *host) >= move) {
      names.erase(host->name);
    }
  }
  return names;
}

bool is_last_move_recorded(const View& view, const Evidence& evidence) {
  for (uint32_t index = 0; index < view.targets.size(); ++index) {
    if (std::ranges::count(view.unrecorded_moves, TargetId{index}) == 0 &&
        std::ranges::any_of(evidence.targets[index].get_reports(), [&](const ShardReport& report) {
          return report.logged_view.id >= view.last_move;
        })) {
      return true;
    }
  }
  const HostNames names = list_host_names(view, evidence);
  return names.empty() ||
         2 * list_missing_hosts(view, evidence, names, view.last_move).size() < names.size();
}

// Whether an operator has forced a target since a cold start that followed the view `id`.
bool is_overridden(const View& view, ViewId id) {
  return std::ranges::any_of(view.shards, [id](const ShardEntry& entry) {
    return to_integer(entry.override_epoch) >= id.cold_start.number + override_generation_step;
  });
}

bool is_lost_move(const View& view, ViewId move) {
  return move > view.last_move && !is_overridden(view, move);
}

bool is_assigned_by_lost_view(const View& view, const TargetHeartbeat& target) {
  return view.has_served() &&
         target.replacement_count > view.get_target(target.target).replacement_count;
}

// With a blank target, a move that only its log and a minority of the hosts had recorded would be
// missed by half of the hosts.
std::optional<std::string> find_missing_witness(const View& view, const Evidence& evidence,
                                                const HostNames& missing_names) {
  HostNames blank_names;
  for (const HostHeartbeat* host : evidence.running_hosts) {
    if (host->last_move && host->last_move->volume_id != view.volume_id) {
      blank_names.insert(host->name);
    }
  }
  size_t host_count = 0;
  size_t blank_count = 0;
  for (const HostEntry& host : view.hosts) {
    if (missing_names.contains(host.name)) {
      return fmt::format("{} does not run", host.name);
    }
    host_count += host.is_removed ? 0 : 1;
    blank_count += !host.is_removed && blank_names.contains(host.name) ? 1 : 0;
  }
  if (2 * blank_count > host_count) {
    return fmt::format("{} of the {} hosts have a blank data_directory", blank_count, host_count);
  }
  return std::nullopt;
}

}  // namespace

bool is_opening_assigned_store(const View& view, const TargetHeartbeat& target) {
  return is_assigned_by_lost_view(view, target) && target.store.problem.empty() &&
         target.shards.size() < view.shards.size();
}

bool shows_lost_replacement(const View& view, const TargetHeartbeat& target) {
  return is_assigned_by_lost_view(view, target) && !has_foreign_store(view, target) &&
         std::ranges::any_of(target.shards, [&view](const ShardReport& report) {
           return is_lost_move(view, report.logged_view.id);
         });
}

std::optional<std::string> describe_lost_move(const View& view, const Evidence& evidence) {
  for (const TargetHeartbeat* target : evidence.unnamed_targets) {
    if (shows_lost_replacement(view, *target)) {
      return fmt::format(
          "{0} has replaced {1} in a view that they lack. Put their current disks back, or force "
          "{0}",
          target->name, view.get_target(target->target).name);
    }
  }
  for (const HostHeartbeat* host : evidence.running_hosts) {
    if (is_lost_move(view, find_recorded_move(view, *host).value_or(ViewId{}))) {
      return fmt::format(
          "{} has recorded a target's move that their view does not show. Put their current disks "
          "back, or run only the moved target, at its new address, and force it",
          host->name);
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_move_check_wait_reason(const View& view, const Evidence& evidence) {
  constexpr std::string_view remedy =
      "If the file has the targets' current addresses, and no spare has replaced one, `fencevol "
      "config apply --accept-data-loss` ends the wait";
  for (const TargetHeartbeat* target : evidence.unnamed_targets) {
    if (is_opening_assigned_store(view, *target)) {
      return fmt::format("after a cold start, no host joins until {} has opened its store",
                         target->name);
    }
  }
  const HostNames names = list_host_names(view, evidence);
  const HostNames missing = list_missing_hosts(view, evidence, names, ViewId{});
  if (const std::optional<std::string> detail =
          view.unrecorded_moves.empty() ? std::nullopt
                                        : find_missing_witness(view, evidence, missing)) {
    return fmt::format(
        "after a cold start with a blank or moved target, no spare is used and no host joins until "
        "all hosts run, and half of them have their former disk, because they may know of a "
        "target's move; {}. {}",
        *detail, remedy);
  }
  // The file may list many hosts that do not exist yet.
  const bool has_every_joined_host =
      missing.size() < names.size() && std::ranges::none_of(view.hosts, [&](const HostEntry& host) {
        return missing.contains(host.name);
      });
  if (2 * missing.size() <= names.size() || has_every_joined_host) {
    return std::nullopt;
  }
  return fmt::format(
      "after a cold start, no host joins until half of the {} hosts run, because they may know of "
      "a target's move; {} are missing, such as {}. {}",
      names.size(), missing.size(), *missing.begin(), remedy);
}

void start_move_check(const Evidence& evidence, ViewDraft& draft) {
  View& view = draft.edit_view();
  const bool has_floor = std::ranges::any_of(
      view.shards, [](const ShardEntry& entry) { return entry.committed_floor.lsn != 0; });
  const auto lacks_log = [has_floor](const ShardReport& report) {
    return !report.has_store || (has_floor && !report.has_records());
  };
  for (uint32_t index = 0; view.has_served() && index < view.targets.size(); ++index) {
    if (std::ranges::all_of(evidence.targets[index].get_reports(), lacks_log) &&
        std::ranges::count(view.unrecorded_moves, blank_target_marker) == 0) {
      view.unrecorded_moves.push_back(blank_target_marker);
    }
  }
  view.is_move_check_pending = find_move_check_wait_reason(view, evidence).has_value();
}

void adopt_recorded_moves(const View& view, const Evidence& evidence, ViewDraft& draft) {
  for (const HostHeartbeat* host : evidence.running_hosts) {
    if (const std::optional<ViewId> move = find_recorded_move(view, *host); move > view.last_move) {
      ViewId& last_move = draft.edit_view().last_move;
      last_move = std::max(last_move, *move);
    }
  }
}

void apply_move_rules(PolicyRound& round) {
  const View& view = round.view;
  if (view.is_move_check_pending) {
    if (!find_move_check_wait_reason(view, round.evidence)) {
      round.draft.edit_view().is_move_check_pending = false;
    }
  } else if (!view.unrecorded_moves.empty() && is_last_move_recorded(view, round.evidence)) {
    round.draft.edit_view().unrecorded_moves.clear();
  }
}

}  // namespace fencevol
