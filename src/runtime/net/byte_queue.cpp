#include "runtime/net/byte_queue.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"

namespace fencevol {

size_t BufferPool::get_size_class(size_t capacity) {
  return std::countr_zero(std::bit_floor(capacity) / smallest_capacity);
}

// Payloads are mostly powers of two, so each class has room for their headers.
size_t BufferPool::get_capacity(size_t min_capacity) {
  const size_t payload_size = std::bit_floor(std::max(min_capacity, smallest_capacity));
  const size_t capacity = payload_size + payload_size / 32;
  return capacity >= min_capacity ? capacity : 2 * capacity;
}

BufferPool::Buffer BufferPool::acquire_buffer(size_t min_capacity) {
  const size_t capacity = get_capacity(min_capacity);
  const size_t size_class = get_size_class(capacity);
  if (size_class >= size_class_count || free_buffers_[size_class].empty()) {
    return {std::make_unique_for_overwrite<uint8_t[]>(capacity), capacity};
  }
  Buffer buffer = std::move(free_buffers_[size_class].back());
  free_buffers_[size_class].pop_back();
  return buffer;
}

void BufferPool::release_buffer(Buffer buffer) {
  const size_t size_class = get_size_class(buffer.capacity);
  if (size_class < size_class_count &&
      free_buffers_[size_class].size() * buffer.capacity < retained_bytes_per_class) {
    free_buffers_[size_class].push_back(std::move(buffer));
  }
}

MutableByteView ByteQueue::reserve(size_t size) {
  peak_size_ = std::max(peak_size_, get_size() + size);
  if (buffer_.capacity - end_ < size) {
    // Moving the content within its buffer must free as much space as it copies, or a queue that
    // stays nearly full would take quadratic time.
    const ByteView content = get_bytes();
    if (content.size() <= begin_ && content.size() + size <= buffer_.capacity) {
      copy_bytes(content, buffer_.data.get());
    } else {
      // Each message of a series of large ones would otherwise be copied at every doubling.
      const size_t expected_size = content.empty() ? 0 : previous_peak_size_;
      BufferPool::Buffer larger = pool_->acquire_buffer(
          std::max({content.size() + size, buffer_.capacity + 1, expected_size}));
      copy_bytes(content, larger.data.get());
      pool_->release_buffer(std::exchange(buffer_, std::move(larger)));
    }
    begin_ = 0;
    end_ = content.size();
  }
  return {buffer_.data.get() + end_, buffer_.capacity - end_};
}

void ByteQueue::append(ByteView data) {
  copy_bytes(data, reserve(data.size()).data());
  commit(data.size());
}

void ByteQueue::consume(size_t size) {
  FENCEVOL_CHECK(size <= get_size(), "size={} queued={}", size, get_size());
  begin_ += size;
  if (is_empty() && buffer_.data) {
    pool_->release_buffer(std::exchange(buffer_, {}));
    begin_ = 0;
    end_ = 0;
    previous_peak_size_ = std::exchange(peak_size_, 0);
  }
}

void ByteQueue::swap(ByteQueue& other) noexcept {
  std::swap(pool_, other.pool_);
  std::swap(buffer_, other.buffer_);
  std::swap(begin_, other.begin_);
  std::swap(end_, other.end_);
  std::swap(peak_size_, other.peak_size_);
  std::swap(previous_peak_size_, other.previous_peak_size_);
}

}  // namespace fencevol
