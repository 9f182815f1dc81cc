#include "cli/commands/operation_commands.h"

#include <fmt/format.h>

#include <set>

#include "base/config_loader.h"
#include "base/units.h"
#include "cli/output.h"
#include "cli/pair_set.h"
#include "monitor/cluster_health.h"
#include "monitor/monitor_admin.h"

namespace fencevol {
namespace {

constexpr Duration poll_interval = 50ms;

// Returns an empty string once the target is drained.
std::string describe_drain_wait(const ClusterStatus& status, const std::string& name) {
  const auto target = std::ranges::find(status.targets, name, &TargetStatus::name);
  if (!status.has_quorum || target == status.targets.end()) {
    return "the monitors have no quorum";
  }
  for (size_t index = 0; index < status.shards.size(); ++index) {
    if (!status.shards[index].is_serving) {
      return fmt::format("shard {}: {}", index, status.shards[index].waiting_reason);
    }
  }
  for (const TargetStatus& other : status.targets) {
    if (std::string failure = describe_disk_failure(other);
        !failure.empty() && &other != &*target) {
      return failure;
    }
  }
  if (target->state == TargetState::drained) {
    return "";
  }
  return fmt::format("it is {}; shards move only while every active host holds a lease",
                     get_state_name(target->state));
}

Task<Result<std::vector<std::string>>> apply_to_pair(AdminContext pair, ApplyOptions options,
                                                     Duration timeout) {
  DesiredConfig desired = DesiredConfig::make_from_config(pair.cluster);
  desired.allows_monitor_removal = options.allows_monitor_removal;
  return apply_config(pair.loop, pair.cluster, std::move(desired), options.accepts_data_loss,
                      timeout);
}

Task<> print_kept_hosts(const PairSet& pairs) {
  const auto statuses = co_await pairs.call_each_pair<ClusterStatus>(
      [](AdminContext pair) { return fetch_cluster_status(pair.loop, pair.cluster); });
  std::set<std::string> names;
  for (const Result<ClusterStatus>& status : statuses) {
    for (const HostStatus& host : status.value_or(ClusterStatus{}).hosts) {
      if (host.has_lease && names.insert(host.name).second &&
          !find_node(pairs.get_cluster_context().cluster, host.name)) {
        print_note(fmt::format("{} is not in the configuration, but is kept because it is running",
                               host.name));
      }
    }
  }
}

}  // namespace

Task<Result<size_t>> apply_config_file(AdminContext context, ApplyOptions options,
                                       Duration timeout) {
  const PairSet pairs(context);
  std::vector<Result<std::vector<std::string>>> results(pairs.get_count());
  results[0] = co_await apply_to_pair(pairs.get_context(PairIndex{}), options, timeout);
  // Pair 0 validates the list of pairs. Its outage must not keep the others from being repaired.
  const bool is_refused = !results[0] && results[0].error().code != ErrorCode::timeout &&
                          results[0].error().code != ErrorCode::unavailable;
  co_await for_each_index(
      is_refused ? 0 : results.size() - 1, max_pair_count, [&](uint64_t offset) {
        const AdminContext pair = pairs.get_context(static_cast<PairIndex>(offset + 1));
        return store_result(apply_to_pair(pair, options, timeout), results[offset + 1]);
      });
  size_t change_count = 0;
  for (size_t index = 0; index < results.size(); ++index) {
    for (const std::string& change : results[index].value_or(std::vector<std::string>{})) {
      fmt::print("{}\n", index == 0 ? change : pairs.label_text(index, change));
      ++change_count;
    }
  }
  const Status status = pairs.combine_errors(results);
  if (status) {
    co_await print_kept_hosts(pairs);
  }
  co_return status.map([change_count] { return change_count; });
}

Task<Status> drain_target(AdminContext context, std::string name, Duration timeout) {
  const PairSet pairs = co_await discover_targets(context);
  const AdminContext pair = pairs.get_node_context(name);
  const TimePoint deadline = pair.loop.get_time() + timeout;
  if (const auto changes =
          co_await set_target_drained(pair.loop, pair.cluster, name, true, timeout);
      !changes) {
    co_return forward_error(add_error_context("cannot drain " + name, changes));
  }
  while (true) {
    const Result<ClusterStatus> status = co_await fetch_cluster_status(pair.loop, pair.cluster);
    for (const TargetStatus& other : status.value_or(ClusterStatus{}).targets) {
      if (other.store.state == StoreState::lost && other.name != name) {
        co_return make_error(ErrorCode::busy,
                             "the drain of {} is cancelled: the store of {} is lost", name,
                             other.name);
      }
    }
    const std::string reason = status ? describe_drain_wait(*status, name) : status.error().message;
    if (reason.empty()) {
      fmt::print(
          "{0} is drained and can be stopped; the data has one current copy until `fencevol target "
          "undrain {0}`\n",
          name);
      co_return {};
    }
    if (pair.loop.get_time() >= deadline) {
      co_return make_error(ErrorCode::timeout,
                           "{} is not drained after {}, and the request stays in effect: {}", name,
                           format_duration(timeout), reason);
    }
    co_await sleep_for(pair.loop, poll_interval);
  }
}

Task<Status> undrain_target(AdminContext context, std::string name, Duration timeout) {
  const PairSet pairs = co_await discover_targets(context);
  const AdminContext pair = pairs.get_node_context(name);
  const auto changes = co_await set_target_drained(pair.loop, pair.cluster, name, false, timeout);
  co_return changes.map([&name](const auto&) {
    fmt::print("{} is in service; `fencevol wait` returns when it is in sync\n", name);
  });
}

}  // namespace fencevol
