// A silent host delays nobody on a disk that it has closed, and no reader of one that it only
// reads.
#include "base/counters.h"
#include "unit/disk/disk_cluster.h"

namespace fencevol {
namespace {

constexpr uint64_t extent_count = 300;

class IdleHost : public testing::Test {
 protected:
  void create_private_disk(size_t host) {
    ASSERT_TRUE(cluster.run_operation<Status>([&](auto done) {
      cluster.get_manager(host).create_disks({"a"}, 4 * gibibyte, DiskPolicy::single_writer, done);
    }));
  }

  // Writes extents of two map blocks.
  void write_disk(DiskHandle& disk, uint8_t value) {
    ASSERT_TRUE(cluster.write_extents(disk, 0, extent_count, value));
    ASSERT_TRUE(
        cluster.write_extents(disk, entries_per_map_block, entries_per_map_block + 1, value));
    cluster.flush_disk(disk);
  }

  // Fails the test if `action` takes 100 ms, which only a wait for the crashed host can cause.
  void expect_no_wait(size_t crashed_host, const std::function<void()>& action) {
    cluster.crash_host(crashed_host);
    const TimePoint start_time = cluster.get_loop(1).get_time();
    action();
    EXPECT_LT(cluster.get_loop(1).get_time() - start_time, 100ms);
    cluster.simulator.run_for(200ms);
    EXPECT_TRUE(cluster.logs[0]->report.awaited_hosts.empty());
  }

  uint64_t count_locks(size_t host) { return cluster.hosts[host]->volume->get_report().lock_count; }

  // Returns a handle whose client has disconnected once `is_closed` is set.
  std::unique_ptr<DiskHandle> open_closable_disk(size_t host) {
    return cluster
        .run_operation<Result<std::unique_ptr<DiskHandle>>>([&](auto done) {
          cluster.get_manager(host).open_disk(
              "a", [this] { return is_closed; }, std::move(done));
        })
        .value();
  }

  bool is_closed = false;
  const Bytes data = Bytes(block_size, 7);
  DiskCluster cluster;
};

TEST_F(IdleHost, DelaysNoWriterOfADiskThatItHasCreated) {
  create_private_disk(0);
  cluster.simulator.run_for(100ms);
  expect_no_wait(0, [&] { write_disk(cluster.open_disk(1, "a"), 1); });
}

TEST_F(IdleHost, DelaysNoWriterOfADiskThatItHasClosed) {
  create_private_disk(0);
  DiskHandle& disk = cluster.open_disk(0, "a");
  write_disk(disk, 1);
  cluster.close_disk(disk);
  cluster.simulator.run_for(1100ms);
  expect_no_wait(0, [&] { write_disk(cluster.open_disk(1, "a"), 2); });
}

TEST_F(IdleHost, ReleasesTheExtentsOfAMapBlockThatWasRecalled) {
  DiskHandle& disk = cluster.create_and_open_disk(0, "a", 4 * gibibyte);
  DiskHandle& other = cluster.open_disk(1, "a");
  write_disk(disk, 1);
  ASSERT_TRUE(cluster.write_extents(other, extent_count, extent_count + 1, 2));
  cluster.close_disk(disk);
  cluster.simulator.run_for(1100ms);
  expect_no_wait(0, [&] { write_disk(other, 2); });
}

TEST_F(IdleHost, DelaysNoWriterOfTheSlotOfADiskThatItHasDeleted) {
  DiskHandle& disk = cluster.create_and_open_disk(0, "b", 4 * gibibyte);
  write_disk(disk, 1);
  const uint32_t slot = get_disk_slot(disk.get_info().id);
  cluster.close_disk(disk);
  cluster.simulator.run_for(1100ms);
  ASSERT_TRUE(cluster.delete_disk(0, "b"));
  create_private_disk(0);
  cluster.simulator.run_for(100ms);
  expect_no_wait(0, [&] {
    DiskHandle& next = cluster.open_disk(1, "a");
    EXPECT_EQ(get_disk_slot(next.get_info().id), slot);
    write_disk(next, 2);
  });
}

TEST_F(IdleHost, KeepsTheLocksOfADiskThatIsOpenedAgain) {
  DiskHandle& disk = cluster.create_and_open_disk(0, "a", 4 * gibibyte);
  write_disk(disk, 1);
  cluster.close_disk(disk);
  cluster.simulator.run_for(500ms);
  ASSERT_TRUE(cluster.write_bytes(cluster.open_disk(0, "a"), 0, data));
  cluster.simulator.run_for(2s);
  EXPECT_GT(count_locks(0), extent_count);
}

TEST_F(IdleHost, DelaysNoReaderOfATemplateThatItHasWrittenAndStillReads) {
  create_private_disk(0);
  DiskHandle& writer = cluster.open_disk(0, "a");
  write_disk(writer, 7);
  cluster.close_disk(writer);
  DiskHandle& reader = cluster.open_disk(0, "a");
  cluster.simulator.run_for(1100ms);
  // So many reads need a read barrier.
  const auto read_template = [&](DiskHandle& disk) {
    for (uint64_t extent = 0; extent < 100; ++extent) {
      ASSERT_EQ(cluster.read_bytes(disk, extent * extent_size, block_size), data);
    }
  };
  const uint64_t barrier_count = get_counters()["disk.read_barrier"];
  read_template(reader);
  cluster.simulator.run_for(100ms);
  expect_no_wait(0, [&] { read_template(cluster.open_disk(1, "a")); });
  EXPECT_EQ(get_counters()["disk.read_barrier"], barrier_count + 2);
}

TEST_F(IdleHost, CancelsTheFirstWriteOfAClientThatClosedBeforeAnotherOpen) {
  ASSERT_TRUE(cluster.create_disks(0, {"a"}, gibibyte));
  const std::unique_ptr<DiskHandle> disk = open_closable_disk(0);
  is_closed = true;
  DiskHandle& other = cluster.open_disk(1, "a");
  EXPECT_EQ(get_error_code(cluster.write_bytes(*disk, 0, data)), ErrorCode::connection_closed);
  EXPECT_EQ(cluster.read_bytes(other, 0, block_size), Bytes(block_size));
}

// Each write probes the other host, which waits for the end of its own closed client.
TEST_F(IdleHost, WaitingWritesOfTwoClosedClientsDoNotDeadlock) {
  create_private_disk(2);
  ASSERT_TRUE(cluster.write_bytes(cluster.open_disk(2, "a"), 0, data));
  const std::array disks{open_closable_disk(0), open_closable_disk(1)};
  bool is_cancelled = false;
  size_t failure_count = 0;
  for (const auto& disk : disks) {
    disk->set_wait_cancellation([&] { return is_cancelled; });
    disk->write(0, data, [&](const Status& status) { failure_count += status ? 0 : 1; });
  }
  cluster.simulator.run_for(1s);
  ASSERT_EQ(failure_count, 0);
  is_closed = true;
  cluster.simulator.run_for(50ms);
  is_cancelled = true;
  EXPECT_TRUE(cluster.simulator.run_until([&] { return failure_count == 2; }, 1s));
}

TEST_F(IdleHost, CancelsTheFirstWriteOfAClosedClientAfterAFailover) {
  ASSERT_TRUE(cluster.create_disks(0, {"a"}, gibibyte));
  const std::unique_ptr<DiskHandle> disk = open_closable_disk(0);
  is_closed = true;
  cluster.open_disk(1, "a");
  cluster.restart_primary(metadata_shard, true);
  EXPECT_EQ(get_error_code(cluster.write_bytes(*disk, 0, data)), ErrorCode::connection_closed);
}

TEST_F(IdleHost, ExecutesTheFirstWriteOfAClosedClientIfNoOpenHasFollowedItsOwn) {
  ASSERT_TRUE(cluster.create_disks(0, {"a"}, gibibyte));
  cluster.open_disk(0, "a");
  cluster.open_disk(1, "a");
  const std::unique_ptr<DiskHandle> disk = open_closable_disk(0);
  is_closed = true;
  EXPECT_TRUE(cluster.write_bytes(*disk, 0, data));
}

}  // namespace
}  // namespace fencevol
