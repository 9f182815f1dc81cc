// Translates the extents of a disk to extents of the volume, and maps and frees them.
#pragma once

#include <functional>

#include "host/disk/allocation/discarded_ranges.h"
#include "host/disk/allocation/extent_allocator.h"
#include "host/disk/disk_manager.h"
#include "runtime/loop/cancellable.h"
#include "runtime/loop/task_limiter.h"

namespace fencevol {

// What a flush of one disk commits on this host.
struct DiskWriteState {
  // These bound the memory, the journal space and the share of new extents that the requests to one
  // disk can take, over all its connections.
  static constexpr size_t max_large_zero_count = 4;
  static constexpr size_t max_allocation_count = 256;

  // That of a truncation belongs to a command, which a wait for a lock can outlive.
  const Cancellation& get_wait_cancellation(const Cancellation& cancellation) const {
    return is_truncating ? no_cancellation : cancellation;
  }

  uint64_t disk_id = 0;
  std::shared_ptr<WriteGroup> group;     // The same for all layers of an open disk.
  JournalPosition mapping_position = 0;  // See ExtentMap::record_dependency().
  // Only zeroes ranges beyond the disk's size, so it may discard a damaged map block or lost data.
  bool is_truncating = false;
  bool has_parent = false;  // `disk_id` is a layer in which an absent block may be inherited.
  TaskLimiter large_zero_limiter{max_large_zero_count};
  TaskLimiter allocation_limiter{max_allocation_count};
  DiscardedRanges discarded_ranges;
};

// I21: `pin` keeps the extent from being freed, so it must outlast the volume operation.
struct PinnedExtent {
  BlockPin pin;
  std::optional<ExtentAddress> address;  // Empty for a hole.
  bool has_lost_blocks = false;          // See host/disk/repair/lost_data.h.
};

struct TrimOptions {
  // I24: unless an extent inherits, the trim waits for no silent host that only reads the map. It
  // then passes the extents that it has not freed to this, which zeroes them and leaves them
  // mapped.
  std::function<Task<Status>(uint64_t begin, uint64_t end)> zero_mapped_extents;
  // Ascending. They become opaque even if they are holes: to hide an ancestor, or for a bitmap.
  std::vector<uint64_t> inheriting_extents;
  // Ascending. An ancestor maps them, even if the entry is opaque already.
  std::vector<uint64_t> shadowing_extents;
  // I26: while a store may lack their opaque flags, those extents stay mapped, and this zeroes them
  // under the exclusive map pin.
  std::function<Task<Status>(uint64_t disk_extent, ExtentAddress address)> zero_shadowing_extent;
};

// As get_map_entry(), but fails for an invalid entry.
Result<MapEntry> read_map_entry(const BlockPin& pin, uint64_t disk_extent);

class ExtentMap {
 public:
  ExtentMap(MetadataStore& store, ExtentAllocator& allocator)
      : store_(store),
        volume_(store.get_volume()),
        allocator_(allocator),
        geometry_(store.get_geometry()) {}

  DataShardIndex get_home_shard(uint64_t disk_id, uint64_t disk_extent) const;

  // Returns an empty pin unless pin_extent() would succeed at once, without lost blocks.
  PinnedExtent try_pin_extent(uint64_t disk_id, uint64_t disk_extent) const {
    BlockPin pin = volume_.try_pin_block(get_map_block(disk_id, disk_extent), LockMode::shared);
    const MapEntry entry = pin ? get_map_entry(pin.get_bytes(), disk_extent) : 0;
    if (is_entry_lost(entry)) {
      return {};
    }
    return {std::move(pin), get_address(get_mapping(entry))};
  }
  // The same for pin_mapped_extent().
  PinnedExtent try_pin_mapped_extent(DiskWriteState& disk, uint64_t disk_extent) {
    PinnedExtent extent = try_pin_extent(disk.disk_id, disk_extent);
    if (!extent.pin || extent.address) {
      return extent;
    }
    extent.pin.unpin();
    return try_map_hole(disk, disk_extent) ? try_pin_extent(disk.disk_id, disk_extent)
                                           : PinnedExtent{};
  }
  // As try_pin_extent(), for a caller that is finished before it returns to the event loop (I21).
  // Returns nothing for a hole too.
  std::optional<ExtentAddress> find_address(uint64_t disk_id, uint64_t disk_extent) const {
    const ByteView bytes = volume_.find_block_bytes(get_map_block(disk_id, disk_extent));
    const MapEntry entry = bytes.empty() ? 0 : get_map_entry(bytes, disk_extent);
    return get_address(is_entry_lost(entry) ? 0 : get_mapping(entry));
  }

  // I25: makes a flush of `disk` commit the present mappings of `range` in `layer_id`, whichever
  // task has changed them. Call it before a modification of `range` is reported as finished.
  void record_dependency(DiskWriteState& disk, uint64_t layer_id, DiskRange range) const {
    disk.mapping_position = std::max(disk.mapping_position, get_change_position(layer_id, range));
  }
  // Commits those mappings at once.
  Task<> commit_mappings(uint64_t layer_id, DiskRange range) const {
    return store_.get_journal().commit(get_change_position(layer_id, range));
  }

  // Maps a zeroed extent in place of a hole, if that needs no wait. The caller holds no pin.
  bool try_map_hole(DiskWriteState& disk, uint64_t disk_extent);

  Task<Result<PinnedExtent>> pin_extent(uint64_t disk_id, uint64_t disk_extent,
                                        const Cancellation& cancellation = no_cancellation);
  // As pin_extent(), but first maps a zeroed extent in place of a hole. The result has an address,
  // which a trim can free as soon as the caller drops the pin.
  Task<Result<PinnedExtent>> pin_mapped_extent(DiskWriteState& disk, uint64_t disk_extent,
                                               const Cancellation& cancellation = no_cancellation);
  // Zeroes and frees the mapped extents in [begin, end). Only a truncation clears opaque flags.
  Task<Status> free_extents(DiskWriteState& disk, uint64_t begin, uint64_t end);
  // The same for a client. P6: each extent changes once, under one pin.
  Task<Status> trim_extents(DiskWriteState& disk, uint64_t begin, uint64_t end,
                            const Cancellation& cancellation, TrimOptions options);
  // I18, I24: changes nothing if the entry is lost, or the flag needs space or a silent host's
  // lock.
  Task<> try_set_opaque_flag(uint64_t layer_id, uint64_t disk_extent);
  // Frees the extent if `disk.discarded_ranges` still covers it, and it reads as zeros.
  Task<> free_discarded_extent(DiskWriteState& disk, uint64_t disk_extent);

 private:
  std::optional<ExtentAddress> get_address(MapEntry entry) const {
    return entry == 0 ? std::nullopt : std::optional(geometry_.get_address(entry - 1));
  }

  JournalPosition get_change_position(uint64_t layer_id, DiskRange range) const;
  Result<PinnedExtent> make_pinned_extent(BlockPin pin, uint64_t disk_extent) const;
  // May leave the hole unmapped, if the extent that it waited for is gone. On success, a
  // `retained_pin` that is not null receives the map block's pin, downgraded to shared.
  Task<Status> try_map_extent(DiskWriteState& disk, uint64_t disk_extent,
                              const Cancellation& cancellation, BlockPin* retained_pin);
  // The same, with a transaction and the map block's exclusive pin.
  Task<Status> map_pinned_hole(DataShardIndex shard, uint64_t disk_extent, Transaction& transaction,
                               BlockPin& pin);
  // These two take a range within one map block.
  Task<Status> free_block_range(DiskWriteState& disk, uint64_t begin, uint64_t end,
                                const TrimOptions& options, const Cancellation& cancellation);
  // Frees as many extents as fit into one transaction. Returns where to continue.
  Task<Result<uint64_t>> free_next_extents(DiskWriteState& disk, uint64_t begin, uint64_t end,
                                           const TrimOptions& options,
                                           const Cancellation& cancellation);
  // The same, with a transaction of get_free_transaction_size() and the map block's exclusive pin.
  Task<Result<uint64_t>> free_pinned_extents(DiskWriteState& disk, Transaction& transaction,
                                             BlockPin& pin, uint64_t begin, uint64_t end,
                                             const TrimOptions& options,
                                             const Cancellation& cancellation);
  // Completes when the entries of the pinned block durably hide the ancestors of each extent in
  // [begin, end) that is both mapped and inheriting.
  Task<> hide_ancestors(uint64_t layer_id, BlockPin& pin, uint64_t begin, uint64_t end,
                        const TrimOptions& options);
  // Returns the shadowing extents in [begin, end) of the pinned block that must stay mapped.
  Task<Result<std::set<uint64_t>>> keep_shadowing_extents(const BlockPin& pin, uint64_t begin,
                                                          uint64_t end, const TrimOptions& options);

  MetadataStore& store_;
  Volume& volume_;
  ExtentAllocator& allocator_;
  VolumeGeometry geometry_;  // For addresses only; growth does not change them.
};

}  // namespace fencevol
