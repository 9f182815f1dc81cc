// Reads and writes the two copies of the extents' stamps: one in the metadata shard, and one in the
// data shard (I23). They are equal for an extent only if both shards reflect the same reservation.
//
// The data shard's copy has a mirror, with inverted bits, which is written first. So no data is
// ever written under a stamp that a stored mirror lacks.
#pragma once

#include <map>

#include "host/disk/metadata_store.h"

namespace fencevol {

// Replaces a stamp of which both copies are lost. Its difference from another proves nothing.
inline constexpr ExtentStamp unknown_stamp = UINT64_MAX;

// What a data shard stores for one block of stamps.
struct DataStamps {
  Result<Bytes> stamps;  // From the mirror if the block cannot be read.
  bool has_unreadable_block = false;
  bool is_mirrored = false;  // The block and its mirror are readable, and agree.
};

class ExtentStamps {
 public:
  // The exclusively pinned metadata blocks of one group, by StampBlock::index.
  using BlockPins = std::map<uint32_t, BlockPin>;

  explicit ExtentStamps(MetadataStore& store) : store_(store) {}

  // The lock is released soon after the last use. An exclusive pin restores a damaged block from
  // the data shard's copy, so it requires that the foreign data is gone.
  Task<Result<BlockPin>> pin_block(StampBlock block, LockMode mode);

  // The steps of a reservation. The caller pins the group's bitmap exclusively for the first two.
  Task<Result<BlockPins>> pin_batch_blocks(ReservationBatch batch);
  // Gives the extents of `batch` a new stamp in the metadata, and finishes `transaction`.
  JournalPosition finish_reservation(Transaction& transaction, const ReservationBatch& batch,
                                     BlockPins pins);
  Task<Status> write_batch_copies(ReservationBatch batch);

  // Completes when the data shard has committed the metadata's stamps.
  Task<Status> write_data_copy(StampBlock block);
  Task<DataStamps> read_data_copy(StampBlock block);
  // On an operator's order: until `repair` ends, a data copy that is unavailable counts as lost.
  Task<Status> run_degraded_repair(Task<Status> repair);
  bool is_in_degraded_repair() const { return degraded_repair_count_ != 0; }

 private:
  Task<Status> add_block_pin(StampBlock block, BlockPins& pins);
  // `offset` is zero, or stamp_mirror_offset for the mirror.
  Task<Result<Bytes>> access_data_copy(StampBlock block, uint32_t offset,
                                       DirectOperation operation);

  MetadataStore& store_;
  JournalPosition last_reservation_position_ = 0;
  uint32_t degraded_repair_count_ = 0;
};

}  // namespace fencevol
