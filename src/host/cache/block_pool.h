// The memory of a host's blocks during one epoch: one region of buffers, addressed by index.
//
// The cache and the writes in flight share a data block's buffer. It is filled before anything else
// refers to it and never changes afterwards, so a write to the block takes a new one. The region
// holds nothing but the blocks' bytes (journal/host-data-path.md).
#pragma once

#include <utility>
#include <vector>

#include "protocol/geometry.h"
#include "runtime/huge_page_supply.h"

namespace fencevol {

class BlockBuffer;

// Outlives its buffers.
class BlockPool {
 public:
  // The pool's memory grows with the buffers that it has handed out.
  explicit BlockPool(uint64_t capacity)
      : pages_(divide_round_up(capacity, HugePageSupply::page_size), /*max_lead_count=*/1) {}

  // The buffer's bytes are unspecified.
  BlockBuffer allocate_buffer();
  // Returns the memory of free buffers to the kernel, as far as the pool has more than `count`.
  void limit_resident_count(size_t count);
  // The buffers that use memory, free ones included.
  size_t get_resident_count() const { return reference_counts_.size() - discarded_indexes_.size(); }

 private:
  friend class BlockBuffer;

  uint8_t* get_data(uint32_t index) const {
    return pages_.get_first_page() + size_t{index} * block_size;
  }
  void add_free_buffer();

  HugePageSupply pages_;
  std::vector<uint32_t> reference_counts_;   // By index.
  std::vector<uint32_t> free_indexes_;       // The most recently freed last.
  std::vector<uint32_t> discarded_indexes_;  // Free, and without memory.
};

// A counted reference to one buffer of a BlockPool, or to none.
class BlockBuffer {
 public:
  BlockBuffer() = default;
  BlockBuffer(const BlockBuffer& other) : pool_(other.pool_), index_(other.index_) {
    if (pool_ != nullptr) {
      ++pool_->reference_counts_[index_];
    }
  }
  BlockBuffer(BlockBuffer&& other) noexcept
      : pool_(std::exchange(other.pool_, nullptr)), index_(other.index_) {}
  BlockBuffer& operator=(BlockBuffer other) noexcept {
    std::swap(pool_, other.pool_);
    std::swap(index_, other.index_);
    return *this;
  }
  ~BlockBuffer() {
    if (pool_ != nullptr && --pool_->reference_counts_[index_] == 0) {
      pool_->free_indexes_.push_back(index_);
    }
  }

  uint8_t* get_data() const { return pool_->get_data(index_); }
  ByteView get_bytes() const { return {get_data(), block_size}; }

 private:
  friend class BlockPool;

  BlockBuffer(BlockPool& pool, uint32_t index) : pool_(&pool), index_(index) {
    pool.reference_counts_[index] = 1;
  }

  BlockPool* pool_ = nullptr;
  uint32_t index_ = 0;
};

inline BlockBuffer BlockPool::allocate_buffer() {
  if (free_indexes_.empty()) {
    add_free_buffer();
  }
  const uint32_t index = free_indexes_.back();
  free_indexes_.pop_back();
  return {*this, index};
}

}  // namespace fencevol
