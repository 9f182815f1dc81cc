#include "simulation/cells.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/checksum.h"
#include "protocol/geometry.h"
#include "simulation/simulator/random.h"

namespace fencevol {
namespace {

constexpr std::array<uint32_t, cells_per_block> cell_offsets{0,    17,   512,  1001,
                                                             2048, 2067, 3072, 3584};

// Leaves room for the CRC in the smallest cell.
struct [[gnu::packed]] CellHeader {
  CellValue value;
  uint16_t disk;
  CellIndex cell : 48;
};

size_t get_cell_size(CellIndex cell) {
  return get_cell_offset(cell + 1) - get_cell_offset(cell);
}

// Each cell ends with its own CRC32C, so all fully written blocks have the same CRC32C.
void fill_cell(const CellHeader& header, MutableByteView cell) {
  const MutableByteView output = cell.first(cell.size() - sizeof(uint32_t));
  std::memcpy(output.data(), &header, sizeof(header));
  uint64_t word = mix_bits(mix_bits(header.cell) + (uint64_t{header.disk} << 32) + header.value);
  size_t offset = sizeof(header);
  for (; offset + sizeof(word) <= output.size(); offset += sizeof(word), ++word) {
    std::memcpy(&output[offset], &word, sizeof(word));
  }
  std::memset(output.data() + offset, static_cast<uint8_t>(word | 1), output.size() - offset);
  const uint32_t crc = compute_crc32c(output);
  std::memcpy(output.data() + output.size(), &crc, sizeof(crc));
}

CellValue decode_cell(size_t disk, CellIndex cell, ByteView data) {
  if (data[0] == 0 && std::memcmp(data.data(), data.data() + 1, data.size() - 1) == 0) {
    return zero_value;
  }
  CellHeader header;
  std::memcpy(&header, data.data(), sizeof(header));
  std::array<uint8_t, block_size> expected;
  fill_cell(header, MutableByteView(expected).first(data.size()));
  if (std::memcmp(expected.data(), data.data(), data.size()) != 0) {
    return corrupt_value;
  }
  return header.disk == disk && header.cell == cell ? header.value : foreign_value;
}

}  // namespace

uint64_t get_cell_offset(CellIndex cell) {
  return cell / cells_per_block * block_size + cell_offsets[cell % cells_per_block];
}

uint64_t get_byte_count(CellRange range) {
  return get_cell_offset(range.end) - get_cell_offset(range.begin);
}

CellIndex count_cells(uint64_t disk_size) {
  return disk_size / block_size * cells_per_block +
         (std::ranges::upper_bound(cell_offsets, disk_size % block_size) - cell_offsets.begin()) -
         1;
}

Bytes encode_cells(size_t disk, CellRange range, CellValue value) {
  Bytes data(get_byte_count(range));
  for (CellIndex cell = range.begin; cell < range.end; ++cell) {
    fill_cell(
        {value, static_cast<uint16_t>(disk), cell},
        MutableByteView(data).subspan(get_byte_count({range.begin, cell}), get_cell_size(cell)));
  }
  return data;
}

std::vector<CellValue> decode_cells(size_t disk, CellRange range, ByteView data) {
  std::vector<CellValue> values;
  values.reserve(range.end - range.begin);
  for (CellIndex cell = range.begin; cell < range.end; ++cell) {
    values.push_back(decode_cell(
        disk, cell, data.subspan(get_byte_count({range.begin, cell}), get_cell_size(cell))));
  }
  return values;
}

}  // namespace fencevol
