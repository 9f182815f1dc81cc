#include "host/cache/block_cache.h"

#include "base/check.h"

namespace fencevol {
namespace {

// The allocator's header, and the block's share of the hash table and of the pool's tables.
constexpr size_t bookkeeping_size = 64;
constexpr size_t block_memory = block_size + sizeof(CachedBlock) + bookkeeping_size;
constexpr size_t extent_memory = sizeof(BlockCache::ExtentContents) + 48;
constexpr size_t protected_percent = 80;
// Bounds the work of one eviction when nearly every protected block is in use.
constexpr int max_second_chance_count = 16;
// Addresses for pinned metadata beyond the cache's size: ten times the requests that a host admits.
constexpr uint64_t pinned_reserve = 4 * gibibyte;
// The free buffers that the pool keeps beside a full cache, for the versions in flight.
constexpr size_t max_spare_buffer_count = 512;

}  // namespace

BlockCache::BlockCache(uint64_t size, uint64_t dirty_limit)
    : pool_(size + dirty_limit + pinned_reserve), size_(size) {}

void BlockCache::set_size(uint64_t size) {
  size_ = size;
  shrink_to_capacity();
}

void BlockCache::set_lock_memory(uint64_t byte_count) {
  lock_memory_ = byte_count;
  shrink_to_capacity();
}

void BlockCache::shrink_to_capacity() {
  evict_blocks(0);
  const size_t capacity = get_capacity();
  pool_.limit_resident_count(capacity + std::min(capacity / 8, max_spare_buffer_count));
}

// Blocks keep at least half of a small cache.
uint64_t BlockCache::get_table_memory() const {
  return std::min(lock_memory_ + extents_.size() * extent_memory, size_ / 2);
}

size_t BlockCache::get_capacity() const {
  return (size_ - get_table_memory()) / block_memory;
}

bool BlockCache::is_scan(uint64_t run_length) const {
  return run_length / block_size * 100 > get_capacity() * (100 - protected_percent);
}

uint64_t BlockCache::get_memory_usage() const {
  return get_table_memory() + blocks_.size() * block_memory;
}

BlockCache::ExtentContents& BlockCache::get_or_create_contents(ShardId shard, ExtentIndex extent) {
  std::unique_ptr<ExtentContents>& contents = extents_[make_key(shard, extent)];
  if (!contents) {
    contents = std::make_unique<ExtentContents>();
  }
  return *contents;
}

BlockCache::ExtentContents BlockCache::get_contents(ShardId shard, ExtentIndex extent) const {
  const auto found = extents_.find(make_key(shard, extent));
  return found == extents_.end() ? ExtentContents{} : *found->second;
}

CachedBlock* BlockCache::find_block(ShardId shard, BlockIndex block) const {
  const auto found = blocks_.find(make_key(shard, block));
  return found == blocks_.end() ? nullptr : found->second.get();
}

std::unique_ptr<CachedBlock> BlockCache::evict_blocks(size_t free_count) {
  std::unique_ptr<CachedBlock> entry;
  while (blocks_.size() + free_count > get_capacity() &&
         !(probation_.empty() && protected_.empty())) {
    CachedBlock& victim = probation_.empty() ? select_protected_victim() : probation_.front();
    if (victim.pin_count == 0) {
      entry = extract_block(victim);
    } else {
      victim.eviction_hook.unlink();
    }
  }
  return entry;
}

CachedBlock& BlockCache::insert_pinned_block(ShardId shard, BlockIndex block) {
  std::unique_ptr<CachedBlock> entry = evict_blocks(1);
  if (!entry) {
    entry = std::make_unique<CachedBlock>();
  }
  entry->shard = shard;
  entry->block = block;
  entry->buffer = pool_.allocate_buffer();
  entry->pin_count = 1;
  entry->is_referenced = false;
  entry->is_evicted_first = false;
  ExtentContents& contents = get_or_create_contents(shard, block / blocks_per_extent);
  contents.cached.set(block % blocks_per_extent);
  contents.zero.reset(block % blocks_per_extent);
  const auto [inserted, is_new] = blocks_.emplace(make_key(shard, block), std::move(entry));
  FENCEVOL_CHECK(is_new, "block {} of shard {} is already cached", block, shard);
  return *inserted->second;
}

void BlockCache::add_zero_blocks(ShardId shard, const BlockSet& blocks) {
  if (!blocks.mask.is_empty()) {
    get_or_create_contents(shard, blocks.extent).zero |= blocks.mask;
  }
}

void BlockCache::add_listed_blocks(ShardId shard, const BlockSet& blocks,
                                   const BlockMask& unmapped) {
  ExtentContents& contents = get_or_create_contents(shard, blocks.extent);
  contents.listed |= blocks.mask;
  contents.zero |= unmapped;
}

void BlockCache::drop_blocks(ShardId shard, const BlockSet& blocks) {
  const auto found = extents_.find(make_key(shard, blocks.extent));
  if (found == extents_.end()) {
    return;
  }
  ExtentContents& contents = *found->second;
  const BlockMask cached = contents.cached & blocks.mask;
  contents.zero -= blocks.mask;
  contents.listed -= blocks.mask;
  if (contents.is_empty()) {
    extents_.erase(found);
  }
  cached.for_each_block(
      [&](uint32_t offset) { extract_block(*find_block(shard, blocks.get_block(offset))); });
}

void BlockCache::protect_block(CachedBlock& block) {
  if (std::exchange(block.is_prefetched, false)) {
    --prefetched_count_;
    if (block.is_scanned && block.eviction_hook.is_linked()) {
      block.eviction_hook.unlink();
      probation_.push_front(block);
    }
    return;
  }
  block.is_evicted_first = false;
  block.is_protected = true;
  ++protected_count_;
  if (block.eviction_hook.is_linked()) {
    block.eviction_hook.unlink();
    link_block(block);
  }
}

CachedBlock& BlockCache::select_protected_victim() {
  for (int count = 0;
       count < max_second_chance_count && std::exchange(protected_.front().is_referenced, false);
       ++count) {
    protected_.splice(protected_.end(), protected_, protected_.begin());
  }
  return protected_.front();
}

std::unique_ptr<CachedBlock> BlockCache::extract_block(CachedBlock& block) {
  FENCEVOL_CHECK(block.pin_count == 0, "block {} of shard {} is dropped while it is in use",
                 block.block, block.shard);
  block.eviction_hook.unlink();
  block.buffer = {};
  prefetched_count_ -= std::exchange(block.is_prefetched, false) ? 1 : 0;
  protected_count_ -= std::exchange(block.is_protected, false) ? 1 : 0;
  const auto extent = extents_.find(make_key(block.shard, block.block / blocks_per_extent));
  extent->second->cached.reset(block.block % blocks_per_extent);
  if (extent->second->is_empty()) {
    extents_.erase(extent);
  }
  const auto found = blocks_.find(make_key(block.shard, block.block));
  std::unique_ptr<CachedBlock> entry = std::move(found->second);
  blocks_.erase(found);
  return entry;
}

void BlockCache::link_block(CachedBlock& block) {
  if (block.is_evicted_first) {
    probation_.push_front(block);
    return;
  }
  (block.is_protected ? protected_ : probation_).push_back(block);
  if (protected_count_ * 100 > get_capacity() * protected_percent && !protected_.empty()) {
    CachedBlock& demoted = select_protected_victim();
    protected_.pop_front();
    demoted.is_protected = false;
    --protected_count_;
    probation_.push_back(demoted);
  }
}

}  // namespace fencevol
