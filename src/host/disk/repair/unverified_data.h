// Release 0.1.0 gave its extents no stamps. After a rollback, or the loss of one of its journals,
// nothing shows whether such an extent holds the data of the disk that maps it (P8).
//
// Its map entry then gets lost_entry_flag, but keeps the mapping and the data, until the operator
// accepts the disk. No other entry has both that flag and an extent without a stamp.
#pragma once

#include "host/disk/allocation/extent_stamps.h"

namespace fencevol {

// The disk is not open. Journal::write_in_place() waits for the commit of both functions.
Task<Status> mark_unverified_data(MetadataStore& store, ExtentStamps& stamps, CatalogEntry disk);

// Returns the number of extents that have become readable.
Task<Result<uint64_t>> accept_unverified_data(MetadataStore& store, ExtentStamps& stamps,
                                              CatalogEntry disk);

}  // namespace fencevol
