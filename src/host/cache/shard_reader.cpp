#include "host/cache/shard_reader.h"

#include "base/counters.h"

namespace fencevol {
namespace {

// A miss after this many adjacent cached blocks counts as part of a sequential read. Random reads
// meet that condition only where nearly everything is cached already.
constexpr uint32_t min_sequential_block_count = 8;
constexpr uint32_t read_ahead_factor = 8;
// Per shard. No client's memory limit covers a read-ahead, so this bounds its size on the primary.
constexpr size_t max_read_ahead_count = 8;
constexpr size_t max_failed_extent_count = 64;
constexpr std::array<uint8_t, block_size> zero_block{};

}  // namespace

std::span<const ByteView> ShardReader::try_read(ExtentIndex extent, ByteRange range) {
  const BlockSet blocks{extent, range.get_blocks()};
  if (!locks_.try_use(blocks, LockMode::shared)) {
    return {};
  }
  views_.clear();
  for (uint32_t offset = range.offset / block_size;
       offset * block_size < range.offset + range.length; ++offset) {
    ByteView bytes = zero_block;
    if (CachedBlock* block = cache_.find_block(shard_, blocks.get_block(offset))) {
      cache_.touch_block(*block);
      bytes = block->buffer.get_bytes();
    } else if (!cache_.get_contents(shard_, extent).zero.test(offset)) {
      return {};
    }
    const ByteRange::Overlap overlap = range.get_overlap(offset);
    views_.push_back(bytes.subspan(overlap.in_block, overlap.length));
  }
  return views_;
}

void ShardReader::read(ExtentIndex extent, uint32_t offset, MutableByteView output,
                       Callback<Status> done) {
  const ByteRange range{offset, static_cast<uint32_t>(output.size())};
  ReadOperation read{{extent, range.get_blocks()}, range, output.data(), std::move(done)};
  if (locks_.try_pin(read.blocks, LockMode::shared)) {
    read_pinned(std::move(read), {});
    return;
  }
  const PinRequest request{read.blocks, LockMode::shared, true,
                           loader_.get_missing_blocks(read.blocks)};
  locks_.pin(request, [this, read = std::move(read),
                       carried = request.read_blocks](PinResult result) mutable {
    if (result.is_direct) {
      read_direct(std::move(read));
    } else {
      read_pinned(std::move(read), {result.read_id, carried});
    }
  });
}

// A direct read would recall this host's lock, and the cache may have the last intact copy.
void ShardReader::verify_stored_blocks(const BlockSet& blocks, Callback<Status> done) {
  const PinRequest request{blocks, LockMode::shared, true};
  locks_.pin(request, [this, blocks, done = std::move(done)](PinResult result) mutable {
    if (result.is_direct) {
      done({});  // No read of these blocks uses the cache.
      return;
    }
    BlockSet stored = blocks;
    blocks.mask.for_each_block([&](uint32_t offset) {
      const CachedBlock* block = cache_.find_block(shard_, blocks.get_block(offset));
      if (block != nullptr && (block->is_dirty() || block->sequence != 0)) {
        stored.mask.reset(offset);
      }
    });
    auto finish = [this, blocks, done = std::move(done)](const Result<BlockData>& data) mutable {
      locks_.unpin(blocks, LockMode::shared);
      done(data.map([](const BlockData&) {}));
    };
    if (stored.mask.is_empty()) {
      finish(BlockData{});
    } else {
      loader_.fetch_blocks(stored, {}, std::move(finish));
    }
  });
}

// Returns the blocks that were not available.
BlockMask ShardReader::copy_cached_blocks(const ReadOperation& read) {
  BlockMask missing;
  read.blocks.mask.for_each_block([&](uint32_t offset) {
    if (CachedBlock* block = cache_.find_block(shard_, read.blocks.get_block(offset))) {
      cache_.touch_block(*block);
      read.range.copy_from_block(offset, block->buffer.get_data(), read.output);
    } else if (cache_.get_contents(shard_, read.blocks.extent).zero.test(offset)) {
      read.range.copy_from_block(offset, nullptr, read.output);
    } else {
      missing.set(offset);
    }
  });
  return missing;
}

// Pins and returns the blocks after `read` that a sequential reader will need next. It uses only a
// lock that the host holds, so it never calls another host back or waits for one.
BlockMask ShardReader::pin_read_ahead(const ReadOperation& read) {
  const BlockMask cached = loader_.get_cached_blocks(read.blocks.extent);
  const uint32_t first = read.range.offset / block_size;
  const uint32_t end = first + read.blocks.mask.count_blocks();
  uint32_t run_length = 0;
  while (run_length < first && cached.test(first - run_length - 1)) {
    ++run_length;
  }
  if (run_length < min_sequential_block_count ||
      read_ahead_extents_.size() >= max_read_ahead_count ||
      read_ahead_extents_.contains(read.blocks.extent) ||
      std::ranges::count(failed_extents_, read.blocks.extent) != 0) {
    return {};
  }
  const uint32_t limit = std::min(end + run_length * read_ahead_factor, blocks_per_extent);
  const BlockSet ahead{
      read.blocks.extent,
      loader_.get_missing_blocks({read.blocks.extent, BlockMask::make_range(end, limit)})};
  if (ahead.mask.is_empty() || !locks_.try_pin(ahead, LockMode::shared)) {
    return {};
  }
  increment_counter<"volume.read_ahead">();
  read_ahead_extents_.insert(ahead.extent);
  return ahead.mask;
}

void ShardReader::read_pinned(ReadOperation read, const CarriedRead& carried) {
  const BlockMask missing = copy_cached_blocks(read);
  if (missing.is_empty()) {
    locks_.unpin(read.blocks, LockMode::shared);
    read.done({});
    return;
  }
  const BlockSet ahead{read.blocks.extent, carried.id == 0 ? pin_read_ahead(read) : BlockMask{}};
  const BlockSet fetched{ahead.extent, missing | ahead.mask};
  loader_.fetch_blocks(
      fetched, carried,
      [this, fetched, ahead, read = std::move(read)](const Result<BlockData>& contents) mutable {
        if (contents) {
          store_fetched_blocks(read, fetched, *contents);
        }
        if (!ahead.mask.is_empty()) {
          read_ahead_extents_.erase(ahead.extent);
          locks_.unpin(ahead, LockMode::shared);
          if (!contents) {  // A corrupt block that the client has not asked for is not its error.
            increment_counter<"volume.read_ahead_failed">();
            if (failed_extents_.size() == max_failed_extent_count) {
              failed_extents_.pop_front();
            }
            failed_extents_.push_back(ahead.extent);
            read_pinned(std::move(read), {});
            return;
          }
        }
        locks_.unpin(read.blocks, LockMode::shared);
        read.done(contents.map([](const BlockData&) {}));
      });
}

void ShardReader::store_fetched_blocks(const ReadOperation& read, const BlockSet& blocks,
                                       const BlockData& contents) {
  for_each_block_data(contents, blocks.mask, [&](uint32_t offset, const uint8_t* data) {
    if (read.blocks.mask.test(offset)) {
      read.range.copy_from_block(offset, data, read.output);
    }
    if (data != nullptr) {
      cache_.unpin_block(loader_.pin_cached_block(blocks.get_block(offset), data));
    }
  });
  cache_.add_zero_blocks(shard_, {blocks.extent, blocks.mask - contents.mapped -
                                                     loader_.get_cached_blocks(blocks.extent)});
}

void ShardReader::read_direct(ReadOperation read) {
  direct_.submit_operation(
      read.blocks.extent, read.range, DirectRead{},
      [output = read.output,
       done = std::move(read.done)](const Result<DirectResult>& result) mutable {
        done(result.map([&](const DirectResult& value) { std::ranges::copy(value.data, output); }));
      });
}

}  // namespace fencevol
