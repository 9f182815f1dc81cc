// A group of buffers from which the kernel selects one for each piece of received data.
#pragma once

#include <liburing.h>

#include "runtime/file/file.h"

namespace fencevol {

class ReceiveBuffers {
 public:
  // Their product bounds the input that one loop iteration takes from the group's streams.
  static constexpr uint16_t buffer_count = 128;
  static constexpr size_t buffer_size = 16 * kibibyte;

  // Returns zero or a negated errno. The object must then outlive `ring`.
  int register_group(io_uring& ring, uint16_t group);
  bool is_registered() const { return is_registered_; }

  MutableByteView get_buffer(uint16_t index) const {
    return buffers_.get_bytes().subspan(index * buffer_size, buffer_size);
  }
  // Returns a buffer to the kernel.
  void provide_buffer(uint16_t index);

 private:
  AlignedBuffer buffer_ring_;
  AlignedBuffer buffers_;
  bool is_registered_ = false;
};

}  // namespace fencevol
