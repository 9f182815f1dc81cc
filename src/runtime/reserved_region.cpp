#include "runtime/reserved_region.h"

#include <sys/mman.h>

#include <cerrno>
#include <utility>

#include "base/check.h"
#include "runtime/mapping_mutex.h"

namespace fencevol {

ReservedRegion::ReservedRegion(size_t capacity)
    : capacity_(divide_round_up(capacity, huge_page_size) * huge_page_size) {
  const size_t size = capacity_ + huge_page_size;
  const std::scoped_lock lock(mapping_mutex);
  void* address = ::mmap(nullptr, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  FENCEVOL_CHECK(address != MAP_FAILED, "cannot reserve {} bytes: errno={}", size, errno);
  mapping_ = {static_cast<uint8_t*>(address), size};
  data_ = &mapping_[-reinterpret_cast<uintptr_t>(address) % huge_page_size];
}

ReservedRegion::~ReservedRegion() {
  const std::scoped_lock lock(mapping_mutex);
  ::munmap(mapping_.data(), mapping_.size());
}

// The first step has small pages, so a region that is hardly used takes little memory. If the
// kernel refuses the advice, the pages are only slower.
void ReservedRegion::grow() {
  FENCEVOL_CHECK(size_ < capacity_, "the region has reached its capacity of {} bytes", capacity_);
  FENCEVOL_CHECK(::mprotect(data_ + size_, huge_page_size, PROT_READ | PROT_WRITE) == 0,
                 "cannot grow a region of {} bytes: errno={}", size_, errno);
  ::madvise(data_ + size_, huge_page_size, size_ == 0 ? MADV_NOHUGEPAGE : MADV_HUGEPAGE);
  size_ += huge_page_size;
  has_discarded_ = false;
}

void ReservedRegion::discard_range(size_t offset, size_t size) {
  // The kernel would otherwise fill the gaps again, to restore the huge pages.
  if (!std::exchange(has_discarded_, true)) {
    ::madvise(data_, size_, MADV_NOHUGEPAGE);
  }
  ::madvise(data_ + offset, size, MADV_DONTNEED);
}

}  // namespace fencevol
