// The transactions that move extents between the bitmap and the hosts' reservation batches.
//
// A batch stays pinned from its reservation until its extents are zeroed and stamped. Hence any
// host may return any batch at any time.
#pragma once

#include "host/disk/allocation/extent_stamps.h"

namespace fencevol {

struct BatchAddress {
  HostId host{};
  uint32_t index = 0;
};

struct FreeSpaceScan {
  std::vector<bool> shard_has_free_extent;
  // The nonempty batches; they are read only if no shard has a free extent.
  std::vector<BatchAddress> batches;
  // At one instant during the scan, every extent of the volume was mapped.
  bool is_volume_full = false;
};

struct BatchFill {
  GroupIndex group = 0;
  uint32_t count = 0;  // Zero if the shard has no free extent.
};

class Reservations {
 public:
  using BatchVisitor = Callback<BatchAddress, const ReservationBatch&>;

  Reservations(MetadataStore& store, ExtentStamps& stamps)
      : store_(store), passive_store_(store.make_passive_store()), stamps_(stamps) {}

  // Reserves and zeroes up to `size` extents in this host's empty batch `batch_index`. They are
  // from `group`, or from another group of its shard if that is full or its lock is slow to obtain.
  // After a failure the batch must not be used: the data shard may lack its stamp.
  Task<Result<BatchFill>> fill_batch(uint32_t batch_index, GroupIndex group, bool is_group_full,
                                     uint32_t size);
  // Frees the batch's extents if they were reserved in an epoch below `epoch_limit`.
  Task<Status> return_batch(BatchAddress address, HostEpoch epoch_limit = HostEpoch{UINT64_MAX});
  Task<Status> return_host_batches(HostId host, HostEpoch epoch_limit = HostEpoch{UINT64_MAX});

  // Calls `visit` for each nonempty batch of every host.
  // A damaged batch counts as empty, and is appended to `damaged_blocks`.
  Task<Status> for_each_batch(BatchVisitor visit,
                              std::vector<BlockIndex>* damaged_blocks = nullptr);
  Task<Result<FreeSpaceScan>> scan_free_space();

  uint32_t get_batches_per_host() const {
    return store_.get_geometry().shard_count * batches_per_shard;
  }

 private:
  struct FreeGroup {
    GroupIndex group = 0;
    Pinned<GroupBitmap> bitmap;  // Exclusive.
  };
  // Nullopt if the shard has no free extent.
  using FreeGroupResult = Result<std::optional<FreeGroup>>;

  Task<FreeGroupResult> pin_any_free_group(GroupIndex start, bool is_start_full);
  Duration get_hedge_interval() const;
  Task<FreeGroupResult> pin_other_free_group(GroupIndex start, Duration delay);
  Task<FreeGroupResult> pin_awaited_free_group(GroupIndex start, bool needs_search, Duration delay);
  Task<FreeGroupResult> pin_next_free_group(MetadataStore& store, GroupIndex start,
                                            bool needs_search);
  // Returns a group of the shard of `start` with a free extent. Searches cyclically from `start` in
  // windows of doubling size, and chooses at random within one, so that hosts do not converge.
  Task<Result<std::optional<GroupIndex>>> find_free_group(MetadataStore& store, GroupIndex start);
  Task<Status> add_group_if_free(MetadataStore& store, GroupIndex group,
                                 std::vector<GroupIndex>& groups);
  Task<Status> zero_batch(ReservationBatch batch);
  Task<Status> visit_batch(BatchAddress address, BatchVisitor& visit,
                           std::vector<BlockIndex>* damaged_blocks);
  // Returns the sum of the versions of all bitmap blocks.
  Task<Result<uint64_t>> scan_bitmaps(FreeSpaceScan& scan);
  Task<Status> scan_bitmap(GroupIndex group, FreeSpaceScan& scan, uint64_t& version_sum);

  MetadataStore& store_;
  MetadataStore passive_store_;
  ExtentStamps& stamps_;
  // Of the last search that has pinned a group.
  TimePoint last_search_end_time_;
  Duration last_search_duration_{};
};

}  // namespace fencevol
