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

}  // namespace
}  // namespace fencevol
