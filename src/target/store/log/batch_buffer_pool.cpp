#include "target/store/log/batch_buffer_pool.h"

#include "base/check.h"
#include "protocol/record.h"
#include "target/store/log/log_format.h"

namespace fencevol {
namespace {

constexpr uint32_t reserved_metadata_block_count = 16;
constexpr uint32_t buffer_block_count =
    reserved_metadata_block_count + max_record_block_count + max_end_marker_block_count;
constexpr size_t max_spare_overflow_count = 32;

BatchBuffer take_last(std::vector<BatchBuffer>& buffers) {
  FENCEVOL_CHECK(!buffers.empty());
  BatchBuffer buffer = std::move(buffers.back());
  buffers.pop_back();
  return buffer;
}

}  // namespace

BatchBuffer BatchBuffer::make_exact(uint32_t data_start, uint32_t data_block_count) {
  return {Kind::exact, data_start,
          AlignedBuffer(size_t{data_start + data_block_count + max_end_marker_block_count} *
                        block_size)};
}

BatchBufferPool::BatchBufferPool(const GroupContext& context) {
  for (size_t index = 0; index < contiguous_count; ++index) {
    contiguous_buffers_.push_back({BatchBuffer::Kind::contiguous, reserved_metadata_block_count,
                                   context.allocate_buffer(buffer_block_count)});
  }
}

BatchBuffer BatchBufferPool::take_contiguous() {
  return take_last(contiguous_buffers_);
}

BatchBuffer BatchBufferPool::take_overflow() {
  if (!overflow_buffers_.empty()) {
    return take_last(overflow_buffers_);
  }
  return {BatchBuffer::Kind::overflow, reserved_metadata_block_count,
          AlignedBuffer(buffer_block_count * block_size)};
}

void BatchBufferPool::return_buffer(BatchBuffer buffer) {
  if (buffer.kind == BatchBuffer::Kind::contiguous) {
    contiguous_buffers_.push_back(std::move(buffer));
  } else if (buffer.kind == BatchBuffer::Kind::overflow &&
             overflow_buffers_.size() < max_spare_overflow_count) {
    overflow_buffers_.push_back(std::move(buffer));
  }
}

void BatchBufferPool::move_data(BatchBuffer& buffer, BatchBuffer destination,
                                uint32_t data_block_count) {
  copy_bytes(get_blocks(buffer.memory, buffer.data_start, data_block_count),
             get_blocks(destination.memory, destination.data_start, data_block_count).data());
  return_buffer(std::exchange(buffer, std::move(destination)));
}

}  // namespace fencevol
