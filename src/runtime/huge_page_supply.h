// Hands out huge pages that a thread of its own has touched ahead of their use.
//
// The first access to a huge page can take milliseconds, above all in a virtual machine, and would
// delay every request of an event loop (journal/isolation.md).
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/bytes.h"

namespace fencevol {

// The thread affects only how long take_page() takes, so its callers stay deterministic.
class HugePageSupply {
 public:
  static constexpr size_t page_size = 2 * mebibyte;
  static constexpr uint64_t max_lead_count = 4;

  // Reserves addresses for `page_count` pages, which use no memory until they are touched.
  explicit HugePageSupply(uint64_t page_count);
  ~HugePageSupply();

  // Requires that fewer than `page_count` have been taken. Waits if the thread has fallen behind.
  // The page is valid until the supply is destroyed.
  MutableByteView take_page();

 private:
  void touch_pages();

  const uint64_t page_count_;
  MutableByteView mapping_;
  uint8_t* first_page_ = nullptr;
  std::mutex mutex_;
  std::condition_variable has_changed_;
  uint64_t taken_count_ = 0;
  uint64_t touched_count_ = 0;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace fencevol
