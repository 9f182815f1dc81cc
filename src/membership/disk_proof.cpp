#include "membership/disk_proof.h"

#include <algorithm>

namespace fencevol {
namespace {

std::string describe_stale_log(const ShardReport& report, LogPosition committed,
                               std::string_view witness) {
  return fmt::format("its disk is stale: shard {} ends at {}:{}, and {} saw {}:{} committed",
                     report.shard, report.last_position.epoch, report.last_position.lsn, witness,
                     committed.epoch, committed.lsn);
}

std::optional<std::string> find_shard_wait_reason(const View& view, const Evidence& evidence,
                                                  const ShardReport& report) {
  const ShardEntry& entry = view.get_shard(report.shard);
  if (report.last_position < entry.committed_floor) {
    return describe_stale_log(report, entry.committed_floor, "the monitors");
  }
  // I16: a replica that is no longer in sync still knows what was committed while it was.
  for (const TargetId replica : entry.replicas) {
    const ShardReport* replica_report = evidence.get_target(replica).find_report(report.shard);
    if (replica_report != nullptr && replica_report->committed_position > report.last_position) {
      return describe_stale_log(report, replica_report->committed_position,
                                view.get_target(replica).name);
    }
  }
  for (size_t index = 0; index < view.hosts.size(); ++index) {
    const HostEntry& host = view.hosts[index];
    const HostShardReport* host_report = evidence.hosts[index].find_report(report.shard);
    if (host_report != nullptr && host_report->committed_position > report.last_position) {
      return describe_stale_log(report, host_report->committed_position, host.name);
    }
    // A host that has adopted the new epoch learns of no further commit of an older one.
    if (host.state == HostState::active &&
        (host_report == nullptr || host_report->adopted_epoch < entry.epoch)) {
      return fmt::format("its disk is unproven until {} reports or is fenced", host.name);
    }
  }
  return std::nullopt;
}

}  // namespace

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
    if (std::optional<std::string> reason = find_shard_wait_reason(view, evidence, *report)) {
      return reason;
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_lost_view_evidence(const View& view, const Evidence& evidence) {
  for (uint32_t index = 0; index < view.shards.size(); ++index) {
    const ShardId shard{index};
    for (const TargetId target : view.get_shard(shard).replicas) {
      const ShardReport* report = evidence.get_target(target).find_report(shard);
      if (report != nullptr && report->last_position.epoch > view.get_shard(shard).epoch &&
          !is_shard_serving(view, evidence, shard)) {
        return fmt::format(
            "the monitors' state is old: {} has epoch {} of shard {}, and they have {}",
            view.get_target(target).name, report->last_position.epoch, shard,
            view.get_shard(shard).epoch);
      }
    }
  }
  return std::nullopt;
}

}  // namespace fencevol
