#include "runtime/net/receive_buffers.h"

#include <algorithm>

namespace fencevol {

int ReceiveBuffers::register_group(io_uring& ring, uint16_t group) {
  static_assert(buffer_count * sizeof(io_uring_buf) <= file_alignment);

  buffers_ = AlignedBuffer(buffer_count * buffer_size);
  buffer_ring_ = AlignedBuffer(file_alignment);
  std::ranges::fill(buffer_ring_.get_bytes(), 0);
  io_uring_buf_reg registration{
      .ring_addr = reinterpret_cast<uintptr_t>(buffer_ring_.get_bytes().data()),
      .ring_entries = buffer_count,
      .bgid = group};
  if (const int result = io_uring_register_buf_ring(&ring, &registration, 0); result < 0) {
    return result;
  }
  is_registered_ = true;
  for (uint16_t index = 0; index < buffer_count; ++index) {
    provide_buffer(index);
  }
  return 0;
}

void ReceiveBuffers::provide_buffer(uint16_t index) {
  // The entries are indexed directly: in C++ the kernel header's flexible array member can have a
  // nonzero offset.
  uint8_t* memory = buffer_ring_.get_bytes().data();
  auto* buffer_ring = reinterpret_cast<io_uring_buf_ring*>(memory);
  io_uring_buf& entry = reinterpret_cast<io_uring_buf*>(memory)[buffer_ring->tail % buffer_count];
  entry.addr = reinterpret_cast<uintptr_t>(get_buffer(index).data());
  entry.len = buffer_size;
  entry.bid = index;
  io_uring_buf_ring_advance(buffer_ring, 1);
}

}  // namespace fencevol
