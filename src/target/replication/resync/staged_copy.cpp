#include "target/replication/resync/staged_copy.h"

namespace fencevol {

uint32_t StagedCopy::count_new_blocks(const CopyBlocks& copy) const {
  return ((copy.contents.mapped | copy.lost) - get_staged_blocks(copy.blocks.extent))
      .count_blocks();
}

BlockMask StagedCopy::get_staged_blocks(ExtentIndex extent) const {
  const auto staged = staged_blocks_.find(extent);
  return staged == staged_blocks_.end() ? BlockMask{} : staged->second;
}

uint64_t StagedCopy::count_blocks_with(const CopyBlocks& copy) const {
  return is_in_memory() ? 0 : old_block_count_ + staged_block_count_ + count_new_blocks(copy);
}

std::vector<BlockSet> StagedCopy::list_staged_blocks() const {
  std::vector<BlockSet> blocks;
  blocks.reserve(staged_blocks_.size());
  for (const auto& [extent, mask] : staged_blocks_) {
    blocks.push_back({extent, mask});
  }
  return blocks;
}

void StagedCopy::keep_in_memory(const CopyBlocks& copy) {
  ByteView data = copy.contents.data;
  copy.blocks.mask.for_each_block([&](uint32_t offset) {
    const BlockIndex block = copy.blocks.get_block(offset);
    if (copy.contents.mapped.test(offset)) {
      memory_blocks_[block].assign(data.begin(), data.begin() + block_size);
      data = data.subspan(block_size);
    } else if (copy.lost.test(offset)) {
      memory_blocks_[block].clear();
    } else {
      memory_blocks_.erase(block);
    }
  });
}

void StagedCopy::stage_blocks(const CopyBlocks& copy) {
  const ExtentIndex extent = copy.blocks.extent;
  const BlockMask installed = copy.contents.mapped | copy.lost;
  staged_block_count_ += count_new_blocks(copy);
  staged_blocks_[extent] |= installed;
  if (is_in_memory()) {
    keep_in_memory(copy);
    return;
  }
  const BlockMask discarded = (copy.blocks.mask - installed) & store_.get_mapped_blocks(extent);
  if (!discarded.is_empty()) {
    discarded_blocks_[extent] |= discarded;
  }
  store_.install_blocks({first_staging_extent + extent, copy.blocks.mask}, copy.contents, copy.lost,
                        copy.source_lsn);
}

void StagedCopy::publish_blocks(const ShardState& state) {
  store_.publish_staged_blocks({state, mode_ != Mode::incremental, discarded_blocks_});
}

}  // namespace fencevol
