#include "host/cache/block_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace fencevol {
namespace {

constexpr uint64_t capacity = 8 * mebibyte;

BlockBuffer make_filled_buffer(BlockPool& pool, uint8_t value) {
  BlockBuffer buffer = pool.allocate_buffer();
  std::fill_n(buffer.get_data(), block_size, value);
  return buffer;
}

TEST(BlockPool, ReusesABufferAfterItsLastReference) {
  BlockPool pool(capacity);
  BlockBuffer first = pool.allocate_buffer();
  const uint8_t* data = first.get_data();
  BlockBuffer second = first;
  first = {};
  EXPECT_NE(pool.allocate_buffer().get_data(), data);
  second = {};
  EXPECT_EQ(pool.allocate_buffer().get_data(), data);
  EXPECT_EQ(pool.get_resident_count(), 2);
}

TEST(BlockPool, DiscardsOnlyFreeBuffersAndReusesThem) {
  constexpr size_t buffer_count = capacity / block_size;
  BlockPool pool(capacity);
  std::vector<BlockBuffer> buffers(buffer_count);
  std::ranges::generate(buffers, [&] { return make_filled_buffer(pool, 1); });
  size_t index = 0;
  std::erase_if(buffers, [&](const BlockBuffer&) { return ++index % 4 != 0; });
  pool.limit_resident_count(buffer_count / 2);
  EXPECT_EQ(pool.get_resident_count(), buffer_count / 2);
  pool.limit_resident_count(0);
  EXPECT_EQ(pool.get_resident_count(), buffer_count / 4);
  for (const BlockBuffer& buffer : buffers) {
    EXPECT_EQ(std::ranges::count(buffer.get_bytes(), 1), block_size);
  }

  std::set<const uint8_t*> addresses;
  while (buffers.size() < buffer_count) {
    buffers.push_back(make_filled_buffer(pool, 2));
  }
  for (const BlockBuffer& buffer : buffers) {
    addresses.insert(buffer.get_data());
  }
  EXPECT_EQ(addresses.size(), buffer_count);
}

}  // namespace
}  // namespace fencevol
