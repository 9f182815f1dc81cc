#include "runtime/net/byte_queue.h"

#include <gtest/gtest.h>

namespace fencevol {
namespace {

constexpr size_t record_size = 16 * kibibyte;

// Appends one message in records, and consumes it. Returns how often the content has moved.
size_t count_moves(ByteQueue& queue, size_t record_count) {
  Bytes expected;
  size_t move_count = 0;
  for (size_t index = 0; index < record_count; ++index) {
    const uint8_t* previous_data = queue.get_bytes().data();
    const Bytes record(record_size, index);
    queue.append(record);
    expected.insert(expected.end(), record.begin(), record.end());
    move_count += index > 0 && queue.get_bytes().data() != previous_data ? 1 : 0;
  }
  EXPECT_TRUE(std::ranges::equal(queue.get_bytes(), expected));
  queue.consume(queue.get_size());
  return move_count;
}

TEST(ByteQueue, ExpectsTheSizeOfOnlyItsPreviousMessage) {
  BufferPool pool;
  ByteQueue queue(pool);
  EXPECT_EQ(count_moves(queue, 64), 6);
  EXPECT_EQ(count_moves(queue, 64), 1);
  EXPECT_EQ(count_moves(queue, 1), 0);
  EXPECT_EQ(count_moves(queue, 64), 6);
}

}  // namespace
}  // namespace fencevol
