// The memory in which log batches are assembled.
#pragma once

#include "target/store/group_context.h"

namespace fencevol {

// The metadata is encoded directly before the data, and the end marker directly after it, so that a
// batch is one write.
struct BatchBuffer {
  enum class Kind : uint8_t {
    contiguous,  // Huge pages: the disk transfers them about twice as fast
                 // (journal/store-design.md).
    overflow,    // For a batch that waits behind others.
    exact,       // For a batch with large metadata.
  };

  static BatchBuffer make_exact(uint32_t data_start, uint32_t data_block_count);

  Kind kind{};
  uint32_t data_start = 0;  // The index of the first data block in `memory`.
  AlignedBuffer memory;
};

class BatchBufferPool {
 public:
  // For the batch that is being written and the next one. Allocating more on demand would stall the
  // thread in page faults just when it is behind.
  static constexpr size_t contiguous_count = 2;

  explicit BatchBufferPool(const GroupContext& context);

  // Fewer than contiguous_count are in use.
  BatchBuffer take_contiguous();
  BatchBuffer take_overflow();
  void return_buffer(BatchBuffer buffer);
  // Copies the data of `buffer` to `destination`, which then replaces it.
  void move_data(BatchBuffer& buffer, BatchBuffer destination, uint32_t data_block_count);

 private:
  std::vector<BatchBuffer> contiguous_buffers_;
  std::vector<BatchBuffer> overflow_buffers_;
};

}  // namespace fencevol
