#include <gtest/gtest.h>

#include "host/host_transfer.h"

namespace fencevol {
namespace {

TEST(TransferDigest, DependsOnTheBytesAndTheirOffsetsButNotOnThePieces) {
  constexpr uint64_t key = 7;
  constexpr size_t last_offset = 2 * size_t{block_size};
  Bytes data(last_offset + 100);
  data.front() = 1;
  data.back() = 2;
  const uint64_t digest = compute_transfer_digest(0, data, key);
  EXPECT_EQ(compute_transfer_digest(0, ByteView(data).first(block_size), key) +
                compute_transfer_digest(last_offset, ByteView(data).subspan(last_offset), key),
            digest);
  EXPECT_NE(compute_transfer_digest(block_size, data, key), digest);
  for (const size_t offset : {size_t{0}, size_t{block_size}, data.size() - 1}) {
    Bytes changed = data;
    ++changed[offset];
    EXPECT_NE(compute_transfer_digest(0, changed, key), digest) << offset;
  }
}

}  // namespace
}  // namespace fencevol
