#include "target/replication/resync/restamped_extents.h"

#include "cluster/metadata_mirror.h"
#include "protocol/stamp_table.h"

namespace fencevol {
namespace {

// Calls `visit` with each extent that the block at `offset` of `stamp_extent` describes, and with
// the index of its stamp.
template <class Visitor>
void for_each_stamped_extent(ExtentIndex stamp_extent, uint32_t offset, Visitor visit) {
  const ExtentIndex group_begin = (stamp_extent - first_stamp_extent) * extents_per_group;
  const uint32_t begin = offset % stamp_mirror_offset * stamps_per_block;
  for (uint32_t bit = begin; bit < std::min(begin + stamps_per_block, extents_per_group); ++bit) {
    visit(group_begin + bit, bit - begin);
  }
}

// Returns the offset of the mirror of a block, or of the block of a mirror.
uint32_t get_other_offset(uint32_t offset) {
  return (offset + stamp_mirror_offset) % blocks_per_extent;
}

// Returns the stamps that the block or mirror at `offset` holds, unless it is `corrupt` or is a
// mirror that was never written.
std::optional<Bytes> find_stamps(const BlockData& blocks, const BlockMask& corrupt,
                                 uint32_t offset) {
  const bool is_mirror = offset >= stamp_mirror_offset;
  if (corrupt.test(offset) || (is_mirror && !blocks.mapped.test(offset))) {
    return std::nullopt;
  }
  Bytes stamps(block_size);
  if (blocks.mapped.test(offset)) {
    const size_t index = (blocks.mapped & BlockMask::make_range(0, offset + 1)).count_blocks() - 1;
    copy_bytes(blocks.data.subspan(index * block_size, block_size), stamps.data());
  }
  return is_mirror ? invert_bits(stamps) : stamps;
}

}  // namespace

std::vector<ExtentIndex> list_rewritten_extents(const ShardStore& store,
                                                const BlockSet& stamp_blocks,
                                                Function<Lsn(ExtentIndex)> get_base_lsn) {
  std::vector<ExtentIndex> extents;
  stamp_blocks.mask.for_each_block([&](uint32_t offset) {
    for_each_stamped_extent(stamp_blocks.extent, offset, [&](ExtentIndex extent, uint32_t) {
      const BlockMask mapped = store.get_mapped_blocks(extent);
      if (!mapped.is_empty() &&
          store.get_changed_blocks(extent, get_base_lsn(extent)).contains(mapped)) {
        extents.push_back(extent);
      }
    });
  });
  // A block and its mirror describe the same extents.
  std::ranges::sort(extents);
  extents.erase(std::ranges::unique(extents).begin(), extents.end());
  return extents;
}

BlockMask add_stamp_mirrors(const BlockMask& mask) {
  BlockMask pairs = mask;
  mask.for_each_block([&](uint32_t offset) { pairs.set(get_other_offset(offset)); });
  return pairs;
}

StampComparison compare_stamps(const CopyBlocks& copy, const StoreReadResult& old_stamps) {
  const auto find_old = [&](uint32_t offset) {
    return find_stamps(old_stamps.blocks, old_stamps.corrupt, offset);
  };
  StampComparison comparison;
  const BlockMask intact = copy.blocks.mask - copy.lost;
  copy.blocks.mask.for_each_block([&](uint32_t offset) {
    const uint32_t other = get_other_offset(offset);
    // Of a block and its mirror that arrive together, the block decides unless it is lost.
    const bool is_block_preferred =
        intact.test(offset % stamp_mirror_offset) ||
        !copy.contents.mapped.test(offset % stamp_mirror_offset + stamp_mirror_offset);
    if (copy.blocks.mask.test(other) && is_block_preferred == (offset >= stamp_mirror_offset)) {
      return;
    }
    const std::optional<Bytes> new_block = find_stamps(copy.contents, copy.lost, offset);
    if (!new_block && !copy.blocks.mask.test(other) && find_old(other)) {
      return;  // The joiner keeps its other copy.
    }
    const std::optional<Bytes> old_block = find_old(offset) ? find_old(offset) : find_old(other);
    for_each_stamped_extent(copy.blocks.extent, offset, [&](ExtentIndex extent, uint32_t index) {
      if (!std::ranges::binary_search(copy.rewritten_extents, extent)) {
        return;
      }
      if (!old_block || !new_block) {
        comparison.unknown_blocks.set(offset);
        comparison.unknown_blocks.set(other);
      } else if (get_stamp(*old_block, index) != get_stamp(*new_block, index)) {
        comparison.restamped_extents.push_back(extent);
      }
    });
  });
  return comparison;
}

void DeferredStamps::defer_blocks(const BlockSet& blocks) {
  if (!blocks.mask.is_empty()) {
    masks_[blocks.extent] |= blocks.mask;
  }
}

void DeferredStamps::install_copy(ShardStore& store, const CopyBlocks& copy) {
  const auto found = masks_.find(copy.blocks.extent);
  if (found == masks_.end()) {
    store.install_blocks(copy.blocks, copy.contents, copy.lost, copy.source_lsn);
    return;
  }
  const BlockMask deferred = found->second & copy.contents.mapped;
  copy.blocks.mask.for_each_block([&](uint32_t offset) {
    blocks_.erase({copy.blocks.extent, offset});
  });
  Bytes data;
  size_t index = 0;
  copy.contents.mapped.for_each_block([&](uint32_t offset) {
    const ByteView block = copy.contents.data.subspan(index++ * block_size, block_size);
    if (deferred.test(offset)) {
      blocks_[{copy.blocks.extent, offset}] = {Bytes(block.begin(), block.end()), copy.source_lsn};
    } else {
      data.insert(data.end(), block.begin(), block.end());
    }
  });
  store.install_blocks(copy.blocks, {copy.contents.mapped - deferred, data}, copy.lost | deferred,
                       copy.source_lsn);
}

void DeferredStamps::install_deferred_blocks(ShardStore& store) {
  for (const auto& [address, block] : std::exchange(blocks_, {})) {
    const BlockMask mask = BlockMask::make_range(address.second, address.second + 1);
    store.install_blocks({address.first, mask}, {mask, block.data}, {}, block.source_lsn);
  }
  masks_.clear();
}

}  // namespace fencevol
