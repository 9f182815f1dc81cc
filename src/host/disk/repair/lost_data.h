// The blocks of a disk whose contents are lost with their mapping. Like a bad sector, such a block
// fails reads and partial writes until it is overwritten.
//
// The map entry of their extent has lost_entry_flag, and OverwriteMasks lists the exceptions.
#pragma once

#include "host/disk/metadata_store.h"

namespace fencevol {

inline tl::unexpected<Error> make_lost_data_error(uint64_t disk_id, uint64_t offset) {
  return make_error(ErrorCode::corruption,
                    "the data of disk {} at offset {} is lost; see `fencevol check`", disk_id,
                    offset);
}

// Returns the lost blocks of `disk_extent`, whose entry in `map_pin` has lost_entry_flag.
Task<Result<BlockMask>> read_lost_blocks(MetadataStore& store, const BlockPin& map_pin,
                                         uint64_t disk_id, uint64_t disk_extent);

// Records that the new contents of `blocks` are committed. The caller holds no pin. With
// `has_parent`, an entry that is no longer lost becomes opaque, because zeroing leaves no block.
Task<Result<JournalPosition>> record_overwrite(MetadataStore& store, uint64_t disk_id,
                                               uint64_t disk_extent, BlockMask blocks,
                                               bool has_parent);
// Whether record_overwrite() has failed because zero_lost_blocks() may have zeroed those contents.
inline bool is_overwrite_undone(const Status& status) {
  return !status && status.error().code == ErrorCode::busy;
}

// Makes the blocks of `disk_extent` below `disk_size`, except `intact_blocks`, lost once its entry
// has lost_entry_flag. The caller has pinned the map block exclusively.
Task<Status> reset_overwrite_mask(MetadataStore& store, uint64_t disk_id, uint64_t disk_extent,
                                  uint64_t disk_size, BlockMask intact_blocks = {});

// These two keep, outside a map block, the fact that it has had a lost_entry_flag: its first mask
// block is stored, if the store has space. The caller has pinned the map block exclusively.
Task<Status> record_loss(MetadataStore& store, MapPosition position);
Task<Result<bool>> has_recorded_loss(MetadataStore& store, MapPosition position);

// Makes every lost block of the entry's own layer read as zeros.
Task<Status> zero_lost_blocks(MetadataStore& store, CatalogEntry layer);

}  // namespace fencevol
