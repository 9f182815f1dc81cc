// Copies in memory of the live blocks that a group's log has written most recently.
//
// Compaction copies the survivors of the young generation from here, so it reads only old segments.
// The copies also serve reads.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "runtime/file/file.h"
#include "runtime/huge_page_supply.h"
#include "target/store/store_layout.h"

namespace fencevol {

class LogCache {
 public:
  // Memory is allocated on demand, up to `size` bytes.
  LogCache(const StoreLayout& layout, uint64_t size);

  // Evicts the blocks of the oldest segment if the cache is full.
  void insert_block(Location location, ByteView data);
  // Returns null if the block is not cached. The result is valid until the next insertion.
  const uint8_t* find_block(Location location) const;
  void prefetch_entry(Location location) const;
  void move_block(Location source, Location destination);
  void drop_block(Location location);
  // Must precede the reuse of the segment.
  void drop_segment(SegmentIndex segment);

 private:
  struct CachedSegment {
    uint64_t age_rank = 0;
    std::vector<uint8_t*> blocks;  // Empty, or one element for each block of the segment.
  };

  uint8_t*& get_or_create_slot(Location location);
  bool ensure_free_block();
  MutableByteView allocate_chunk();

  const StoreLayout layout_;
  const uint32_t chunk_block_count_;
  const uint64_t max_chunk_count_;
  uint64_t chunk_count_ = 0;
  std::unique_ptr<HugePageSupply> huge_pages_;  // Null if a segment is smaller than a huge page.
  std::vector<AlignedBuffer> small_chunks_;
  std::vector<uint8_t*> free_blocks_;
  std::vector<CachedSegment> segments_;
  absl::btree_map<uint64_t, SegmentIndex> segments_by_age_;
  uint64_t next_age_rank_ = 0;
};

}  // namespace fencevol
