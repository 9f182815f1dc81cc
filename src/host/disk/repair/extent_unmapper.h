// Removes the mappings of extents whose disks are unknown. Each hole of a damaged map block counts
// as such a mapping.
#pragma once

#include <set>

#include "host/disk/allocation/extent_map.h"
#include "host/disk/catalog/catalog.h"

namespace fencevol {

// Scans the map of every disk, and frees each of `extents` that is mapped. In a damaged map
// block, the mapping becomes lost data. No disk may be open.
Task<Status> unmap_extents(MetadataStore& store, Catalog& catalog, ExtentMap& map,
                           std::set<VolumeExtent> extents);

// Replaces each mapping of one of `extents` by lost data; Journal::write_in_place() waits for the
// commit. The extents stay leaked until a repair.
Task<Status> mark_extents_lost(MetadataStore& store, Catalog& catalog,
                               std::set<VolumeExtent> extents);

}  // namespace fencevol
