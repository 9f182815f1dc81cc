#include "target/replication/copy_verifier.h"

#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

constexpr size_t extent_concurrency = 4;

Task<Status> verify_extent(ReplicaCore& core, BlockRepairer& repairer, ExtentIndex extent,
                           Lsn common_lsn) {
  ShardStore& store = core.store;
  BlockSet blocks{extent, store.get_mapped_blocks(extent)};
  while (true) {
    blocks.mask = co_await find_corrupt_blocks(store, blocks);
    if (blocks.mask.is_empty()) {
      co_return {};
    }
    blocks.mask -= co_await await_callback<BlockMask>([&](auto done) {
      repairer.read_blocks(
          blocks, [done](const RepairedRead& result) { done(result.missing - result.unreadable); });
    });
    // The change tracking is a superset, so even the changed blocks have had one attempt.
    blocks.mask -= store.get_changed_blocks(extent, common_lsn);
    co_await await_callback([&](auto done) { store.wait_until_durable(std::move(done)); });
    co_await sleep_for(core.context.loop, core.timeouts.get_tick_interval());
  }
}

}  // namespace

Task<> verify_common_blocks(ReplicaCore& core, BlockRepairer& repairer, Lsn common_lsn) {
  for (std::optional<ExtentIndex> start = 0; start;) {
    const ChangedExtents part = core.store.scan_changed_extents(0, *start);
    const auto verify = [&](uint64_t index) {
      return verify_extent(core, repairer, part.extents[index], common_lsn);
    };
    static_cast<void>(co_await for_each_index(part.extents.size(), extent_concurrency, verify));
    start = part.next;
    co_await sleep_for(core.context.loop, 1us);
  }
}

}  // namespace fencevol
