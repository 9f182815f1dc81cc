#include "host/disk/catalog/catalog.h"
#include "base/counters.h"
#include "host/disk/catalog/disk_name.h"
#include "unit/disk/disk_cluster.h"

namespace fencevol {
namespace {

using OpenResult = Result<std::unique_ptr<DiskHandle>>;

OpenHistory get_open_history(DiskCluster& cluster, size_t host, uint64_t disk_id) {
  return cluster
      .run_operation<Result<OpenHistory>>(
          [&](auto done) { cluster.get_manager(host).get_open_history(disk_id, done); })
      .value();
}

// `is_open` is set when the open has completed.
void start_open(DiskCluster& cluster, size_t host, const std::string& name, bool& is_open,
                Function<bool()> is_client_closed) {
  cluster.get_manager(host).open_disk(
      name, std::move(is_client_closed), [&cluster, host, &is_open](OpenResult handle) {
        cluster.hosts[host]->handles.push_back(std::move(handle).value());
        is_open = true;
      });
}

bool is_never_closed() {
  return false;
}

// A rename would wait for its own lock, which such an id shares with the disk's layer.
TEST(CatalogPageTest, RefusesAnIdThatNamesAnotherAdvisoryResource) {
  const auto is_valid = [](uint64_t id, uint64_t parent_id) {
    return CatalogPage{.entries = {{.id = id, .layer = LayerRecord{.parent_id = parent_id}}}}
        .is_valid();
  };
  EXPECT_TRUE(is_valid(disk_id_limit - 1, 1));
  EXPECT_FALSE(is_valid(get_layer_resource(1).disk_id, 1));
  EXPECT_FALSE(is_valid(1, disk_id_limit));
  EXPECT_FALSE(DiskHeader{.id = disk_id_limit}.is_valid());
}

TEST(DiskNameTest, AcceptsPrintableUtf8) {
  for (const char* name : {"a", "vm 1/disk \"0\"", "größe-日本-😀"}) {
    EXPECT_TRUE(validate_disk_name(name)) << name;
  }
  EXPECT_TRUE(validate_disk_name(std::string(max_disk_name_size, 'x')));
}

TEST(DiskNameTest, RefusesEverythingElse) {
  for (const char* name : {"", "a\n", "\x7f", "\xc2\x85", "\xff", "a\xe6\x97", "\xc0\xaf",
                           "\xed\xa0\x80", "-a", "/a", " a", "a ", "\ufeffa", "a\u200b"}) {
    EXPECT_EQ(get_error_code(validate_disk_name(name)), ErrorCode::invalid_argument) << name;
  }
  EXPECT_FALSE(validate_disk_name(std::string("a\0b", 3)));
  EXPECT_FALSE(validate_disk_name("a\xd8\x9c")) << "U+061C, the Arabic letter mark";
  EXPECT_TRUE(validate_stored_disk_name("a\xd8\x9c"));
  EXPECT_FALSE(validate_disk_name(std::string(max_disk_name_size + 1, 'x')));
}

TEST(CatalogTest, CreatesNoDiskIfAnyArgumentIsRefused) {
  DiskCluster cluster;
  ASSERT_TRUE(cluster.create_disks(0, {"taken"}, mebibyte));
  const auto create = [&](std::vector<std::string> names, uint64_t size) {
    return get_error_code(cluster.create_disks(1, std::move(names), size));
  };
  EXPECT_EQ(create({"a", "taken"}, mebibyte), ErrorCode::already_exists);
  EXPECT_EQ(create({"a", "a"}, mebibyte), ErrorCode::invalid_argument);
  EXPECT_EQ(create({"a", "\n"}, mebibyte), ErrorCode::invalid_argument);
  EXPECT_EQ(create({"a"}, 0), ErrorCode::invalid_argument);
  EXPECT_EQ(create({"a"}, cluster.view.volume_size + 1), ErrorCode::invalid_argument);
  EXPECT_EQ(cluster.list_disks(2).size(), 1);
}

TEST(CatalogTest, OneOfConcurrentCreationsOfANameSucceeds) {
  DiskCluster cluster;
  std::vector<Status> results;
  for (size_t host = 0; host < cluster.hosts.size(); ++host) {
    cluster.get_manager(host).create_disks({"a"}, mebibyte, DiskPolicy::shared,
                                           [&](Status status) { results.push_back(status); });
  }
  ASSERT_TRUE(cluster.simulator.run_until([&] { return results.size() == cluster.hosts.size(); }));
  EXPECT_EQ(std::ranges::count_if(results, [](const Status& status) { return bool(status); }), 1);
}

TEST(CatalogTest, BucketsOverflowAndSurviveACrash) {
  DiskCluster cluster({.settings = {.cache_size = 8 * mebibyte}});
  std::vector<std::string> names(4000);
  for (size_t index = 0; index < names.size(); ++index) {
    names[index] = fmt::format("{:0>255}", index);
  }
  ASSERT_TRUE(cluster.create_disks(0, names, gibibyte));
  cluster.fence_host(0);
  EXPECT_GT(get_counters()["disk.catalog_page_added"], 0);
  ASSERT_TRUE(cluster.delete_disk(1, names.back()));
  names.pop_back();
  std::vector<std::string> listed_names;
  for (const DiskInfo& disk : cluster.list_disks(2)) {
    listed_names.push_back(disk.name);
  }
  EXPECT_EQ(listed_names, names);
  EXPECT_EQ(cluster.check_metadata(1).problems, std::vector<std::string>{});
}

TEST(CatalogTest, ReusesTheSlotButNotTheIdOfADeletedDisk) {
  DiskCluster cluster;
  ASSERT_TRUE(cluster.create_disks(0, {"a"}, mebibyte));
  const uint64_t first_id = cluster.list_disks(0).at(0).id;
  ASSERT_TRUE(cluster.delete_disk(1, "a"));
  EXPECT_EQ(get_error_code(cluster.delete_disk(0, "a")), ErrorCode::not_found);
  ASSERT_TRUE(cluster.create_disks(0, {"a"}, mebibyte));
  const uint64_t second_id = cluster.list_disks(0).at(0).id;
  EXPECT_NE(second_id, first_id);
  EXPECT_EQ(get_disk_slot(second_id), get_disk_slot(first_id));
}

TEST(CatalogTest, HostsTakeSlotsFromDifferentPools) {
  DiskCluster cluster;
  ASSERT_TRUE(cluster.create_disks(0, {"a", "b"}, mebibyte));
  ASSERT_TRUE(cluster.create_disks(1, {"c"}, mebibyte));
  const std::vector<DiskInfo> disks = cluster.list_disks(2);
  EXPECT_EQ(disks.at(0).id, get_pool_slot(0, 0));
  EXPECT_EQ(disks.at(1).id, get_pool_slot(0, 1));
  EXPECT_EQ(disks.at(2).id, get_pool_slot(1, 0));
}

TEST(OpenTest, AnOpenDiskCanGrowButNotShrinkOrBeDeleted) {
  DiskCluster cluster;
  DiskHandle& disk = cluster.create_and_open_disk(0, "a", 2 * mebibyte);
  for (const size_t host : {0, 1}) {
    EXPECT_EQ(get_error_code(cluster.delete_disk(host, "a")), ErrorCode::busy);
    EXPECT_EQ(get_error_code(cluster.resize_disk(host, "a", mebibyte)), ErrorCode::busy);
  }
  EXPECT_TRUE(cluster.resize_disk(1, "a", 3 * mebibyte));
  EXPECT_EQ(cluster.list_disks(0).at(0).size, 3 * mebibyte);
  cluster.close_disk(disk);
  EXPECT_TRUE(cluster.delete_disk(1, "a"));
}

TEST(OpenTest, HistoryNamesTheLastOpenByAnotherHost) {
  DiskCluster cluster;
  const uint64_t id = cluster.create_and_open_disk(1, "a", mebibyte).get_info().id;
  EXPECT_EQ(get_open_history(cluster, 1, id).last_foreign_open, 0);
  cluster.open_disk(0, "a");
  cluster.open_disk(1, "a");
  cluster.open_disk(1, "a");
  cluster.fence_host(1);
  EXPECT_EQ(get_open_history(cluster, 0, id).last_foreign_open, 4);
  cluster.start_host(1);
  EXPECT_EQ(get_open_history(cluster, 1, id).open_count, 4);
  EXPECT_EQ(get_open_history(cluster, 1, id).last_foreign_open, 2);
}

TEST(OpenTest, OpenAndDeleteWaitForTheHandleOfADisconnectedClient) {
  for (const size_t host : {0, 1}) {
    DiskCluster cluster;
    ASSERT_TRUE(cluster.create_disks(0, {"a", "b"}, mebibyte));
    std::array<bool, 3> is_open{};
    start_open(cluster, 0, "a", is_open[0], [] { return true; });
    start_open(cluster, 0, "b", is_open[1], [] { return true; });
    ASSERT_TRUE(cluster.simulator.run_until([&] { return is_open[0] && is_open[1]; }));
    // Only another host's open skips a reader.
    for (const auto& handle : cluster.hosts[0]->handles) {
      if (host != 0 && handle->get_info().name == "a") {
        ASSERT_TRUE(cluster.write_extents(*handle, 0, 1, 1));
      }
    }

    std::optional<Status> deletion;
    start_open(cluster, host, "a", is_open[2], is_never_closed);
    cluster.get_manager(host).delete_disks({"b"}, [&](Status status) { deletion = status; });
    cluster.simulator.run_for(1s);
    EXPECT_FALSE(is_open[2] || deletion);

    for (const auto& handle : cluster.hosts[0]->handles) {
      handle->close([] {});
    }
    ASSERT_TRUE(cluster.simulator.run_until([&] { return is_open[2] && deletion; }));
    EXPECT_TRUE(*deletion);
  }
}

TEST(OpenTest, OpenWaitsUntilAWriterWithoutALeaseIsFenced) {
  DiskCluster cluster;
  ASSERT_TRUE(cluster.write_extents(cluster.create_and_open_disk(0, "a", mebibyte), 0, 1, 1));
  cluster.hosts[0]->lease->is_on = false;
  bool is_open = false;
  start_open(cluster, 1, "a", is_open, is_never_closed);
  cluster.simulator.run_for(1s);
  EXPECT_FALSE(is_open);
  cluster.fence_host(0);
  EXPECT_TRUE(cluster.simulator.run_until([&] { return is_open; }));
}

TEST(OpenTest, ManyHostsOpenOneDiskTwiceAtOnce) {
  constexpr size_t host_count = 64;
  DiskCluster cluster({.host_count = host_count, .settings = {.cache_size = mebibyte}});
  ASSERT_TRUE(cluster.create_disks(0, {"a"}, mebibyte));
  std::array<bool, 2 * host_count> is_open{};
  for (size_t index = 0; index < is_open.size(); ++index) {
    start_open(cluster, index % host_count, "a", is_open[index], is_never_closed);
  }
  ASSERT_TRUE(cluster.simulator.run_until([&] { return std::ranges::count(is_open, false) == 0; }));
  EXPECT_EQ(get_open_history(cluster, 0, cluster.list_disks(0).at(0).id).open_count,
            is_open.size());
}

}  // namespace
}  // namespace fencevol
