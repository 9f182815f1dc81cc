#include "target/replication/resync/copy_verifier.h"

#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

constexpr size_t extent_concurrency = 4;
constexpr Duration min_pass_interval = 10s;

// Returns the blocks that must be read again.
using BlockVerifier = Function<Task<BlockMask>(BlockSet)>;

Task<BlockMask> verify_blocks(ReplicaCore& core, BlockRepairer& repairer, BlockSet blocks,
                              Lsn common_lsn) {
  ShardStore& store = core.store;
  blocks.mask = co_await find_corrupt_blocks(store, blocks);
  if (blocks.mask.is_empty()) {
    co_return BlockMask{};
  }
  blocks.mask -= co_await await_callback<BlockMask>([&](auto done) {
    repairer.read_blocks(
        blocks, [done](const RepairedRead& result) { done(result.missing - result.unreadable); });
  });
  // The change tracking is a superset, so even the changed blocks have had one attempt.
  blocks.mask -= store.get_changed_blocks(blocks.extent, common_lsn);
  co_await await_callback([&](auto done) { store.wait_until_durable(std::move(done)); });
  co_await sleep_for(core.context.loop, core.timeouts.get_tick_interval());
  co_return blocks.mask;
}

// Adds the intact blocks to `copies`, by offset, and returns the corrupt ones that are not lost.
Task<BlockMask> read_copies(ShardStore& store, BlockSet blocks,
                            std::shared_ptr<std::map<uint32_t, Bytes>> copies) {
  co_return co_await await_callback<BlockMask>([&](auto done) {
    store.read(blocks, [copies, done](const StoreReadResult& result) {
      size_t index = 0;
      result.blocks.mapped.for_each_block([&](uint32_t offset) {
        const ByteView data = result.blocks.data.subspan(index++ * block_size, block_size);
        (*copies)[offset].assign(data.begin(), data.end());
      });
      done(result.corrupt - result.lost);
    });
  });
}

// The cache may have the last intact copy of a block, so it is read before it is dropped.
Task<BlockMask> verify_blocks_without_peer(ReplicaCore& core, BlockSet blocks) {
  const auto copies = std::make_shared<std::map<uint32_t, Bytes>>();
  const BlockMask missing = co_await read_copies(core.store, blocks, copies);
  // A read uses the cache only if all of its blocks are cached.
  for (uint32_t offset = 0; offset < blocks_per_extent; ++offset) {
    if (missing.test(offset)) {
      co_await read_copies(core.store, BlockSet::make_single(blocks.get_block(offset)), copies);
    }
  }
  const BlockMask corrupt = co_await await_callback<BlockMask>([&](auto done) {
    core.store.drop_cached_blocks(blocks);
    core.store.read(blocks,
                    [done](const StoreReadResult& result) { done(result.corrupt - result.lost); });
  });
  for (const auto& [offset, data] : *copies) {
    const BlockIndex block = blocks.get_block(offset);
    if (corrupt.test(offset) && core.store.has_keyed_checksum_of(block, data)) {
      core.store.repair_block(block, data);
    }
  }
  if (!corrupt.is_empty()) {
    co_await await_callback([&](auto done) { core.store.wait_until_durable(std::move(done)); });
    co_await sleep_for(core.context.loop, core.timeouts.get_tick_interval());
  }
  co_return corrupt;
}

// Removes the blocks that pass from `unverified`, which can change during the read.
Task<Status> verify_extent(BlockVerifier& verifier, BlockSet blocks, UnverifiedBlocks& unverified) {
  if (!unverified.contains(blocks.extent)) {
    co_return {};
  }
  const BlockMask remaining = co_await verifier(blocks);
  if (const auto entry = unverified.find(blocks.extent); entry != unverified.end()) {
    entry->second -= blocks.mask - remaining;
    if (entry->second.is_empty()) {
      unverified.erase(entry);
    }
  }
  co_return {};
}

// Returns the blocks that must be read again.
Task<UnverifiedBlocks> verify_every_extent(ReplicaCore& core, BlockVerifier& verifier) {
  UnverifiedBlocks failed;
  for (std::optional<ExtentIndex> start = 0; start;) {
    const ChangedExtents part = core.store.scan_changed_extents(0, *start);
    const auto verify = [&](uint64_t index) {
      const ExtentIndex extent = part.extents[index];
      const BlockMask mapped = failed[extent] = core.store.get_mapped_blocks(extent);
      return verify_extent(verifier, {extent, mapped}, failed);
    };
    static_cast<void>(co_await for_each_index(part.extents.size(), extent_concurrency, verify));
    start = part.next;
    co_await sleep_for(core.context.loop, 1us);
  }
  co_return failed;
}

Task<> verify_again(BlockVerifier& verifier, UnverifiedBlocks& unverified) {
  const std::vector<UnverifiedBlocks::value_type> extents(unverified.begin(), unverified.end());
  const auto verify = [&](uint64_t index) {
    const auto& [extent, mask] = extents[index];
    return verify_extent(verifier, {extent, mask}, unverified);
  };
  static_cast<void>(co_await for_each_index(extents.size(), extent_concurrency, verify));
}

}  // namespace

Task<> verify_common_blocks(ReplicaCore& core, BlockRepairer& repairer, Lsn common_lsn,
                            UnverifiedBlocks& unverified) {
  BlockVerifier verifier = [&core, &repairer, common_lsn](BlockSet blocks) {
    return verify_blocks(core, repairer, blocks, common_lsn);
  };
  unverified = co_await verify_every_extent(core, verifier);
  while (!unverified.empty()) {
    co_await verify_again(verifier, unverified);
  }
}

SoleCopyVerifier::SoleCopyVerifier(ReplicaCore& core, BlockRepairer& repairer) : core_(core) {
  repairer.add_damage_observer(lifetime_.get_observer(),
                               [this](const BlockSet& blocks) { add_unverified_blocks(blocks); });
  tasks_.spawn(verify_repeatedly());
}

UnverifiedBlocks SoleCopyVerifier::abandon_blocks() {
  for (const auto& [extent, mask] : unverified_) {
    abandoned_[extent] |= mask;
  }
  return std::exchange(unverified_, {});
}

void SoleCopyVerifier::add_unverified_blocks(const BlockSet& blocks) {
  const auto abandoned = abandoned_.find(blocks.extent);
  const BlockMask mask =
      abandoned != abandoned_.end() ? blocks.mask - abandoned->second : blocks.mask;
  if (!mask.is_empty()) {
    unverified_[blocks.extent] |= mask;
    core_.schedule_update();
  }
}

// A later pass does not clear has_ended_pass_, or shards of different sizes might never be verified
// at the same time.
Task<> SoleCopyVerifier::verify_repeatedly() {
  BlockVerifier verifier = [this](BlockSet blocks) {
    return verify_blocks_without_peer(core_, blocks);
  };
  while (true) {
    const TimePoint start_time = core_.get_time();
    for (const auto& [extent, mask] : co_await verify_every_extent(core_, verifier)) {
      add_unverified_blocks({extent, mask});
    }
    has_ended_pass_ = true;
    const TimePoint next_pass_time =
        core_.get_time() + std::max(min_pass_interval, core_.get_time() - start_time);
    while (core_.get_time() < next_pass_time) {
      co_await verify_again(verifier, unverified_);
      co_await sleep_for(core_.context.loop, core_.timeouts.get_tick_interval());
    }
  }
}

}  // namespace fencevol
