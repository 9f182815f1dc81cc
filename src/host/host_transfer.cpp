#include "host/host_transfer.h"

#include "base/checksum.h"

namespace fencevol {

uint64_t compute_transfer_digest(uint64_t offset, ByteView data, uint64_t key) {
  static constexpr std::array<uint8_t, block_size> zero_block{};
  uint64_t digest = 0;
  for (size_t begin = 0; begin < data.size(); begin += block_size) {
    const ByteView block = data.subspan(begin, std::min<size_t>(block_size, data.size() - begin));
    if (std::memcmp(block.data(), zero_block.data(), block.size()) != 0) {
      digest += compute_keyed_checksum(block, key + offset + begin);
    }
  }
  return digest;
}

}  // namespace fencevol
