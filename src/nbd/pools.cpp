#include "nbd/pools.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace fencevol::nbd {

size_t PayloadPool::get_buffer_size(size_t length) {
  return std::bit_ceil(std::max(length, min_buffer_size));
}

AlignedBuffer PayloadPool::acquire_buffer(size_t length) {
  FENCEVOL_CHECK(length <= max_buffer_size, "length={}", length);
  const size_t size = get_buffer_size(length);
  std::vector<AlignedBuffer>& free_list = get_free_list(size);
  if (free_list.empty()) {
    return AlignedBuffer(size);
  }
  AlignedBuffer buffer = std::move(free_list.back());
  free_list.pop_back();
  free_bytes_ -= size;
  return buffer;
}

void PayloadPool::release_buffer(AlignedBuffer buffer) {
  const size_t size = buffer.get_bytes().size();
  if (size == 0 || free_bytes_ + size > max_free_bytes) {
    return;
  }
  std::vector<AlignedBuffer>& free_list = get_free_list(size);
  if (free_list.size() * size < max_free_bytes_per_class) {
    free_list.push_back(std::move(buffer));
    free_bytes_ += size;
  }
}

std::vector<AlignedBuffer>& PayloadPool::get_free_list(size_t buffer_size) {
  return free_lists_[std::countr_zero(buffer_size / min_buffer_size)];
}

}  // namespace fencevol::nbd
