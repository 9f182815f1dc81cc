#include "cli/commands/store_salvage.h"

#include "cli/output.h"
#include "monitor/monitor_admin.h"

namespace fencevol {
namespace {

// The target recovers its store before it answers.
constexpr Duration salvage_timeout = 1h;
// The time that a target with an open store gets to report its positions and to start its shards.
constexpr Duration start_timeout = 3s;
constexpr Duration poll_interval = 50ms;

bool is_waiting_for_store(const ClusterStatus& status, const std::string& name) {
  const auto target = std::ranges::find(status.targets, name, &TargetStatus::name);
  return status.has_quorum && target != status.targets.end() && target->store.is_unusable();
}

// The monitors refuse such a target, so it does not open its store by itself.
bool has_failed_successor(const ClusterStatus& status, const std::string& name) {
  for (size_t index = 0; status.has_quorum && index < status.view.targets.size(); ++index) {
    if (std::ranges::count(status.view.targets[index].replaced_names, name) != 0) {
      return status.targets.at(index).state == TargetState::down;
    }
  }
  return false;
}

// The operator could not compare the logs while the store was closed.
Status check_no_log_is_newer(const ClusterStatus& status, const std::string& name) {
  const auto target = std::ranges::find(status.targets, name, &TargetStatus::name);
  if (target == status.targets.end()) {
    return {};
  }
  for (const TargetStatus& peer : status.targets) {
    for (const ShardReport& report : peer.shards) {
      const auto own = std::ranges::find(target->shards, report.shard, &ShardReport::shard);
      if (peer.state != TargetState::down && own != target->shards.end() &&
          report.last_position > own->last_position &&
          !status.shards.at(to_integer(report.shard)).is_serving) {
        return make_error(ErrorCode::outdated,
                          "{} is not forced, because {} has the newer log of shard {}; compare the "
                          "logs in `fencevol status`, and run `force` again",
                          name, peer.name, report.shard);
      }
    }
  }
  return {};
}

}  // namespace

Task<Result<bool>> salvage_store_if_needed(AdminContext context, const NodeConfig& target) {
  Result<ClusterStatus> status = co_await fetch_cluster_status(context.loop, context.cluster);
  const bool is_replaced = status && has_failed_successor(*status, target.name);
  if (!is_replaced && !(status && is_waiting_for_store(*status, target.name))) {
    co_return false;
  }
  const auto response =
      co_await call_target(context.loop, target.address, SalvageStoreRequest{}, salvage_timeout);
  if (!response) {
    if (response.error().code == ErrorCode::not_found) {
      print_note("if both targets have lost their stores, see `fencevol pair reset --help`");
    }
    co_return forward_error(add_error_context(target.name + " has no store to force", response));
  }
  if (is_replaced) {
    co_return false;
  }
  fmt::print("{} has opened the recoverable part of its store\n", target.name);
  std::string leader_name = status->monitor_name;
  for (TimePoint deadline = context.loop.get_time() + start_timeout;
       context.loop.get_time() < deadline;) {
    co_await sleep_for(context.loop, poll_interval);
    status = co_await fetch_cluster_status(context.loop, context.cluster);
    if (!status || !status->has_quorum) {
      leader_name.clear();
    } else if (std::ranges::all_of(status->shards, &ShardStatus::is_serving)) {
      co_return true;
    } else if (std::exchange(leader_name, status->monitor_name) != status->monitor_name) {
      deadline = context.loop.get_time() + start_timeout;  // A new leader can lack the reports.
    }
  }
  if (!status || !status->has_quorum) {
    co_return make_error(ErrorCode::unavailable,
                         "{} is not forced, because the monitors have no quorum; compare the logs "
                         "in `fencevol status`, and run `force` again",
                         target.name);
  }
  co_return check_no_log_is_newer(*status, target.name).map([] { return false; });
}

}  // namespace fencevol
