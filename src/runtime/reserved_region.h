// A range of addresses whose memory is obtained and returned page by page.
#pragma once

#include "base/bytes.h"

namespace fencevol {

// Offsets and sizes are multiples of the page size, 4 KiB.
class ReservedRegion {
 public:
  static constexpr size_t huge_page_size = 2 * mebibyte;

  // Reserves addresses only, which count against no overcommit limit.
  explicit ReservedRegion(size_t capacity);
  ReservedRegion(const ReservedRegion&) = delete;
  ReservedRegion& operator=(const ReservedRegion&) = delete;
  ~ReservedRegion();

  uint8_t* get_data() const { return data_; }
  size_t get_size() const { return size_; }
  // Makes huge_page_size more bytes usable. Stops the process if that exceeds the capacity.
  void grow();
  // Returns the memory of a range to the kernel. It stays usable, with unspecified contents.
  void discard_range(size_t offset, size_t size);

 private:
  const size_t capacity_;
  MutableByteView mapping_;
  uint8_t* data_ = nullptr;
  size_t size_ = 0;
  bool has_discarded_ = false;
};

}  // namespace fencevol
