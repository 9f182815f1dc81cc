#include "simulation/snapshot_model.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>

namespace fencevol {

// Each word names the value and its own offset, so that misplaced data differs too.
Bytes SnapshotModel::make_payload(uint64_t offset, uint64_t length, uint32_t value) {
  Bytes data(length);
  for (uint64_t index = 0; value != 0 && index < length; index += sizeof(uint64_t)) {
    const uint64_t word = (offset + index) << 32 | value;
    std::memcpy(&data[index], &word, sizeof(word));
  }
  return data;
}

void SnapshotModel::record_write(uint64_t offset, uint64_t length, uint32_t value,
                                 bool is_certain) {
  for (size_t cell = 0; cell < cell_count; ++cell) {
    if (get_cell_offset(cell) >= offset && get_cell_offset(cell) < offset + length) {
      if (is_certain) {
        cells_[cell].clear();
      }
      cells_[cell].insert(value);
    }
  }
}

Status SnapshotModel::record_read(size_t region, ByteView data) {
  for (size_t index = 0; index < cells_per_region; ++index) {
    const size_t cell = region * cells_per_region + index;
    const ByteView content = data.subspan(index * cell_size, cell_size);
    uint32_t value = 0;
    std::memcpy(&value, content.data(), sizeof(value));
    const bool is_intact =
        std::ranges::equal(content, make_payload(get_cell_offset(cell), cell_size, value));
    if (!is_intact || (!cells_[cell].contains(value) && !cells_[cell].contains(any_value))) {
      return make_error(ErrorCode::corruption, "offset {} has value {}{}; expected one of {}",
                        get_cell_offset(cell), value, is_intact ? "" : " in part",
                        fmt::join(cells_[cell], ", "));
    }
    cells_[cell] = {value};
  }
  return {};
}

bool SnapshotModel::may_be_zero(uint64_t offset, uint64_t length) const {
  for (size_t cell = 0; cell < cell_count; ++cell) {
    if (get_cell_offset(cell) >= offset && get_cell_offset(cell) < offset + length &&
        !cells_[cell].contains(0)) {
      return false;
    }
  }
  return true;
}

void SnapshotModel::add_values(const SnapshotModel& other) {
  for (size_t cell = 0; cell < cell_count; ++cell) {
    cells_[cell].insert(other.cells_[cell].begin(), other.cells_[cell].end());
  }
}

}  // namespace fencevol
