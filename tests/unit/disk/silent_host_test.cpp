// First writes and trims while another host is silent and not fenced yet, in simulated time.
#include "base/counters.h"
#include "unit/disk/disk_cluster.h"

namespace fencevol {
namespace {

constexpr Duration max_stall = 50ms;
constexpr uint64_t disk_size = gibibyte;
constexpr size_t silent_host = 0;
constexpr size_t writer_host = 2;

// One data shard of two groups, in the first of which both hosts start.
class SilentHost : public testing::Test {
 protected:
  DiskHandle& open_written_disk(size_t host, uint64_t extent_count) {
    DiskHandle& disk = cluster.create_and_open_disk(host, fmt::format("disk-{}", host), disk_size);
    EXPECT_TRUE(cluster.write_extents(disk, 0, extent_count, 1));
    cluster.flush_disk(disk);
    cluster.simulator.run_for(100ms);  // The refills end, and the bitmap's lock is released.
    return disk;
  }

  // Its trim leaves the host with the lock of the first group's bitmap.
  void crash_bitmap_holder(DiskHandle& disk) {
    ASSERT_TRUE(cluster.zero_range(disk, 0, extent_size, true));
    cluster.crash_host(silent_host);
  }

  void expect_prompt_first_writes(DiskHandle& disk, uint64_t first_extent) {
    for (uint64_t extent = first_extent; extent < disk_size / extent_size; ++extent) {
      const auto status = std::make_shared<std::optional<Status>>();
      cluster.hosts[writer_host]->tasks.spawn(write_block(disk, extent * extent_size, 2),
                                              [status](Status result) { *status = result; });
      ASSERT_TRUE(cluster.simulator.run_until([&] { return status->has_value(); }, max_stall))
          << "the first write to extent " << extent << " stalls";
      ASSERT_TRUE(**status);
    }
    cluster.fence_host(silent_host);
    EXPECT_TRUE(cluster.check_metadata(writer_host).problems.empty());
  }

  DiskDescription describe_disk(size_t host, const std::string& name) {
    return cluster
        .run_operation<Result<DiskDescription>>(
            [&](auto done) { cluster.get_manager(host).describe_disk(name, std::move(done)); })
        .value();
  }

  DiskCluster cluster{{.volume_size = 16 * gibibyte, .data_shard_count = 1}};
};

TEST_F(SilentHost, ARefillDoesNotWaitForItsBitmap) {
  DiskHandle& disk = open_written_disk(writer_host, 1);
  crash_bitmap_holder(open_written_disk(silent_host, 1));
  expect_prompt_first_writes(disk, 1);
}

TEST_F(SilentHost, ASlowPrimaryIsNotTakenForASilentHolder) {
  DiskHandle& disk = open_written_disk(writer_host, 1);
  Simulator& simulator = cluster.simulator;
  auto& link = simulator.get_network().get_link(simulator.get_machine("target-0"),
                                                simulator.get_machine("host-2"));
  const auto normal_conditions =
      std::exchange(link.conditions, {.min_latency = 50ms, .max_latency = 50ms});
  ASSERT_TRUE(cluster.write_extents(disk, 1, 39, 1));
  const uint64_t hedge_count = get_counters()["disk.refill_hedged"];
  ASSERT_TRUE(cluster.write_extents(disk, 40, 200, 1));
  EXPECT_EQ(get_counters()["disk.refill_hedged"], hedge_count);

  link.conditions = normal_conditions;
  simulator.run_for(6s);
  crash_bitmap_holder(open_written_disk(silent_host, 1));
  expect_prompt_first_writes(disk, 240);
}

TEST_F(SilentHost, FirstWritesDoNotWaitForTheLocksOfItsCheck) {
  DiskHandle& disk = open_written_disk(writer_host, 1);
  ASSERT_TRUE(cluster.check_metadata(silent_host).problems.empty());
  cluster.simulator.run_for(100ms);
  cluster.crash_host(silent_host);
  expect_prompt_first_writes(disk, 1);
}

TEST_F(SilentHost, FirstWritesAndOpensDoNotWaitForTheLocksOfItsDiskDescription) {
  DiskHandle& disk = open_written_disk(writer_host, 1);
  EXPECT_EQ(describe_disk(silent_host, "disk-2").allocated_size, extent_size);
  cluster.simulator.run_for(100ms);
  cluster.crash_host(silent_host);
  const Duration start_time = cluster.simulator.get_time();
  cluster.open_disk(writer_host, "disk-2");
  EXPECT_LT(cluster.simulator.get_time() - start_time, max_stall);
  expect_prompt_first_writes(disk, 1);
}

TEST_F(SilentHost, ARefillDoesNotWaitForTheLocksOfItsCleanupAfterAFence) {
  open_written_disk(writer_host, 1);
  cluster.fence_host(writer_host);
  cluster.simulator.run_for(3s);  // The first active host returns the reservations.
  cluster.start_host(writer_host);
  cluster.simulator.run_for(100ms);
  cluster.crash_host(silent_host);
  expect_prompt_first_writes(cluster.open_disk(writer_host, "disk-2"), 1);
}

TEST_F(SilentHost, ATrimDoesNotWaitForABitmapThatItUsedEarlier) {
  DiskHandle& disk = open_written_disk(writer_host, 1);
  open_written_disk(silent_host, 1);
  cluster.crash_host(silent_host);
  const Duration start_time = cluster.simulator.get_time();
  EXPECT_TRUE(cluster.zero_range(disk, 0, extent_size, true));
  EXPECT_LT(cluster.simulator.get_time() - start_time, max_stall);
}

TEST_F(SilentHost, ARefillDoesNotWaitForExtentsThatItHasTrimmed) {
  DiskHandle& trimmed_disk = open_written_disk(silent_host, 200);
  ASSERT_TRUE(cluster.zero_range(trimmed_disk, 100 * extent_size, 100 * extent_size, true));
  DiskHandle& disk = open_written_disk(writer_host, 1);
  cluster.crash_host(silent_host);
  expect_prompt_first_writes(disk, 1);
}

TEST_F(SilentHost, ARefillDoesNotWaitForReservationsThatItHasReturned) {
  open_written_disk(silent_host, 600);
  cluster.simulator.run_for(40s);  // Its idle pool shrinks.
  DiskHandle& disk = open_written_disk(writer_host, 1);
  cluster.crash_host(silent_host);
  expect_prompt_first_writes(disk, 1);
}

TEST_F(SilentHost, AnIdlePoolKeepsOneBatchWhileTheOtherWaitsForItsBitmap) {
  DiskHandle& disk = open_written_disk(writer_host, 520);
  crash_bitmap_holder(open_written_disk(silent_host, 1));
  cluster.simulator.run_for(40s);
  expect_prompt_first_writes(disk, 520);
}

}  // namespace
}  // namespace fencevol
