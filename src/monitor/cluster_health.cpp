#include "monitor/cluster_health.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/units.h"

namespace fencevol {
namespace {

// Shards that share a reason are listed together.
using ShardsByReason = std::map<std::string, std::vector<size_t>>;

void add_shard_details(const ShardsByReason& reasons, std::string_view prefix,
                       std::vector<std::string>& details) {
  for (const auto& [reason, shards] : reasons) {
    details.push_back(fmt::format("{}{} {}: {}", prefix, shards.size() == 1 ? "shard" : "shards",
                                  fmt::join(shards, ","), reason));
  }
}

void add_target_details(const ClusterStatus& status, const TargetStatus& target,
                        std::vector<std::string>& details) {
  if (!target.is_up) {
    details.push_back(
        fmt::format("{} is down, and silent for {} s", target.name, target.silence / 1s));
  }
  if (target.state == TargetState::down) {
    return;
  }
  if (std::string failure = describe_disk_failure(target); !failure.empty()) {
    details.push_back(std::move(failure));
  }
  const std::string store_detail = fmt::format("{}: {}", target.name, target.store.problem);
  if (!target.store.problem.empty() &&
      std::ranges::count(status.shards, store_detail, &ShardStatus::waiting_reason) == 0) {
    details.push_back(store_detail);
  }
  if (target.is_up && target.store.is_opening()) {
    details.push_back(fmt::format("{} is formatting or opening its store", target.name));
  }
  if (target.state == TargetState::draining || target.state == TargetState::drained) {
    details.push_back(fmt::format("{0} is {1}; `fencevol target undrain {0}` returns it to service",
                                  target.name, get_state_name(target.state)));
    return;
  }
  if (const std::optional<ResyncProgress> progress = get_resync_progress(target)) {
    const std::optional<Duration> time = progress->remaining_time;
    details.push_back(fmt::format(
        "{} is resyncing: {} copied, at most {} remaining{}", target.name,
        format_rounded_size(progress->copied_bytes), format_rounded_size(progress->remaining_bytes),
        time ? fmt::format(" (about {} s)", std::chrono::ceil<std::chrono::seconds>(*time).count())
             : ""));
  }
  ShardsByReason reasons;
  for (const ShardReport& report : target.shards) {
    const size_t shard = to_integer(report.shard);
    if (!report.waiting_reason.empty() && shard < status.shards.size() &&
        status.shards[shard].is_serving) {
      reasons[report.waiting_reason].push_back(shard);
    }
  }
  add_shard_details(reasons, target.name + ", ", details);
}

void add_unreachable_shards(const ClusterStatus& status, const HostStatus& host,
                            std::vector<std::string>& details) {
  ShardsByReason reasons;
  for (const size_t shard : list_unreachable_shards(status, host)) {
    const TargetId primary = status.view.shards[shard].primary;
    reasons["it cannot reach " + status.view.get_target(primary).name].push_back(shard);
  }
  add_shard_details(reasons, host.name + " waits for ", details);
}

void add_host_details(const ClusterStatus& status, std::vector<std::string>& details) {
  std::set<HostId> awaited;
  for (const TargetStatus& target : status.targets) {
    for (const ShardReport& report : target.shards) {
      for (const HostIdentity& host : report.fencing.awaited_hosts) {
        awaited.insert(host.host);
      }
    }
  }
  for (uint32_t index = 0; index < status.hosts.size(); ++index) {
    const HostStatus& host = status.hosts[index];
    if (host.state == HostState::fencing) {
      details.push_back(fmt::format(
          "{} is being fenced, which waits for a commit on every shard and the end of its lease",
          host.name));
    } else if (status.view.hosts[index].is_held) {
      details.push_back(describe_hold(host.name));
    } else if (host.state == HostState::active && !host.has_lease && status.has_quorum) {
      details.push_back(fmt::format(
          "{} has no lease{}", host.name,
          awaited.contains(HostId{index}) ? ", and other hosts wait for its locks" : ""));
    } else {
      add_unreachable_shards(status, host, details);
    }
  }
}

HealthState find_health_state(const ClusterStatus& status) {
  if (!status.has_quorum || !std::ranges::all_of(status.shards, &ShardStatus::is_serving)) {
    return HealthState::unavailable;
  }
  for (uint32_t index = 0; index < status.view.shards.size(); ++index) {
    if (!status.view.has_min_copies(ShardId{index})) {
      return HealthState::writes_wait;
    }
  }
  const bool is_redundant = std::ranges::all_of(status.targets, [](const TargetStatus& target) {
    return target.state == TargetState::in_sync && target.store.is_readable;
  });
  return is_redundant ? HealthState::redundant : HealthState::degraded;
}

}  // namespace

std::string_view get_state_name(HealthState state) {
  return std::array{"redundant", "degraded", "writes_wait", "unavailable"}.at(to_integer(state));
}

// A report about an earlier primary, or about a shard that does not serve, adds nothing.
std::vector<size_t> list_unreachable_shards(const ClusterStatus& status, const HostStatus& host) {
  std::vector<size_t> shards;
  for (size_t shard = 0; shard < std::min(host.report.shards.size(), status.shards.size());
       ++shard) {
    const HostShardReport& report = host.report.shards[shard];
    if (host.has_lease && !report.is_reachable && status.shards[shard].is_serving &&
        report.adopted_epoch == status.view.shards[shard].epoch) {
      shards.push_back(shard);
    }
  }
  return shards;
}

ClusterHealth assess_health(const ClusterStatus& status) {
  ClusterHealth health{find_health_state(status)};
  if (!status.has_quorum) {
    health.details.emplace_back("all I/O waits for a majority of the monitors");
  }
  for (const MonitorStatus& monitor : status.monitors) {
    if (monitor.state == MonitorState::down) {
      health.details.push_back(fmt::format("{} is down", monitor.name));
    } else if (monitor.state == MonitorState::waiting) {
      health.details.push_back(
          fmt::format("{} does not vote: {}", monitor.name, monitor.waiting_reason));
    }
  }
  ShardsByReason reasons;
  for (size_t index = 0; index < status.shards.size(); ++index) {
    if (!status.shards[index].is_serving) {
      reasons[status.shards[index].waiting_reason].push_back(index);
    }
  }
  add_shard_details(reasons, "I/O waits for ", health.details);
  for (const TargetStatus& target : status.targets) {
    add_target_details(status, target, health.details);
  }
  for (const TargetEntry& entry : status.view.targets) {
    if (entry.slow_part != SlowPart::none) {
      health.details.push_back(
          fmt::format("{} is far slower than its peer; the slow part is its {}", entry.name,
                      get_part_name(entry.slow_part)));
    }
    if (entry.replacement_state != ReplacementState::none) {
      health.details.push_back(fmt::format("a spare replaces {} {}", entry.name,
                                           entry.replacement_state == ReplacementState::due
                                               ? "once its peer has verified its copy"
                                               : "at the end of spare_delay"));
    }
  }
  add_host_details(status, health.details);
  return health;
}

std::string describe_disk_failure(const TargetStatus& target) {
  if (!target.is_up) {
    return "";
  }
  if (!target.store.is_readable) {
    return fmt::format("the store of {} is unreadable", target.name);
  }
  for (const ShardReport& report : target.shards) {
    if (report.disk_stall >= min_reported_disk_stall) {
      return fmt::format("the disk of {} has stalled for {} s", target.name,
                         report.disk_stall / 1s);
    }
  }
  return "";
}

std::optional<ResyncProgress> get_resync_progress(const TargetStatus& target) {
  std::optional<ResyncProgress> progress;
  double bytes_per_tick = 0;
  for (const ShardReport& report : target.shards) {
    if (report.role != ReplicaRole::resyncing || !target.is_up) {
      continue;
    }
    progress = progress.value_or(ResyncProgress{});
    progress->copied_bytes += report.resync_copied_bytes;
    progress->remaining_bytes += report.resync_remaining_bytes;
    if (report.resync_duration > Duration{}) {
      bytes_per_tick += static_cast<double>(report.resync_copied_bytes) /
                        static_cast<double>(report.resync_duration.count());
    }
  }
  if (progress && bytes_per_tick > 0) {
    constexpr Duration max_estimate = 365 * 24h;
    const double ticks = static_cast<double>(progress->remaining_bytes) / bytes_per_tick;
    progress->remaining_time = Duration(
        static_cast<Duration::rep>(std::min(ticks, static_cast<double>(max_estimate.count()))));
  }
  return progress;
}

}  // namespace fencevol
