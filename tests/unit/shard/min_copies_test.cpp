// A primary that starts below min_copies shows no host a write that only it may have.
#include "shard_fixture.h"

namespace fencevol {
namespace {

// The parameter says whether the block is in direct mode. Otherwise its reader requests a lock.
class RecoveredWrite : public ShardFixture, public testing::WithParamInterface<bool> {};

TEST_P(RecoveredWrite, IsNotReadBeforeItHasEnoughCopies) {
  start_cluster();
  for (size_t round = 0; round < (GetParam() ? 8 : 1); ++round) {
    ASSERT_TRUE(write_bytes(1 + round % 2, 0, Bytes(block_size, 1)));
  }
  ASSERT_EQ(wait_for_result(start_atomic(0, 0, CompareAndWrite{{1}, {2}})), 1);
  MemoryLog& log = get_data_log();
  log.hold_commits(true);
  const auto swap = start_atomic(0, 0, CompareAndWrite{{2}, {3}});
  simulator.run_for(10ms);
  log.lacks_copies = true;
  restart_primary(data_shard, true);

  // The widened grant for a neighbouring block must not include the written one.
  EXPECT_EQ(read_bytes(1, block_size, 1), Bytes{0});
  Bytes data(1);
  const auto read =
      start_operation<Status>([&](auto done) { hosts[1].volume->read(extent, 0, data, done); });
  simulator.run_for(5s);
  EXPECT_FALSE(read->has_value() || swap->has_value());

  log.lacks_copies = false;
  log.service->on_commit();
  EXPECT_TRUE(wait_for_result(read));
  EXPECT_EQ(data, Bytes{3});
  EXPECT_EQ(wait_for_result(swap), 1);
}

INSTANTIATE_TEST_SUITE_P(IsDirect, RecoveredWrite, testing::Bool());

}  // namespace
}  // namespace fencevol
