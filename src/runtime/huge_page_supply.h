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
  // The first pages consist of small ones, so a supply that is hardly used takes little memory and
  // no thread.
  static constexpr uint64_t untouched_count = 2;

  // Reserves addresses for `page_count` consecutive pages, which count against no overcommit limit.
  // The thread stays at most `max_lead_count` pages ahead.
  explicit HugePageSupply(uint64_t page_count, uint64_t max_lead_count = 4);
  ~HugePageSupply();

  // Requires that fewer than `page_count` have been taken. Waits if the thread has fallen behind.
  // The page is valid until the supply is destroyed.
  MutableByteView take_page();
  uint8_t* get_first_page() const { return first_page_; }
  // Returns the memory of whole small pages that were taken to the kernel. They stay usable, with
  // unspecified contents.
  void discard_range(MutableByteView range);

 private:
  void enable_page(uint64_t index, int advice);
  void touch_pages();

  const uint64_t page_count_;
  const uint64_t max_lead_count_;
  MutableByteView mapping_;
  uint8_t* first_page_ = nullptr;
  std::mutex mutex_;
  std::condition_variable has_changed_;
  uint64_t taken_count_ = 0;
  uint64_t touched_count_ = untouched_count;  // Includes the pages that need no touch.
  uint64_t split_count_ = 0;                  // The first pages, which have lost MADV_HUGEPAGE.
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace fencevol
