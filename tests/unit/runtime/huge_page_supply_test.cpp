#include "runtime/huge_page_supply.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/time.h"

namespace fencevol {
namespace {

constexpr size_t page_size = HugePageSupply::page_size;

bool is_resident(uint8_t* address) {
  unsigned char flags = 0;
  EXPECT_EQ(::mincore(address, 1, &flags), 0);
  return (flags & 1) != 0;
}

TEST(HugePageSupply, TouchesABoundedNumberOfPagesAheadOfTheirUse) {
  constexpr uint64_t lead_count = 4;
  HugePageSupply supply(4 * lead_count, lead_count);
  uint8_t* last_page = nullptr;
  for (uint64_t index = 0; index < 2 * lead_count; ++index) {
    last_page = supply.take_page().data();
  }
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (!is_resident(last_page + lead_count * page_size)) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_FALSE(is_resident(last_page + (lead_count + 1) * page_size));
}

TEST(HugePageSupply, UsesNoMemoryForAnUnusedFirstPageOrADiscardedRange) {
  HugePageSupply supply(8);
  EXPECT_FALSE(is_resident(supply.take_page().data()));
  supply.take_page();
  const MutableByteView page = supply.take_page();
  std::ranges::fill(page, 1);
  supply.discard_range(page.first(page_size / 2));
  EXPECT_FALSE(is_resident(page.data()));
  EXPECT_EQ(std::ranges::count(page.last(page_size / 2), 1), page_size / 2);
}

// With pages of 16 or 64 KiB, a run of 4 KiB buffers is such a range.
TEST(HugePageSupply, KeepsTheNeighborsOfARangeThatEndsWithinAPage) {
  HugePageSupply supply(8);
  const MutableByteView page = supply.take_page();
  std::ranges::fill(page, 1);
  constexpr size_t length = page_size / 2 + 1;
  supply.discard_range(page.first(length));
  EXPECT_FALSE(is_resident(page.data()));
  EXPECT_EQ(std::ranges::count(page.subspan(length), 1), page_size - length);
}

TEST(HugePageSupply, NeverTouchesAPageAfterItWasTaken) {
  HugePageSupply supply(8);
  std::vector<MutableByteView> pages;
  while (pages.size() < 8) {
    std::ranges::fill(pages.emplace_back(supply.take_page()), 1);
  }
  for (const MutableByteView page : pages) {
    EXPECT_EQ(reinterpret_cast<uintptr_t>(page.data()) % page_size, 0);
    EXPECT_EQ(std::ranges::count(page, 1), page_size);
  }
}

}  // namespace
}  // namespace fencevol
