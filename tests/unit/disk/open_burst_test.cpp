#include "unit/disk/disk_cluster.h"

namespace fencevol {
namespace {

TEST(OpenBurst, AsksNoConnectionOnceForEachOpen) {
  constexpr size_t open_count = 200;
  DiskCluster cluster;
  ASSERT_TRUE(cluster.create_disks(0, {"lun"}, mebibyte));
  auto& handles = cluster.hosts[0]->handles;
  size_t query_count = 0;
  const auto start_open = [&] {
    cluster.get_manager(0).open_disk(
        "lun", [&query_count] { return ++query_count == 0; },
        [&handles](auto handle) { handles.push_back(std::move(handle).value()); });
  };
  start_open();
  ASSERT_TRUE(cluster.simulator.run_until([&] { return handles.size() == 1; }));
  for (size_t index = 0; index < open_count; ++index) {
    start_open();
  }
  ASSERT_TRUE(cluster.simulator.run_until([&] { return handles.size() == 1 + open_count; }));
  EXPECT_GT(query_count, 0);
  EXPECT_LT(query_count, open_count / 2);
}

TEST(UnlockBurst, AsksNoConnectionOnceForEachUnlock) {
  constexpr size_t lock_count = 200;
  DiskCluster cluster;
  DiskHandle& holder = cluster.create_and_open_disk(0, "lun", mebibyte);
  size_t query_count = 0;
  cluster.open_disk(0, "lun").set_submission_barrier([&query_count](bool, Callback<> done) {
    ++query_count;
    done();
  });
  std::vector<RangeLockId> ids;
  for (uint64_t offset = 0; offset < lock_count; ++offset) {
    ASSERT_TRUE(cluster.run_operation<bool>([&](auto done) {
      ids.push_back(holder.acquire_lock({offset, 1, LockMode::exclusive}, true, done));
    }));
  }
  size_t release_count = 0;
  for (const RangeLockId id : ids) {
    holder.release_lock(id, [&](const Status& status) { release_count += status ? 1 : 0; });
  }
  ASSERT_TRUE(cluster.simulator.run_until([&] { return release_count == lock_count; }));
  EXPECT_GT(query_count, 0);
  EXPECT_LT(query_count, lock_count / 2);
}

}  // namespace
}  // namespace fencevol
