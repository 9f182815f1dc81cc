// Releases the locks of metadata blocks that this host does not keep using: allocation bitmaps,
// which any host can need for a refill or a trim, catalog pages, the headers of disks that it does
// not write, and the blocks that a scan has read.
//
// A lock that stayed cached would make other hosts wait for the fencing of a host that has nothing
// to do with their disk.
#pragma once

#include <map>
#include <set>

#include "host/cache/volume.h"

namespace fencevol {

class TransientLocks {
 public:
  TransientLocks(EventLoop& loop, Volume& volume);

  // Starts the release now, or schedules it if a request for `block` awaits its grant. Can run a
  // waiting task.
  void release_lock(BlockIndex block);
  // Schedules or postpones the release. Returns false if it was scheduled already.
  bool schedule_release(BlockIndex block);
  void cancel_release(BlockIndex block) { last_use_times_.erase(block); }

  // Until end_retention(), schedule_release() ignores `block`.
  void retain_lock(BlockIndex block);
  void end_retention(BlockIndex block);

  // A map block is listed from this call until forget_map_block(), also if another host recalls it
  // meanwhile, because this host may still hold the locks of the extents that it maps.
  void record_map_block(BlockIndex block) { map_blocks_.insert(block); }
  void forget_map_block(BlockIndex block) { map_blocks_.erase(block); }
  bool has_map_block(BlockIndex block) const { return map_blocks_.contains(block); }
  std::vector<BlockIndex> list_map_blocks(BlockIndex begin, uint64_t count) const {
    return {map_blocks_.lower_bound(begin), map_blocks_.lower_bound(begin + count)};
  }

 private:
  void release_idle_locks();

  EventLoop& loop_;
  Volume& volume_;
  std::map<BlockIndex, TimePoint> last_use_times_;
  std::set<BlockIndex> retained_blocks_;
  std::set<BlockIndex> map_blocks_;
  std::unique_ptr<Timer> release_timer_;
};

}  // namespace fencevol
