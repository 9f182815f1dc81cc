#include "monitor/policy/view_proof.h"

#include <algorithm>

#include "base/counters.h"

namespace fencevol {
namespace {

// Returns what `report` shows of a view that the monitors have lost.
std::optional<std::string> describe_lost_view(const View& view, const Evidence& evidence,
                                              const ShardReport& report) {
  const ShardEntry& entry = view.get_shard(report.shard);
  if (report.last_position.epoch > entry.epoch) {
    return fmt::format("epoch {} of shard {}, and they have {}", report.last_position.epoch,
                       report.shard, entry.epoch);
  }
  const auto host = std::ranges::find_if_not(
      report.unknown_hosts, [&view](const LoggedHost& logged) { return logged.is_known_to(view); });
  if (host != report.unknown_hosts.end() && evidence.is_cold_start(view) &&
      report.last_position.epoch >= entry.override_epoch) {
    return fmt::format("records of epoch {} of host number {}, which their view does not show",
                       host->get_newest_epoch(), host->host);
  }
  return std::nullopt;
}

std::optional<std::string> find_lost_view(const View& view, const Evidence& evidence) {
  for (size_t index = 0; index < view.targets.size(); ++index) {
    const std::string& name = view.targets[index].name;
    const TargetEvidence& target = evidence.targets[index];
    for (uint32_t shard = 0; shard < view.shards.size(); ++shard) {
      const ShardReport* report = target.find_report(ShardId{shard});
      if (const auto detail =
              report != nullptr ? describe_lost_view(view, evidence, *report) : std::nullopt) {
        return fmt::format("{} has {}", name, *detail);
      }
    }
    if (target.is_recent && target.heartbeat->view_version > view.version &&
        evidence.is_cold_start(view)) {
      return fmt::format("{} has view {}, and they have {}", name, target.heartbeat->view_version,
                         view.version);
    }
  }
  for (uint32_t shard = 0; shard < view.shards.size(); ++shard) {
    if (const ShardEpoch epoch = evidence.floors.get_floor(ShardId{shard}).epoch;
        epoch > view.shards[shard].epoch) {
      return fmt::format("a target has served epoch {} of shard {}, and they have {}", epoch, shard,
                         view.shards[shard].epoch);
    }
  }
  return std::nullopt;
}

std::optional<TargetId> find_unheard_target(const View& view, const Evidence& evidence) {
  for (uint32_t shard = 0; shard < view.shards.size(); ++shard) {
    for (const TargetId replica : view.shards[shard].replicas) {
      if (evidence.find_recent_report(replica, ShardId{shard}) == nullptr) {
        return replica;
      }
    }
  }
  return std::nullopt;
}

}  // namespace

// I22
std::optional<std::string> find_view_wait_reason(const View& view, const Evidence& evidence) {
  if (const std::optional<std::string> detail = find_lost_view(view, evidence)) {
    return "the monitors' state is old: " + *detail;
  }
  const std::optional<TargetId> target =
      evidence.is_cold_start(view) ? find_unheard_target(view, evidence) : std::nullopt;
  if (!target) {
    return std::nullopt;
  }
  increment_counter<"membership.cold_start_waits">();
  return fmt::format(
      "most monitors have rebooted, so {0} may hold newer data than they know of; waiting for {0} "
      "to compare logs",
      view.get_target(*target).name);
}

// A lost view may have excluded a target whose marker still matches its disk. New generations void
// those proofs, and are random because the lost views may have used the next ones. A lost view may
// also have added a target that is now excluded, so its log is compared again.
void confirm_view(const Evidence& evidence, ViewDraft& draft) {
  increment_counter<"membership.cold_start_ended">();
  View& view = draft.edit_view();
  view.confirmed_cold_start = evidence.cold_start;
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

void fence_unknown_epochs(const TargetEvidence& target, ViewDraft& draft) {
  for (const ShardReport& report : target.get_reports()) {
    for (const LoggedHost& logged : report.unknown_hosts) {
      View& view = draft.edit_view();
      const uint32_t index = to_integer(logged.host);
      if (index >= max_host_count || logged.is_known_to(view)) {
        continue;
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
  }
}

}  // namespace fencevol
