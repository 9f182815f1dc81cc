#include "host/disk/catalog/name_claims.h"

#include "base/backoff.h"
#include "base/counters.h"
#include "host/disk/catalog/disk_name.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

constexpr Backoff claim_backoff{2ms, 256ms};
constexpr Duration outage_timeout = 10s;

// Its ranges are catalog buckets. The creators of snapshots share it, because their disks'
// maintenance locks exclude one another. No disk has this id.
constexpr AdvisoryResource snapshot_name_resource{AdvisoryNamespace::disk_maintenance,
                                                  UINT64_MAX - 3};

}  // namespace

AdvisoryLock make_creation_lock(const std::vector<std::string>& names) {
  const auto [first, last] = std::ranges::minmax_element(names, {}, Catalog::get_bucket);
  return {.resource = creation_resource,
          .begin = Catalog::get_bucket(*first),
          .end = Catalog::get_bucket(*last) + 1,
          .mode = LockMode::exclusive};
}

Task<Status> NameClaims::claim_names(NameLocks& locks, NameClaim claim, Cancellation cancellation) {
  const TimePoint start_time = store_.get_context().loop.get_time();
  for (uint64_t retry_count = 0;; ++retry_count) {
    Status status = co_await acquire_locks(locks, claim, LockMode::exclusive, &cancellation);
    if (status) {
      status = co_await check_own_pair(claim.disk_names);
    }
    if (status) {
      status = co_await check_own_pair(claim.snapshot_names);
    }
    if (!status) {
      co_return status;
    }
    const Result<bool> is_claimed = co_await try_other_pairs(claim, cancellation, start_time);
    if (!is_claimed || *is_claimed) {
      co_return is_claimed.map([](bool) {});
    }
    locks.release_locks();
    co_await wait_for_retry(retry_count);
  }
}

Task<Result<bool>> NameClaims::try_other_pairs(NameClaim claim, Cancellation cancellation,
                                               TimePoint start_time) {
  if (!check_other_pairs_) {
    co_return true;
  }
  Result<bool> is_claimed = co_await check_other_pairs_(std::move(claim), std::move(cancellation));
  if (is_claimed || is_claimed.error().code != ErrorCode::busy) {
    co_return is_claimed;
  }
  is_claimed.error().code = ErrorCode::unavailable;
  co_return store_.get_context().loop.get_time() - start_time < outage_timeout ? false : is_claimed;
}

Task<Result<bool>> NameClaims::claim_in_other_pairs(NameClaim claim, Cancellation cancellation) {
  return try_other_pairs(std::move(claim), std::move(cancellation), repair_start_time_);
}

Task<> NameClaims::wait_for_retry(uint64_t retry_count) {
  increment_counter<"host.creation_repeated">();
  EventLoop& loop = store_.get_context().loop;
  co_await sleep_for(loop, claim_backoff.get_delay(retry_count, loop.get_random()));
}

Task<Status> NameClaims::check_names_are_free(std::vector<std::string> names, bool may_wait) {
  const NameClaim claim{.disk_names = std::move(names)};
  NameLocks locks;
  const Cancellation* cancellation = may_wait ? &no_cancellation : nullptr;
  const AdvisoryLock all_buckets{.resource = creation_resource, .mode = LockMode::shared};
  Task<Status> acquisition = claim.disk_names.empty()
                                 ? acquire_lock(locks.creation_lock, all_buckets, cancellation)
                                 : acquire_locks(locks, claim, LockMode::shared, cancellation);
  if (Status status = co_await acquisition; !status) {
    co_return status;
  }
  const Status status = co_await check_own_pair(claim.disk_names);
  // A crash could otherwise undo a deletion or a rename that this host has seen in its cache.
  co_await store_.get_journal().commit(store_.get_journal().get_end_position());
  co_return status;
}

Task<Status> NameClaims::acquire_lock(AdvisoryLockGuard& guard, AdvisoryLock lock,
                                      const Cancellation* cancellation) {
  if (cancellation != nullptr) {
    co_return co_await store_.acquire_lock(guard, lock, *cancellation);
  }
  if (!co_await guard.acquire(store_.get_volume(), lock, /*wait=*/false)) {
    co_return make_error(ErrorCode::busy, "another request holds a creation lock");
  }
  co_return {};
}

Task<Status> NameClaims::acquire_locks(NameLocks& locks, const NameClaim& claim,
                                       LockMode creation_mode, const Cancellation* cancellation) {
  std::vector<std::string> names = claim.snapshot_names;
  std::ranges::copy_if(claim.disk_names, std::back_inserter(names), [](const std::string& name) {
    return parse_snapshot_name(name).has_value();
  });
  if (!names.empty()) {
    AdvisoryLock lock = make_creation_lock(names);
    lock.resource = snapshot_name_resource;
    lock.mode = names == claim.snapshot_names ? LockMode::shared : LockMode::exclusive;
    if (Status status = co_await acquire_lock(locks.snapshot_name_lock, lock, cancellation);
        !status) {
      co_return status;
    }
  }
  if (claim.disk_names.empty()) {
    co_return {};
  }
  AdvisoryLock lock = make_creation_lock(claim.disk_names);
  lock.mode = creation_mode;
  co_return co_await acquire_lock(locks.creation_lock, lock, cancellation);
}

Task<Status> NameClaims::check_own_pair(const std::vector<std::string>& names) {
  return for_each_index(names.size(), scan_concurrency, [this, &names](uint64_t index) {
    return check_name_is_free(names[index]);
  });
}

Task<Status> NameClaims::check_name_is_free(std::string name) {
  const Result<CatalogEntry> entry = co_await catalog_.find_export(name);
  if (entry) {
    co_return make_error(ErrorCode::already_exists, "{} '{}' already exists",
                         entry->is_snapshot() ? "snapshot" : "disk", name);
  }
  if (entry.error().code == ErrorCode::busy) {
    co_return make_error(ErrorCode::already_exists, "disk '{}' already exists, and is moving",
                         name);
  }
  co_return entry.error().code == ErrorCode::not_found ? Status{} : forward_error(entry);
}

}  // namespace fencevol
