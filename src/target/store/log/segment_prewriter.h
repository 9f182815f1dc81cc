// Format only allocates a store's file. A durable write to such space also commits file system
// metadata, so free segments are filled with zeros ahead of their first use.
#pragma once

#include "target/store/segment_pool.h"
#include "target/store/store_file.h"

namespace fencevol {

// Runs until no free segment is unwritten. `count_log_writes` tells it whether the store is idle.
Task<> prewrite_segments(EventLoop& loop, StoreFile& file, StoreLayout layout, SegmentPool& pool,
                         Function<uint64_t()> count_log_writes);

}  // namespace fencevol
