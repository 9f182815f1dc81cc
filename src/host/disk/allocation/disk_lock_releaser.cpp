#include "host/disk/allocation/disk_lock_releaser.h"

#include "base/counters.h"

namespace fencevol {
namespace {

// A program that opens its disk again, as QEMU does after a probe of the format, keeps the cache.
constexpr Duration reopen_timeout = 1s;
constexpr size_t slice_extent_count = 64;
constexpr Duration slice_interval = 200us;

}  // namespace

void DiskLockReleaser::start_writing(uint64_t layer_id) {
  releases_.erase(get_disk_slot(layer_id));
}

void DiskLockReleaser::finish_writing(uint64_t layer_id) {
  start_release(layer_id, reopen_timeout, /*follows_writes=*/true);
}

void DiskLockReleaser::start_reading(uint64_t layer_id) {
  const auto found = releases_.find(get_disk_slot(layer_id));
  if (found != releases_.end() && !found->second.follows_writes) {
    releases_.erase(found);
  }
}

void DiskLockReleaser::finish_reading(uint64_t layer_id) {
  start_release(layer_id, reopen_timeout, /*follows_writes=*/false);
}

void DiskLockReleaser::release_locks(uint64_t layer_id) {
  start_release(layer_id, 0s, /*follows_writes=*/true);
}

// An earlier task may start later, or may have passed the blocks that a reader has used since.
void DiskLockReleaser::start_release(uint64_t layer_id, Duration delay, bool follows_writes) {
  Release& release = releases_[get_disk_slot(layer_id)];
  if (release.id == 0) {
    release.id = ++last_release_id_;
  }
  release.follows_writes |= follows_writes;
  ++release.task_count;
  tasks_.spawn(run_release(layer_id, release.id, delay));
}

bool DiskLockReleaser::is_cancelled(uint64_t layer_id, uint64_t release_id) const {
  const auto found = releases_.find(get_disk_slot(layer_id));
  return found == releases_.end() || found->second.id != release_id;
}

Task<> DiskLockReleaser::run_release(uint64_t layer_id, uint64_t release_id, Duration delay) {
  co_await sleep_for(loop_, delay);
  TransientLocks& locks = store_.get_transient_locks();
  const BlockIndex first_block = get_map_block(layer_id, 0);
  for (const BlockIndex block : locks.list_map_blocks(first_block, map_blocks_per_slot)) {
    for (uint32_t index = 0; index < entries_per_map_block;) {
      next_slice_time_ = std::max(next_slice_time_ + slice_interval, loop_.get_time());
      co_await sleep_for(loop_, next_slice_time_ - loop_.get_time());
      if (is_cancelled(layer_id, release_id)) {
        co_return;
      }
      index = co_await release_slice(layer_id, release_id, block, index);
    }
    if (is_cancelled(layer_id, release_id)) {
      co_return;
    }
    store_.get_journal().clear_write_intent(block);
    locks.forget_map_block(block);
    locks.release_lock(block);
  }
  if (!is_cancelled(layer_id, release_id) && --releases_[get_disk_slot(layer_id)].task_count == 0) {
    releases_.erase(get_disk_slot(layer_id));
  }
}

// I9: the pin keeps the mappings unchanged from their commit until the release.
Task<uint32_t> DiskLockReleaser::release_slice(uint64_t layer_id, uint64_t release_id,
                                               BlockIndex block, uint32_t begin) {
  const Result<BlockPin> pin = co_await store_.pin_block(block, LockMode::shared);
  Journal& journal = store_.get_journal();
  co_await journal.commit(journal.get_end_position());
  if (!pin || is_cancelled(layer_id, release_id)) {
    co_return entries_per_map_block;
  }
  std::vector<VolumeExtent> extents;
  uint32_t index = begin;
  for (; index < entries_per_map_block && extents.size() < slice_extent_count; ++index) {
    if (const MapEntry mapping = get_mapping(get_map_entry(pin->get_bytes(), index))) {
      extents.push_back(mapping - 1);
    }
  }
  increment_counter<"disk.lock_release_slice">();
  store_.release_extent_locks(extents);
  co_return index;
}

}  // namespace fencevol
