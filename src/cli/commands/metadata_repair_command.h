// The parts of `check` that find and repair damaged metadata blocks.
#pragma once

#include "cli/admin_client.h"
#include "cli/commands/check_commands.h"
#include "monitor/monitor_admin.h"

namespace fencevol {

// The shard may move to the other target meanwhile, so the attempts alternate.
template <class Request>
Task<Result<typename Request::Response>> call_metadata_primary(AdminContext context,
                                                               const View& view, Request request,
                                                               Duration timeout) {
  constexpr size_t max_retry_count = 5;
  const std::vector<NodeConfig>& targets = context.cluster.targets;
  const size_t primary = to_integer(view.get_shard(metadata_shard).primary);
  for (size_t attempt = 0;; ++attempt) {
    const std::string& address = targets[(primary + attempt) % targets.size()].address;
    auto response = co_await call_target(context.loop, address, request, timeout);
    if (response || attempt == max_retry_count ||
        (response.error().code != ErrorCode::unavailable &&
         response.error().code != ErrorCode::outdated)) {
      co_return response;
    }
    co_await sleep_for(context.loop, attempt * 100ms);
  }
}

// Gives up the blocks for which fences wait, and returns when none waits. Fails, with the remedy,
// for an unavailable block without CheckOptions::allows_degraded.
Task<Status> end_fence_waits(AdminContext context, const View& view, const CheckOptions& options,
                             Duration timeout);
// Fails, with the remedy, while the replay of a fence waits for a block.
Status check_no_fence_waits(const ClusterStatus& status);

// Omits the journals of hosts that are not active: they are obsolete, and rewritten at a start.
Task<Result<std::vector<DamagedBlock>>> fetch_damaged_blocks(AdminContext context, const View& view,
                                                             Duration timeout);

// Appends what it has done to `report`, also if it fails.
Task<Status> repair_metadata(AdminContext context, const View& view, const CheckOptions& options,
                             Duration timeout, RepairReport& report);

}  // namespace fencevol
