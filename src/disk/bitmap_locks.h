// Releases the locks of allocation bitmaps soon after their last use.
//
// Any host can need any bitmap for a refill or a trim. A lock that stayed cached would make those
// wait for the fencing of a host that has nothing to do with their disk.
#pragma once

#include <map>

#include "disk/layout.h"
#include "volume/volume.h"

namespace fencevol {

class BitmapLocks {
 public:
  BitmapLocks(EventLoop& loop, Volume& volume);

  // Schedules or postpones the release. Returns false if it was scheduled already.
  bool schedule_release(GroupIndex group);
  void cancel_release(GroupIndex group) { last_use_times_.erase(group); }

 private:
  void release_idle_locks();

  EventLoop& loop_;
  Volume& volume_;
  std::map<GroupIndex, TimePoint> last_use_times_;
  std::unique_ptr<Timer> release_timer_;
};

}  // namespace fencevol
