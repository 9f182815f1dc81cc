#include "simulation/final_checks.h"

#include <set>

#include "host/host_admin.h"
#include "target/target_admin.h"

namespace fencevol {
namespace {

constexpr Duration request_timeout = 30s;
// A scrub or a comparison is incomplete if a primary hands over a shard during it.
constexpr int max_attempt_count = 10;
constexpr Duration retry_interval = 1s;

// Repeats `check` while it fails with ErrorCode::unavailable.
Task<Status> retry_while_unavailable(SimulatedCluster& cluster,
                                     Task<Status> (*check)(SimulatedCluster&)) {
  for (int attempt = 1;; ++attempt) {
    Status status = co_await check(cluster);
    if (status || status.error().code != ErrorCode::unavailable || attempt == max_attempt_count) {
      co_return status;
    }
    co_await cluster.sleep(retry_interval);
  }
}

// A copy, because the view can change during a request.
std::vector<TargetEntry> list_targets(SimulatedCluster& cluster) {
  return cluster.get_observer().get_view().targets;
}

Task<Status> scrub_targets_once(SimulatedCluster& cluster) {
  for (const TargetEntry& target : list_targets(cluster)) {
    const auto response = co_await call_target(cluster.get_controller_loop(), target.address,
                                               ScrubRequest{}, request_timeout);
    if (!response) {
      co_return forward_error(response);
    }
    for (const ScrubReport& report : response->shards) {
      if (!report.is_complete || report.unrepaired_block_count != 0) {
        co_return make_error(report.is_complete ? ErrorCode::corruption : ErrorCode::unavailable,
                             "scrub of shard {} on {}: is_complete={} unrepaired_block_count={}",
                             report.shard, target.name, report.is_complete,
                             report.unrepaired_block_count);
      }
    }
  }
  co_return Status{};
}

Task<Status> compare_replicas_once(SimulatedCluster& cluster) {
  std::set<ShardId> equal_shards;
  for (const TargetEntry& target : list_targets(cluster)) {
    const auto response = co_await call_target(cluster.get_controller_loop(), target.address,
                                               CompareReplicasRequest{}, request_timeout);
    if (!response) {
      co_return forward_error(response);
    }
    for (const ReplicaComparison& comparison : response->shards) {
      if (comparison.outcome == ComparisonOutcome::different) {
        co_return make_error(ErrorCode::corruption, "the replicas of shard {} differ: {}",
                             comparison.shard, comparison.detail);
      }
      if (comparison.outcome == ComparisonOutcome::equal) {
        equal_shards.insert(comparison.shard);
      }
    }
  }
  if (equal_shards.size() != cluster.get_config().data_shard_count + 1) {
    co_return make_error(ErrorCode::unavailable, "only {} shards could be compared",
                         equal_shards.size());
  }
  co_return Status{};
}

Task<Result<std::vector<DiskInfo>>> list_disks(SimulatedCluster& cluster) {
  return call_host(cluster.get_controller_loop(), cluster.get_config().hosts[0].address,
                   ListDisksRequest{}, request_timeout, cluster.get_config().pair);
}

bool is_listed(const std::vector<DiskInfo>& disks, const DiskRecord& disk) {
  return std::ranges::find(disks, disk.name, &DiskInfo::name) != disks.end();
}

// A new client saves a write to `written_block`, or without it reads the whole disk.
Task<Status> access_disk(SimulatedCluster& cluster, size_t host, size_t disk,
                         std::optional<uint64_t> written_block = {}) {
  Client& client = cluster.start_client(host, disk);
  Outcome outcome = co_await client.open_disk();
  if (outcome == Outcome::success) {
    Task<Outcome> request =
        written_block ? client.execute_request(OperationKind::write,
                                               CellRange::make_blocks(*written_block), true)
                      : client.read_whole_disk();
    outcome = co_await request;
  }
  // Leaves the client's callback before its process ends.
  co_await cluster.sleep(0ns);
  client.get_process().kill_process();
  if (outcome != Outcome::success &&
      (outcome != Outcome::not_found || written_block || cluster.get_history().must_exist(disk))) {
    co_return make_error(ErrorCode::io_error, "a new client of disk-{} on host-{} got {}", disk,
                         host, get_outcome_name(outcome));
  }
  co_return Status{};
}

}  // namespace

Task<Status> wait_for_fail_back(SimulatedCluster& cluster, Duration timeout) {
  const Duration deadline = cluster.get_time() + timeout;
  const auto is_preferred = [](const ShardEntry& shard) {
    return shard.primary == shard.replicas.front();
  };
  while (!std::ranges::all_of(cluster.get_observer().get_view().shards, is_preferred)) {
    if (cluster.get_time() > deadline) {
      co_return make_error(ErrorCode::timeout, "a shard has not returned to its preferred primary");
    }
    co_await cluster.sleep(100ms);
  }
  co_return Status{};
}

Task<Status> scrub_targets(SimulatedCluster& cluster) {
  return retry_while_unavailable(cluster, scrub_targets_once);
}

Task<Status> compare_replicas(SimulatedCluster& cluster) {
  return retry_while_unavailable(cluster, compare_replicas_once);
}

Task<Status> check_metadata(SimulatedCluster& cluster) {
  const Result<DiskCheckReport> report =
      co_await call_host(cluster.get_controller_loop(), cluster.get_config().hosts.back().address,
                         CheckMetadataRequest{}, request_timeout, cluster.get_config().pair);
  if (!report) {
    co_return forward_error(report);
  }
  if (!report->problems.empty()) {
    co_return make_error(ErrorCode::corruption, "the metadata check found {} problems: {}",
                         report->problems.size(), report->problems.front());
  }
  const Result<std::vector<DiskInfo>> disks = co_await list_disks(cluster);
  if (!disks) {
    co_return forward_error(disks);
  }
  const History& history = cluster.get_history();
  for (size_t index = 0; index < history.disks.size(); ++index) {
    const DiskRecord& disk = history.disks[index];
    const bool must_exist = history.must_exist(index);
    if (history.is_identified_by_name(index) &&
        (is_listed(*disks, disk) ? history.must_be_deleted(index) : must_exist)) {
      co_return make_error(ErrorCode::corruption, "the acknowledged {} of {} was lost",
                           must_exist ? "creation" : "deletion", disk.name);
    }
  }
  co_return Status{};
}

Task<Status> read_back_disks(SimulatedCluster& cluster, size_t host) {
  const History& history = cluster.get_history();
  std::vector<Task<Status>> reads;
  for (size_t disk = 0; disk < history.disks.size(); ++disk) {
    if (history.disks[disk].has_cells && history.is_identified_by_name(disk)) {
      reads.push_back(access_disk(cluster, host, disk));
    }
  }
  co_return co_await run_concurrently(std::move(reads));
}

Task<Status> empty_and_reuse_volume(SimulatedCluster& cluster) {
  Result<std::vector<DiskInfo>> disks = co_await list_disks(cluster);
  if (!disks) {
    co_return forward_error(disks);
  }
  const size_t host_count = cluster.get_config().hosts.size();
  Status status;
  for (size_t count = cluster.get_history().disks.size(); status && count > 0; --count) {
    const std::string& name = cluster.get_history().disks[count - 1].name;
    if (std::erase_if(*disks, [&](const DiskInfo& disk) { return disk.name == name; }) != 0) {
      status = co_await cluster.delete_disk(count % host_count, count - 1, request_timeout);
    }
  }
  const size_t disk = co_await cluster.create_disk(0, extent_size, request_timeout);
  for (size_t host = 0; status && host < host_count; ++host) {
    status = co_await access_disk(cluster, host, disk, host);
  }
  if (status) {
    // P8: the extent was reused, and the blocks that nobody wrote must be zeros.
    status = co_await access_disk(cluster, 0, disk);
  }
  co_return status;
}

}  // namespace fencevol
