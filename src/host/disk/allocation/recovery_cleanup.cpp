#include "host/disk/allocation/recovery_cleanup.h"

#include "base/counters.h"
#include "base/log.h"

namespace fencevol {
namespace {

// The delay of a host's cleanup, in calls of run_cleanup(), for each active host with a lower id.
constexpr uint64_t calls_per_rank = 3;

// No disk has the id of this resource. The two above it belong to Catalog and ForeignData.
AdvisoryLock make_completion_lock(uint64_t epoch_sum, LockMode mode) {
  return {{AdvisoryNamespace::disk_maintenance, UINT64_MAX - 2}, epoch_sum, epoch_sum + 1, mode};
}

}  // namespace

Task<> RecoveryCleanup::run_cleanup() {
  const std::vector<HostEntry>& hosts = volume_.get_view().hosts;
  uint64_t epoch_sum = 0;
  uint64_t rank = 0;
  for (uint32_t index = 0; index < hosts.size(); ++index) {
    epoch_sum += to_integer(hosts[index].epoch);
    if (hosts[index].state == HostState::active && HostId{index} < volume_.get_identity().host) {
      ++rank;
    }
  }
  if (std::exchange(epoch_sum_, epoch_sum) != epoch_sum) {
    call_count_ = 0;
    is_finished_ = false;
    skipped_ids_.clear();
    completion_lock_.release();
  }
  // A move or a merge can hold a lock for hours, so only a free lock causes another scan.
  if (is_finished_ && !skipped_ids_.empty() && co_await has_unlocked_disk()) {
    const std::set<uint64_t> earlier_ids = skipped_ids_;
    if (!co_await clean_up_ended_epochs()) {
      skipped_ids_.insert(earlier_ids.begin(), earlier_ids.end());
    }
  }
  if (is_finished_ || call_count_++ < rank * calls_per_rank) {
    co_return;
  }
  if (rank != 0) {
    AdvisoryLockGuard lock;
    const AdvisoryLock shared_lock = make_completion_lock(epoch_sum, LockMode::shared);
    is_finished_ = !co_await lock.acquire(volume_, shared_lock, false);
    if (is_finished_) {
      co_return;
    }
  }
  is_finished_ = co_await clean_up_ended_epochs();
  if (is_finished_) {
    const AdvisoryLock exclusive_lock = make_completion_lock(epoch_sum, LockMode::exclusive);
    co_await completion_lock_.acquire(volume_, exclusive_lock, false);
  }
}

Task<bool> RecoveryCleanup::has_unlocked_disk() {
  for (const uint64_t id : skipped_ids_) {
    if (AdvisoryLockGuard lock; co_await lock.acquire(volume_, make_maintenance_lock(id), false)) {
      co_return true;
    }
  }
  co_return false;
}

Task<bool> RecoveryCleanup::clean_up_ended_epochs() {
  // A host that has rejoined returns its earlier reservations by itself.
  const std::vector<HostEntry>& hosts = volume_.get_view().hosts;
  std::vector<HostIdentity> fenced_hosts;
  for (uint32_t index = 0; index < std::min<size_t>(hosts.size(), max_host_count); ++index) {
    const HostEntry& host = hosts[index];
    if (host.state == HostState::fenced &&
        std::exchange(cleaned_epochs_[HostId{index}], host.epoch) != host.epoch) {
      fenced_hosts.push_back({HostId{index}, host.epoch});
    }
  }

  bool is_finished = true;
  for (const auto [host, epoch] : fenced_hosts) {
    if (const Status status = co_await reservations_.return_host_batches(host, epoch); !status) {
      log_error("cannot return the reservations of host {}: {}", host, status.error().message);
      if (is_unavailable(status)) {
        cleaned_epochs_.erase(host);
        is_finished = false;
      }
    }
  }
  increment_counter<"disk.cleanup_scanned">();
  skipped_ids_.clear();
  const Status status = co_await maintenance_.finish_interrupted_cleanups(skipped_ids_);
  if (is_unavailable(status) || (!status && status.error().code == ErrorCode::busy)) {
    co_return false;
  }
  if (!status) {
    log_error("cannot finish deleting or shrinking a disk: {}", status.error().message);
  }
  co_return is_finished;
}

}  // namespace fencevol
