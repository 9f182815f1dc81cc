// An application lock passes on only after the started writes of its holder's host.
#include "unit/disk/disk_cluster.h"

namespace fencevol {
namespace {

constexpr RangeLock whole_disk{0, mebibyte, LockMode::exclusive};

// The parameter says whether the holder closes instead of unlocking.
class LockRelease : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Ways, LockRelease, testing::Bool());

TEST_P(LockRelease, WaitsForTheStartedWriteOfAnotherConnection) {
  DiskCluster cluster;
  DiskHandle& holder = cluster.create_and_open_disk(0, "lun", mebibyte);
  DiskHandle& command = cluster.open_disk(0, "lun");
  DiskHandle& next_holder = cluster.open_disk(1, "lun");
  RangeLockId id{};
  ASSERT_TRUE(cluster.run_operation<bool>(
      [&](auto done) { id = holder.acquire_lock(whole_disk, true, done); }));

  // The command's write waits until host 1 has committed its dirty block.
  const Bytes data(block_size, 1);
  ASSERT_TRUE(cluster.write_bytes(next_holder, 0, data));
  cluster.flush_disk(next_holder);
  const auto hold_data_commits = [&](bool is_held) {
    for (size_t shard = 1; shard < cluster.logs.size(); ++shard) {
      cluster.logs[shard]->hold_commits(is_held);
    }
  };
  hold_data_commits(true);
  ASSERT_TRUE(cluster.write_bytes(next_holder, 0, data));
  bool is_written = false;
  command.write(0, data, [&](const Status& status) { is_written = status.has_value(); });

  bool is_granted = false;
  next_holder.acquire_lock(whole_disk, true, [&](bool) { is_granted = true; });
  if (GetParam()) {
    holder.close([] {});
  } else {
    holder.release_lock(id, [](const Status& status) { EXPECT_TRUE(status); });
  }
  cluster.simulator.run_for(200ms);
  ASSERT_FALSE(is_written);
  EXPECT_FALSE(is_granted);
  hold_data_commits(false);
  EXPECT_TRUE(cluster.simulator.run_until([&] { return is_granted; }));
  EXPECT_TRUE(is_written);
  cluster.simulator.run_for(200ms);
}

TEST(LockReleaseOfStaleClient, FailsAndFreesTheRange) {
  DiskCluster cluster;
  ASSERT_TRUE(cluster.run_operation<Status>([&](auto done) {
    cluster.get_manager(0).create_disks({"vm"}, mebibyte, DiskPolicy::single_writer, done);
  }));
  DiskHandle& older = cluster.open_disk(0, "vm");
  DiskHandle& newer = cluster.open_disk(1, "vm");
  RangeLockId id{};
  ASSERT_TRUE(cluster.run_operation<bool>(
      [&](auto done) { id = older.acquire_lock(whole_disk, true, done); }));
  ASSERT_TRUE(cluster.write_bytes(newer, 0, Bytes(1, 2)));
  ASSERT_FALSE(cluster.write_bytes(older, 0, Bytes(1, 1)));
  const Status status =
      cluster.run_operation<Status>([&](auto done) { older.release_lock(id, done); });
  EXPECT_EQ(get_error_code(status), ErrorCode::stale);
  EXPECT_TRUE(
      cluster.run_operation<bool>([&](auto done) { newer.acquire_lock(whole_disk, false, done); }));
}

}  // namespace
}  // namespace fencevol
