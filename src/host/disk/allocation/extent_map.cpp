#include "host/disk/allocation/extent_map.h"

#include <map>

#include "base/counters.h"
#include "host/disk/redundancy.h"
#include "host/disk/repair/lost_data.h"
#include "runtime/loop/concurrency.h"
#include "runtime/loop/work_scheduler.h"

namespace fencevol {
namespace {

// A large disk moves on to the next shard after this many extents.
constexpr uint64_t extents_per_home_shard = 4 * gibibyte / extent_size;
constexpr size_t extents_per_free_transaction = 64;
constexpr size_t free_concurrency = 8;

// Each extent changes a map entry, two bytes of a bitmap and at worst that bitmap's free count.
constexpr uint32_t get_free_transaction_size(uint64_t extent_count) {
  const size_t count = std::min<uint64_t>(extent_count, extents_per_free_transaction);
  return get_transaction_size(4 * count,
                              (sizeof(MapEntry) + 2 + sizeof(GroupBitmap::free_count)) * count);
}
static_assert(get_free_transaction_size(UINT64_MAX) <= max_transaction_size);

// The hole's flags remain.
void write_mapping(Transaction& transaction, BlockPin& pin, uint64_t disk_extent,
                   VolumeExtent extent) {
  transaction.write_value(pin, get_map_entry(pin.get_bytes(), disk_extent) | (extent + 1),
                          get_map_entry_offset(disk_extent));
}

bool is_inheriting(const TrimOptions& options, uint64_t disk_extent) {
  return std::ranges::binary_search(options.inheriting_extents, disk_extent);
}

// P8: a freed extent hides the parent's blocks. Its flag also keeps it in the dirty bitmaps.
MapEntry get_freed_entry(const DiskWriteState& disk, const BlockPin& pin, uint64_t disk_extent,
                         const TrimOptions& options) {
  const MapEntry entry = get_map_entry(pin.get_bytes(), disk_extent);
  const bool is_opaque = is_entry_opaque(entry) || (entry != 0 && disk.has_parent) ||
                         is_inheriting(options, disk_extent);
  return is_opaque && !disk.is_truncating ? opaque_entry_flag : 0;
}

uint64_t skip_holes(const DiskWriteState& disk, const BlockPin& pin, uint64_t begin, uint64_t end,
                    const TrimOptions& options) {
  while (begin < end &&
         get_map_entry(pin.get_bytes(), begin) == get_freed_entry(disk, pin, begin, options)) {
    ++begin;
  }
  return begin;
}

}  // namespace

Result<MapEntry> read_map_entry(const BlockPin& pin, uint64_t disk_extent) {
  const MapEntry entry = get_map_entry(pin.get_bytes(), disk_extent);
  if (!is_entry_valid(entry)) {
    return make_error(ErrorCode::corruption, "map block {} has the invalid entry {:#x}",
                      pin.get_block(), entry);
  }
  return entry;
}

DataShardIndex ExtentMap::get_home_shard(uint64_t disk_id, uint64_t disk_extent) const {
  return (get_disk_slot(disk_id) + disk_extent / extents_per_home_shard) % geometry_.shard_count;
}

JournalPosition ExtentMap::get_change_position(uint64_t layer_id, DiskRange range) const {
  const Journal& journal = store_.get_journal();
  const uint64_t first = range.offset / extent_size;
  const uint64_t last = (range.offset + range.length - 1) / extent_size;
  return std::max(
      journal.get_change_position(get_map_block(layer_id, first), get_map_block(layer_id, last)),
      journal.get_change_position(get_mask_block(layer_id, first), get_mask_block(layer_id, last)));
}

Task<Result<PinnedExtent>> ExtentMap::pin_extent(uint64_t disk_id, uint64_t disk_extent,
                                                 const Cancellation& cancellation) {
  Result<BlockPin> pin = co_await store_.pin_block(
      get_map_block(disk_id, disk_extent), LockMode::shared, {.cancellation = &cancellation});
  if (!pin) {
    co_return forward_error(pin);
  }
  co_return make_pinned_extent(std::move(*pin), disk_extent);
}

Result<PinnedExtent> ExtentMap::make_pinned_extent(BlockPin pin, uint64_t disk_extent) const {
  return read_map_entry(pin, disk_extent).map([&](MapEntry entry) {
    return PinnedExtent{std::move(pin), get_address(get_mapping(entry)), is_entry_lost(entry)};
  });
}

// I11: the pin is never upgraded. The map is read again after a failure, because a concurrent write
// to the same hole may have taken the volume's last extent.
//
// The first attempt drops its pin, so that the next mapping of the block need not wait for the
// caller's write. A trim can then free the empty extent, so a further attempt retains its pin.
Task<Result<PinnedExtent>> ExtentMap::pin_mapped_extent(DiskWriteState& disk, uint64_t disk_extent,
                                                        const Cancellation& cancellation) {
  Status status;
  BlockPin pin;
  for (bool is_retry = false;; is_retry = true) {
    Result<PinnedExtent> extent = PinnedExtent{};
    if (pin) {
      extent = make_pinned_extent(std::exchange(pin, {}), disk_extent);
    } else {
      extent = co_await pin_extent(disk.disk_id, disk_extent, cancellation);
    }
    if (!extent || extent->address) {
      co_return extent;
    }
    if (!status) {
      co_return forward_error(status);
    }
    extent->pin.unpin();
    if (is_retry) {
      increment_counter<"disk.mapping_retried">();
    }
    status = co_await disk.allocation_limiter.run_task(
        try_map_extent(disk, disk_extent, cancellation, is_retry ? &pin : nullptr));
  }
}

bool ExtentMap::try_map_hole(DiskWriteState& disk, uint64_t disk_extent) {
  std::optional<Transaction> transaction =
      store_.get_journal().try_start_transaction(ExtentAllocator::transaction_size);
  BlockPin pin =
      volume_.try_pin_block(get_map_block(disk.disk_id, disk_extent), LockMode::exclusive);
  // I18: the first write of a map block waits for ensure_block_space().
  if (!transaction || !pin || get_block_version(pin.get_bytes()) == 0 ||
      get_map_entry(pin.get_bytes(), disk_extent) != 0) {
    return false;
  }
  transaction->defer_write_back();
  const std::optional<JournalPosition> position = allocator_.try_allocate_extent(
      get_home_shard(disk.disk_id, disk_extent), *transaction,
      [&](VolumeExtent extent) { write_mapping(*transaction, pin, disk_extent, extent); });
  return position.has_value();
}

Task<Status> ExtentMap::try_map_extent(DiskWriteState& disk, uint64_t disk_extent,
                                       const Cancellation& cancellation, BlockPin* retained_pin) {
  const DataShardIndex shard = get_home_shard(disk.disk_id, disk_extent);
  if (Status status = co_await allocator_.wait_for_extent(shard); !status) {
    co_return status;
  }
  Transaction transaction =
      co_await store_.get_journal().start_transaction(ExtentAllocator::transaction_size);
  Result<BlockPin> pin =
      co_await store_.pin_intact_block(get_map_block(disk.disk_id, disk_extent),
                                       LockMode::exclusive, {.cancellation = &cancellation});
  if (!pin) {
    co_return forward_error(pin);
  }
  const Status status = co_await map_pinned_hole(shard, disk_extent, transaction, *pin);
  if (status && retained_pin != nullptr) {
    pin->downgrade_to_shared();
    *retained_pin = std::move(*pin);
  }
  co_return status;
}

Task<Status> ExtentMap::map_pinned_hole(DataShardIndex shard, uint64_t disk_extent,
                                        Transaction& transaction, BlockPin& pin) {
  if (get_mapping(get_map_entry(pin.get_bytes(), disk_extent)) != 0) {
    increment_counter<"disk.hole_mapped_concurrently">();
    co_return {};
  }
  if (Status status = co_await store_.ensure_block_space(pin); !status) {
    co_return status;
  }
  // In an incomplete block, only an entry of zero is known to be unreliable.
  if (get_map_entry(pin.get_bytes(), disk_extent) == 0) {
    transaction.defer_write_back();
  }
  const auto position = co_await allocator_.allocate_extent(
      shard, transaction,
      [&](VolumeExtent extent) { write_mapping(transaction, pin, disk_extent, extent); });
  co_return position ? Status{} : forward_error(position);
}

Task<Status> ExtentMap::free_extents(DiskWriteState& disk, uint64_t begin, uint64_t end) {
  return trim_extents(disk, begin, end, no_cancellation, {});
}

Task<Status> ExtentMap::trim_extents(DiskWriteState& disk, uint64_t begin, uint64_t end,
                                     const Cancellation& cancellation, TrimOptions options) {
  const uint64_t first_block = begin / entries_per_map_block;
  const uint64_t block_count = divide_round_up(end, entries_per_map_block) - first_block;
  co_return co_await for_each_index(block_count, free_concurrency, [&](uint64_t index) {
    const uint64_t block_begin = (first_block + index) * entries_per_map_block;
    return run_unless_cancelled(free_block_range(disk, std::max(begin, block_begin),
                                                 std::min(end, block_begin + entries_per_map_block),
                                                 options, disk.get_wait_cancellation(cancellation)),
                                cancellation);
  });
}

Task<Status> ExtentMap::free_block_range(DiskWriteState& disk, uint64_t begin, uint64_t end,
                                         const TrimOptions& options,
                                         const Cancellation& cancellation) {
  co_await wait_for_step(store_.get_context().loop, {WorkFlow::Kind::disk, disk.disk_id});
  // A range of holes leaves the other hosts' shared locks in place.
  Result<BlockPin> pin = co_await store_.pin_block(
      get_map_block(disk.disk_id, begin), LockMode::shared, {.cancellation = &cancellation});
  if (!pin) {
    co_return forward_error(pin);
  }
  if (disk.is_truncating && is_block_damaged(pin->get_bytes()) &&
      begin % entries_per_map_block == 0) {
    pin->unpin();
    pin = co_await store_.pin_block(get_map_block(disk.disk_id, begin), LockMode::exclusive);
    if (!pin) {
      co_return forward_error(pin);
    }
    // The extents whose entries are lost stay leaked until a repair.
    store_.get_journal().replace_block(*pin, get_block_payload(pin->get_bytes()));
  }
  begin = skip_holes(disk, *pin, begin, end, options);
  pin->unpin();
  while (begin < end) {
    const Result<uint64_t> next =
        co_await free_next_extents(disk, begin, end, options, cancellation);
    if (!next && next.error().code == ErrorCode::busy && options.zero_mapped_extents) {
      increment_counter<"disk.trimmed_extents_left_mapped">();
      co_return co_await options.zero_mapped_extents(begin, end);
    }
    if (!next) {
      co_return forward_error(next);
    }
    begin = *next;
  }
  co_return {};
}

Task<Result<uint64_t>> ExtentMap::free_next_extents(DiskWriteState& disk, uint64_t begin,
                                                    uint64_t end, const TrimOptions& options,
                                                    const Cancellation& cancellation) {
  const bool is_optional =
      options.zero_mapped_extents && !disk.is_truncating && options.inheriting_extents.empty();
  Transaction transaction =
      co_await store_.get_journal().start_transaction(get_free_transaction_size(end - begin));
  Result<BlockPin> pin =
      co_await store_.pin_intact_block(get_map_block(disk.disk_id, begin), LockMode::exclusive,
                                       {.is_optional = is_optional, .cancellation = &cancellation});
  if (!pin) {
    co_return forward_error(pin);
  }
  co_return co_await free_pinned_extents(disk, transaction, *pin, begin, end, options,
                                         cancellation);
}

Task<> ExtentMap::try_set_opaque_flag(uint64_t layer_id, uint64_t disk_extent) {
  Transaction transaction =
      co_await store_.get_journal().start_transaction(get_transaction_size(1, sizeof(MapEntry)));
  Result<BlockPin> pin = co_await store_.pin_intact_block(
      get_map_block(layer_id, disk_extent), LockMode::exclusive, {.is_optional = true});
  if (!pin) {
    co_return;
  }
  const MapEntry entry = get_map_entry(pin->get_bytes(), disk_extent);
  if (entry == get_mapping(entry) && co_await store_.ensure_block_space(*pin)) {
    transaction.write_value(*pin, entry | opaque_entry_flag, get_map_entry_offset(disk_extent));
    transaction.finish();
  }
}

// An error leaves the extent mapped, which the discard allows.
Task<> ExtentMap::free_discarded_extent(DiskWriteState& disk, uint64_t disk_extent) {
  Transaction transaction =
      co_await store_.get_journal().start_transaction(get_free_transaction_size(1));
  Result<BlockPin> pin = co_await store_.pin_intact_block(
      get_map_block(disk.disk_id, disk_extent), LockMode::exclusive, {.is_optional = true});
  if (!pin) {
    co_return;
  }
  const Result<MapEntry> entry = read_map_entry(*pin, disk_extent);
  if (!entry || get_mapping(*entry) == 0 || is_entry_lost(*entry)) {
    co_return;
  }
  const ExtentAddress address = geometry_.get_address(get_mapping(*entry) - 1);
  const uint64_t generation = volume_.get_lock_generation(address, BlockMask::make_full());
  if (!disk.discarded_ranges.contains_extent(disk_extent, generation)) {
    co_return;
  }
  disk.discarded_ranges.remove_range(disk_extent * extent_size, (disk_extent + 1) * extent_size);
  // P6: no host can write to the extent between this read and its unmapping.
  Bytes data(extent_size);
  const Status status = co_await await_callback<Status>(
      [&](auto done) { volume_.read(address, 0, data, std::move(done)); });
  if (status && std::ranges::count(data, 0) == std::ssize(data)) {
    increment_counter<"disk.discarded_extent_freed">();
    const TrimOptions options;
    static_cast<void>(co_await free_pinned_extents(disk, transaction, *pin, disk_extent,
                                                   disk_extent + 1, options, no_cancellation));
  }
}

// P8: an extent is zeroed before its entry is freed, so a crash would expose the older blocks of
// the ancestors. No journal space may be awaited under the pin, so the flags take no transaction.
Task<> ExtentMap::hide_ancestors(uint64_t layer_id, BlockPin& pin, uint64_t begin, uint64_t end,
                                 const TrimOptions& options) {
  MapEntries entries;
  std::memcpy(entries.data(), get_block_payload(pin.get_bytes()).data(), sizeof(entries));
  bool has_changed = false;
  for (uint64_t extent = begin; extent < end; ++extent) {
    MapEntry& entry = entries[extent % entries_per_map_block];
    if (entry != 0 && entry == get_mapping(entry) && is_inheriting(options, extent)) {
      entry |= opaque_entry_flag;
      has_changed = true;
    }
  }
  if (has_changed) {
    increment_counter<"layers.opaque_entries_set">();
    store_.replace_value(pin, entries);
  }
  // This includes the flags that a merge or another trim has just set.
  co_await commit_mappings(layer_id, {begin * extent_size, 1});
}

// I26: a resync can give a store the freed blocks before the flags, and `force` can select it.
Task<Result<std::set<uint64_t>>> ExtentMap::keep_shadowing_extents(const BlockPin& pin,
                                                                   uint64_t begin, uint64_t end,
                                                                   const TrimOptions& options) {
  std::vector<uint64_t> extents;
  std::ranges::copy_if(
      options.shadowing_extents, std::back_inserter(extents), [&](uint64_t extent) {
        const MapEntry entry = get_map_entry(pin.get_bytes(), extent);
        return extent >= begin && extent < end && get_mapping(entry) != 0 && is_entry_opaque(entry);
      });
  if (extents.empty() || co_await confirm_redundancy_under_pin(store_.get_context(), volume_)) {
    co_return std::set<uint64_t>();
  }
  increment_counter<"layers.trimmed_extents_kept">();
  const Status status =
      co_await for_each_index(extents.size(), free_concurrency, [&](uint64_t index) {
        const MapEntry entry = get_map_entry(pin.get_bytes(), extents[index]);
        return options.zero_shadowing_extent(extents[index], *get_address(get_mapping(entry)));
      });
  co_return status.map([&] { return std::set(extents.begin(), extents.end()); });
}

// P8: the exclusive map pin excludes every request to these extents, on all hosts, and zeroing
// supersedes what those requests left in any cache.
Task<Result<uint64_t>> ExtentMap::free_pinned_extents(DiskWriteState& disk,
                                                      Transaction& transaction, BlockPin& pin,
                                                      uint64_t begin, uint64_t end,
                                                      const TrimOptions& options,
                                                      const Cancellation& cancellation) {
  std::vector<VolumeExtent> extents;
  std::map<GroupIndex, Pinned<GroupBitmap>> bitmaps;
  uint64_t next = skip_holes(disk, pin, begin, end, options);
  for (size_t count = 0; next < end && count < extents_per_free_transaction;
       ++count, next = skip_holes(disk, pin, next + 1, end, options)) {
    const Result<MapEntry> entry = read_map_entry(pin, next);
    if (!entry) {
      co_return forward_error(entry);
    }
    if (get_mapping(*entry) != 0) {
      extents.push_back(get_mapping(*entry) - 1);
      bitmaps.try_emplace(geometry_.get_group(extents.back()));
    }
  }
  if (!options.inheriting_extents.empty()) {
    if (const Status status = co_await store_.ensure_block_space(pin); !status) {
      co_return forward_error(status);
    }
  }
  if (disk.has_parent && !extents.empty()) {
    co_await hide_ancestors(disk.disk_id, pin, begin, next, options);
  }
  const auto kept_extents = co_await keep_shadowing_extents(pin, begin, next, options);
  if (!kept_extents) {
    co_return forward_error(kept_extents);
  }
  for (const uint64_t extent : *kept_extents) {
    std::erase(extents, get_mapping(get_map_entry(pin.get_bytes(), extent)) - 1);
  }
  co_await store_.zero_extents(extents, cancellation);
  if (const Status status = cancellation.check_caller(); !status) {
    co_return forward_error(status);
  }
  store_.release_extent_locks(extents);

  for (auto& [group, bitmap] : bitmaps) {
    auto pinned = co_await store_.pin_bitmap(group, LockMode::exclusive);
    if (!pinned) {
      co_return forward_error(pinned);
    }
    bitmap = std::move(*pinned);
  }
  for (const VolumeExtent extent : extents) {
    bitmaps[geometry_.get_group(extent)].value.free(geometry_.get_bit(extent));
  }
  for (auto& [group, bitmap] : bitmaps) {
    transaction.write_value(bitmap.pin, bitmap.value);
  }
  Bytes holes((next - begin) * sizeof(MapEntry));
  for (uint64_t extent = begin; extent < next; ++extent) {
    const MapEntry entry = kept_extents->contains(extent)
                               ? get_map_entry(pin.get_bytes(), extent)
                               : get_freed_entry(disk, pin, extent, options);
    std::memcpy(&holes[(extent - begin) * sizeof(MapEntry)], &entry, sizeof(entry));
  }
  transaction.write_bytes(pin, get_map_entry_offset(begin), holes);
  transaction.finish();
  co_return next;
}

}  // namespace fencevol
