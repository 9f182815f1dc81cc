// A trim above an ancestor stores blocks of zeros, which look like written or reserved ones. A
// layer's trim masks list them, so that a merge can free them once they hide nothing.
//
// The masks are advisory: a block is freed only if it reads as zeros, so a mask that is outdated or
// lost changes no content. Release 0.3.0 ignores them. Their blocks are OverwriteMasks, and have
// the same position in the order of I11.
#pragma once

#include "host/disk/catalog/catalog.h"
#include "host/disk/layers/layer_lookup.h"

namespace fencevol {

// The caller of each function holds no pin or journal space.
// I18, I24: it records nothing if that needs space or a silent host's lock.
Task<> add_trimmed_blocks(MetadataStore& store, uint64_t layer_id, uint64_t disk_extent,
                          BlockMask blocks);
// For blocks that must keep their space. The change is committed.
Task<> remove_trimmed_blocks(MetadataStore& store, uint64_t layer_id, uint64_t disk_extent,
                             BlockMask blocks);

// These three require the maintenance locks of the layers' owners. I24: with `is_optional`, they
// fail with ErrorCode::busy instead of waiting for a silent host.
// Gives `child_id` the trimmed blocks of `parent` that it does not hide, before their merge.
Task<Status> inherit_trim_masks(MetadataStore& store, CatalogEntry parent, uint64_t child_id,
                                bool is_optional);
// Frees the trimmed blocks that no ancestor has. No dirty bitmap may cover `layer`.
Task<Status> free_trimmed_blocks(MetadataStore& store, Catalog& catalog, CatalogEntry layer,
                                 bool is_optional);
// For a layer whose slot passes to another.
Task<Status> clear_trim_masks(MetadataStore& store, CatalogEntry layer);

}  // namespace fencevol
