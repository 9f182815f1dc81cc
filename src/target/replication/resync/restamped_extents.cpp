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
    const std::optional<Bytes> old_block = find_old(offset) ? find_old(offset) : find_old(other);
    for_each_stamped_extent(copy.blocks.extent, offset, [&](ExtentIndex extent, uint32_t index) {
      if (!std::ranges::binary_search(copy.rewritten_extents, extent)) {
        return;
      }
      if (!old_block || !new_block) {
        comparison.unknown_extents.push_back(extent);
      } else if (get_stamp(*old_block, index) != get_stamp(*new_block, index)) {
        comparison.restamped_extents.push_back(extent);
      }
    });
  });
  return comparison;
}

Result<PeerReply> list_unchanged_checksums(const ShardStore& store, const FetchChecksums& request) {
  const LogPosition committed = store.get_committed_state().position;
  if (request.extents.size() > FetchChecksums::max_extent_count ||
      committed.epoch != request.position.epoch || committed.lsn < request.position.lsn) {
    return make_error(ErrorCode::invalid_argument,
                      "cannot list the checksums of {} extents at {}/{}", request.extents.size(),
                      request.position.epoch, request.position.lsn);
  }
  if (!store.get_digest()) {
    return make_error(ErrorCode::busy,
                      "the stamps cannot be compared until the source has converted its checksums");
  }
  FetchedChecksums reply;
  for (const ExtentIndex extent : request.extents) {
    const BlockMask changed = store.get_changed_blocks(extent, request.position.lsn);
    std::erase_if(reply.extents[extent] = store.get_checksums(extent),
                  [&changed](const auto& entry) { return changed.test(entry.first); });
  }
  return reply;
}

BlockMask adopt_matching_blocks(ShardStore& store, ExtentIndex extent,
                                const FetchedBlocks& copies) {
  BlockMask matching;
  if (copies.data.size() != size_t{copies.mapped.count_blocks()} * block_size) {
    return matching;
  }
  ByteView remaining = copies.data;
  copies.mapped.for_each_block([&](uint32_t offset) {
    const BlockIndex block = extent * blocks_per_extent + offset;
    const ByteView data = remaining.first(block_size);
    remaining = remaining.subspan(block_size);
    if (store.has_keyed_checksum_of(block, data) ||
        (store.has_crc_from_before(block, data, std::numeric_limits<Lsn>::max()) &&
         store.repair_block(block, data))) {
      matching.set(offset);
    }
  });
  return matching;
}

BlockMask find_outdated_blocks(const BlockChecksums& own, const BlockChecksums& source) {
  BlockMask outdated;
  for (const auto& [offset, checksum] : own) {
    if (const auto found = source.find(offset);
        found == source.end() || found->second != checksum) {
      outdated.set(offset);
    }
  }
  return outdated;
}

}  // namespace fencevol
