#include "runtime/file/file.h"

#include <sys/mman.h>

#include <algorithm>

namespace fencevol {

AlignedBuffer AlignedBuffer::make_contiguous(size_t size) {
  constexpr size_t huge_page_size = 2 * mebibyte;
  AlignedBuffer buffer(divide_round_up(size, huge_page_size) * huge_page_size, huge_page_size);
  // The allocator may return memory that small pages already back. If the kernel refuses either
  // advice, the buffer is only slower.
  ::madvise(buffer.data_.get(), buffer.size_, MADV_HUGEPAGE);
  ::madvise(buffer.data_.get(), buffer.size_, MADV_DONTNEED);
  std::ranges::fill(buffer.get_bytes(), 0);
  buffer.size_ = size;
  return buffer;
}

}  // namespace fencevol
