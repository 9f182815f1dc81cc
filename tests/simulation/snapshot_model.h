// A full copy of one disk or snapshot: the values that each cell may have.
#pragma once

#include <array>
#include <set>

#include "base/bytes.h"
#include "base/error.h"
#include "protocol/geometry.h"

namespace fencevol {

// A cell is half a block. Each region is the four blocks around one extent boundary.
class SnapshotModel {
 public:
  static constexpr uint32_t cell_size = block_size / 2;
  static constexpr size_t cells_per_region = 8;
  static constexpr size_t region_count = 8;  // A merge into a disk's head then has three batches.
  static constexpr size_t cell_count = region_count * cells_per_region;
  static constexpr uint64_t disk_size = (region_count + 1) * extent_size;

  // A cell that may have this value may have any.
  static constexpr uint32_t any_value = UINT32_MAX;

  static constexpr uint64_t get_cell_offset(size_t cell) {
    return (cell / cells_per_region + 1) * extent_size + cell % cells_per_region * cell_size -
           cells_per_region / 2 * cell_size;
  }
  // The data of a write of `value`, which is not 0, to whole cells.
  static Bytes make_payload(uint64_t offset, uint64_t length, uint32_t value);

  SnapshotModel() { cells_.fill({0}); }

  // Each cell of the range may now have `value`, or with `is_certain` has it. Zeros are 0.
  void record_write(uint64_t offset, uint64_t length, uint32_t value, bool is_certain);
  // Fails if a cell of the region that `data` was read from is impossible. Otherwise it becomes
  // certain.
  Status record_read(size_t region, ByteView data);
  bool may_be_zero(uint64_t offset, uint64_t length) const;
  // Each cell may now also have the values that it may have in `other`.
  void add_values(const SnapshotModel& other);

 private:
  std::array<std::set<uint32_t>, cell_count> cells_;
};

}  // namespace fencevol
