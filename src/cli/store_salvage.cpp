#include "cli/store_salvage.h"

#include "admin/monitor_admin.h"

namespace fencevol {
namespace {

// The target recovers its store before it answers.
constexpr Duration salvage_timeout = 1h;
constexpr Duration poll_interval = 50ms;

Task<Result<TargetStatus>> fetch_target_status(AdminContext context, std::string name) {
  const Result<ClusterStatus> status = co_await fetch_cluster_status(context.loop, context.cluster);
  co_return status.map([&](const ClusterStatus& cluster) {
    const auto found = std::ranges::find(cluster.targets, name, &TargetStatus::name);
    return cluster.has_quorum && found != cluster.targets.end() ? *found : TargetStatus{};
  });
}

bool is_waiting_for_store(const Result<TargetStatus>& status) {
  return status && status->store.is_unusable();
}

}  // namespace

Task<Status> salvage_store_if_needed(AdminContext context, const NodeConfig& target) {
  Result<TargetStatus> status = co_await fetch_target_status(context, target.name);
  if (!is_waiting_for_store(status)) {
    co_return Status{};
  }
  const auto response =
      co_await call_target(context.loop, target.address, SalvageStoreRequest{}, salvage_timeout);
  if (!response) {
    co_return forward_error(add_error_context(target.name + " has no store to force", response));
  }
  fmt::print("{} has opened the recoverable part of its store\n", target.name);
  const size_t shard_count = context.cluster.data_shard_count + 1;
  while (is_waiting_for_store(status) || (status && status->store.state == StoreState::open &&
                                          status->shards.size() < shard_count)) {
    co_await sleep_for(context.loop, poll_interval);
    status = co_await fetch_target_status(context, target.name);
  }
  co_return Status{};
}

}  // namespace fencevol
