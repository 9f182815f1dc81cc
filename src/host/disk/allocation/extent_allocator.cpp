#include "host/disk/allocation/extent_allocator.h"

#include "base/backoff.h"
#include "base/counters.h"

namespace fencevol {
namespace {

constexpr uint32_t initial_batch_size = 8;
// A pool that needs a refill sooner than this after the last one doubles its batch size.
constexpr Duration fast_refill_interval = 500ms;
constexpr Duration idle_pool_timeout = 30s;
constexpr Duration full_shard_retry_interval = 1s;
// A guest that has paused at ENOSPC repeats no write, and the report must last for an alert.
constexpr Duration full_volume_report_duration = 15min;
// One batch of every host is together at most this fraction of a shard.
constexpr uint32_t reserved_fraction_divisor = 16;
constexpr Backoff reclaim_backoff{1ms, 256ms};

// Bit reversal spreads any number of consecutive host ids evenly over the groups.
uint32_t get_start_position(HostId host, uint32_t groups_per_shard) {
  return (uint64_t{__builtin_bitreverse32(to_integer(host))} * groups_per_shard) >> 32;
}

}  // namespace

ExtentAllocator::ExtentAllocator(MetadataStore& store, Reservations& reservations)
    : store_(store),
      reservations_(reservations),
      loop_(store.get_context().loop),
      identity_(store.get_volume().get_identity()) {}

void ExtentAllocator::start() {
  const VolumeGeometry geometry = store_.get_geometry();
  const uint32_t position = get_start_position(identity_.host, geometry.get_groups_per_shard());
  pools_.resize(geometry.shard_count);
  for (DataShardIndex shard = 0; shard < pools_.size(); ++shard) {
    Pool& pool = pools_[shard];
    pool.group = position * geometry.shard_count + shard;
    pool.batch_size = initial_batch_size;
    for (uint32_t index = 0; index < batches_per_shard; ++index) {
      Batch& batch = pool.batches[index];
      batch.index = shard * batches_per_shard + index;
      start_background_task(batch.is_busy,
                            reservations_.return_batch({identity_.host, batch.index}));
    }
  }
}

Task<Status> ExtentAllocator::stop() {
  while (!tasks_.is_empty()) {
    co_await task_finished_.wait();
  }
  co_return co_await reservations_.return_host_batches(identity_.host);
}

ExtentAllocator::Pool& ExtentAllocator::get_pool(DataShardIndex shard, uint32_t distance) {
  return pools_[(shard + distance) % pools_.size()];
}

// Drains the smaller batch first, so that its refill overlaps the use of the other.
ExtentAllocator::Batch* ExtentAllocator::select_batch(DataShardIndex shard) {
  for (uint32_t distance = 0; distance < pools_.size(); ++distance) {
    Pool& pool = get_pool(shard, distance);
    Batch* selected = nullptr;
    for (Batch& batch : pool.batches) {
      if (!batch.is_busy && batch.count != 0 && (!selected || batch.count < selected->count)) {
        selected = &batch;
      }
    }
    if (selected != nullptr || !pool.is_shard_full) {
      return selected;
    }
  }
  return nullptr;
}

void ExtentAllocator::request_extents(DataShardIndex shard) {
  for (uint32_t distance = 0; distance < pools_.size(); ++distance) {
    Pool& pool = get_pool(shard, distance);
    replenish_pool(pool);
    if (!pool.is_shard_full) {
      return;
    }
  }
}

Task<Status> ExtentAllocator::wait_for_extent(DataShardIndex shard) {
  // The failure of an earlier task may describe a state that ended before this call.
  const uint64_t earlier_task_id = last_task_id_;
  while (select_batch(shard) == nullptr) {
    if (last_failure_.task_id > earlier_task_id) {
      co_return tl::unexpected(last_failure_.error);
    }
    increment_counter<"disk.allocation_waited">();
    request_extents(shard);
    if (!is_reclaiming_ && std::all_of(pools_.begin(), pools_.end(),
                                       [](const Pool& pool) { return pool.is_shard_full; })) {
      start_background_task(is_reclaiming_, reclaim_space());
    }
    co_await task_finished_.wait();
  }
  co_return {};
}

Task<Result<std::optional<JournalPosition>>> ExtentAllocator::allocate_extent(
    DataShardIndex shard, Transaction& transaction, Callback<VolumeExtent> write_mapping) {
  Batch* batch = select_batch(shard);
  if (batch == nullptr) {
    co_return std::nullopt;
  }
  auto pinned = co_await store_.pin_value<ReservationBatch>(
      get_batch_block(identity_.host, batch->index), LockMode::exclusive);
  if (!pinned) {
    co_return forward_error(pinned);
  }
  co_return take_extent(shard, *batch, *pinned, transaction, std::move(write_mapping));
}

std::optional<JournalPosition> ExtentAllocator::try_allocate_extent(
    DataShardIndex shard, Transaction& transaction, Callback<VolumeExtent> write_mapping) {
  Batch* batch = select_batch(shard);
  if (batch == nullptr) {
    return std::nullopt;
  }
  BlockPin pin = store_.get_volume().try_pin_block(get_batch_block(identity_.host, batch->index),
                                                   LockMode::exclusive);
  if (!pin) {
    return std::nullopt;
  }
  auto pinned = MetadataStore::decode_pinned_value<ReservationBatch>(std::move(pin));
  return pinned ? take_extent(shard, *batch, *pinned, transaction, std::move(write_mapping))
                : std::nullopt;
}

std::optional<JournalPosition> ExtentAllocator::take_extent(DataShardIndex shard, Batch& batch,
                                                            Pinned<ReservationBatch>& pinned,
                                                            Transaction& transaction,
                                                            Callback<VolumeExtent> write_mapping) {
  const ReservationBatch& stored = pinned.value;
  // I21: a reservation is used only in the epoch that zeroed it.
  batch.count = stored.epoch == identity_.epoch ? stored.count : 0;
  if (batch.count == 0) {
    increment_counter<"disk.batch_found_empty">();
    return std::nullopt;
  }
  --batch.count;
  transaction.write_value(pinned.pin, batch.count);
  write_mapping(store_.get_geometry().get_extent(stored.group, stored.bits[batch.count]));
  const JournalPosition position = transaction.finish();
  ++pools_[batch.index / batches_per_shard].allocated_count;
  reclaim_count_ = 0;
  full_volume_report_end_ = TimePoint::min();
  request_extents(shard);
  return position;
}

void ExtentAllocator::shrink_idle_pools() {
  for (Pool& pool : pools_) {
    // One batch at a time, so that the other still serves first writes.
    if (pool.batch_size <= initial_batch_size ||
        loop_.get_time() - pool.refill_time < idle_pool_timeout ||
        std::ranges::any_of(pool.batches, &Batch::is_busy)) {
      continue;
    }
    const auto large_batch = std::ranges::find_if(
        pool.batches, [](const Batch& batch) { return batch.count > initial_batch_size; });
    if (large_batch == pool.batches.end()) {
      pool.batch_size = initial_batch_size;
    } else {
      increment_counter<"disk.idle_batch_shrunk">();
      start_background_task(large_batch->is_busy,
                            refill_batch(pool, *large_batch, initial_batch_size));
    }
  }
}

void ExtentAllocator::replenish_pool(Pool& pool) {
  for (Batch& batch : pool.batches) {
    if (batch.is_busy || batch.count != 0 ||
        (pool.is_shard_full && loop_.get_time() - pool.refill_time < full_shard_retry_interval)) {
      continue;
    }
    adapt_batch_size(pool);
    start_background_task(batch.is_busy, refill_batch(pool, batch, pool.batch_size));
  }
}

void ExtentAllocator::adapt_batch_size(Pool& pool) {
  const TimePoint now = loop_.get_time();
  const Duration interval = now - std::exchange(pool.refill_time, now);
  if (std::exchange(pool.allocated_count, 0) != 0 && interval < fast_refill_interval) {
    pool.batch_size *= 2;
  }
  const size_t host_count = store_.get_volume().get_view().hosts.size();
  const uint32_t limit =
      store_.get_geometry().extent_count / (pools_.size() * host_count * reserved_fraction_divisor);
  pool.batch_size = std::min(pool.batch_size, std::clamp(limit, 1U, max_batch_size));
}

Task<Status> ExtentAllocator::refill_batch(Pool& pool, Batch& batch, uint32_t size) {
  const Status status = co_await reservations_.return_batch({identity_.host, batch.index});
  if (!status && (batch.count != 0 || !is_unavailable(status))) {
    co_return status;
  }
  batch.count = 0;
  Result<BatchFill> fill = BatchFill{pool.group, 0};
  if (status) {
    fill = co_await reservations_.fill_batch(batch.index, pool.group, pool.is_shard_full, size);
  }
  // The other shards serve meanwhile, and this one is tried again like a full one.
  if (is_unavailable(fill)) {
    fill = BatchFill{pool.group, 0};
  }
  if (!fill) {
    co_return forward_error(fill);
  }
  batch.count = fill->count;
  pool.group = fill->group;
  pool.is_shard_full = fill->count == 0;
  if (pool.is_shard_full) {
    increment_counter<"disk.shard_full">();
    pool.batch_size = 1;
  }
  co_return {};
}

// Runs when every shard seems full: finds extents that were freed since, or frees the reservation
// of another host. The backoff ends a livelock of hosts that take the last extents from each other.
Task<Status> ExtentAllocator::reclaim_space() {
  if (reclaim_count_++ != 0) {
    co_await sleep_for(loop_, reclaim_backoff.get_delay(reclaim_count_, loop_.get_random()));
  }
  const Result<FreeSpaceScan> scan = co_await reservations_.scan_free_space();
  if (!scan) {
    co_return forward_error(scan);
  }
  if (scan->is_volume_full) {
    increment_counter<"disk.volume_full">();
    full_volume_report_end_ = loop_.get_time() + full_volume_report_duration;
    reclaim_count_ = 0;
    co_return make_error(ErrorCode::no_space, "all {} extents of the volume are allocated",
                         store_.get_geometry().extent_count);
  }
  for (DataShardIndex shard = 0; shard < pools_.size(); ++shard) {
    pools_[shard].is_shard_full =
        pools_[shard].is_shard_full && !scan->shard_has_free_extent[shard];
  }
  const auto is_own = [this](BatchAddress address) { return address.host == identity_.host; };
  if (scan->batches.empty() || std::any_of(scan->batches.begin(), scan->batches.end(), is_own)) {
    co_return {};
  }
  increment_counter<"disk.reservation_reclaimed">();
  const BatchAddress address = scan->batches[loop_.get_random() % scan->batches.size()];
  const Status status = co_await reservations_.return_batch(address);
  pools_[address.index / batches_per_shard].is_shard_full = false;
  co_return status;
}

void ExtentAllocator::start_background_task(bool& is_running, Task<Status> task) {
  is_running = true;
  tasks_.spawn(run_deferred(std::move(task)),
               [this, &is_running, task_id = ++last_task_id_](Status status) {
                 is_running = false;
                 if (!status && task_id > last_failure_.task_id) {
                   last_failure_ = {task_id, std::move(status.error())};
                 }
                 task_finished_.notify_all();
               });
}

Task<Status> ExtentAllocator::run_deferred(Task<Status> task) {
  co_await sleep_for(loop_, 0s);
  co_return co_await task;
}

}  // namespace fencevol
