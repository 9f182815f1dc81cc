// Restores damaged map blocks, and rebuilds the bitmaps from the maps and the reservations, while
// hosts keep allocating and freeing extents.
#pragma once

#include "host/disk/allocation/reservations.h"
#include "host/disk/catalog/catalog.h"

namespace fencevol {

// Requires that no other repair runs, and that every disk is in the catalog. Each of `map_blocks`
// that is damaged becomes intact; its holes become lost data unless no unmapped extent holds any
// data.
Task<Status> repair_extents(MetadataStore& store, Catalog& catalog, Reservations& reservations,
                            std::vector<BlockIndex> map_blocks, Cancellation cancellation,
                            RepairReport& report);

}  // namespace fencevol
