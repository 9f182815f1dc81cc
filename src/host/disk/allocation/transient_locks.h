// Releases the locks of metadata blocks that this host does not keep using: allocation bitmaps,
// which any host can need for a refill or a trim, changed catalog pages, and the blocks that a scan
// has read.
//
// A lock that stayed cached would make other hosts wait for the fencing of a host that has nothing
// to do with their disk.
#pragma once

#include <map>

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

 private:
  void release_idle_locks();

  EventLoop& loop_;
  Volume& volume_;
  std::map<BlockIndex, TimePoint> last_use_times_;
  std::unique_ptr<Timer> release_timer_;
};

}  // namespace fencevol
