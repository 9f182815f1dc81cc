#include "cli/commands/move_commands.h"

#include <fmt/ranges.h>

#include "base/config_loader.h"
#include "base/units.h"
#include "cli/commands/disk_commands.h"
#include "cli/disk_placement.h"
#include "cli/host_requests.h"
#include "cli/pair_set.h"
#include "cluster/name_messages.h"
#include "host/disk/allocation/background_space.h"
#include "host/disk/catalog/disk_name.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

constexpr Duration progress_interval = 1s;
constexpr Duration poll_interval = 100ms;
constexpr Duration request_timeout = 30s;

Task<> print_progress(EventLoop& loop, const NodeConfig& host, std::string name) {
  const MoveProgressRequest request{name};
  while (true) {
    co_await sleep_for(loop, progress_interval);
    if (const auto progress = co_await call_host(loop, host.address, request, query_timeout)) {
      print_to_standard_error(fmt::format("{}: copied {} of {}\n", name,
                                          format_rounded_size(progress->copied_bytes),
                                          format_rounded_size(progress->total_bytes)));
    }
  }
}

Task<Result<const NodeConfig*>> select_mover(AdminContext context, std::string name) {
  const DiskUsers users = co_await find_disk_users(context, name);
  if (users.hosts.size() > 1) {
    co_return make_error(ErrorCode::busy,
                         "disk '{}' is open on {}, but a move needs all its clients on one host",
                         name, fmt::join(users.hosts, " and "));
  }
  if (users.hosts.empty()) {
    co_return co_await find_ready_host(context);
  }
  co_return find_node(context.cluster, NodeRole::host, users.hosts.front());
}

// Returns null unless the disk has an owner on an active host.
Task<const NodeConfig*> find_owner_host(AdminContext context, std::string name) {
  const DescribeDiskRequest request{name};
  const auto description = co_await query_host(context, request, request_timeout);
  co_return description
      ? find_node(context.cluster, NodeRole::host, description->owner_host).value_or(nullptr)
      : nullptr;
}

Task<Result<MoveProgress>> request_move(EventLoop& loop, const NodeConfig& host,
                                        MoveDiskRequest request, Duration timeout) {
  TaskScope progress_task;
  progress_task.spawn(print_progress(loop, host, request.name));
  co_return co_await call_host(loop, host.address, request, timeout);
}

Status check_pair_exists(const PairSet& pairs, PairIndex pair) {
  if (to_integer(pair) >= pairs.get_count()) {
    return make_error(ErrorCode::not_found, "pair {} does not exist; the last pair is {}", pair,
                      pairs.get_count() - 1);
  }
  return {};
}

Task<Status> set_pair_closed(AdminContext pair, bool is_closed,
                             Duration timeout = request_timeout) {
  const NameFilterRequest request{pair.cluster.cluster_id, PairClosure{is_closed}};
  for (const TimePoint deadline = pair.loop.get_time() + timeout;
       pair.loop.get_time() < deadline;) {
    for (const NodeConfig& monitor : pair.cluster.monitors) {
      const Endpoint endpoint{monitor.address, name_change_channel};
      if (co_await call_remote<std::monostate>(pair.loop, endpoint, request, query_timeout)) {
        co_return {};
      }
    }
    co_await sleep_for(pair.loop, poll_interval);
  }
  co_return make_error(ErrorCode::unavailable,
                       "the monitors of pair {} have not confirmed the change", pair.cluster.pair);
}

// The locks of one disk protect only the disks of its pair, so all disks go to the same one.
Task<Result<PairIndex>> select_destination(const PairSet& pairs, PairIndex source,
                                           std::optional<PairIndex> requested) {
  std::vector<PairUsage> usages = co_await fetch_pair_usages(pairs);
  PairUsage& source_usage = usages[to_integer(source)];
  source_usage.is_closed = true;
  const std::vector<size_t> counts = distribute_disks(usages, 1);
  const PairIndex destination =
      requested.value_or(static_cast<PairIndex>(std::ranges::max_element(counts) - counts.begin()));
  if (const Status status = check_pair_exists(pairs, destination); !status) {
    co_return forward_error(status);
  }
  const PairUsage& usage = usages[to_integer(destination)];
  if (usage.is_closed) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the disks need a destination other than pair {} that is not closed",
                         source);
  }
  const uint64_t free_bytes = compute_background_space(usage.capacity_bytes, usage.live_bytes);
  if (usage.capacity_bytes != 0 && source_usage.live_bytes > free_bytes) {
    co_return make_error(
        ErrorCode::no_space,
        "pair {} stores {}, but pair {} has only {} free; move some disks elsewhere first", source,
        format_rounded_size(source_usage.live_bytes), destination, format_rounded_size(free_bytes));
  }
  co_return destination;
}

Task<Status> check_no_snapshots(AdminContext pair) {
  const ListSnapshotsRequest request{.measures_usage = false};
  const auto snapshots = co_await query_host(pair, request, request_timeout);
  if (snapshots && !snapshots->empty()) {
    co_return make_error(
        ErrorCode::busy,
        "pair {} has snapshots, such as '{}@{}', which cannot move; delete them first",
        pair.cluster.pair, snapshots->front().disk, snapshots->front().name);
  }
  co_return snapshots.map([](const auto&) {});
}

// Adds its error to `errors`, and succeeds.
Task<Status> attempt_move(AdminContext context, std::string name, PairIndex destination,
                          TimePoint deadline, std::vector<Error>& errors) {
  if (const Duration timeout = deadline - context.loop.get_time(); timeout > Duration{}) {
    const Status status = co_await move_disk(context, name, destination, timeout);
    if (!status && status.error().code != ErrorCode::not_found) {  // It may have been deleted.
      print_note(errors.emplace_back(status.error()).message);
    }
  }
  co_return {};
}

// Attempts every disk, and returns the first error.
Task<Status> move_disks(AdminContext context, std::vector<DiskInfo> disks, PairIndex destination,
                        TimePoint deadline) {
  std::vector<Error> errors;
  // One move copies while the other waits for the monitors.
  constexpr size_t move_concurrency = 2;
  std::ignore = co_await for_each_index(disks.size(), move_concurrency, [&](uint64_t index) {
    return attempt_move(context, disks[index].name, destination, deadline, errors);
  });
  if (!errors.empty()) {
    co_return make_error(errors.front().code, "{} of {} disks have not moved; repeat the command",
                         errors.size(), disks.size());
  }
  co_return {};
}

// The count of a rebuilt filter includes unfinished creations and unsettled moves.
Task<Result<bool>> is_pair_empty(AdminContext pair, TimePoint deadline) {
  if (const Status status = co_await set_pair_closed(pair, true); !status) {
    co_return forward_error(status);
  }
  while (pair.loop.get_time() < deadline) {
    const Result<View> view = co_await fetch_current_view(pair.loop, pair.cluster);
    if (view && view->is_name_filter_complete()) {
      co_return view->is_closed && view->name_filter.count_names() == 0;
    }
    co_await sleep_for(pair.loop, poll_interval);
  }
  co_return false;
}

}  // namespace

Task<Status> move_disk(AdminContext context, std::string name, PairIndex destination,
                       Duration timeout) {
  if (Status status = validate_stored_disk_name(name); !status) {
    co_return status;
  }
  Result<const NodeConfig*> host = co_await select_mover(context, name);
  if (!host) {
    co_return forward_error(host);
  }
  const MoveDiskRequest request{name, destination};
  Result<MoveProgress> result = co_await request_move(context.loop, **host, request, timeout);
  // Only its own host knows whether an owner that does not have the disk open will resume.
  if (!result && result.error().code == ErrorCode::busy) {
    if (const NodeConfig* owner_host = co_await find_owner_host(context, name);
        owner_host != nullptr && owner_host != *host) {
      host = owner_host;
      result = co_await request_move(context.loop, **host, request, timeout);
    }
  }
  if (!result) {
    const bool is_unanswered = result.error().code == ErrorCode::timeout ||
                               result.error().code == ErrorCode::connection_closed;
    co_return make_error(result.error().code, "cannot move '{}' on {}: {}{}", name, (*host)->name,
                         result.error().message,
                         is_unanswered ? "; it may have moved, so repeat the command" : "");
  }
  if (result->source == destination) {
    print_to_standard_error(fmt::format("{} is already in pair {}\n", name, destination));
  } else {
    print_to_standard_error(
        fmt::format("{} has moved from pair {} to pair {}: copied {}, paused for {:.1f} ms\n", name,
                    result->source, destination, format_rounded_size(result->copied_bytes),
                    std::chrono::duration<double, std::milli>(result->longest_pause).count()));
  }
  co_return {};
}

Task<Status> empty_pair(AdminContext context, PairIndex pair, std::optional<PairIndex> destination,
                        Duration timeout) {
  const TimePoint deadline = context.loop.get_time() + timeout;
  const PairSet pairs = co_await discover_pairs(context);
  if (Status status = check_pair_exists(pairs, pair); !status) {
    co_return status;
  }
  const AdminContext source = pairs.get_context(pair);
  const Result<PairIndex> selected = co_await select_destination(pairs, pair, destination);
  Status status = selected.map([](PairIndex) {});
  if (status) {
    status = co_await check_no_snapshots(source);
  }
  if (status) {
    status = co_await set_pair_closed(source, true);
  }
  while (status && context.loop.get_time() < deadline) {
    const auto disks = co_await query_host(source, ListDisksRequest{}, request_timeout);
    if (!disks) {
      co_return forward_error(disks);
    }
    if (status = co_await move_disks(pairs.get_cluster_context(), *disks, *selected, deadline);
        !status) {
      break;
    }
    const Result<bool> is_empty = co_await is_pair_empty(source, deadline);
    if (is_empty.value_or(false)) {
      print_to_standard_error(fmt::format("pair {} is empty, and accepts no new disk\n", pair));
      co_return {};
    }
    status = is_empty.map([](bool) {});
    co_await sleep_for(context.loop, progress_interval);
  }
  co_return status
      ? make_error(ErrorCode::timeout, "pair {} is not empty yet; repeat the command", pair)
      : status;
}

Task<Status> reopen_pair(AdminContext context, PairIndex pair, Duration timeout) {
  const PairSet pairs = co_await discover_pairs(context);
  if (Status status = check_pair_exists(pairs, pair); !status) {
    co_return status;
  }
  co_return co_await set_pair_closed(pairs.get_context(pair), false, timeout);
}

}  // namespace fencevol
