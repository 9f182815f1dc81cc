// First writes to extents that other clients keep trimming.
#include "unit/disk/snapshot_cluster.h"

namespace fencevol {
namespace {

constexpr size_t host_count = 4;
constexpr size_t clients_per_host = 8;
constexpr uint64_t disk_size = host_count * clients_per_host * extent_size;

enum class Modification : uint8_t { write, partial_write, allocating_zero };

class TrimmedHoleTest : public testing::TestWithParam<std::tuple<std::string, Modification>> {
 protected:
  Task<> run_trimmer(size_t host, DiskHandle& handle) {
    while (true) {
      EXPECT_TRUE(co_await await_callback<Status>(
          [&](auto done) { handle.zero(0, disk_size, /*deallocate=*/true, done); }));
      co_await sleep_for(cluster.get_loop(host), 100us);
    }
  }

  Task<> run_writer(size_t host, DiskHandle& handle, uint64_t offset) {
    const Modification modification = std::get<Modification>(GetParam());
    const Bytes data(modification == Modification::write ? block_size : block_size / 2, 1);
    while (true) {
      const uint64_t initial_count = completed_count;
      EXPECT_TRUE(co_await await_callback<Status>([&](auto done) {
        if (modification == Modification::allocating_zero) {
          handle.zero(offset, block_size, /*deallocate=*/false, done);
        } else {
          handle.write(offset, data, done);
        }
      }));
      max_pass_count = std::max(max_pass_count, completed_count++ - initial_count);
      co_await sleep_for(cluster.get_loop(host), 100us);
    }
  }

  SnapshotCluster cluster{{.host_count = host_count}};
  uint64_t completed_count = 0;
  uint64_t max_pass_count = 0;  // Of the writes that have completed during one write.
};

TEST_P(TrimmedHoleTest, AWriteIsPassedABoundedNumberOfTimes) {
  ASSERT_TRUE(cluster.create_disks(0, {"plain", "parent"}, disk_size));
  ASSERT_TRUE(cluster.create_snapshots(0, {"parent@old"}));
  ASSERT_TRUE(cluster.clone_snapshot(0, "parent@old", {"clone"}));
  for (size_t index = 0; index < host_count * clients_per_host; ++index) {
    const size_t host = index % host_count;
    DiskHandle& handle = cluster.open_disk(host, std::get<std::string>(GetParam()));
    cluster.hosts[host]->tasks.spawn(
        index % 3 == 0 ? run_trimmer(host, handle) : run_writer(host, handle, index * extent_size));
  }
  ASSERT_TRUE(cluster.simulator.run_until([&] { return completed_count >= 500; }, 2min));
  EXPECT_LE(max_pass_count, 2 * host_count * clients_per_host);
}

INSTANTIATE_TEST_SUITE_P(, TrimmedHoleTest,
                         testing::Combine(testing::Values("plain", "clone"),
                                          testing::Values(Modification::write,
                                                          Modification::partial_write,
                                                          Modification::allocating_zero)));

}  // namespace
}  // namespace fencevol
