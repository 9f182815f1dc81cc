#include "host/disk/access/range_locks.h"

#include "base/counters.h"
#include "host/locks/advisory_client.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {

RangeLocks::RangeLocks(Volume& volume, DiskIo& io, DiskWriteState& disk, OpenDiskTable& open_disks)
    : volume_(volume), io_(io), disk_(disk) {
  const Countdown countdown(2, [weak_releases = std::weak_ptr(pending_releases_)] {
    if (const std::shared_ptr<PendingReleases> releases = weak_releases.lock()) {
      releases->is_finished = true;
      for (Callback<>& waiter : std::exchange(releases->waiters, {})) {
        waiter();
      }
    }
  });
  open_disks.wait_for_lock_releases(disk.disk_id, nullptr, countdown);
  volume.probe_holders({AdvisoryNamespace::application, disk.disk_id}, countdown);
}

RangeLockId RangeLocks::acquire_lock(const RangeLock& lock, bool wait, Callback<bool> done) {
  const RangeLockId id = last_id_ = get_next(last_id_);
  const AdvisoryLock advisory_lock{{AdvisoryNamespace::application, disk_.disk_id},
                                   lock.offset,
                                   lock.offset + lock.length,
                                   lock.mode};
  entries_[id] = std::make_shared<Entry>(Entry{advisory_lock, {}, std::move(done)});
  send_request(id, wait);
  return id;
}

// A try-lock that may have met the lock of an exited holder is repeated after that one's release.
void RangeLocks::send_request(RangeLockId id, bool wait) {
  Entry& entry = *entries_.at(id);
  const bool is_last_attempt = pending_releases_->is_finished;
  entry.advisory_id =
      volume_.acquire_advisory_lock(entry.lock, wait, [this, id, is_last_attempt](bool is_granted) {
        if (is_granted || is_last_attempt) {
          deliver_answer(id, is_granted);
        } else if (pending_releases_->is_finished) {
          send_request(id, false);
        } else {
          increment_counter<"disk.try_lock_waited_for_exited_holder">();
          pending_releases_->waiters.emplace_back([this, id] {
            if (entries_.contains(id)) {
              send_request(id, false);
            }
          });
        }
      });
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
