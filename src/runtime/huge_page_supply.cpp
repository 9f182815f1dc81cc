#include "runtime/huge_page_supply.h"

#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <memory>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/check.h"
#include "runtime/file/file.h"
#include "runtime/mapping_mutex.h"

namespace fencevol {

HugePageSupply::HugePageSupply(uint64_t page_count, uint64_t max_lead_count)
    : page_count_(page_count), max_lead_count_(max_lead_count) {
  const size_t size = (page_count + 1) * page_size;
  const std::scoped_lock lock(mapping_mutex);
  void* address = ::mmap(nullptr, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  FENCEVOL_CHECK(address != MAP_FAILED, "cannot reserve {} bytes: errno={}", size, errno);
  mapping_ = {static_cast<uint8_t*>(address), size};
  first_page_ = &mapping_[-reinterpret_cast<uintptr_t>(address) % page_size];
}

HugePageSupply::~HugePageSupply() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  has_changed_.notify_all();
  if (thread_.joinable()) {
    thread_.join();
  }
  const std::scoped_lock lock(mapping_mutex);
  ::munmap(mapping_.data(), mapping_.size());
}

MutableByteView HugePageSupply::take_page() {
  std::unique_lock lock(mutex_);
  FENCEVOL_CHECK(taken_count_ < page_count_, "all {} pages have been taken", page_count_);
  const uint64_t index = taken_count_++;
  if (index < untouched_count) {
    enable_page(index, MADV_NOHUGEPAGE);
  }
  if (taken_count_ == untouched_count) {
    thread_ = std::thread([this] { touch_pages(); });
  }
  has_changed_.notify_all();
  has_changed_.wait(lock, [&] { return touched_count_ > index; });
  return {first_page_ + index * page_size, page_size};
}

void HugePageSupply::discard_range(MutableByteView range) {
  // The kernel would otherwise fill the gaps again, to restore the huge pages.
  if (std::exchange(split_count_, taken_count_) != taken_count_) {
    ::madvise(first_page_, taken_count_ * page_size, MADV_NOHUGEPAGE);
  }
  // madvise() rounds the length up to whole pages, which may be larger than the caller's buffers.
  const auto small_page_size = static_cast<size_t>(::getpagesize());
  void* begin = range.data();
  size_t size = range.size();
  if (std::align(small_page_size, small_page_size, begin, size) != nullptr) {
    ::madvise(begin, size - size % small_page_size, MADV_DONTNEED);
  }
}

// If the kernel refuses `advice`, the page is only slower.
void HugePageSupply::enable_page(uint64_t index, int advice) {
  uint8_t* page = first_page_ + index * page_size;
  FENCEVOL_CHECK(::mprotect(page, page_size, PROT_READ | PROT_WRITE) == 0,
                 "cannot obtain huge page {}: errno={}", index, errno);
  ::madvise(page, page_size, advice);
}

// The lead grows with the number of pages taken, so a small user holds little memory.
void HugePageSupply::touch_pages() {
  ::pthread_setname_np(::pthread_self(), "huge-pages");
  std::unique_lock lock(mutex_);
  while (touched_count_ < page_count_) {
    has_changed_.wait(lock, [this] {
      return is_stopping_ ||
             touched_count_ < taken_count_ + std::min(taken_count_, max_lead_count_);
    });
    if (is_stopping_) {
      return;
    }
    const uint64_t index = touched_count_;
    lock.unlock();
    enable_page(index, MADV_HUGEPAGE);
    for (size_t offset = 0; offset < page_size; offset += file_alignment) {
      first_page_[index * page_size + offset] = 0;
    }
    lock.lock();
    ++touched_count_;
    has_changed_.notify_all();
  }
}

}  // namespace fencevol
