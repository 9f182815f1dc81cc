#include "host/disk/range_locks.h"

#include "base/counters.h"
#include "host/locks/advisory_client.h"

namespace fencevol {

RangeLockId RangeLocks::acquire_lock(const RangeLock& lock, bool wait, Callback<bool> done) {
  const RangeLockId id = last_id_ = get_next(last_id_);
  const AdvisoryLock advisory_lock{{AdvisoryNamespace::application, disk_.disk_id},
                                   lock.offset,
                                   lock.offset + lock.length,
                                   lock.mode};
  const AdvisoryLockId advisory_id = volume_.acquire_advisory_lock(
      advisory_lock, wait, [this, id](bool is_granted) { deliver_answer(id, is_granted); });
  entries_[id] = std::make_shared<Entry>(Entry{advisory_id, std::move(done)});
  return id;
}

// I1: a grant that a host receives after a pause may belong to an epoch that is already fenced.
void RangeLocks::deliver_answer(RangeLockId id, bool is_granted) {
  const EntryPointer entry = entries_.at(id);
  if (!volume_.is_lease_held()) {
    increment_counter<"disk.lock_answer_waited_for_lease">();
    volume_.wait_for_lease([this, id, is_granted, weak_entry = std::weak_ptr(entry)] {
      if (!weak_entry.expired()) {
        deliver_answer(id, is_granted);
      }
    });
    return;
  }
  if (!is_granted) {
    entries_.erase(id);
  }
  std::exchange(entry->done, nullptr)(is_granted);
}

void RangeLocks::cancel_lock(RangeLockId id) {
  volume_.release_advisory_lock(entries_.extract(id).mapped()->advisory_id);
}

Task<Status> RangeLocks::release_lock(RangeLockId id) {
  co_await await_callback([this](auto done) { io_.flush(disk_, std::move(done)); });
  cancel_lock(id);
  // The master handles the probe after the release, so a later try-lock on any host finds it gone.
  co_await await_callback(
      [this](auto done) { volume_.probe_holders(unheld_resource, std::move(done)); });
  co_return {};
}

void RangeLocks::release_all_locks() {
  while (!entries_.empty()) {
    increment_counter<"disk.lock_released_by_close">();
    cancel_lock(entries_.begin()->first);
  }
}

}  // namespace fencevol
