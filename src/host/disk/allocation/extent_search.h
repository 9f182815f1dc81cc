// Translates extents of the volume back to disks, for an operator.
#pragma once

#include "host/disk/disk_manager.h"
#include "host/disk/metadata_store.h"

namespace fencevol {

// Searches only the map blocks of `disks` that this host has cached. It therefore takes no lock,
// calls no host back, and works while another host is stuck.
Task<Result<ExtentSearchResult>> search_cached_maps(MetadataStore& store,
                                                    std::vector<DiskInfo> disks,
                                                    std::vector<ExtentAddress> extents);

}  // namespace fencevol
