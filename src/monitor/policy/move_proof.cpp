#include "monitor/policy/move_proof.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <string_view>

namespace fencevol {
namespace {

using HostNames = std::set<std::string_view>;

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

}  // namespace

std::optional<std::string> find_witness_of_lost_move(const View& view, const Evidence& evidence) {
  if (evidence.is_cold_start(view) || view.is_move_check_pending) {
    for (const HostHeartbeat* host : evidence.running_hosts) {
      if (find_recorded_move(view, *host) > view.last_move) {
        return host->name;
      }
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_move_check_wait_reason(const View& view, const Evidence& evidence) {
  const HostNames names = list_host_names(view, evidence);
  const HostNames missing = list_missing_hosts(view, evidence, names, ViewId{});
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
      "a target's move; {} are missing, such as {}. If the file has the targets' current "
      "addresses, `fencevol config apply --accept-data-loss` ends the wait",
      names.size(), missing.size(), *missing.begin());
}

void apply_move_rules(PolicyRound& round) {
  const View& view = round.view;
  if (view.is_move_check_pending && !find_move_check_wait_reason(view, round.evidence)) {
    round.draft.edit_view().is_move_check_pending = false;
  }
  if (!view.unrecorded_moves.empty() && is_last_move_recorded(view, round.evidence)) {
    round.draft.edit_view().unrecorded_moves.clear();
  }
  // Either too few hosts had recorded that move for any write to depend on it, or an operator has
  // overridden it. It must not block the next cold start.
  for (const HostHeartbeat* host : round.evidence.running_hosts) {
    if (const std::optional<ViewId> move = find_recorded_move(view, *host); move > view.last_move) {
      ViewId& last_move = round.draft.edit_view().last_move;
      last_move = std::max(last_move, *move);
    }
  }
}

}  // namespace fencevol
