// What follows an operator's override (I23). Either the forced primaries verify that no commit that
// a host has seen is lost, or a new volume epoch ends every host epoch and every client.
#include "monitor/policy/override_rules.h"

#include <algorithm>

#include "base/counters.h"

namespace fencevol {
namespace {

// A member that has kept running has offered its view to the forced monitor.
bool is_view_in_use(const View& view, const Evidence& evidence) {
  for (uint32_t index = 0; index < view.hosts.size(); ++index) {
    const HostEvidence& host = evidence.hosts[index];
    if (host.is_recent &&
        host.find_heartbeat()->identity == HostIdentity{HostId{index}, view.hosts[index].epoch}) {
      return true;
    }
  }
  return is_shard_serving(view, evidence, metadata_shard);
}

std::optional<std::string> find_diverged_host(const View& view, const Evidence& evidence) {
  for (uint32_t index = 0; index < view.shards.size(); ++index) {
    const ShardReport* report = find_serving_report(view, evidence, ShardId{index});
    if (report == nullptr) {
      continue;
    }
    for (const auto [host, epoch] : report->fencing.diverged_hosts) {
      const HostEntry* entry = view.find_host(host);
      if (entry != nullptr && entry->state == HostState::active && entry->epoch == epoch) {
        increment_counter<"membership.fence_diverged">();
        return fmt::format("shard {} does not match what {} has seen", index, entry->name);
      }
    }
  }
  return std::nullopt;
}

// A `fencing` host must end the verification: the fence record that the forced primary appends
// would be misidentified as evidence.
std::optional<std::string> find_verification_obstacle(const View& view) {
  for (const HostEntry& host : view.hosts) {
    if (host.state == HostState::fencing) {
      return fmt::format("{} is not active, so the commits that it has seen are unknown",
                         host.name);
    }
  }
  if (std::ranges::count(view.hosts, HostState::active, &HostEntry::state) == 0) {
    return "no host is active";
  }
  return std::nullopt;
}

std::optional<std::string> find_rollback_reason(PolicyRound& round) {
  const View& view = round.view;
  const bool is_verifying = std::ranges::any_of(view.unverified_shards, [&](ShardId shard) {
    return is_shard_serving(view, round.evidence, shard);
  });
  const Duration duration = round.timers.verification.update(is_verifying, round.evidence.now);
  std::optional<std::string> reason = find_diverged_host(view, round.evidence);
  if (!reason && std::ranges::any_of(view.unverified_shards, [&view](ShardId shard) {
        return !view.is_override_unconfirmed(shard);
      })) {
    reason = find_verification_obstacle(view);
  }
  if (!reason && duration >= 2 * round.settings.fence_timeout) {
    reason =
        fmt::format("not every host has confirmed the forced log within {} ms", duration / 1ms);
  }
  return reason;
}

}  // namespace

void start_volume_epoch(ViewDraft& draft, std::string_view reason) {
  increment_counter<"membership.volume_epoch_started">();
  View& view = draft.edit_view();
  view.volume_epoch = std::max(view.volume_epoch + 1, view.epoch_floor);
  view.unverified_shards.clear();
  draft.add_event("rollback", "volume", fmt::format("epoch {}: {}", view.volume_epoch, reason));
  // Also a host without an epoch: the forced log may end before its journal was written in place.
  for (HostEntry& host : view.hosts) {
    if (std::exchange(host.state, HostState::fencing) != HostState::fencing) {
      draft.add_event("fencing", host.name,
                      fmt::format("epoch {}: an override may have discarded commits", host.epoch));
    }
    host.revoke_clients();
  }
}

void raise_epoch_floor(PolicyRound& round) {
  const bool is_in_use = is_view_in_use(round.view, round.evidence);
  const Duration silence = round.timers.unused_view.update(!is_in_use, round.evidence.now);
  if (!is_in_use && silence < round.settings.lease_timeout) {
    return;
  }
  round.draft.edit_view().epoch_floor =
      std::max(round.evidence.epoch_floor, round.evidence.cold_start.number);
  if (!is_in_use) {
    // I2: lost views may have named other processes.
    round.draft.edit_view().host_lease_timeouts.clear();
    start_volume_epoch(round.draft, "no running member confirms the view of a forced monitor");
  }
}

bool apply_override_rules(PolicyRound& round) {
  if (const std::optional<std::string> reason = find_rollback_reason(round)) {
    start_volume_epoch(round.draft, *reason);
    return true;
  }
  for (const ShardId shard : round.view.unverified_shards) {
    const ShardReport* report = find_serving_report(round.view, round.evidence, shard);
    if (report != nullptr && report->fencing.is_log_verified) {
      increment_counter<"membership.override_verified">();
      std::erase(round.draft.edit_view().unverified_shards, shard);
      round.draft.add_event("override_verified",
                            round.view.get_target(round.view.get_shard(shard).primary).name,
                            fmt::format("shard {} has every commit that a host has seen", shard));
    }
  }
  return false;
}

}  // namespace fencevol
