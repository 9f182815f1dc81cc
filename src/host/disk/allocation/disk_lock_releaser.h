// Releases the cache locks of the disks that this host has stopped using (I24). The disk's next
// host then needs no callback, and does not wait for this one if it is silent.
#pragma once

#include <map>

#include "host/disk/metadata_store.h"

namespace fencevol {

class DiskLockReleaser {
 public:
  explicit DiskLockReleaser(MetadataStore& store)
      : store_(store.make_passive_store()), loop_(store.get_context().loop) {}

  // A client may modify the layer's disk from now on. Cancels a release.
  void start_writing(uint64_t layer_id);
  // The last such client has closed. Readers do not cancel the release that follows.
  void finish_writing(uint64_t layer_id);
  void start_reading(uint64_t layer_id);
  void finish_reading(uint64_t layer_id);
  // Releases the locks without a delay.
  void release_locks(uint64_t layer_id);

 private:
  // The requests for one layer since the last cancellation. Each has a task.
  struct Release {
    uint64_t id = 0;
    uint32_t task_count = 0;
    bool follows_writes = false;
  };

  void start_release(uint64_t layer_id, Duration delay, bool follows_writes);
  bool is_cancelled(uint64_t layer_id, uint64_t release_id) const;
  Task<> run_release(uint64_t layer_id, uint64_t release_id, Duration delay);
  // Releases the locks of the next extents that `block` maps, from the entry `begin` on. Returns
  // the index of the entry at which to continue.
  Task<uint32_t> release_slice(uint64_t layer_id, uint64_t release_id, BlockIndex block,
                               uint32_t begin);

  MetadataStore store_;
  EventLoop& loop_;
  std::map<uint32_t, Release> releases_;  // By slot, since a new layer inherits the map blocks.
  uint64_t last_release_id_ = 0;
  TimePoint next_slice_time_;  // Of any disk.
  TaskScope tasks_;
};

}  // namespace fencevol
