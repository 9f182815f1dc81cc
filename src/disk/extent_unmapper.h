// Frees extents whose disks are unknown.
#pragma once

#include <set>

#include "disk/catalog.h"
#include "disk/extent_map.h"

namespace fencevol {

// Scans the map of every disk, and frees each of `extents` that is mapped. No disk may be open.
Task<Status> unmap_extents(MetadataStore& store, Catalog& catalog, ExtentMap& map,
                           std::set<VolumeExtent> extents);

}  // namespace fencevol
