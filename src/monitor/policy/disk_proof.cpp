#include "monitor/policy/disk_proof.h"

#include <algorithm>

namespace fencevol {
namespace {

// If the peer has lost its copy, only the hosts can still know of a commit that it took part in.
std::optional<std::string> find_host_wait_reason(const View& view, const Evidence& evidence,
                                                 ShardId shard, bool has_dropped_batch) {
  for (size_t index = 0; index < view.hosts.size(); ++index) {
    const HostEntry& host = view.hosts[index];
    if (has_dropped_batch &&
        (host.state == HostState::fencing || host.state == HostState::stopped)) {
      return fmt::format(
          "its last batch was torn or damaged, and neither its peer nor {} can tell whether shard "
          "{} had committed it",
          host.name, shard);
    }
    const HostShardReport* report = evidence.hosts[index].find_report(shard);
    // A host that has adopted the new epoch learns of no further commit of an older one.
    if (host.state == HostState::active &&
        (report == nullptr || report->adopted_epoch < view.get_shard(shard).epoch)) {
      return fmt::format("its disk is unproven until {} reports or is fenced", host.name);
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_shard_wait_reason(const View& view, const Evidence& evidence,
                                                  TargetId target, const ShardReport& report) {
  const KnownCommit commit = find_newest_commit(view, evidence, report.shard);
  const ShardEntry& entry = view.get_shard(report.shard);
  if (!report.last_position.reaches(commit.position)) {
    // That process has made the commit itself, after its last heartbeat.
    if (commit.position.epoch == entry.epoch && entry.primary == target &&
        entry.primary_incarnation == evidence.get_target(target).get_incarnation()) {
      return fmt::format("waiting for its next report of shard {}", report.shard);
    }
    return fmt::format("its disk is stale: shard {} ends at {}:{}, and {} saw {}:{} committed",
                       report.shard, report.last_position.epoch, report.last_position.lsn,
                       commit.witness, commit.position.epoch, commit.position.lsn);
  }
  if (!evidence.are_floors_final) {
    return "waiting for the floors of a majority of the monitors";
  }
  for (const TargetId peer : entry.unconfirmed_exclusions) {
    const ShardReport* peer_report = evidence.find_recent_report(peer, report.shard);
    // The log of a target that has adopted this revision receives no further record.
    if (peer_report == nullptr ||
        (peer_report->has_store && peer_report->revision != entry.revision)) {
      return fmt::format("it stopped during the exclusion of {0}; waiting for {0} to compare logs",
                         view.get_target(peer).name);
    }
    if (!peer_report->has_store || peer_report->is_old_copy ||
        !peer_report->last_position.reaches(commit.position)) {
      // A peer that lacks only what the target has committed alone has lost nothing.
      const bool has_lost_records = !peer_report->has_store || peer_report->is_old_copy ||
                                    evidence.floors.get_floor(report.shard) < commit.position;
      return find_host_wait_reason(view, evidence, report.shard,
                                   report.has_dropped_batch && has_lost_records);
    }
  }
  return std::nullopt;
}

}  // namespace

KnownCommit find_newest_commit(const View& view, const Evidence& evidence, ShardId shard) {
  const ShardEntry& entry = view.get_shard(shard);
  KnownCommit newest{evidence.floors.get_required_position(view, shard), "the monitors"};
  const auto add_report = [&](const auto* report, std::string_view witness) {
    if (report != nullptr && report->committed_position > newest.position &&
        report->committed_position.epoch >= entry.override_epoch &&
        report->committed_position.epoch <= entry.epoch) {
      newest = {report->committed_position, witness};
    }
  };
  // I16: a replica that is no longer in sync still knows what was committed while it was.
  for (const TargetId replica : entry.replicas) {
    add_report(evidence.get_target(replica).find_report(shard), view.get_target(replica).name);
  }
  for (size_t index = 0; index < view.hosts.size(); ++index) {
    add_report(evidence.hosts[index].find_report(shard), view.hosts[index].name);
  }
  return newest;
}

std::optional<std::string> find_proof_wait_reason(const View& view, const Evidence& evidence,
                                                  TargetId target) {
  for (uint32_t index = 0; index < view.shards.size(); ++index) {
    const ShardId shard{index};
    if (!view.get_shard(shard).is_in_sync(target) || is_shard_serving(view, evidence, shard)) {
      continue;
    }
    const ShardReport* report = evidence.get_target(target).find_report(shard);
    if (report == nullptr) {
      return fmt::format("it has not reported shard {}", shard);
    }
    if (std::optional<std::string> reason =
            find_shard_wait_reason(view, evidence, target, *report)) {
      return reason;
    }
  }
  return std::nullopt;
}

}  // namespace fencevol
