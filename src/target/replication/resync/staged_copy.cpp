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

void StagedCopy::read_blocks(const BlockSet& blocks, Callback<MemoryBlocks> done) const {
  if (is_in_memory()) {
    MemoryBlocks copies;
    blocks.mask.for_each_block([&](uint32_t offset) {
      const auto found = memory_blocks_.find(blocks.get_block(offset));
      if (found != memory_blocks_.end() && !found->second.empty()) {
        copies.insert(*found);
      }
    });
    done(std::move(copies));
    return;
  }
  store_.read(
      {first_staging_extent + blocks.extent, blocks.mask & get_staged_blocks(blocks.extent)},
      [blocks, done = std::move(done)](const StoreReadResult& result) mutable {
        MemoryBlocks copies;
        ByteView data = result.blocks.data;
        result.blocks.mapped.for_each_block([&](uint32_t offset) {
          copies[blocks.get_block(offset)].assign(data.begin(), data.begin() + block_size);
          data = data.subspan(block_size);
        });
        done(std::move(copies));
      });
}

void StagedCopy::publish_blocks(const ShardState& state) {
  store_.publish_staged_blocks({state, mode_ != Mode::incremental, discarded_blocks_});
}

void add_staged_blocks(FetchedBlocks& reply, ExtentIndex extent, const MemoryBlocks& staged) {
  const Bytes old_data = std::exchange(reply.data, {});
  ByteView remaining = old_data;
  for (uint32_t offset = 0; offset < blocks_per_extent; ++offset) {
    ByteView block = remaining.first(reply.mapped.test(offset) ? block_size : 0);
    remaining = remaining.subspan(block.size());
    if (const auto found = staged.find(extent * blocks_per_extent + offset);
        found != staged.end() && !std::ranges::equal(block, found->second)) {
      block = found->second;
      reply.mapped.set(offset);
      reply.changed.set(offset);
      reply.position = {};
    }
    reply.data.insert(reply.data.end(), block.begin(), block.end());
  }
}

}  // namespace fencevol
