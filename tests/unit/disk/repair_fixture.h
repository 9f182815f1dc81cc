// A cluster whose metadata blocks a test makes unreadable, and the steps of `check --repair`.
#pragma once

#include "host/disk/catalog/catalog.h"
#include "unit/disk/disk_cluster.h"

namespace fencevol {

// Host 1 has written one block of each of the first extents of the disks "victim" and "other".
class RepairFixture : public DiskCluster {
 public:
  static constexpr uint64_t victim_size = map_block_span + 8 * mebibyte;
  static constexpr uint64_t written_extent_count = 6;
  static constexpr uint8_t victim_value = 1;
  static constexpr uint8_t other_value = 2;

  explicit RepairFixture(uint64_t seed = 1);

  void restart_hosts();
  // Requires that `block` is stored. These three also affect its mirror.
  void lose_block(BlockIndex block);
  void make_block_unavailable(BlockIndex block);
  void damage_stamp_copy(StampBlock block, std::set<BlockIndex> MemoryLog::*damaged_blocks);
  void lose_journal(size_t host);
  std::vector<BlockIndex> list_stored_blocks(BlockKind kind);
  std::vector<BlockIndex> list_damaged_blocks();

  Result<RepairReport> run_repair(size_t host, const RepairOptions& options);
  // Expects that no damage and no leak remains. Returns the lost ranges, all of "victim".
  std::vector<DiskRange> repair_and_check(std::vector<std::string> zeroed_disks = {});
  std::vector<DiskRange> list_lost_ranges();

  // Returns the value that fills the block at `offset`, or nullopt if the read fails.
  std::optional<uint8_t> read_value(DiskHandle& disk, uint64_t offset);
  // Reads, allocates and trims on "other", and creates and deletes a further disk.
  void expect_other_disks_work(size_t host);
  void expect_deletion_frees_everything();

  uint64_t victim_id = 0;
  uint64_t deleted_id = 0;  // Its slot is the first free one of host 0's pool.
};

}  // namespace fencevol
