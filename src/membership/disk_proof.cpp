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

std::optional<std::string> find_shard_obstacle(const View& view, const Evidence& evidence,
                                               const ShardReport& report) {
  const ShardEntry& entry = view.get_shard(report.shard);
  if (report.last_position < entry.committed_floor) {
    return describe_stale_log(report, entry.committed_floor, "the monitors");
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

std::optional<std::string> find_proof_obstacle(const View& view, const Evidence& evidence,
                                               TargetId target) {
  for (uint32_t index = 0; index < view.shards.size(); ++index) {
    const ShardId shard{index};
    if (std::ranges::count(view.get_shard(shard).in_sync, target) == 0 ||
        is_shard_serving(view, evidence, shard)) {
      continue;
    }
    const ShardReport* report = evidence.get_target(target).find_report(shard);
    if (report == nullptr) {
      return fmt::format("it has not reported shard {}", shard);
    }
    if (std::optional<std::string> obstacle = find_shard_obstacle(view, evidence, *report)) {
      return obstacle;
    }
  }
  return std::nullopt;
}

}  // namespace fencevol
