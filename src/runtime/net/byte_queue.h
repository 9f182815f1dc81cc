// Stream buffers. An empty queue holds no memory, so idle connections cost none, and busy ones
// reuse the few buffers that are in the CPU cache.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "base/bytes.h"

namespace fencevol {

// Keeps a bounded number of released buffers of each small size. For one thread.
class BufferPool {
 public:
  struct Buffer {
    MutableByteView get_bytes() const { return {data.get(), capacity}; }

    std::unique_ptr<uint8_t[]> data;
    size_t capacity = 0;
  };

  // Returns the capacity of the buffer that acquire_buffer(min_capacity) returns.
  static size_t get_capacity(size_t min_capacity);

  Buffer acquire_buffer(size_t min_capacity);
  void release_buffer(Buffer buffer);

 private:
  static constexpr size_t smallest_capacity = 256;
  static constexpr size_t size_class_count = 14;
  // The allocator keeps further buffers mapped, and can reuse them for any size.
  static constexpr size_t retained_bytes_per_class = 256 * kibibyte;

  static size_t get_size_class(size_t capacity);

  std::array<std::vector<Buffer>, size_class_count> free_buffers_;
};

// A contiguous FIFO of bytes.
class ByteQueue {
 public:
  explicit ByteQueue(BufferPool& pool) : pool_(&pool) {}
  ByteQueue(ByteQueue&& other) noexcept : pool_(other.pool_) { swap(other); }
  ByteQueue& operator=(ByteQueue&& other) noexcept {
    swap(other);
    return *this;
  }
  ~ByteQueue() { consume(get_size()); }

  size_t get_size() const { return end_ - begin_; }
  bool is_empty() const { return begin_ == end_; }
  ByteView get_bytes() const { return {buffer_.data.get() + begin_, get_size()}; }

  // Returns at least `size` bytes of space after the content, for commit() to add to it.
  MutableByteView reserve(size_t size);
  void commit(size_t size) { end_ += size; }
  void append(ByteView data);
  void consume(size_t size);

 private:
  void swap(ByteQueue& other) noexcept;

  BufferPool* pool_;
  BufferPool::Buffer buffer_;
  size_t begin_ = 0;
  size_t end_ = 0;
  size_t peak_size_ = 0;  // Of the content and the reserved space, since the queue was last empty.
  size_t previous_peak_size_ = 0;
};

}  // namespace fencevol
