#include "target/store/index/shard_index.h"

#include <absl/container/inlined_vector.h>

#include "protocol/stamp_table.h"

namespace fencevol {
namespace {

// Replicas compare the sum of this over their blocks, so it is part of the protocol.
uint64_t hash_block(BlockIndex block, uint32_t checksum) {
  constexpr uint64_t multiplier = 0x9e3779b97f4a7c15;
  const auto mix = [](uint64_t value) {
    value = (value ^ (value >> 32)) * multiplier;
    return (value ^ (value >> 29)) * multiplier;
  };
  return mix(mix(block + 1) + checksum);
}

}  // namespace

const ExtentEntry& ShardIndex::get_extent(ExtentIndex extent) const {
  static const ExtentEntry absent_entry;
  const auto page = page_table_.find(extent / extents_per_page);
  return page == page_table_.end() ? absent_entry
                                   : page->second->entries[extent % extents_per_page];
}

void ShardIndex::prefetch_blocks(std::span<const BlockIndex> blocks) const {
  absl::InlinedVector<const ExtentEntry*, 64> entries;
  entries.reserve(blocks.size());
  for (const BlockIndex block : blocks) {
    __builtin_prefetch(entries.emplace_back(&get_extent(block / blocks_per_extent)));
  }
  for (const ExtentEntry* entry : entries) {
    entry->prefetch_table();
  }
  for (size_t index = 0; index < blocks.size(); ++index) {
    entries[index]->prefetch_block(blocks[index] % blocks_per_extent);
  }
}

void ShardIndex::prefetch_cache_entries(std::span<const BlockIndex> blocks) const {
  for (const BlockIndex block : blocks) {
    if (const std::optional<StoredBlock> stored = find_block(block)) {
      segments_.prefetch_cache_entry(stored->location);
    }
  }
}

void ShardIndex::prefetch_pages(Pages::const_iterator page) const {
  for (const ExtentEntry& entry : page->second->entries) {
    entry.prefetch_block(0);
  }
  if (++page == pages_.end()) {
    return;
  }
  std::ranges::for_each(page->second->entries, &ExtentEntry::prefetch_table);
  if (++page == pages_.end()) {
    return;
  }
  for (const ExtentEntry& entry : page->second->entries) {
    __builtin_prefetch(&entry);
  }
}

void ShardIndex::map_block(BlockIndex block, StoredBlock stored, Lsn lsn, Lsn change_floor) {
  ExtentEntry& entry = get_or_create_extent(block / blocks_per_extent);
  const uint32_t offset = block % blocks_per_extent;
  if (const auto previous = entry.find_block(offset)) {
    remove_block(block, *previous);
  }
  tombstone_count_ -= entry.is_tombstone() ? 1 : 0;
  entry.begin_change(lsn, change_floor);
  entry.map_block(offset, stored);
  add_block(block, stored);
}

bool ShardIndex::unmap_blocks(const BlockSet& blocks, Lsn lsn, Lsn change_floor) {
  if (!get_extent(blocks.extent).get_mapped_mask().intersects(blocks.mask)) {
    return false;
  }
  ExtentEntry& entry = get_or_create_extent(blocks.extent);
  remove_blocks(blocks.extent, entry, blocks.mask);
  entry.begin_change(lsn, change_floor);
  entry.unmap_blocks(blocks.mask);
  tombstone_count_ += entry.is_tombstone() ? 1 : 0;
  return true;
}

void ShardIndex::move_block(BlockIndex block, Location location) {
  if (const auto previous = find_block(block)) {
    segments_.move_reference(previous->location, location);
    get_or_create_extent(block / blocks_per_extent)
        .move_block(block % blocks_per_extent, {location, previous->checksum});
  }
}

void ShardIndex::replace_copy(BlockIndex block, StoredBlock stored) {
  if (const auto previous = find_block(block)) {
    add_block(block, stored);
    remove_block(block, *previous);
    get_or_create_extent(block / blocks_per_extent).move_block(block % blocks_per_extent, stored);
  }
}

void ShardIndex::replace_extent(ExtentIndex extent, ExtentEntry entry) {
  ExtentEntry& current = get_or_create_extent(extent);
  remove_blocks(extent, current, BlockMask::make_full());
  tombstone_count_ -= current.is_tombstone() ? 1 : 0;
  current = std::move(entry);
  tombstone_count_ += current.is_tombstone() ? 1 : 0;
  for_each_stored_block(extent, current,
                        [this](BlockIndex block, StoredBlock stored) { add_block(block, stored); });
  if (!current.is_present()) {
    const auto page = pages_.find(extent / extents_per_page);
    if (std::ranges::none_of(page->second->entries, &ExtentEntry::is_present)) {
      page_table_.erase(page->first);
      pages_.erase(page);
    }
  }
}

void ShardIndex::clear() {
  visit_extents(0, SIZE_MAX, [this](ExtentIndex extent, const ExtentEntry& entry) {
    remove_blocks(extent, entry, BlockMask::make_full());
  });
  page_table_.clear();
  pages_.clear();
  tombstone_count_ = 0;
}

void ShardIndex::drop_history() {
  for (const auto& [page_index, page] : pages_) {
    std::ranges::for_each(page->entries, &ExtentEntry::drop_history);
  }
}

ExtentEntry& ShardIndex::get_or_create_extent(ExtentIndex extent) {
  Page*& page = page_table_[extent / extents_per_page];
  if (page == nullptr) {
    page = (pages_[extent / extents_per_page] = std::make_unique<Page>()).get();
  }
  return page->entries[extent % extents_per_page];
}

void ShardIndex::add_block(BlockIndex block, StoredBlock stored) {
  segments_.add_reference(stored.location);
  digest_ += hash_block(block, stored.checksum);
  ++block_count_;
  stamp_block_count_ += is_stamp_extent(block / blocks_per_extent) ? 1 : 0;
}

void ShardIndex::remove_block(BlockIndex block, StoredBlock stored) {
  segments_.remove_index_reference(stored.location);
  digest_ -= hash_block(block, stored.checksum);
  --block_count_;
  stamp_block_count_ -= is_stamp_extent(block / blocks_per_extent) ? 1 : 0;
}

void ShardIndex::remove_blocks(ExtentIndex extent, const ExtentEntry& entry,
                               const BlockMask& mask) {
  for_each_stored_block(extent, entry, [&](BlockIndex block, StoredBlock stored) {
    if (mask.test(block % blocks_per_extent)) {
      remove_block(block, stored);
    }
  });
}

}  // namespace fencevol
