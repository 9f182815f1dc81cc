#include "host/cache/block_loader.h"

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

void BlockLoader::resend_reads() {
  for (const auto& [id, read] : reads_) {
    sender_.send_message(ReadRequest{id, read.blocks});
  }
}

}  // namespace fencevol
