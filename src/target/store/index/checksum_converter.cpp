#include "target/store/index/checksum_converter.h"

#include "runtime/loop/pacing.h"

namespace fencevol {
namespace {

constexpr Duration poll_interval = 100ms;
// A shard's conversion uses the disk for a quarter of the time.
constexpr double pause_factor = 3;
constexpr Duration max_pause = 100ms;
constexpr Duration retry_delay = 1s;
constexpr int max_attempt_count = 10;

std::vector<StoredBlock> list_copies(const ShardContents& contents, const BlockSet& blocks) {
  std::vector<StoredBlock> copies;
  const ExtentEntry& entry = contents.get_index().get_extent(blocks.extent);
  blocks.mask.for_each_block(
      [&](uint32_t offset) { copies.push_back(entry.find_block(offset).value_or(StoredBlock{})); });
  return copies;
}

// A read does not convert a block that compaction has moved in the meantime.
BlockMask find_moved_blocks(const ShardContents& contents, const BlockSet& blocks,
                            std::span<const StoredBlock> old_copies) {
  const std::vector<StoredBlock> copies = list_copies(contents, blocks);
  BlockMask moved;
  size_t index = 0;
  blocks.mask.for_each_block([&](uint32_t offset) {
    if (copies[index].checksum == old_copies[index].checksum &&
        copies[index].location != old_copies[index].location) {
      moved.set(offset);
    }
    ++index;
  });
  return moved;
}

// Returns the blocks that may keep an old checksum, because they are unreadable or corrupt.
Task<BlockMask> convert_blocks(EventLoop& loop, ShardStore& shard, ShardContents& contents,
                               BlockSet remaining, int attempt_count) {
  struct Failures {
    BlockMask unreadable;
    BlockMask corrupt;
  };
  const ExtentIndex extent = remaining.extent;
  BlockMask corrupt;
  for (int failure_count = 0; failure_count < attempt_count && !remaining.mask.is_empty();) {
    const TimePoint start_time = loop.get_time();
    const std::vector<StoredBlock> old_copies = list_copies(contents, remaining);
    const Failures failures = co_await await_callback<Failures>([&](auto done) {
      shard.read(remaining, [&contents, extent, done](const StoreReadResult& result) {
        result.corrupt.for_each_block(
            [&](uint32_t offset) { contents.report_damage(extent * blocks_per_extent + offset); });
        done(Failures{result.unreadable, result.corrupt - result.unreadable - result.lost});
      });
    });
    corrupt |= failures.corrupt;
    const BlockMask moved = find_moved_blocks(contents, remaining, old_copies);
    remaining.mask = failures.unreadable | moved;
    co_await sleep_after_io(loop, loop.get_time() - start_time, pause_factor, max_pause);
    if (!failures.unreadable.is_empty()) {
      ++failure_count;
      co_await sleep_for(loop, retry_delay);
    }
  }
  co_return remaining.mask | corrupt;
}

// A read of a bad sector can stall the disk. So `failed` is read again only for a comparison of the
// replicas, or when a repair, a read or a write has changed its first element.
Task<> convert_failed_blocks(EventLoop& loop, ShardStore& shard, ShardContents& contents,
                             std::vector<BlockSet> failed) {
  std::vector<StoredBlock> old_copies;
  while (!failed.empty() && !contents.get_conversion().is_restart_requested) {
    contents.set_first_unconverted_extent(failed.front().extent);
    co_await sleep_for(loop, poll_interval);
    std::vector<StoredBlock> copies = list_copies(contents, failed.front());
    if (!std::exchange(contents.get_conversion().is_retry_requested, false) &&
        std::ranges::equal(copies, old_copies, {}, &StoredBlock::checksum,
                           &StoredBlock::checksum)) {
      continue;
    }
    old_copies = std::move(copies);
    for (BlockSet& blocks : failed) {
      blocks.mask = co_await convert_blocks(loop, shard, contents, blocks, 1);
    }
    std::erase_if(failed, [](const BlockSet& blocks) { return blocks.mask.is_empty(); });
  }
  contents.set_first_unconverted_extent(std::nullopt);
}

Task<> convert_all_blocks(EventLoop& loop, ShardStore& shard, ShardContents& contents) {
  // Pending entries and the tail can have old checksums too, which enter the index later.
  co_await await_callback([&](auto done) { shard.wait_until_durable(std::move(done)); });
  for (const Lsn last_lsn = contents.get_last_lsn();
       !contents.get_tail().empty() && contents.get_committed_state().position.lsn < last_lsn;) {
    co_await sleep_for(loop, poll_interval);
  }
  std::vector<BlockSet> failed;
  for (std::optional<ExtentIndex> start = contents.get_flags().first_unconverted_extent; start;) {
    const ChangedExtents part = shard.scan_changed_extents(0, *start);
    for (const ExtentIndex extent : part.extents) {
      BlockSet blocks{extent, shard.get_mapped_blocks(extent)};
      blocks.mask = co_await convert_blocks(loop, shard, contents, blocks, max_attempt_count);
      if (!blocks.mask.is_empty()) {
        failed.push_back(blocks);
      }
    }
    start = part.next;
    contents.set_first_unconverted_extent(failed.empty() ? start : failed.front().extent);
    co_await sleep_for(loop, 1us);
  }
  contents.get_conversion().is_scan_complete = !contents.get_conversion().is_restart_requested;
  co_await convert_failed_blocks(loop, shard, contents, std::move(failed));
}

}  // namespace

Task<> convert_checksums(EventLoop& loop, ShardStore& shard, ShardContents& contents,
                         CheckpointWriter& checkpoints) {
  ConversionState& conversion = contents.get_conversion();
  conversion.is_running = true;
  conversion.is_restart_requested = true;
  while (std::exchange(conversion.is_restart_requested, false)) {
    co_await convert_all_blocks(loop, shard, contents);
  }
  conversion.is_running = false;
  checkpoints.request_checkpoint();
}

}  // namespace fencevol
