// The zeroing of one disk delays no first write to another, however many requests it has.
#include "base/counters.h"
#include "unit/disk/disk_cluster.h"

namespace fencevol {
namespace {

class ZeroingFlood : public testing::TestWithParam<uint64_t> {};

TEST_P(ZeroingFlood, TakesLinearWorkAndLetsAnotherDiskAllocate) {
  constexpr uint64_t extent_count = 8192;
  const uint64_t length = GetParam();
  DiskCluster cluster({.host_count = 1, .data_shard_count = 1});
  cluster.logs[1]->capacity = 2 * extent_count * blocks_per_extent;
  DiskHandle& other = cluster.create_and_open_disk(0, "other", gibibyte);
  ASSERT_TRUE(cluster.create_disks(0, {"zeroed"}, extent_count * extent_size));
  std::vector<DiskHandle*> handles(256);
  std::ranges::generate(handles, [&] { return &cluster.open_disk(0, "zeroed"); });
  const uint64_t initial_wait_count = get_counters()["disk.allocation_waited"];
  uint64_t zeroed_size = 0;
  for (uint64_t index = 0; index < extent_count * extent_size / length; ++index) {
    handles[index % handles.size()]->zero(index * length, length, false, [&](const Status& status) {
      EXPECT_TRUE(status);
      zeroed_size += length;
    });
  }
  cluster.simulator.run_for(5ms);
  for (uint64_t extent = 0; extent < 4; ++extent) {
    ASSERT_TRUE(cluster.write_extents(other, extent, extent + 1, 1));
  }
  EXPECT_LT(zeroed_size, extent_count * extent_size / 4);
  ASSERT_TRUE(
      cluster.simulator.run_until([&] { return zeroed_size == extent_count * extent_size; }));
  // Each refill wakes every waiter, so the work would grow with the square of the requests.
  EXPECT_LT(get_counters()["disk.allocation_waited"] - initial_wait_count, 4 * extent_count);
}

INSTANTIATE_TEST_SUITE_P(Lengths, ZeroingFlood, testing::Values(extent_size, 64 * extent_size));

// Each announcement visits all connections, so one for each would block the host's loop.
TEST(FirstWriteBurst, SharesItsAnnouncements) {
  constexpr size_t connection_count = 200;
  WriterState state;
  DiskCluster cluster;
  ASSERT_TRUE(cluster.run_operation<Status>([&](auto done) {
    cluster.get_manager(0).create_disks({"vm"}, gibibyte, DiskPolicy::single_writer, done);
  }));
  cluster.open_disk(1, "vm");
  std::vector<DiskHandle*> handles(connection_count);
  for (DiskHandle*& handle : handles) {
    handle = &cluster.open_disk(0, "vm");
    handle->track_writer(state);
  }
  ASSERT_TRUE(cluster.write_extents(*handles.front(), 0, 1, 1));
  size_t probe_count = 0;
  cluster.hosts[1]->volume->set_probe_handler([&](const AdvisoryResource&, Callback<> answer) {
    ++probe_count;
    answer();
  });
  size_t success_count = 0;
  for (DiskHandle* handle : handles) {
    handle->zero(0, block_size, false,
                 [&](const Status& status) { success_count += status ? 1 : 0; });
  }
  ASSERT_TRUE(cluster.simulator.run_until([&] { return success_count == connection_count; }));
  EXPECT_GT(probe_count, 0);
  EXPECT_LT(probe_count, connection_count / 2);
}

}  // namespace
}  // namespace fencevol
