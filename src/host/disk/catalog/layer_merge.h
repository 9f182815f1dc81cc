// Moves the content of a layer into its only child, while any host reads or writes their chain.
// Every committed prefix leaves the content and the changed blocks of each name as they were.
#pragma once

#include "host/disk/access/open_disk_table.h"

namespace fencevol {

struct LayerContext {
  MetadataStore& store;
  Catalog& catalog;
  ExtentMap& map;
  DiskIo& io;
  OpenDiskTable& open_disks;
  const Cancellation& cancellation;  // Of the host's clean stop.
};

// They bound the buffers of all concurrent merges of a pair to 20 MiB.
struct CopyLimiters {
  static constexpr uint32_t max_small_run_size = 4 * block_size;

  TaskLimiter small_runs{256};
  TaskLimiter large_runs{16};
};

struct MergeResult {
  Status status;
  bool is_deferred = false;  // confirm_redundancy() has failed, so a later merge can do more.
};

// Requires the owner's maintenance lock, and that `parent` is no head. On success `parent` is
// empty. An extent with lost or unreadable data stays, and so does one for which the store has no
// space, except for its blocks that the child hides; the other extents are still merged. While
// confirm_redundancy() fails, each extent that needs a copy stays too.
Task<MergeResult> merge_into_child(const LayerContext& context, CopyLimiters& limiters,
                                   CatalogEntry parent, uint64_t child_id, bool is_child_writable);

}  // namespace fencevol
