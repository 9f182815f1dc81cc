#include "target/replication/block_repairer.h"

#include "base/counters.h"
#include "target/replication/peer_channel.h"

namespace fencevol {
namespace {

// Each fetch opens a connection.
constexpr size_t max_active_repair_count = 8;
// A peer can hold another version for one tick, until the next commit mark arrives.
constexpr int max_attempt_count = 4;

}  // namespace

Task<> BlockRepairer::read_missing_blocks(std::shared_ptr<Recovered> recovered) {
  co_await await_callback([&](auto done) {
    core_.store.read(recovered->missing, [recovered, done](const StoreReadResult& result) {
      ByteView data = result.blocks.data;
      result.blocks.mapped.for_each_block([&](uint32_t offset) {
        recovered->blocks[offset].assign(data.begin(), data.begin() + block_size);
        data = data.subspan(block_size);
      });
      recovered->missing.mask = result.corrupt;
      done();
    });
  });
}

// The result is assembled in memory, because a failing disk may not read the repaired copy either.
Task<> BlockRepairer::repair_and_read(BlockSet blocks, Callback<const StoreReadResult&> done) {
  const auto recovered = std::make_shared<Recovered>(Recovered{blocks});
  const BlockMask& missing = recovered->missing.mask;
  for (int attempt_count = 0; attempt_count < max_attempt_count && !missing.is_empty();) {
    while (active_repair_count_ == max_active_repair_count) {
      co_await repair_finished_.wait();
    }
    ++active_repair_count_;
    co_await read_missing_blocks(recovered);
    const FetchOutcome outcome =
        missing.is_empty() ? FetchOutcome::repaired : co_await fetch_from_peers(*recovered);
    --active_repair_count_;
    repair_finished_.notify_all();
    attempt_count += outcome == FetchOutcome::no_match ? 1 : 0;
    if (outcome != FetchOutcome::repaired && attempt_count < max_attempt_count) {
      co_await sleep_for(core_.context.loop, core_.timeouts.get_tick_interval());
    }
  }
  if (!missing.is_empty()) {
    increment_counter<"replication.repair_failed">();
    core_.statistics.unrepaired_block_count += missing.count_blocks();
    core_.record_event("corruption", core_.get_self(),
                       fmt::format("{} blocks of extent {} have no readable copy",
                                   missing.count_blocks(), blocks.extent));
  }
  BlockMask mapped;
  Bytes data;
  for (const auto& [offset, contents] : recovered->blocks) {
    mapped.set(offset);
    data.insert(data.end(), contents.begin(), contents.end());
  }
  done({{mapped, data}, missing});
}

Task<BlockRepairer::FetchOutcome> BlockRepairer::fetch_from_peers(Recovered& recovered) {
  const BlockSet corrupt = recovered.missing;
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
    } else if (const uint32_t block_count = install_copies(*copies, recovered); block_count != 0) {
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

uint32_t BlockRepairer::install_copies(const FetchedBlocks& copies, Recovered& recovered) {
  BlockSet& corrupt = recovered.missing;
  if (!corrupt.mask.contains(copies.mapped) ||
      copies.data.size() != size_t{copies.mapped.count_blocks()} * block_size) {
    return 0;
  }
  uint32_t repaired_count = 0;
  ByteView data = copies.data;
  copies.mapped.for_each_block([&](uint32_t offset) {
    const BlockIndex block = corrupt.extent * blocks_per_extent + offset;
    if (core_.store.repair_block(block, data.first(block_size))) {
      recovered.blocks[offset].assign(data.begin(), data.begin() + block_size);
      corrupt.mask.reset(offset);
      ++repaired_count;
    }
    data = data.subspan(block_size);
  });
  return repaired_count;
}

}  // namespace fencevol
