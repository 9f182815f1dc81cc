#include "host/disk/allocation/transient_locks.h"

namespace fencevol {
namespace {

// Longer than a commit, so that consecutive refills or frees keep their lock.
constexpr Duration idle_timeout = 20ms;

}  // namespace

TransientLocks::TransientLocks(EventLoop& loop, Volume& volume)
    : loop_(loop),
      volume_(volume),
      release_timer_(loop.create_timer([this] { release_idle_locks(); })) {}

void TransientLocks::release_lock(BlockIndex block) {
  const BlockSet blocks = BlockSet::make_single(block);
  cancel_release(block);
  if (!volume_.try_release_lock({metadata_shard, blocks.extent}, blocks.mask)) {
    schedule_release(block);
  }
}

void TransientLocks::retain_lock(BlockIndex block) {
  cancel_release(block);
  retained_blocks_.insert(block);
}

void TransientLocks::end_retention(BlockIndex block) {
  retained_blocks_.erase(block);
  schedule_release(block);
}

bool TransientLocks::schedule_release(BlockIndex block) {
  if (retained_blocks_.contains(block)) {
    return false;
  }
  release_timer_->start_unless_pending(idle_timeout);
  return last_use_times_.insert_or_assign(block, loop_.get_time()).second;
}

// A release can run a waiting task, which schedules or cancels other releases.
void TransientLocks::release_idle_locks() {
  std::vector<BlockIndex> idle_blocks;
  for (const auto& [block, last_use_time] : last_use_times_) {
    if (loop_.get_time() - last_use_time >= idle_timeout) {
      idle_blocks.push_back(block);
    }
  }
  for (const BlockIndex block : idle_blocks) {
    release_lock(block);
  }
  if (!last_use_times_.empty()) {
    release_timer_->start_unless_pending(idle_timeout);
  }
}

}  // namespace fencevol
