#include "host/cache/block_loader.h"

#include <map>

#include "base/counters.h"

namespace fencevol {

BlockMask BlockLoader::get_missing_blocks(const BlockSet& blocks) const {
  const BlockCache::ExtentContents contents = cache_.get_contents(shard_, blocks.extent);
  return blocks.mask - contents.cached - contents.zero;
}

// A null `contents_if_absent` stands for zeros.
CachedBlock& BlockLoader::pin_cached_block(BlockIndex block, const uint8_t* contents_if_absent) {
  CachedBlock* cached = cache_.find_block(shard_, block);
  if (cached == nullptr) {
    cached = &cache_.insert_pinned_block(shard_, block);
    copy_block(contents_if_absent, cached->buffer.get_data());
  } else {
    cache_.pin_block(*cached);
  }
  return *cached;
}

BlockMask BlockLoader::pin_available_blocks(const BlockSet& blocks) {
  if (blocks.mask.is_empty()) {
    return {};
  }
  const BlockCache::ExtentContents contents = cache_.get_contents(shard_, blocks.extent);
  // The cached blocks come first, because adding a block may evict another.
  for (const BlockMask& available : {contents.cached, contents.zero}) {
    (blocks.mask & available).for_each_block([&](uint32_t offset) {
      pin_cached_block(blocks.get_block(offset), nullptr);
    });
  }
  return blocks.mask - contents.cached - contents.zero;
}

// The caller has pinned the lock. After a failure no cached block stays pinned.
void BlockLoader::load_and_pin_blocks(const BlockSet& blocks, const CarriedRead& carried,
                                      Callback<Status> done) {
  const BlockMask missing = pin_available_blocks(blocks);
  if (missing.is_empty()) {
    done({});
    return;
  }
  fetch_blocks(
      {blocks.extent, missing}, carried,
      [this, blocks, missing, done = std::move(done)](const Result<BlockData>& fetched) mutable {
        if (fetched) {
          for_each_block_data(*fetched, missing, [&](uint32_t offset, const uint8_t* data) {
            pin_cached_block(blocks.get_block(offset), data);
          });
        } else {
          unpin_cached_blocks({blocks.extent, blocks.mask - missing});
        }
        done(fetched.map([](const BlockData&) {}));
      });
}

void BlockLoader::unpin_cached_blocks(const BlockSet& blocks) {
  blocks.mask.for_each_block([&](uint32_t offset) {
    cache_.unpin_block(*cache_.find_block(shard_, blocks.get_block(offset)));
  });
}

// A block that is not cached has no uncommitted write, and the caller's pin keeps writers out, so
// the primary's committed version is current.
void BlockLoader::fetch_blocks(const BlockSet& blocks, const CarriedRead& carried,
                               Callback<const Result<BlockData>&> done) {
  const bool is_carried = carried.id != 0 && carried.blocks.contains(blocks.mask);
  const uint64_t id = is_carried ? carried.id : allocate_request_id();
  reads_[id] = {blocks, std::move(done)};
  if (!is_carried) {
    sender_.send_message(ReadRequest{id, blocks});
  }
}

void BlockLoader::handle_reply(const ReadReply& reply) {
  // The data that a grant carries may turn out not to be needed.
  if (const auto read = reads_.find(reply.id); read != reads_.end()) {
    Callback<const Result<BlockData>&> done = std::move(read->second.done);
    reads_.erase(read);
    done(reply.contents);
  }
}

// A session repeats each reply from its start, so one that has outlasted a whole session may never
// arrive. The oldest reads go first, which the primary takes as progress.
void BlockLoader::resend_reads() {
  for (auto& [id, read] : std::exchange(reads_, {})) {
    if (std::exchange(read.was_resent, true) && read.blocks.mask.count_blocks() > 1) {
      split_read(id, std::move(read));
    } else {
      reads_[id] = std::move(read);
    }
  }
  std::map<uint64_t, BlockSet> requests;
  for (const auto& [id, read] : reads_) {
    requests[id] = read.blocks;
  }
  for (const auto& [id, blocks] : requests) {
    sender_.send_message(ReadRequest{id, blocks});
  }
}

// The caller's pin keeps the blocks constant, so the parts are as atomic as the whole. The first
// part keeps `id`, by which the primary recognizes a read that never arrives.
void BlockLoader::split_read(uint64_t id, PendingRead read) {
  struct SplitRead {
    PendingRead whole;
    std::map<uint32_t, Bytes> mapped_blocks;  // By offset.
    Status status;
  };
  increment_counter<"volume.read_split">();
  const BlockSet blocks = read.blocks;
  const auto split = std::make_shared<SplitRead>(std::move(read));
  blocks.mask.for_each_block([&](uint32_t offset) {
    auto finish_part = [split, offset](const Result<BlockData>& part) {
      if (!part) {
        split->status = forward_error(part);
      } else if (part->mapped.test(offset)) {
        split->mapped_blocks[offset].assign(part->data.begin(), part->data.end());
      }
      split->whole.blocks.mask.reset(offset);
      if (!split->whole.blocks.mask.is_empty()) {
        return;
      }
      BlockMask mapped;
      Bytes data;
      for (const auto& [mapped_offset, bytes] : split->mapped_blocks) {
        mapped.set(mapped_offset);
        data.insert(data.end(), bytes.begin(), bytes.end());
      }
      split->whole.done(split->status.map([&] { return BlockData{mapped, data}; }));
    };
    reads_[reads_.contains(id) ? allocate_request_id() : id] = {
        BlockSet::make_single(blocks.get_block(offset)), std::move(finish_part)};
  });
}

}  // namespace fencevol
