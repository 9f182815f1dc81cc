// Moves the content of a layer into its only child, while any host reads or writes their chain.
// Every committed prefix leaves the content and the changed blocks of each name as they were.
#pragma once

#include "host/disk/access/open_disk_table.h"
#include "host/disk/allocation/background_space.h"

namespace fencevol {

struct LayerContext {
  MetadataStore& store;
  Catalog& catalog;
  ExtentMap& map;
  DiskIo& io;
  OpenDiskTable& open_disks;
  const Cancellation& cancellation;  // Of the host's clean stop.
};

// They bound the buffers of all concurrent merges of a pair to 20 MiB, and their store space.
struct CopyLimiters {
  static constexpr uint32_t max_small_run_size = 4 * block_size;

  MergeSpace space;
  TaskLimiter small_runs{256};
  TaskLimiter large_runs{16};
};

struct MergeResult {
  Status status;
  // confirm_redundancy() has failed, the deadline has passed, or an optional lock was refused, so a
  // later merge can do more.
  bool is_deferred = false;
};

struct MergeOptions {
  TimePoint deadline = TimePoint::max();
  // I24: no command needs the merge, so it is deferred instead of waiting for a silent host.
  bool is_optional = false;
};

struct MergeChild {
  uint64_t id = 0;
  uint64_t owner_id = 0;
  bool is_writable = false;
};

// Requires the maintenance locks of both owners, and that `parent` is no head. On success `parent`
// is empty. An extent with lost or unreadable data stays, and so does one whose copy exceeds the
// background space, except for its blocks that the child hides; the other extents are still merged.
// While confirm_redundancy() fails, each extent that needs a copy stays too. The first batch that
// ends after `options.deadline` is the last.
Task<MergeResult> merge_into_child(const LayerContext& context, CopyLimiters& limiters,
                                   CatalogEntry parent, MergeChild child, MergeOptions options);

}  // namespace fencevol
