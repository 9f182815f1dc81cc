#include "target/replication/staged_copy.h"

namespace fencevol {

uint32_t StagedCopy::count_new_blocks(const CopyBlocks& copy) const {
  BlockMask blocks = copy.contents.mapped | copy.lost;
  if (const auto staged = staged_blocks_.find(copy.blocks.extent); staged != staged_blocks_.end()) {
    blocks -= staged->second;
  }
  return blocks.count_blocks();
}

uint64_t StagedCopy::count_blocks_with(const CopyBlocks& copy) const {
  return old_block_count_ + staged_block_count_ + count_new_blocks(copy);
}

void StagedCopy::stage_blocks(const CopyBlocks& copy) {
  const ExtentIndex extent = copy.blocks.extent;
  const BlockMask installed = copy.contents.mapped | copy.lost;
  staged_block_count_ += count_new_blocks(copy);
  staged_blocks_[extent] |= installed;
  const BlockMask discarded = (copy.blocks.mask - installed) & store_.get_mapped_blocks(extent);
  if (!discarded.is_empty()) {
    discarded_blocks_[extent] |= discarded;
  }
  store_.install_blocks({first_staging_extent + extent, copy.blocks.mask}, copy.contents, copy.lost,
                        copy.source_lsn);
}

void StagedCopy::publish_blocks(const ShardState& state) {
  store_.publish_staged_blocks({state, is_full_copy_, discarded_blocks_});
}

}  // namespace fencevol
