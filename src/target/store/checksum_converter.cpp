#include "target/store/checksum_converter.h"

#include "runtime/loop/pacing.h"

namespace fencevol {
namespace {

constexpr Duration tail_poll_interval = 100ms;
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

// A block that remains damaged is converted by its repair, or by the read that finds it intact.
Task<> convert_extent(EventLoop& loop, ShardStore& shard, ShardContents& contents,
                      ExtentIndex extent) {
  BlockSet remaining{extent, shard.get_mapped_blocks(extent)};
  for (int failure_count = 0; failure_count < max_attempt_count && !remaining.mask.is_empty();) {
    const TimePoint start_time = loop.get_time();
    const std::vector<StoredBlock> old_copies = list_copies(contents, remaining);
    const BlockMask unreadable = co_await await_callback<BlockMask>([&](auto done) {
      shard.read(remaining, [&contents, extent, done](const StoreReadResult& result) {
        result.corrupt.for_each_block(
            [&](uint32_t offset) { contents.report_damage(extent * blocks_per_extent + offset); });
        done(result.unreadable);
      });
    });
    const BlockMask moved = find_moved_blocks(contents, remaining, old_copies);
    remaining.mask = unreadable | moved;
    co_await sleep_after_io(loop, loop.get_time() - start_time, pause_factor, max_pause);
    if (!unreadable.is_empty()) {
      ++failure_count;
      co_await sleep_for(loop, retry_delay);
    }
  }
}

}  // namespace

Task<> convert_checksums(EventLoop& loop, ShardStore& shard, ShardContents& contents,
                         CheckpointWriter& checkpoints) {
  // The recovered tail can have CRC32Cs too, and they enter the index with its commit.
  for (const Lsn last_lsn = contents.get_last_lsn();
       !contents.get_tail().empty() && contents.get_committed_state().position.lsn < last_lsn;) {
    co_await sleep_for(loop, tail_poll_interval);
  }
  while (const std::optional<ExtentIndex> start = contents.get_flags().first_unconverted_extent) {
    const ChangedExtents part = shard.scan_changed_extents(0, *start);
    for (const ExtentIndex extent : part.extents) {
      co_await convert_extent(loop, shard, contents, extent);
    }
    contents.set_first_unconverted_extent(part.next);
    co_await sleep_for(loop, 1us);
  }
  checkpoints.request_checkpoint();
}

}  // namespace fencevol
