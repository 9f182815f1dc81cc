// Tells which structure a block of the metadata shard holds, for reports and for the repair.
#pragma once

#include "host/disk/layout.h"

namespace fencevol {

enum class BlockKind : uint8_t {
  superblock,
  slot_pool,
  recovery_record,
  clients,
  journal,
  reservation_batch,
  catalog_page,
  header,
  bitmap,
  stamps,
  map,
  overwrite_masks,
};

BlockKind get_block_kind(BlockIndex block);
// Such as "catalog page".
std::string_view get_block_kind_name(BlockIndex block);
// Such as "metadata block 67108864 (catalog page)".
std::string describe_metadata_block(BlockIndex block);

}  // namespace fencevol
