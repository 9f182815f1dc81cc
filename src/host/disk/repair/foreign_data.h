// Finds and discards foreign data: the blocks of a data shard that the metadata does not account
// for, because an override has left the two shards at different points of history (I23).
#pragma once

#include "host/disk/allocation/extent_stamps.h"
#include "host/disk/repair/extent_unmapper.h"

namespace fencevol {

// All operations are safe while other hosts work.
class ForeignData {
 public:
  ForeignData(MetadataStore& store, ExtentStamps& stamps, Catalog& catalog, ExtentMap& map)
      : store_(store), stamps_(stamps), catalog_(catalog), map_(map) {}

  // Discards all foreign data, unless a host has done so in this volume epoch. It must succeed
  // before a disk is opened. After a crash or a failure, the next call starts again.
  Task<Status> recover_volume();
  // For a repair of a recovered volume: writes both records of the recovery, if one lacks it.
  Task<Status> restore_recovery_records();
  // Describes the foreign data, which a recovered volume does not have.
  Task<Result<std::vector<std::string>>> list_problems(Cancellation cancellation);
  // For a repair of a recovered volume: rewrites the data shards' copies of the stamps, and
  // allocates the free extents that hold data, which are then leaked.
  Task<Status> resolve_problems(Cancellation cancellation, RepairReport& report);

 private:
  enum class Action : uint8_t { report, discard };

  struct MismatchedBlock {
    StampBlock block;
    std::vector<VolumeExtent> extents;  // Those whose stamps differ.
  };

  struct Scan {
    Action action{};
    bool is_repair = false;  // Also reads the stamps that no extent needs.
    Cancellation cancellation;
    std::vector<VolumeExtent> free_extents;          // They hold data.
    std::vector<VolumeExtent> mismatched_extents;    // They hold data, and their stamps differ.
    std::vector<MismatchedBlock> mismatched_blocks;  // Also those that lack a current mirror.
    size_t single_copy_count =
        0;  // Blocks of which either the data copy or its mirror is unreadable.
    // Only for Action::discard. They hold data, and a copy of their stamp is unreadable.
    std::vector<VolumeExtent> unverifiable_extents;
    bool has_unstamped_data = false;  // See unverified_data.h.
  };

  struct GroupState {
    GroupBitmap allocated;
    GroupBitmap occupied;  // The extents that have a block in the data shard.
  };

  // Fails if a record is unavailable and no other has `volume_epoch`.
  Task<Result<uint32_t>> count_recovery_records(uint64_t volume_epoch);
  Task<Status> run_recovery(uint64_t volume_epoch);
  Task<Status> record_recovery(uint64_t volume_epoch);
  Task<Status> discard_foreign_data();
  Task<Status> discard_unverifiable_data(const std::vector<VolumeExtent>& extents);
  Task<Status> mark_unverified_disks();
  Task<Status> restore_stamps(const MismatchedBlock& mismatched,
                              std::set<VolumeExtent>& unstamped_extents);
  Task<Status> scan_volume(Scan& scan);
  Task<Status> scan_group(GroupIndex group, Scan& scan);
  Task<Status> scan_stamp_block(StampBlock block, const GroupState& group, Scan& scan);
  Task<Result<GroupBitmap>> list_occupied_extents(GroupIndex group);

  MetadataStore& store_;
  ExtentStamps& stamps_;
  Catalog& catalog_;
  ExtentMap& map_;
  uint64_t recovered_volume_epoch_ = 0;
};

}  // namespace fencevol
