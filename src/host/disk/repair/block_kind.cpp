#include "host/disk/repair/block_kind.h"

#include "host/disk/access/client_summary_store.h"

namespace fencevol {
namespace {

struct MetadataRegion {
  BlockIndex begin = 0;
  BlockKind kind{};
  std::string_view name;
};

constexpr auto regions = std::to_array<MetadataRegion>({
    {superblock_index, BlockKind::superblock, "superblock"},
    {slot_pool_region_begin, BlockKind::slot_pool, "slot pool"},
    {recovery_record_index, BlockKind::recovery_record, "recovery record"},
    {client_region_begin, BlockKind::clients, "clients of a host"},
    {journal_region_begin, BlockKind::journal, "journal"},
    {reservation_region_begin, BlockKind::reservation_batch, "reservation batch"},
    {catalog_region_begin, BlockKind::catalog_page, "catalog page"},
    {header_region_begin, BlockKind::header, "disk header"},
    {bitmap_region_begin, BlockKind::bitmap, "bitmap"},
    {stamp_region_begin, BlockKind::stamps, "extent stamps"},
    {map_region_begin, BlockKind::map, "map"},
    {mask_region_begin, BlockKind::overwrite_masks, "overwrite masks"},
});
static_assert(std::ranges::is_sorted(regions, {}, &MetadataRegion::begin));

const MetadataRegion& find_region(BlockIndex block) {
  return *std::prev(std::ranges::upper_bound(regions, block, {}, &MetadataRegion::begin));
}

}  // namespace

BlockKind get_block_kind(BlockIndex block) {
  return find_region(block).kind;
}

std::string_view get_block_kind_name(BlockIndex block) {
  return find_region(block).name;
}

std::string describe_metadata_block(BlockIndex block) {
  return fmt::format("metadata block {} ({})", block, get_block_kind_name(block));
}

}  // namespace fencevol
