#include "host/disk/catalog/catalog.h"
#include "host/disk/catalog/disk_name.h"
#include "unit/disk/disk_cluster.h"

namespace fencevol {
namespace {

// Returns names of the maximum size in one bucket. Fifteen of them exceed one page.
std::vector<std::string> make_colliding_names(size_t count) {
  std::vector<std::string> names;
  for (uint64_t number = 0; names.size() < count; ++number) {
    std::string name = fmt::format("{:0{}}", number, max_disk_name_size);
    if (Catalog::get_bucket(name) == 0) {
      names.push_back(std::move(name));
    }
  }
  return names;
}

Status rename_disk(DiskCluster& cluster, size_t host, const std::string& name,
                   const std::string& new_name) {
  return cluster.run_operation<Status>(
      [&](auto done) { cluster.get_manager(host).rename_disk(name, new_name, done); });
}

Task<> rename_repeatedly(DiskManager& manager, uint64_t& rename_count) {
  for (;; ++rename_count) {
    const Status status = co_await await_callback<Status>([&](auto done) {
      manager.rename_disk(std::to_string(rename_count), std::to_string(rename_count + 1), done);
    });
    EXPECT_TRUE(status);
  }
}

TEST(RenameTest, MovesEntriesWithinAndBetweenFullPages) {
  DiskCluster cluster;
  const std::vector<std::string> names = make_colliding_names(40);
  ASSERT_TRUE(cluster.create_disks(0, {names.begin(), names.begin() + 20}, mebibyte));
  for (size_t index = 0; index < 20; ++index) {
    ASSERT_TRUE(rename_disk(cluster, index % 3, names[index], names[20 + index]));
  }
  EXPECT_EQ(get_error_code(rename_disk(cluster, 0, names[0], "a")), ErrorCode::not_found);
  const std::vector<DiskInfo> disks = cluster.list_disks(1);
  EXPECT_TRUE(std::ranges::equal(disks, std::span(names).subspan(20), {}, &DiskInfo::name));
  EXPECT_TRUE(cluster.check_metadata(2).problems.empty());
}

TEST(RenameTest, DiskHasOneNameDuringRenamesAndAfterACrash) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    DiskCluster cluster({.seed = seed});
    DiskHandle& handle = cluster.create_and_open_disk(0, "0", 4 * mebibyte);
    ASSERT_TRUE(cluster.write_extents(handle, 0, 4, 1));
    cluster.close_disk(handle);
    uint64_t rename_count = 0;
    cluster.hosts[0]->tasks.spawn(rename_repeatedly(cluster.get_manager(0), rename_count));
    for (int round = 0; round < 5; ++round) {
      EXPECT_EQ(cluster.list_disks(1).size(), 1U);
      EXPECT_EQ(cluster.check_metadata(2).problems, std::vector<std::string>{});
    }
    cluster.simulator.run_for(cluster.simulator.get_random().draw_duration(1us, 5ms));
    cluster.fence_host(0);
    const std::vector<DiskInfo> disks = cluster.list_disks(1);
    ASSERT_EQ(disks.size(), 1U);
    EXPECT_GT(rename_count, 0U);
    EXPECT_LE(std::stoull(disks[0].name) - rename_count, 1U);
    EXPECT_EQ(cluster.check_metadata(2).mapped_extent_count, 4U);
  }
}

}  // namespace
}  // namespace fencevol
