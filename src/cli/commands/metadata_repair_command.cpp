#include "cli/commands/metadata_repair_command.h"

#include "cluster/journal_format.h"

namespace fencevol {
namespace {

// A repair can cause the fence of a dead host, whose replay then marks further blocks.
constexpr int max_repair_attempt_count = 3;
constexpr Duration rewrite_timeout = 1min;

RepairMetadataRequest make_repair_request(const std::vector<DamagedBlock>& blocks) {
  RepairMetadataRequest request;
  std::ranges::transform(blocks, std::back_inserter(request.options.damaged_blocks),
                         &DamagedBlock::block);
  return request;
}

Task<Status> send_repair_request(EventLoop& loop, std::string name, std::string address,
                                 const RepairMetadataRequest& request, Duration timeout,
                                 RepairReport& report) {
  const Result<RepairReport> response = co_await call_host(loop, address, request, timeout);
  if (!response && request.options.is_cache_only &&
      response.error().code == ErrorCode::connection_refused) {
    co_return {};  // The process has exited, and its cache is gone.
  }
  co_return add_error_context(name, response.map([&report](const RepairReport& value) {
    std::ranges::copy(value.actions, std::back_inserter(report.actions));
    std::ranges::copy(value.zeroed_data, std::back_inserter(report.zeroed_data));
  }));
}

// A host's cache can hold the last intact copy of a block, which the rebuild would discard.
Task<Status> rewrite_cached_blocks(AdminContext context, const View& view, Duration timeout,
                                   RepairReport& report) {
  const auto blocks = co_await fetch_damaged_blocks(context, view, timeout);
  if (!blocks || blocks->empty()) {
    co_return blocks ? Status{} : forward_error(blocks);
  }
  RepairMetadataRequest request = make_repair_request(*blocks);
  request.options.is_cache_only = true;
  std::vector<Task<Status>> calls;
  for (const HostEntry& host : view.hosts) {
    if (host.state == HostState::active) {
      calls.push_back(send_repair_request(context.loop, host.name, host.address, request,
                                          std::min(timeout, rewrite_timeout), report));
    }
  }
  co_return co_await run_concurrently(std::move(calls));
}

Status check_no_copy_is_absent(const View& view, const std::vector<DamagedBlock>& blocks) {
  const ShardEntry& shard = view.get_shard(metadata_shard);
  const auto absent = std::ranges::find_if_not(
      shard.replicas, [&shard](TargetId target) { return shard.is_in_sync(target); });
  if (absent == shard.replicas.end() ||
      std::ranges::count(blocks, BlockState::lost, &DamagedBlock::state) == 0) {
    return {};
  }
  return make_error(ErrorCode::unavailable,
                    "{} is not in sync, and may have intact copies of the lost blocks; start it, "
                    "or add --allow-degraded to give them up",
                    view.targets[to_integer(*absent)].name);
}

Task<Status> attempt_repair(AdminContext context, const View& view, const CheckOptions& options,
                            Duration timeout, RepairReport& report) {
  if (Status status = co_await rewrite_cached_blocks(context, view, timeout, report); !status) {
    co_return status;
  }
  const auto blocks = co_await fetch_damaged_blocks(context, view, timeout);
  if (!blocks) {
    co_return forward_error(blocks);
  }
  if (Status status = check_no_copy_is_absent(view, *blocks); !status && !options.allows_degraded) {
    co_return status;
  }
  const Result<const NodeConfig*> host = co_await find_ready_host(context);
  if (!host) {
    co_return forward_error(host);
  }
  RepairMetadataRequest request = make_repair_request(*blocks);
  request.options.zeroed_disks = options.zeroed_disks;
  co_return co_await send_repair_request(context.loop, (*host)->name, (*host)->address, request,
                                         timeout, report);
}

}  // namespace

Task<Result<std::vector<DamagedBlock>>> fetch_damaged_blocks(AdminContext context, const View& view,
                                                             Duration timeout) {
  auto blocks = co_await call_metadata_primary(context, view, FindDamagedBlocksRequest{}, timeout);
  if (blocks) {
    std::erase_if(*blocks, [&view](const DamagedBlock& damaged) {
      if (!is_journal_block(damaged.block)) {
        return false;
      }
      const HostEntry* owner = view.find_host(get_ring_owner(damaged.block));
      return owner == nullptr || owner->state != HostState::active;
    });
  }
  co_return blocks;
}

Task<Status> repair_metadata(AdminContext context, const View& view, const CheckOptions& options,
                             Duration timeout, RepairReport& report) {
  for (int attempt = 1;; ++attempt) {
    const Status status = co_await attempt_repair(context, view, options, timeout, report);
    if (attempt == max_repair_attempt_count ||
        (!status && status.error().code != ErrorCode::busy)) {
      co_return status;
    }
    const auto blocks = co_await fetch_damaged_blocks(context, view, timeout);
    if (status && blocks && blocks->empty()) {
      co_return {};
    }
  }
}

}  // namespace fencevol
