// Verifies the catalog, headers, maps, reservations and bitmaps while hosts keep changing them.
#pragma once

#include "disk/catalog.h"
#include "disk/reservations.h"

namespace fencevol {

// Reports only proven problems. Fails with ErrorCode::busy if concurrent frees keep it from either
// proving or refuting a suspicion.
Task<Result<DiskCheckReport>> check_disk_metadata(MetadataStore& store, Catalog& catalog,
                                                  Reservations& reservations);

}  // namespace fencevol
