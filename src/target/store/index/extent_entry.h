// The index entry of one extent: its mapped blocks and its change tracking (I15).
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "protocol/record.h"
#include "target/store/store_layout.h"

namespace fencevol {

// An extent that involves a single block needs no allocation; any other takes 8 bytes per block.
class ExtentEntry {
 public:
  bool is_present() const { return max_lsn_ != 0; }
  bool is_tombstone() const { return is_present() && get_blocks().empty(); }

  // The changed blocks are those that records in (base LSN, max LSN] modified.
  Lsn get_base_lsn() const { return base_lsn_; }
  Lsn get_max_lsn() const { return max_lsn_; }
  BlockMask get_changed_mask() const;
  // Returns a superset of the blocks that records after `lsn` modified.
  BlockMask get_changes_after(Lsn lsn) const;

  BlockMask get_mapped_mask() const;
  // The mapped blocks, ascending.
  std::span<const StoredBlock> get_blocks() const {
    return table_ ? std::span<const StoredBlock>(table_->blocks)
                  : std::span(&single_block_, is_single_mapped_ ? 1 : 0);
  }
  std::optional<StoredBlock> find_block(uint32_t offset) const;
  // The two steps of ShardIndex::prefetch_blocks().
  void prefetch_table() const {
    if (table_) {
      __builtin_prefetch(&table_->mapped);
      __builtin_prefetch(&table_->blocks);
    }
  }
  void prefetch_block(uint32_t offset) const {
    if (table_) {
      __builtin_prefetch(table_->blocks.data() + count_blocks_before(table_->mapped, offset));
    }
  }

  // Precedes the modifications of the record at `lsn`. Forgets changes that every replica has.
  void begin_change(Lsn lsn, Lsn change_floor);
  // Dates every block to the first LSN of a log.
  void drop_history() { base_lsn_ = max_lsn_ = std::min<Lsn>(max_lsn_, 1); }
  void map_block(uint32_t offset, StoredBlock block);
  void unmap_blocks(const BlockMask& mask);
  // The block is mapped. This is not a change.
  void move_block(uint32_t offset, StoredBlock stored);

  void restore(Lsn base_lsn, Lsn max_lsn, const BlockMask& mapped, const BlockMask& changed,
               std::span<const StoredBlock> blocks);

 private:
  struct Table {
    BlockMask mapped;
    BlockMask changed;
    std::vector<StoredBlock> blocks;
  };

  static uint32_t count_blocks_before(const BlockMask& mask, uint32_t offset) {
    return (mask & BlockMask::make_range(0, offset)).count_blocks();
  }
  void assign_blocks(const BlockMask& mapped, const BlockMask& changed,
                     std::span<const StoredBlock> blocks);
  BlockMask make_single_mask(bool is_set) const {
    return is_set ? BlockMask::make_single(single_offset_) : BlockMask{};
  }

  Lsn base_lsn_ = 0;
  Lsn max_lsn_ = 0;
  std::unique_ptr<Table> table_;  // If set, the following members are unused.
  StoredBlock single_block_;
  uint8_t single_offset_ = 0;
  bool is_single_mapped_ = false;
  bool is_single_changed_ = false;
};

}  // namespace fencevol
