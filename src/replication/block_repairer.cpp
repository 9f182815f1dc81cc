#include "replication/block_repairer.h"

#include "base/counters.h"
#include "replication/peer_channel.h"

namespace fencevol {
namespace {

// Each fetch opens a connection.
constexpr size_t max_active_fetch_count = 8;
// A peer can hold another version for one tick, until the next commit mark arrives.
constexpr int max_attempt_count = 4;

}  // namespace

Task<BlockMask> BlockRepairer::find_corrupt_blocks(BlockSet blocks) {
  co_return co_await await_callback<BlockMask>([&](auto done) {
    core_.store.read(blocks, [done](const StoreReadResult& result) { done(result.corrupt); });
  });
}

Task<BlockMask> BlockRepairer::repair_blocks(BlockSet blocks) {
  for (int attempt_count = 0; attempt_count < max_attempt_count;) {
    blocks.mask = co_await find_corrupt_blocks(blocks);
    if (blocks.mask.is_empty()) {
      co_return blocks.mask;
    }
    while (active_fetch_count_ == max_active_fetch_count) {
      co_await fetch_finished_.wait();
    }
    ++active_fetch_count_;
    const FetchOutcome outcome = co_await fetch_from_peers(blocks);
    --active_fetch_count_;
    fetch_finished_.notify_all();
    attempt_count += outcome == FetchOutcome::peer_unavailable ? 0 : 1;
    if (outcome == FetchOutcome::repaired) {
      co_await await_callback([&](auto done) { core_.store.wait_until_durable(std::move(done)); });
    } else if (attempt_count < max_attempt_count) {
      co_await sleep_for(core_.context.loop, core_.timeouts.get_tick_interval());
    }
  }
  blocks.mask = co_await find_corrupt_blocks(blocks);
  if (!blocks.mask.is_empty()) {
    increment_counter<"replication.repair_failed">();
    core_.statistics.unrepaired_block_count += blocks.mask.count_blocks();
    core_.record_event("corruption", core_.get_self(),
                       fmt::format("{} blocks of extent {} have no readable copy",
                                   blocks.mask.count_blocks(), blocks.extent));
  }
  co_return blocks.mask;
}

Task<> BlockRepairer::repair_and_read(BlockSet blocks, Callback<const StoreReadResult&> done) {
  co_await repair_blocks(blocks);
  core_.store.read(blocks, std::move(done));
}

Task<BlockRepairer::FetchOutcome> BlockRepairer::fetch_from_peers(BlockSet corrupt) {
  const ViewPointer view = core_.view;
  const ShardEntry& entry = view->get_shard(core_.shard);
  FetchOutcome outcome = FetchOutcome::no_match;
  for (const TargetId peer : entry.replicas) {
    if (peer == core_.get_self()) {
      continue;
    }
    const Result<FetchedBlocks> copies = co_await call_peer<FetchedBlocks>(
        core_.context.loop, get_peer_endpoint(*view, core_.shard, peer), FetchBlocks{corrupt},
        core_.timeouts.get_timeout());
    if (!copies) {
      if (is_in_sync(entry, peer) && core_.is_self_in_sync()) {
        outcome = FetchOutcome::peer_unavailable;
      }
    } else if (const uint32_t block_count = install_copies(corrupt, *copies); block_count != 0) {
      increment_counter<"replication.block_repaired">();
      core_.statistics.repaired_block_count += block_count;
      core_.record_event("repair", core_.get_self(),
                         fmt::format("{} blocks of extent {} from {}", block_count, corrupt.extent,
                                     core_.get_target_name(peer)));
      co_return FetchOutcome::repaired;
    }
  }
  co_return outcome;
}

uint32_t BlockRepairer::install_copies(const BlockSet& corrupt, const FetchedBlocks& copies) {
  if (!corrupt.mask.contains(copies.mapped) ||
      copies.data.size() != size_t{copies.mapped.count_blocks()} * block_size) {
    return 0;
  }
  uint32_t repaired_count = 0;
  ByteView data = copies.data;
  copies.mapped.for_each_block([&](uint32_t offset) {
    const BlockIndex block = corrupt.extent * blocks_per_extent + offset;
    repaired_count += core_.store.repair_block(block, data.first(block_size)) ? 1 : 0;
    data = data.subspan(block_size);
  });
  return repaired_count;
}

}  // namespace fencevol
