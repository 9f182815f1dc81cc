#include "host/disk/allocation/reservations.h"

#include <bit>

#include "base/check.h"
#include "base/counters.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

constexpr uint32_t batch_transaction_size =
    get_transaction_size(2, sizeof(ReservationBatch) + sizeof(GroupBitmap));

// The same, and the stamps of `extent_count` extents.
constexpr uint32_t get_fill_transaction_size(uint32_t extent_count) {
  return batch_transaction_size +
         get_transaction_size(extent_count, extent_count * sizeof(ExtentStamp));
}
static_assert(get_fill_transaction_size(max_batch_size) <= max_transaction_size);

// While a refill waits for a bitmap's lock, a further search starts elsewhere at intervals.
constexpr Duration min_hedge_interval = 10ms;
constexpr uint32_t hedge_count = 3;
constexpr Duration search_duration_lifetime = 5s;

// Returns the first clear bit below `group_size`, searching from the word of `start`.
std::optional<uint32_t> find_free_bit(const GroupBitmap& bitmap, uint32_t start,
                                      uint32_t group_size) {
  for (uint32_t word = start / 64; word < bitmap.words.size(); ++word) {
    if (~bitmap.words[word] != 0) {
      const uint32_t bit = word * 64 + std::countr_one(bitmap.words[word]);
      return bit < group_size ? std::optional(bit) : std::nullopt;
    }
  }
  return std::nullopt;
}

std::vector<VolumeExtent> list_extents(const ReservationBatch& batch, VolumeGeometry geometry) {
  std::vector<VolumeExtent> extents;
  extents.reserve(batch.count);
  for (const uint16_t bit : batch.get_bits()) {
    extents.push_back(geometry.get_extent(batch.group, bit));
  }
  return extents;
}

}  // namespace

// A silent host keeps its bitmap locks until it is fenced. The first search is never given up, so
// the later ones cannot delay a refill when every lock is slow. I24: a request stays queued after
// its search has lost, so all are passive but the last, which starts only if the others all wait.
Task<Reservations::FreeGroupResult> Reservations::pin_any_free_group(GroupIndex start,
                                                                     bool is_start_full) {
  std::vector<Task<FreeGroupResult>> searches;
  searches.push_back(pin_next_free_group(passive_store_, start, is_start_full));
  const uint32_t count = std::min(hedge_count, store_.get_geometry().get_groups_per_shard() - 1);
  for (uint32_t number = 1; number <= count; ++number) {
    searches.push_back(pin_other_free_group(start, number * get_hedge_interval()));
  }
  searches.push_back(
      pin_awaited_free_group(start, is_start_full, (count + 1) * get_hedge_interval()));
  return race_tasks(std::move(searches));
}

// If even the fastest search was slow, the primary is overloaded. Further searches would then only
// take the bitmaps of other hosts, which would search elsewhere in turn.
Duration Reservations::get_hedge_interval() const {
  const Duration age = store_.get_context().loop.get_time() - last_search_end_time_;
  return age < search_duration_lifetime ? std::max(min_hedge_interval, 4 * last_search_duration_)
                                        : min_hedge_interval;
}

Task<Reservations::FreeGroupResult> Reservations::pin_other_free_group(GroupIndex start,
                                                                       Duration delay) {
  EventLoop& loop = store_.get_context().loop;
  co_await sleep_for(loop, delay);
  increment_counter<"disk.refill_hedged">();
  const VolumeGeometry geometry = store_.get_geometry();
  const uint32_t distance = 1 + loop.get_random() % (geometry.get_groups_per_shard() - 1);
  co_return co_await pin_next_free_group(
      passive_store_, (start + distance * geometry.shard_count) % geometry.get_group_count(), true);
}

Task<Reservations::FreeGroupResult> Reservations::pin_awaited_free_group(GroupIndex start,
                                                                         bool needs_search,
                                                                         Duration delay) {
  co_await sleep_for(store_.get_context().loop, delay);
  co_return co_await pin_next_free_group(store_, start, needs_search);
}

// Unless `needs_search` is set, `start` is tried without a search, whose shared lock would have to
// be upgraded.
Task<Reservations::FreeGroupResult> Reservations::pin_next_free_group(MetadataStore& store,
                                                                      GroupIndex start,
                                                                      bool needs_search) {
  const EventLoop& loop = store_.get_context().loop;
  const TimePoint start_time = loop.get_time();
  for (GroupIndex group = start;; needs_search = true) {
    if (needs_search) {
      const auto found = co_await find_free_group(store, group);
      if (!found) {
        co_return forward_error(found);
      }
      if (!*found) {
        co_return std::nullopt;
      }
      group = **found;
    }
    auto bitmap = co_await store.pin_bitmap(group, LockMode::exclusive);
    if (is_unavailable(bitmap)) {
      continue;
    }
    if (!bitmap) {
      co_return forward_error(bitmap);
    }
    if (find_free_bit(bitmap->value, 0, store_.get_geometry().get_group_size(group))) {
      last_search_end_time_ = loop.get_time();
      last_search_duration_ = last_search_end_time_ - start_time;
      co_return FreeGroup{group, std::move(*bitmap)};
    }
  }
}

Task<Result<std::optional<GroupIndex>>> Reservations::find_free_group(MetadataStore& store,
                                                                      GroupIndex start) {
  const VolumeGeometry geometry = store_.get_geometry();
  const uint32_t group_count = geometry.get_groups_per_shard();
  for (uint32_t position = 0; position < group_count;) {
    const uint32_t window_size = std::min(std::max(position, 1U), group_count - position);
    std::vector<GroupIndex> candidates;
    const Status status =
        co_await for_each_index(window_size, scan_concurrency, [&](uint64_t step) {
          return add_group_if_free(
              store,
              (start + (position + step) * geometry.shard_count) % geometry.get_group_count(),
              candidates);
        });
    if (!status) {
      co_return forward_error(status);
    }
    if (!candidates.empty()) {
      co_return candidates[store_.get_context().loop.get_random() % candidates.size()];
    }
    position += window_size;
  }
  co_return std::nullopt;
}

Task<Status> Reservations::add_group_if_free(MetadataStore& store, GroupIndex group,
                                             std::vector<GroupIndex>& groups) {
  const auto bitmap = co_await store.pin_bitmap(group, LockMode::shared);
  if (bitmap && find_free_bit(bitmap->value, 0, store_.get_geometry().get_group_size(group))) {
    groups.push_back(group);
  }
  co_return bitmap || is_unavailable(bitmap) ? Status{} : forward_error(bitmap);
}

Task<Result<BatchFill>> Reservations::fill_batch(uint32_t batch_index, GroupIndex group,
                                                 bool is_group_full, uint32_t size) {
  const HostIdentity identity = store_.get_volume().get_identity();
  Transaction transaction =
      co_await store_.get_journal().start_transaction(get_fill_transaction_size(size));
  auto pinned = co_await store_.pin_value<ReservationBatch>(
      get_batch_block(identity.host, batch_index), LockMode::exclusive);
  if (!pinned) {
    co_return forward_error(pinned);
  }
  if (pinned->value.count != 0) {
    co_return make_error(ErrorCode::unavailable, "batch {} was unreadable when it was returned",
                         batch_index);
  }
  if (const Status status = co_await store_.ensure_block_space(pinned->pin); !status) {
    co_return forward_error(status);
  }
  FreeGroupResult found = co_await pin_any_free_group(group, is_group_full);
  if (!found) {
    co_return forward_error(found);
  }
  if (!*found) {
    co_return BatchFill{group, 0};
  }
  Pinned<GroupBitmap>& bitmap = (*found)->bitmap;
  if (const Status status = co_await store_.ensure_block_space(bitmap.pin); !status) {
    co_return forward_error(status);
  }
  ReservationBatch& batch = pinned->value;
  FENCEVOL_CHECK(size > 0 && size <= max_batch_size, "size {}", size);
  batch.epoch = identity.epoch;
  batch.group = (*found)->group;
  const VolumeGeometry geometry = store_.get_geometry();
  const uint32_t group_size = geometry.get_group_size(batch.group);
  // A refill pins its stamp block until the copies commit. The two refills of a host that allocates
  // at its full rate therefore use different halves of the group, so that they overlap.
  const uint32_t start = size == max_batch_size && batch_index % 2 == 1 ? group_size / 2 : 0;
  for (std::optional<uint32_t> bit = find_free_bit(bitmap.value, start, group_size).value_or(0);
       batch.count < size && (bit = find_free_bit(bitmap.value, *bit, group_size));) {
    bitmap.value.set(*bit);
    batch.bits[batch.count++] = *bit;
  }
  Result<ExtentStamps::BlockPins> stamp_pins = co_await stamps_.pin_batch_blocks(batch);
  if (!stamp_pins) {
    co_return forward_error(stamp_pins);
  }
  transaction.write_value(pinned->pin, batch);
  transaction.write_value(bitmap.pin, bitmap.value);
  const JournalPosition position =
      stamps_.finish_reservation(transaction, batch, std::move(*stamp_pins));
  bitmap.pin.unpin();

  // I21: this also commits the free, if it was this host's.
  co_await store_.get_journal().commit(position);
  // I23: a free extent holds no data, so its stamp need not wait for the zeroing.
  std::vector<Task<Status>> tasks;
  tasks.push_back(zero_batch(batch));
  tasks.push_back(stamps_.write_batch_copies(batch));
  const Status status = co_await run_concurrently(std::move(tasks));
  co_return status.map([&batch] { return BatchFill{batch.group, batch.count}; });
}

Task<Status> Reservations::zero_batch(ReservationBatch batch) {
  co_await store_.zero_extents(list_extents(batch, store_.get_geometry()));
  co_return {};
}

Task<Status> Reservations::return_batch(BatchAddress address, HostEpoch epoch_limit) {
  const BlockIndex block = get_batch_block(address.host, address.index);
  const auto is_returnable = [epoch_limit](const ReservationBatch& batch) {
    return batch.count != 0 && batch.epoch < epoch_limit;
  };
  if (const auto batch = co_await store_.read_value<ReservationBatch>(block);
      !batch || !is_returnable(*batch)) {
    co_return batch ? Status{} : forward_error(batch);
  }
  Transaction transaction = co_await store_.get_journal().start_transaction(batch_transaction_size);
  auto pinned = co_await store_.pin_value<ReservationBatch>(block, LockMode::exclusive);
  if (!pinned || !is_returnable(pinned->value)) {
    co_return pinned ? Status{} : forward_error(pinned);
  }
  ReservationBatch& batch = pinned->value;
  const std::vector<VolumeExtent> extents = list_extents(batch, store_.get_geometry());
  if (HostIdentity{address.host, batch.epoch} != store_.get_volume().get_identity()) {
    // A fenced owner may have committed data whose mapping it lost; release that store space.
    increment_counter<"disk.foreign_batch_returned">();
    co_await store_.zero_extents(extents);
  }
  store_.release_extent_locks(extents);
  auto bitmap = co_await store_.pin_bitmap(batch.group, LockMode::exclusive);
  if (!bitmap) {
    co_return forward_error(bitmap);
  }
  for (const uint16_t bit : batch.get_bits()) {
    bitmap->value.free(bit);
  }
  batch.count = 0;
  transaction.write_value(pinned->pin, batch);
  transaction.write_value(bitmap->pin, bitmap->value);
  transaction.finish();
  co_return {};
}

Task<Status> Reservations::return_host_batches(HostId host, HostEpoch epoch_limit) {
  return for_each_index(get_batches_per_host(), scan_concurrency, [=, this](uint64_t index) {
    const BatchAddress address{host, static_cast<uint32_t>(index)};
    return store_.run_with_transient_lock<void>(get_batch_block(host, address.index),
                                                return_batch(address, epoch_limit));
  });
}

Task<Status> Reservations::for_each_batch(BatchVisitor visit,
                                          std::vector<BlockIndex>* damaged_blocks) {
  // The view may not show the newest hosts yet.
  const auto superblock = co_await store_.read_value<VolumeSuperblock>(superblock_index);
  if (!superblock) {
    co_return forward_error(superblock);
  }
  const uint32_t batch_count = get_batches_per_host();
  co_return co_await for_each_index(
      uint64_t{superblock->host_count} * batch_count, scan_concurrency, [&](uint64_t index) {
        const BatchAddress address{static_cast<HostId>(index / batch_count),
                                   static_cast<uint32_t>(index % batch_count)};
        return store_.run_with_transient_lock<void>(get_batch_block(address.host, address.index),
                                                    visit_batch(address, visit, damaged_blocks));
      });
}

Task<Status> Reservations::visit_batch(BatchAddress address, BatchVisitor& visit,
                                       std::vector<BlockIndex>* damaged_blocks) {
  const BlockIndex block = get_batch_block(address.host, address.index);
  const auto batch = co_await store_.pin_value<ReservationBatch>(block, LockMode::shared);
  if (!batch) {
    co_return forward_error(batch);
  }
  if (batch->value.count != 0) {
    visit(address, batch->value);
  } else if (damaged_blocks != nullptr && is_block_damaged(batch->pin.get_bytes())) {
    damaged_blocks->push_back(block);
  }
  co_return {};
}

// An extent enters a batch only together with a change of its bitmap block. So if no bitmap block
// changed during the scan, the batches that were read as empty are still empty.
Task<Result<FreeSpaceScan>> Reservations::scan_free_space() {
  FreeSpaceScan scan{std::vector<bool>(store_.get_geometry().shard_count)};
  const Result<uint64_t> version_sum = co_await scan_bitmaps(scan);
  if (!version_sum) {
    co_return forward_error(version_sum);
  }
  if (std::count(scan.shard_has_free_extent.begin(), scan.shard_has_free_extent.end(), true) != 0) {
    co_return scan;
  }
  const Status status = co_await for_each_batch(
      [&scan](BatchAddress address, const ReservationBatch&) { scan.batches.push_back(address); });
  if (!status) {
    co_return forward_error(status);
  }
  if (scan.batches.empty()) {
    const Result<uint64_t> later_version_sum = co_await scan_bitmaps(scan);
    if (!later_version_sum) {
      co_return forward_error(later_version_sum);
    }
    scan.is_volume_full = *later_version_sum == *version_sum;
  }
  co_return scan;
}

Task<Result<uint64_t>> Reservations::scan_bitmaps(FreeSpaceScan& scan) {
  uint64_t version_sum = 0;
  const Status status = co_await for_each_index(
      store_.get_geometry().get_group_count(), scan_concurrency,
      [&](uint64_t group) { return scan_bitmap(group, scan, version_sum); });
  if (!status) {
    co_return forward_error(status);
  }
  co_return version_sum;
}

Task<Status> Reservations::scan_bitmap(GroupIndex group, FreeSpaceScan& scan,
                                       uint64_t& version_sum) {
  const auto bitmap = co_await store_.pin_bitmap(group, LockMode::shared);
  if (!bitmap) {
    co_return forward_error(bitmap);
  }
  const VolumeGeometry geometry = store_.get_geometry();
  if (find_free_bit(bitmap->value, 0, geometry.get_group_size(group))) {
    scan.shard_has_free_extent[group % geometry.shard_count] = true;
  }
  version_sum += get_block_version(bitmap->pin.get_bytes());
  co_return {};
}

}  // namespace fencevol
