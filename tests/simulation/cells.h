// Clients divide each block into cells with irregular boundaries, and read and write whole cells.
// The content of a cell names the write that produced it, the disk and the cell.
#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace fencevol {

using CellIndex = uint64_t;  // Within one disk.
inline constexpr uint64_t cells_per_block = 8;

struct CellRange {
  static constexpr CellRange make_blocks(uint64_t first_block, uint64_t block_count = 1) {
    return {first_block * cells_per_block, (first_block + block_count) * cells_per_block};
  }
  bool contains(CellIndex cell) const { return begin <= cell && cell < end; }

  CellIndex begin = 0;
  CellIndex end = 0;
};

// The index of a write in History::operations, or one of the following.
using CellValue = uint32_t;
inline constexpr CellValue zero_value = UINT32_MAX;
inline constexpr CellValue corrupt_value = UINT32_MAX - 1;  // No client wrote these bytes.
inline constexpr CellValue foreign_value = UINT32_MAX - 2;  // Written to another disk or cell.

// Returns the byte offset of `cell` in its disk.
uint64_t get_cell_offset(CellIndex cell);
uint64_t get_byte_count(CellRange range);
// Returns the number of whole cells in a disk of `disk_size` bytes.
CellIndex count_cells(uint64_t disk_size);

Bytes encode_cells(size_t disk, CellRange range, CellValue value);
// `data` has get_byte_count(range) bytes.
std::vector<CellValue> decode_cells(size_t disk, CellRange range, ByteView data);

}  // namespace fencevol
