#include "cli/commands/metadata_repair_command.h"

#include "cluster/journal_format.h"
#include "host/disk/repair/block_kind.h"

namespace fencevol {
namespace {

// A repair can cause the fence of a dead host, whose replay then marks further blocks.
constexpr int max_repair_attempt_count = 3;
constexpr Duration rewrite_timeout = 1min;
constexpr Duration fence_poll_interval = 100ms;
constexpr Duration idle_poll_interval = 1s;
constexpr Duration revocation_timeout = 5s;

// The damaged blocks, and those that lack their mirror.
Task<Result<std::vector<DamagedBlock>>> fetch_repairable_blocks(AdminContext context,
                                                                const View& view,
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

RepairMetadataRequest make_repair_request(const std::vector<DamagedBlock>& blocks) {
  RepairMetadataRequest request;
  std::ranges::transform(blocks, std::back_inserter(request.options.damaged_blocks),
                         &DamagedBlock::block);
  return request;
}

Task<Status> send_repair_request(AdminContext context, std::string name, std::string address,
                                 const RepairMetadataRequest& request, Duration timeout,
                                 RepairReport& report) {
  const Result<RepairReport> response =
      co_await call_host(context.loop, address, request, timeout, context.pair);
  if (!response && request.options.is_cache_only &&
      response.error().code == ErrorCode::connection_refused) {
    co_return {};  // The process has exited, and its cache is gone.
  }
  co_return add_error_context(name, response.map([&report](const RepairReport& value) {
    std::ranges::copy(value.actions, std::back_inserter(report.actions));
    std::ranges::copy(value.zeroed_data, std::back_inserter(report.zeroed_data));
    std::ranges::copy(value.open_disk_ids, std::back_inserter(report.open_disk_ids));
  }));
}

Task<Status> send_cache_requests(AdminContext context, const View& view,
                                 std::vector<DamagedBlock> blocks, Duration timeout,
                                 RepairReport& report) {
  RepairMetadataRequest request = make_repair_request(blocks);
  request.options.is_cache_only = true;
  std::vector<Task<Status>> calls;
  for (const HostEntry& host : view.hosts) {
    if (host.state == HostState::active) {
      calls.push_back(send_repair_request(context, host.name, host.address, request,
                                          std::min(timeout, rewrite_timeout), report));
    }
  }
  co_return co_await run_concurrently(std::move(calls));
}

// A host's cache can hold the last intact copy of a block, which the rebuild would discard.
Task<Status> rewrite_cached_blocks(AdminContext context, const View& view, Duration timeout,
                                   RepairReport& report) {
  const auto blocks = co_await fetch_damaged_blocks(context, view, timeout);
  if (!blocks || blocks->empty()) {
    co_return blocks ? Status{} : forward_error(blocks);
  }
  co_return co_await send_cache_requests(context, view, *blocks, timeout, report);
}

// Repeats `request` until no fence waits for a block.
template <class Request>
Task<Status> declare_blocks_lost(AdminContext context, const View& view, Request request,
                                 Duration timeout) {
  const TimePoint deadline = context.loop.get_time() + timeout;
  while (context.loop.get_time() < deadline) {
    const auto response = co_await call_metadata_primary(context, view, request, timeout);
    if (!response || !response->is_fence_waiting) {
      co_return response ? Status{} : forward_error(response);
    }
    co_await sleep_for(context.loop, fence_poll_interval);
  }
  co_return make_error(ErrorCode::timeout, "a fence still waits after {} ms", timeout / 1ms);
}

// A repair can itself cause the fence of a dead host. Each request also renews the order.
Task<> keep_ending_fence_waits(AdminContext context, const View& view, const CheckOptions& options,
                               Duration timeout) {
  while (true) {
    static_cast<void>(co_await end_fence_waits(context, view, options, timeout));
    co_await sleep_for(context.loop, idle_poll_interval);
  }
}

std::vector<BlockIndex> list_unavailable_blocks(const std::vector<DamagedBlock>& blocks) {
  std::vector<BlockIndex> unavailable_blocks;
  for (const auto& [block, state] : blocks) {
    if (state == BlockState::unavailable) {
      unavailable_blocks.push_back(block);
    }
  }
  return unavailable_blocks;
}

// The primary gives no host the image of an unavailable block, so this only explains the refusal.
Status check_blocks_are_available(const std::vector<DamagedBlock>& blocks) {
  const std::vector<BlockIndex> unavailable_blocks = list_unavailable_blocks(blocks);
  if (unavailable_blocks.empty()) {
    return {};
  }
  return make_error(ErrorCode::unavailable,
                    "{} blocks, such as {}, cannot be read, but may have intact copies on a target "
                    "that is not in sync or whose reads fail; start or repair it, or add "
                    "--allow-degraded to give them up",
                    unavailable_blocks.size(), describe_metadata_block(unavailable_blocks.front()));
}

// Includes obsolete journal blocks, because a resync waits for those too.
Task<Status> abandon_unavailable_blocks(AdminContext context, const View& view, Duration timeout) {
  const auto blocks =
      co_await call_metadata_primary(context, view, FindDamagedBlocksRequest{}, timeout);
  if (!blocks) {
    co_return forward_error(blocks);
  }
  const DeclareBlocksLostRequest request{list_unavailable_blocks(*blocks)};
  co_return co_await declare_blocks_lost(context, view, request, timeout);
}

Task<Status> attempt_repair(AdminContext context, const View& view, const CheckOptions& options,
                            Duration timeout, RepairReport& report) {
  Status status = co_await rewrite_cached_blocks(context, view, timeout, report);
  if (status && options.allows_degraded) {
    status = co_await abandon_unavailable_blocks(context, view, timeout);
  }
  // A host can rewrite the list of its reserved disks only now.
  if (status && options.allows_degraded) {
    status = co_await rewrite_cached_blocks(context, view, timeout, report);
  }
  if (!status) {
    co_return status;
  }
  const auto blocks = co_await fetch_repairable_blocks(context, view, timeout);
  if (!blocks) {
    co_return forward_error(blocks);
  }
  if (status = check_blocks_are_available(*blocks); !status && !options.allows_degraded) {
    co_return status;
  }
  // A disk whose header is damaged cannot be opened, so the hosts' answers stay complete.
  RepairReport answers;
  const auto is_header = [](const DamagedBlock& damaged) {
    return get_block_kind(damaged.block) == BlockKind::header;
  };
  if (std::ranges::any_of(*blocks, is_header)) {
    if (status = co_await send_cache_requests(context, view, {}, timeout, answers); !status) {
      co_return status;
    }
  }
  const Result<const NodeConfig*> host = co_await find_ready_host(context);
  if (!host) {
    co_return forward_error(host);
  }
  RepairMetadataRequest request = make_repair_request(*blocks);
  request.options.zeroed_disks = options.zeroed_disks;
  request.options.accepted_disks = options.accepted_disks;
  request.options.allows_degraded = options.allows_degraded;
  request.options.open_disk_ids = std::move(answers.open_disk_ids);
  co_return co_await send_repair_request(context, (*host)->name, (*host)->address, request, timeout,
                                         report);
}

Task<Status> run_repair_attempts(AdminContext context, const View& view,
                                 const CheckOptions& options, Duration timeout,
                                 RepairReport& report) {
  TaskScope background;
  background.spawn(keep_ending_fence_waits(context, view, options, timeout));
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

}  // namespace

Task<Status> end_fence_waits(AdminContext context, const View& view, const CheckOptions& options,
                             Duration timeout) {
  return options.allows_degraded
             ? declare_blocks_lost(context, view, DeclareBlocksLostRequest{}, timeout)
             : declare_blocks_lost(context, view, AbandonCorruptBlocksRequest{}, timeout);
}

Status check_no_fence_waits(const ClusterStatus& status) {
  for (const TargetStatus& target : status.targets) {
    for (const ShardReport& shard : target.shards) {
      if (target.is_up && !shard.fencing.waiting_reason.empty()) {
        return make_error(ErrorCode::unavailable, "{}", shard.fencing.waiting_reason);
      }
    }
  }
  return {};
}

Task<Result<std::vector<DamagedBlock>>> fetch_damaged_blocks(AdminContext context, const View& view,
                                                             Duration timeout) {
  auto blocks = co_await fetch_repairable_blocks(context, view, timeout);
  if (blocks) {
    std::erase_if(*blocks,
                  [](const DamagedBlock& block) { return block.state == BlockState::unmirrored; });
  }
  co_return blocks;
}

Task<Status> repair_metadata(AdminContext context, const View& view, const CheckOptions& options,
                             Duration timeout, RepairReport& report) {
  const Status status = co_await run_repair_attempts(context, view, options, timeout, report);
  if (options.allows_degraded) {
    // If this fails, the order expires.
    static_cast<void>(co_await call_metadata_primary(context, view, EndAbandonmentRequest{},
                                                     std::min(timeout, revocation_timeout)));
  }
  co_return status;
}

}  // namespace fencevol
