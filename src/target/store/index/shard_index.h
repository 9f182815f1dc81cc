// The in-memory map from the committed blocks of one shard to their locations and checksums.
#pragma once

#include <absl/container/btree_map.h>
#include <boost/unordered/unordered_flat_map.hpp>

#include "target/store/index/extent_entry.h"
#include "target/store/segment_table.h"

namespace fencevol {

// Entries are held in pages of consecutive extents, which are allocated on demand. The index is
// therefore ordered, so that a scan can resume after modifications.
class ShardIndex {
 public:
  explicit ShardIndex(SegmentTable& segments) : segments_(segments) {}

  // Returns an entry that is not present if the index has none.
  const ExtentEntry& get_extent(ExtentIndex extent) const;
  std::optional<StoredBlock> find_block(BlockIndex block) const {
    return get_extent(block / blocks_per_extent).find_block(block % blocks_per_extent);
  }

  // Starts to load the memory that changing `blocks` will access. One block takes four dependent
  // cache misses; those of different blocks overlap here.
  void prefetch_blocks(std::span<const BlockIndex> blocks) const;

  // The same for the cache entries that overwriting `blocks` will drop. Follows prefetch_blocks().
  void prefetch_cache_entries(std::span<const BlockIndex> blocks) const;

  uint64_t get_block_count() const { return block_count_; }
  uint64_t get_stamp_block_count() const { return stamp_block_count_; }
  uint64_t get_tombstone_count() const { return tombstone_count_; }
  uint64_t get_digest() const { return digest_; }

  // Calls visit(extent, entry) for the entries from `start` on, ascending, until about `max_cost`
  // entries and blocks have been examined. Returns where to continue, unless it reached the end.
  // `visit` does not modify the index.
  template <class Visitor>
  std::optional<ExtentIndex> visit_extents(ExtentIndex start, size_t max_cost,
                                           Visitor visit) const {
    size_t cost = 0;
    for (auto page = pages_.lower_bound(start / extents_per_page); page != pages_.end(); ++page) {
      const ExtentIndex first = page->first * extents_per_page;
      prefetch_pages(page);
      for (ExtentIndex extent = std::max(start, first); extent < first + extents_per_page;
           ++extent) {
        if (cost++ >= max_cost) {
          return extent;
        }
        if (const ExtentEntry& entry = page->second->entries[extent - first]; entry.is_present()) {
          cost += entry.get_blocks().size();
          visit(extent, entry);
        }
      }
    }
    return std::nullopt;
  }

  void map_block(BlockIndex block, StoredBlock stored, Lsn lsn, Lsn change_floor);
  // Does nothing, and returns false, if none of `blocks` is mapped.
  bool unmap_blocks(const BlockSet& blocks, Lsn lsn, Lsn change_floor);
  // These do nothing if `block` is not mapped.
  void move_block(BlockIndex block, Location location);
  void replace_copy(BlockIndex block, StoredBlock stored);
  // Removes the extent's entry if `entry` is not present.
  void replace_extent(ExtentIndex extent, ExtentEntry entry);
  void clear();
  // Calls ExtentEntry::drop_history() for every extent.
  void drop_history();

 private:
  static constexpr ExtentIndex extents_per_page = 64;

  struct Page {
    std::array<ExtentEntry, extents_per_page> entries;
  };

  using Pages = absl::btree_map<uint64_t, std::unique_ptr<Page>>;

  // One step of a scan's pipeline: the blocks of `page`, and the tables and entries of the next
  // two.
  void prefetch_pages(Pages::const_iterator page) const;
  ExtentEntry& get_or_create_extent(ExtentIndex extent);
  void add_block(BlockIndex block, StoredBlock stored);
  void remove_block(BlockIndex block, StoredBlock stored);
  void remove_blocks(ExtentIndex extent, const ExtentEntry& entry, const BlockMask& mask);

  SegmentTable& segments_;
  Pages pages_;
  // The same pages. A lookup here takes one cache miss, and one in `pages_` several.
  boost::unordered_flat_map<uint64_t, Page*> page_table_;
  uint64_t block_count_ = 0;
  uint64_t stamp_block_count_ = 0;
  uint64_t tombstone_count_ = 0;
  uint64_t digest_ = 0;
};

// Calls visit(block, stored) for each mapped block of `entry`, ascending.
template <class Visitor>
void for_each_stored_block(ExtentIndex extent, const ExtentEntry& entry, Visitor visit) {
  const StoredBlock* stored = entry.get_blocks().data();
  entry.get_mapped_mask().for_each_block(
      [&](uint32_t offset) { visit(extent * blocks_per_extent + offset, *stored++); });
}

}  // namespace fencevol
