#include "disk/bitmap_locks.h"

namespace fencevol {
namespace {

// Longer than a commit, so that consecutive refills or frees keep their lock.
constexpr Duration idle_timeout = 20ms;

}  // namespace

BitmapLocks::BitmapLocks(EventLoop& loop, Volume& volume)
    : loop_(loop),
      volume_(volume),
      release_timer_(loop.create_timer([this] { release_idle_locks(); })) {}

bool BitmapLocks::schedule_release(GroupIndex group) {
  release_timer_->start_unless_pending(idle_timeout);
  return last_use_times_.insert_or_assign(group, loop_.get_time()).second;
}

// A release can run a waiting task, which schedules or cancels other releases.
void BitmapLocks::release_idle_locks() {
  std::vector<GroupIndex> idle_groups;
  for (const auto& [group, last_use_time] : last_use_times_) {
    if (loop_.get_time() - last_use_time >= idle_timeout) {
      idle_groups.push_back(group);
    }
  }
  for (const GroupIndex group : idle_groups) {
    const BlockSet block = BlockSet::make_single(get_bitmap_block(group));
    cancel_release(group);
    if (!volume_.try_release_lock({metadata_shard, block.extent}, block.mask)) {
      schedule_release(group);
    }
  }
  if (!last_use_times_.empty()) {
    release_timer_->start_unless_pending(idle_timeout);
  }
}

}  // namespace fencevol
