#include "cli/commands/store_salvage.h"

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

}  // namespace

Task<Result<bool>> salvage_store_if_needed(AdminContext context, const NodeConfig& target) {
  Result<ClusterStatus> status = co_await fetch_cluster_status(context.loop, context.cluster);
  if (!status || !is_waiting_for_store(*status, target.name)) {
    co_return false;
  }
  const auto response =
      co_await call_target(context.loop, target.address, SalvageStoreRequest{}, salvage_timeout);
  if (!response) {
    co_return forward_error(add_error_context(target.name + " has no store to force", response));
  }
  fmt::print("{} has opened the recoverable part of its store\n", target.name);
  for (const TimePoint deadline = context.loop.get_time() + start_timeout;
       context.loop.get_time() < deadline;) {
    co_await sleep_for(context.loop, poll_interval);
    status = co_await fetch_cluster_status(context.loop, context.cluster);
    if (status && status->has_quorum &&
        std::ranges::all_of(status->shards, &ShardStatus::is_serving)) {
      co_return true;
    }
  }
  co_return false;
}

}  // namespace fencevol
