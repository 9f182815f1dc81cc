#include "runtime/huge_page_supply.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/check.h"
#include "runtime/file/file.h"
#include "runtime/mapping_mutex.h"

namespace fencevol {

HugePageSupply::HugePageSupply(uint64_t page_count) : page_count_(page_count) {
  const size_t size = (page_count + 1) * page_size;
  {
    const std::scoped_lock lock(mapping_mutex);
    void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE,
                           MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    FENCEVOL_CHECK(address != MAP_FAILED, "cannot map {} bytes: errno={}", size, errno);
    mapping_ = {static_cast<uint8_t*>(address), size};
  }
  first_page_ = &mapping_[-reinterpret_cast<uintptr_t>(mapping_.data()) % page_size];
  // If the kernel refuses the advice, the pages are only slower.
  ::madvise(first_page_, page_count * page_size, MADV_HUGEPAGE);
  thread_ = std::thread([this] { touch_pages(); });
}

HugePageSupply::~HugePageSupply() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  has_changed_.notify_all();
  thread_.join();
  const std::scoped_lock lock(mapping_mutex);
  ::munmap(mapping_.data(), mapping_.size());
}

MutableByteView HugePageSupply::take_page() {
  std::unique_lock lock(mutex_);
  FENCEVOL_CHECK(taken_count_ < page_count_, "all {} pages have been taken", page_count_);
  const uint64_t index = taken_count_++;
  has_changed_.notify_all();
  has_changed_.wait(lock, [&] { return touched_count_ > index; });
  return {first_page_ + index * page_size, page_size};
}

// The lead grows with the number of pages taken, so an idle user holds little memory.
void HugePageSupply::touch_pages() {
  ::pthread_setname_np(::pthread_self(), "huge-pages");
  std::unique_lock lock(mutex_);
  while (touched_count_ < page_count_) {
    has_changed_.wait(lock, [this] {
      return is_stopping_ || touched_count_ < taken_count_ + std::min(taken_count_, max_lead_count);
    });
    if (is_stopping_) {
      return;
    }
    uint8_t* page = first_page_ + touched_count_ * page_size;
    lock.unlock();
    for (size_t offset = 0; offset < page_size; offset += file_alignment) {
      page[offset] = 0;
    }
    lock.lock();
    ++touched_count_;
    has_changed_.notify_all();
  }
}

}  // namespace fencevol
