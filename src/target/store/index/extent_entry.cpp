#include "target/store/index/extent_entry.h"

namespace fencevol {

BlockMask ExtentEntry::get_changed_mask() const {
  return table_ ? table_->changed : make_single_mask(is_single_changed_);
}

BlockMask ExtentEntry::get_changes_after(Lsn lsn) const {
  if (lsn >= max_lsn_) {
    return {};
  }
  return lsn >= base_lsn_ ? get_changed_mask() : BlockMask::make_full();
}

BlockMask ExtentEntry::get_mapped_mask() const {
  return table_ ? table_->mapped : make_single_mask(is_single_mapped_);
}

std::optional<StoredBlock> ExtentEntry::find_block(uint32_t offset) const {
  if (table_) {
    if (table_->mapped.test(offset)) {
      return table_->blocks[count_blocks_before(table_->mapped, offset)];
    }
  } else if (is_single_mapped_ && single_offset_ == offset) {
    return single_block_;
  }
  return std::nullopt;
}

void ExtentEntry::begin_change(Lsn lsn, Lsn change_floor) {
  if (max_lsn_ <= change_floor && max_lsn_ < lsn) {
    base_lsn_ = max_lsn_;
    is_single_changed_ = false;
    if (table_) {
      table_->changed = {};
    }
  }
  max_lsn_ = std::max({max_lsn_, lsn, Lsn{1}});
}

void ExtentEntry::map_block(uint32_t offset, StoredBlock block) {
  if (!table_) {
    if (single_offset_ == offset || (!is_single_mapped_ && !is_single_changed_)) {
      single_block_ = block;
      single_offset_ = offset;
      is_single_mapped_ = true;
      is_single_changed_ = true;
      return;
    }
    const auto blocks = get_blocks();
    table_ = std::make_unique<Table>(get_mapped_mask(), get_changed_mask(),
                                     std::vector(blocks.begin(), blocks.end()));
  }
  std::vector<StoredBlock>& blocks = table_->blocks;
  const uint32_t rank = count_blocks_before(table_->mapped, offset);
  table_->changed.set(offset);
  if (table_->mapped.test(offset)) {
    blocks[rank] = block;
    return;
  }
  if (blocks.size() == blocks.capacity()) {
    // Growth by an eighth keeps a partly written extent near 9 bytes per block.
    blocks.reserve(std::min<size_t>(blocks.size() + blocks.size() / 8 + 2, blocks_per_extent));
  }
  table_->mapped.set(offset);
  blocks.insert(blocks.begin() + rank, block);
}

void ExtentEntry::unmap_blocks(const BlockMask& mask) {
  const BlockMask mapped = get_mapped_mask();
  std::vector<StoredBlock> remaining;
  (mapped - mask).for_each_block([&](uint32_t offset) {
    remaining.push_back(*find_block(offset));
  });
  assign_blocks(mapped - mask, get_changed_mask() | (mapped & mask), remaining);
}

void ExtentEntry::move_block(uint32_t offset, StoredBlock stored) {
  StoredBlock& block =
      table_ ? table_->blocks[count_blocks_before(table_->mapped, offset)] : single_block_;
  block = stored;
}

void ExtentEntry::restore(Lsn base_lsn, Lsn max_lsn, const BlockMask& mapped,
                          const BlockMask& changed, std::span<const StoredBlock> blocks) {
  base_lsn_ = base_lsn;
  max_lsn_ = max_lsn;
  assign_blocks(mapped, changed, blocks);
}

void ExtentEntry::assign_blocks(const BlockMask& mapped, const BlockMask& changed,
                                std::span<const StoredBlock> blocks) {
  const BlockMask involved = mapped | changed;
  if (involved.count_blocks() > 1) {
    table_ = std::make_unique<Table>(mapped, changed, std::vector(blocks.begin(), blocks.end()));
    return;
  }
  table_.reset();
  involved.for_each_block([this](uint32_t offset) { single_offset_ = offset; });
  is_single_mapped_ = !mapped.is_empty();
  is_single_changed_ = !changed.is_empty();
  single_block_ = blocks.empty() ? StoredBlock{} : blocks.front();
}

}  // namespace fencevol
