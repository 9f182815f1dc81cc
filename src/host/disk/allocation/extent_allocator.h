// Keeps zeroed extents reserved ahead of need, so that a first write costs no round trip. Each data
// shard has a pool of two batches: one serves first writes while the other is refilled.
#pragma once

#include "host/disk/allocation/reservations.h"

namespace fencevol {

class ExtentAllocator {
 public:
  // The journal space that allocate_extent() needs, the caller's map entry included.
  static constexpr uint32_t transaction_size =
      get_transaction_size(2, sizeof(MapEntry) + sizeof(ReservationBatch::count));

  ExtentAllocator(MetadataStore& store, Reservations& reservations);

  // Returns the reservations of the host's earlier epochs, in the background.
  void start();
  // Returns all reservations. No other call may be running or follow.
  Task<Status> stop();

  // Starts to reserve extents for first writes that prefer `shard`.
  void request_extents(DataShardIndex shard);
  // Waits until allocate_extent() is likely to succeed. Fails with ErrorCode::no_space only if
  // every extent was mapped at some time during the call. The caller holds no pin or journal space.
  Task<Status> wait_for_extent(DataShardIndex shard);
  // Removes an extent, of `shard` unless that is full, from a batch; calls `write_mapping`; and
  // finishes `transaction`. Returns nullopt, with nothing written, if no extent is ready.
  Task<Result<std::optional<JournalPosition>>> allocate_extent(
      DataShardIndex shard, Transaction& transaction, Callback<VolumeExtent> write_mapping);
  // The same, but also returns nullopt if allocate_extent() would wait or fail.
  std::optional<JournalPosition> try_allocate_extent(DataShardIndex shard, Transaction& transaction,
                                                     Callback<VolumeExtent> write_mapping);

  // Whether wait_for_extent() has recently found the volume full, with no allocation since.
  bool is_volume_full() const { return loop_.get_time() < full_volume_report_end_; }

  // Replaces the large batches of pools that are no longer used by small ones.
  void shrink_idle_pools();

 private:
  struct Batch {
    uint32_t index = 0;
    uint32_t count = 0;    // Too high if another host has returned the batch.
    bool is_busy = false;  // It is being returned or filled.
  };

  struct Pool {
    std::array<Batch, batches_per_shard> batches;
    GroupIndex group = 0;  // Where the search for free extents starts.
    uint32_t batch_size = 0;
    uint32_t allocated_count = 0;  // Since `refill_time`.
    TimePoint refill_time;
    bool is_shard_full = false;
  };

  struct Failure {
    uint64_t task_id = 0;
    Error error;
  };

  Pool& get_pool(DataShardIndex shard, uint32_t distance);
  Batch* select_batch(DataShardIndex shard);
  std::optional<JournalPosition> take_extent(DataShardIndex shard, Batch& batch,
                                             Pinned<ReservationBatch>& pinned,
                                             Transaction& transaction,
                                             Callback<VolumeExtent> write_mapping);
  void replenish_pool(Pool& pool);
  void adapt_batch_size(Pool& pool);
  Task<Status> refill_batch(Pool& pool, Batch& batch, uint32_t size);
  Task<Status> reclaim_space();
  // Runs `task` from the event loop, with `is_running` set, then wakes the waiters.
  void start_background_task(bool& is_running, Task<Status> task);
  Task<Status> run_deferred(Task<Status> task);

  MetadataStore& store_;
  Reservations& reservations_;
  EventLoop& loop_;
  HostIdentity identity_;
  std::vector<Pool> pools_;
  bool is_reclaiming_ = false;
  uint32_t reclaim_count_ = 0;  // Since the last allocation.
  TimePoint full_volume_report_end_ = TimePoint::min();
  uint64_t last_task_id_ = 0;
  Failure last_failure_;
  Condition task_finished_;
  TaskScope tasks_;
};

}  // namespace fencevol
