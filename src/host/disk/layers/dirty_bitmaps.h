// The blocks of a snapshot that were written, zeroed or trimmed since an older snapshot.
#pragma once

#include "host/disk/access/open_disk_table.h"

namespace fencevol {

// Returns the names, without "DISK@", of the snapshots that the export `name` descends from. I23:
// `fencevol force` mixes the ages of blocks, so no snapshot from before it takes part.
Task<Result<std::vector<std::string>>> list_older_snapshots(Catalog& catalog, uint64_t volume_epoch,
                                                            std::string name);

// The dirty bitmaps of one client of a snapshot.
class DirtyBitmaps {
 public:
  DirtyBitmaps(DiskIo& io, OpenDiskTable::Reference& reference, const DiskInfo& info)
      : store_(io.get_store().make_passive_store()), reference_(reference), info_(info) {}

  // As DiskHandle::get_changed_ranges().
  Task<Result<std::vector<AllocationRun>>> get_changed_ranges(std::string older_name,
                                                              uint64_t offset, uint64_t length);
  // Requires that no task runs.
  void close_older_snapshots();

 private:
  // It stays open, because its deletion would merge away what distinguishes it from a trim.
  struct OlderSnapshot {
    std::unique_ptr<OpenDiskTable::Reference> reference;
    size_t layer_index = 0;  // Of its head in the chain.
  };

  // Returns its `layer_index`.
  Task<Result<size_t>> open_older_snapshot(std::string older_name);
  Task<Status> find_changed_blocks(size_t layer_index, uint64_t disk_extent, BlockMask& blocks);

  MetadataStore store_;
  Catalog catalog_{store_};
  OpenDiskTable::Reference& reference_;
  const DiskInfo& info_;
  std::multimap<std::string, OlderSnapshot> older_snapshots_;
};

}  // namespace fencevol
