#include "host/cache/shard_reader.h"

#include "base/counters.h"

namespace fencevol {
namespace {

// Per shard. No client's memory limit covers a prefetch, so this bounds its size on the primary.
constexpr size_t max_prefetch_block_count = 4 * mebibyte / block_size;
constexpr std::array<uint8_t, block_size> zero_block{};

}  // namespace

std::span<const ByteView> ShardReader::try_read(ExtentIndex extent, ByteRange range) {
  const BlockSet blocks{extent, range.get_blocks()};
  // An attempt that fails at a later block must not count as a use of the earlier ones.
  if (!locks_.try_use(blocks, LockMode::shared) ||
      (range.length > block_size && !loader_.get_missing_blocks(blocks).is_empty())) {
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
  const auto read = read_pool_.acquire_node(reads_);
  *read = {{extent, range.get_blocks()}, range, output.data(), std::move(done)};
  if (locks_.try_pin(read->blocks, LockMode::shared)) {
    read_pinned(read, {});
    return;
  }
  read->missing = loader_.get_missing_blocks(read->blocks);
  locks_.pin({read->blocks, LockMode::shared, true, read->missing},
             [this, read](const PinResult& result) {
               if (result.is_direct) {
                 read_direct(read);
               } else {
                 read_pinned(read, {result.read_id, read->missing});
               }
             });
}

bool ShardReader::prefetch(const BlockSet& blocks, PrefetchOptions options) {
  const BlockSet missing{blocks.extent, loader_.get_missing_blocks(blocks)};
  if (missing.mask.is_empty()) {
    return true;
  }
  if (prefetch_block_count_ >= max_prefetch_block_count ||
      !cache_.has_room_for_prefetch(prefetch_block_count_) ||
      (!options.may_request_lock && !locks_.try_use(missing, LockMode::shared))) {
    return false;
  }
  increment_counter<"volume.read_ahead">();
  prefetch_block_count_ += missing.mask.count_blocks();
  const BlockOrigin origin =
      cache_.is_scan(options.run_length) ? BlockOrigin::scan : BlockOrigin::prefetch;
  locks_.pin({missing, LockMode::shared, true, missing.mask, {.is_passive = true}},
             [this, missing, origin](const PinResult& result) {
               if (result.is_direct) {
                 prefetch_block_count_ -= missing.mask.count_blocks();
               } else {
                 prefetch_pinned(missing, origin, {result.read_id, missing.mask});
               }
             });
  return true;
}

// A direct read would recall this host's lock, and the cache may have the last intact copy.
void ShardReader::verify_stored_blocks(const BlockSet& blocks, Callback<Status> done) {
  const PinRequest request{blocks, LockMode::shared, true};
  locks_.pin(request, [this, blocks, done = std::move(done)](const PinResult& result) mutable {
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

void ShardReader::read_pinned(ReadIterator read, const CarriedRead& carried) {
  const auto prefetch = std::ranges::find_if(prefetches_, [&](const Prefetch& running) {
    return running.blocks.extent == read->blocks.extent &&
           running.missing.intersects(read->blocks.mask);
  });
  if (prefetch != prefetches_.end() && carried.id == 0) {
    prefetch->waiters.push_back(read);
    return;
  }
  read->missing = copy_cached_blocks(*read);
  if (read->missing.is_empty()) {
    locks_.unpin(read->blocks, LockMode::shared);
    finish_read(read, {});
    return;
  }
  loader_.fetch_blocks(
      {read->blocks.extent, read->missing}, carried,
      [this, read](const Result<BlockData>& contents) {
        if (contents) {
          for_each_block_data(*contents, read->missing, [&](uint32_t offset, const uint8_t* data) {
            read->range.copy_from_block(offset, data, read->output);
          });
          store_fetched_blocks({read->blocks.extent, read->missing}, *contents, BlockOrigin::read);
        }
        locks_.unpin(read->blocks, LockMode::shared);
        finish_read(read, contents.map([](const BlockData&) {}));
      });
}

void ShardReader::read_direct(ReadIterator read) {
  direct_.submit_operation(read->blocks.extent, read->range, DirectRead{},
                           [this, read](const Result<DirectResult>& result) {
                             finish_read(read, result.map([&](const DirectResult& value) {
                               copy_bytes(value.data, read->output);
                             }));
                           });
}

void ShardReader::finish_read(ReadIterator read, Status status) {
  Callback<Status> done = std::move(read->done);
  read_pool_.release_node(reads_, read);
  done(std::move(status));
}

void ShardReader::prefetch_pinned(const BlockSet& blocks, BlockOrigin origin,
                                  const CarriedRead& carried) {
  const auto prefetch = prefetches_.insert(prefetches_.end(), {origin, blocks});
  // A write that preceded the pin may have made a block dirty, and then may commit and leave the
  // cache before the reply arrives. Only the blocks that are still missing are sure to be current.
  const BlockSet missing{blocks.extent, loader_.get_missing_blocks(blocks)};
  prefetch->missing = missing.mask;
  if (missing.mask.is_empty()) {
    finish_prefetch(prefetch, BlockData{});
    return;
  }
  loader_.fetch_blocks(missing, carried, [this, prefetch](const Result<BlockData>& contents) {
    finish_prefetch(prefetch, contents);
  });
}

// After a failure each waiter fetches its own blocks, so it gets no error for another block.
void ShardReader::finish_prefetch(PrefetchIterator prefetch, const Result<BlockData>& contents) {
  const Prefetch finished = std::move(*prefetch);
  prefetches_.erase(prefetch);
  prefetch_block_count_ -= finished.blocks.mask.count_blocks();
  if (contents) {
    store_fetched_blocks({finished.blocks.extent, finished.missing}, *contents, finished.origin);
  } else {
    increment_counter<"volume.read_ahead_failed">();
  }
  locks_.unpin(finished.blocks, LockMode::shared);
  for (const ReadIterator read : finished.waiters) {
    read_pinned(read, {});
  }
}

void ShardReader::store_fetched_blocks(const BlockSet& blocks, const BlockData& contents,
                                       BlockOrigin origin) {
  for_each_block_data(contents, blocks.mask, [&](uint32_t offset, const uint8_t* data) {
    if (data != nullptr) {
      CachedBlock& block = loader_.pin_cached_block(blocks.get_block(offset), data);
      if (origin != BlockOrigin::read && !block.is_protected) {
        cache_.mark_prefetched(block, origin == BlockOrigin::scan);
      }
      cache_.unpin_block(block);
    }
  });
  if (const BlockMask unmapped = blocks.mask - contents.mapped; !unmapped.is_empty()) {
    cache_.add_zero_blocks(shard_,
                           {blocks.extent, unmapped - loader_.get_cached_blocks(blocks.extent)});
  }
}

}  // namespace fencevol
