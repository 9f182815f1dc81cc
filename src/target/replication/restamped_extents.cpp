#include "target/replication/restamped_extents.h"

#include "protocol/byte_range.h"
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

std::vector<ExtentIndex> list_restamped_extents(const CopyBlocks& copy,
                                                const StoreReadResult& old_stamps) {
  const BlockMask unreadable = copy.lost | old_stamps.corrupt;
  const Bytes old_blocks = expand_blocks(old_stamps.blocks, copy.blocks.mask);
  const Bytes new_blocks = expand_blocks(copy.contents, copy.blocks.mask);
  std::vector<ExtentIndex> extents;
  size_t position = 0;
  copy.blocks.mask.for_each_block([&](uint32_t offset) {
    const ByteView old_block = ByteView(old_blocks).subspan(position);
    const ByteView new_block = ByteView(new_blocks).subspan(position);
    position += block_size;
    // A mirror decides only if it arrives without its block.
    if (offset >= stamp_mirror_offset && copy.blocks.mask.test(offset - stamp_mirror_offset)) {
      return;
    }
    for_each_stamped_extent(copy.blocks.extent, offset, [&](ExtentIndex extent, uint32_t index) {
      if ((unreadable.test(offset) || get_stamp(old_block, index) != get_stamp(new_block, index)) &&
          std::ranges::binary_search(copy.rewritten_extents, extent)) {
        extents.push_back(extent);
      }
    });
  });
  return extents;
}

}  // namespace fencevol
