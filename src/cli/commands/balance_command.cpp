#include "cli/commands/balance_command.h"

#include <map>

#include "cli/commands/disk_commands.h"
#include "cli/disk_lists.h"
#include "cli/disk_placement.h"
#include "cli/host_requests.h"
#include "cli/pair_set.h"

namespace fencevol {
namespace {

constexpr Duration request_timeout = 30s;

struct DiskActivity {
  double request_rate = 0;
  std::vector<const NodeConfig*> hosts;  // Those that have the disk open.
};

double count_requests(const DiskTraffic& disk) {
  uint64_t count = 0;
  for (const RequestStatistics& statistics : disk.traffic) {
    count += statistics.count;
  }
  return static_cast<double>(count);
}

// Returns the open disks by name.
Task<Result<std::map<std::string, DiskActivity>>> measure_activity(AdminContext context,
                                                                   Duration interval) {
  const std::vector<Result<HostStatistics>> earlier = co_await fetch_host_statistics(context);
  co_await sleep_for(context.loop, interval);
  const std::vector<Result<HostStatistics>> later = co_await fetch_host_statistics(context);
  std::map<std::string, DiskActivity> disks;
  size_t measured_count = 0;
  for (size_t index = 0; index < later.size(); ++index) {
    const NodeConfig& host = context.cluster.hosts[index];
    if (!earlier[index] || !later[index] || later[index]->uptime <= earlier[index]->uptime) {
      print_note(fmt::format("warning: the load of {} is unknown, and not counted", host.name));
      continue;
    }
    ++measured_count;
    const std::chrono::duration<double> duration = later[index]->uptime - earlier[index]->uptime;
    for (const auto& [id, disk] : later[index]->traffic.disks) {
      double count = count_requests(disk);
      // The counters restart when a disk is reopened.
      const auto previous = earlier[index]->traffic.disks.find(id);
      if (previous != earlier[index]->traffic.disks.end() &&
          count_requests(previous->second) <= count) {
        count -= count_requests(previous->second);
      }
      DiskActivity& activity = disks[disk.disk.name];
      activity.request_rate += count / duration.count();
      activity.hosts.push_back(&host);
    }
  }
  if (measured_count == 0) {
    co_return make_error(ErrorCode::unavailable, "no host has reported its load");
  }
  co_return disks;
}

class PairBalancer {
 public:
  PairBalancer(const PairSet& pairs, BalanceOptions options, TimePoint deadline)
      : pairs_(pairs),
        context_(pairs.get_cluster_context()),
        options_(std::move(options)),
        deadline_(deadline) {}

  Task<Status> balance_load() {
    if (Status status = co_await measure_disks(); !status) {
      co_return status;
    }
    const std::vector<double> initial_rates = sum_pair_rates(disks_, usages_.size());
    // Each disk is attempted once, so this ends.
    for (std::vector<PlannedMove> moves; !(moves = plan_moves(usages_, disks_)).empty();) {
      std::vector<Task<Status>> tasks;
      tasks.reserve(moves.size());
      for (const PlannedMove& move : moves) {
        tasks.push_back(attempt_move(move));
      }
      if (Status status = co_await run_concurrently(std::move(tasks), options_.concurrency);
          !status) {
        co_return status;
      }
    }
    const std::vector<double> final_rates = sum_pair_rates(disks_, usages_.size());
    fmt::print(
        "{} disks {}; requests per second of the busiest pair: {:.0f} before, {:.0f} after\n",
        moves_.size(), options_.is_dry_run ? "would move" : "have moved",
        std::ranges::max(initial_rates), std::ranges::max(final_rates));
    set_outcome_field("moves", moves_);
    set_outcome_field("initial_request_rates", initial_rates);
    set_outcome_field("final_request_rates", final_rates);
    co_return {};
  }

 private:
  Task<Status> measure_disks() {
    const auto activities = co_await measure_activity(context_, options_.interval);
    if (!activities) {
      co_return forward_error(activities);
    }
    usages_ = co_await fetch_pair_usages(pairs_);
    const auto lists = co_await list_all_disks(pairs_, request_timeout);
    if (Status status = pairs_.combine_errors(lists); !status) {
      co_return status;
    }
    for (size_t pair = 0; pair < lists.size(); ++pair) {
      for (const DiskInfo& disk : *lists[pair]) {
        const auto found = activities->find(disk.name);
        if (found != activities->end() && !disk.is_incoming) {
          const DiskActivity& activity = found->second;
          disks_.push_back({disk.name, pair, activity.request_rate,
                            activity.hosts.size() == 1 && !is_excluded(disk.name)});
          hosts_.push_back(activity.hosts.front());
        }
      }
    }
    co_return {};
  }

  bool is_excluded(const std::string& name) const {
    return std::ranges::any_of(options_.excluded_prefixes, [&name](const std::string& prefix) {
      return name.starts_with(prefix);
    });
  }

  // Fails only at the deadline.
  Task<Status> attempt_move(PlannedMove move) {
    if (context_.loop.get_time() >= deadline_) {
      co_return make_error(ErrorCode::timeout, "{} disks have moved so far; repeat the command",
                           moves_.size());
    }
    DiskLoad& disk = disks_[move.disk_index];
    disk.is_movable = false;
    if (const Status status = co_await move_if_suitable(move); !status) {
      print_note(fmt::format("skipped '{}': {}", disk.name, status.error().message));
      co_return {};
    }
    print_to_standard_error(fmt::format("{}: pair {} to pair {}, {:.0f} requests per second\n",
                                        disk.name, disk.pair, move.destination, disk.request_rate));
    moves_.push_back({{"name", disk.name}, {"source", disk.pair}, {"pair", move.destination}});
    disk.pair = move.destination;
    co_return {};
  }

  Task<Status> move_if_suitable(PlannedMove move) {
    const DiskLoad& disk = disks_[move.disk_index];
    const std::string& address = hosts_[move.disk_index]->address;
    const Result<uint64_t> stored_bytes = co_await measure_movable_disk(disk, address);
    if (!stored_bytes) {
      co_return forward_error(stored_bytes);
    }
    PairUsage& destination = usages_[move.destination];
    if (!can_receive_disk(destination, *stored_bytes)) {
      co_return make_error(ErrorCode::no_space, "pair {} would become too full", move.destination);
    }
    destination.live_bytes += *stored_bytes;
    if (options_.is_dry_run) {
      co_return {};
    }
    const MoveDiskRequest request{disk.name, static_cast<PairIndex>(move.destination)};
    const Result<MoveProgress> result =
        co_await call_host(context_.loop, address, request, deadline_ - context_.loop.get_time());
    co_return result.map([](const MoveProgress&) {});
  }

  // Returns the bytes that a move would copy.
  Task<Result<uint64_t>> measure_movable_disk(const DiskLoad& disk, const std::string& address) {
    const auto pair = static_cast<PairIndex>(disk.pair);
    const DescribeDiskRequest description_request{disk.name};
    const Result<DiskDescription> description =
        co_await call_host(context_.loop, address, description_request, request_timeout, pair);
    if (!description) {
      co_return forward_error(description);
    }
    // A clone would become a full copy, and the other disks are refused.
    if (description->layer_count > 1 || description->policy == DiskPolicy::shared) {
      co_return make_error(ErrorCode::busy, "it is a clone, has snapshots or is shared");
    }
    ListDiskUsageRequest usage_request{.measures_stored_bytes = true};
    usage_request.names.push_back(disk.name);
    const Result<std::vector<DiskUsage>> usages =
        co_await call_host(context_.loop, address, usage_request, request_timeout, pair);
    if (!usages) {
      co_return forward_error(usages);
    }
    if (usages->empty() || !usages->front().stored_bytes) {
      co_return make_error(ErrorCode::not_found, "its stored bytes are unknown");
    }
    co_return *usages->front().stored_bytes;
  }

  const PairSet& pairs_;
  const AdminContext context_;
  const BalanceOptions options_;
  const TimePoint deadline_;
  std::vector<PairUsage> usages_;
  std::vector<DiskLoad> disks_;
  std::vector<const NodeConfig*> hosts_;  // Indexed like `disks_`.
  Json moves_ = Json::array();
};

}  // namespace

Task<Status> balance_pairs(AdminContext context, BalanceOptions options, Duration timeout) {
  if (options.interval <= Duration{} || options.interval >= timeout) {
    co_return make_error(ErrorCode::invalid_argument,
                         "--interval must be positive, and shorter than --timeout");
  }
  const TimePoint deadline = context.loop.get_time() + timeout;
  const PairSet pairs = co_await discover_pairs(context);
  PairBalancer balancer(pairs, std::move(options), deadline);
  co_return co_await balancer.balance_load();
}

}  // namespace fencevol
