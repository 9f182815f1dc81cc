#include "cli/local_cluster/local_placement.h"

#include <gtest/gtest.h>

#include "cli/local_cluster/local_config.h"

namespace fencevol {
namespace {

ClusterConfig make_cluster(size_t host_count) {
  ClusterConfig cluster;
  cluster.data_shard_count = 4;
  cluster.shard_group_count = 3;  // Four data shards need only two.
  cluster.targets.resize(2);
  cluster.hosts.resize(host_count);
  for (size_t index = 0; index < cluster.targets.size(); ++index) {
    cluster.targets[index].name = fmt::format("target-{}", index);
  }
  for (size_t index = 0; index < host_count; ++index) {
    cluster.hosts[index].name = fmt::format("host-{}", index);
  }
  return cluster;
}

auto plan_options(size_t host_count, std::string_view cpus, PlacementMode mode) {
  return plan_cpu_options(make_cluster(host_count), parse_cpu_list(cpus).value(), mode);
}

TEST(LocalPlacement, GivesEachDataThreadACpuThatNoOtherThreadUses) {
  const auto options = plan_options(32, "2-5,8-11", PlacementMode::automatic).value();
  EXPECT_EQ(options.at("target-0"), "--cpus=8,9,10,11 --data-cpus=2,3");
  EXPECT_EQ(options.at("target-1"), "--cpus=8,9,10,11 --data-cpus=4,5");
  EXPECT_EQ(options.at("host-31"), "--cpus=8,9,10,11");
}

TEST(LocalPlacement, PlacesASmallClusterOnlyOnRequest) {
  EXPECT_TRUE(plan_options(31, "0-31", PlacementMode::automatic).value().empty());
  EXPECT_EQ(plan_options(1, "0-31", PlacementMode::on).value().size(), 3);
  EXPECT_TRUE(plan_options(64, "0-31", PlacementMode::off).value().empty());
}

TEST(LocalPlacement, LeavesHalfOfTheCpusToTheHosts) {
  EXPECT_TRUE(plan_options(64, "0-6", PlacementMode::automatic).value().empty());
  EXPECT_EQ(plan_options(64, "0-6", PlacementMode::on).error().message,
            "--cpu-placement on: 4 data threads need 8 CPUs, and 7 are available");
}

TEST(LocalPlacement, ALargeClusterGetsAFourthDataThreadOnALargeMachine) {
  ConfigValues values = create_local_config({.host_count = 32}, 24).value().values;
  EXPECT_EQ(values["shard_group_count"], "4");
  EXPECT_EQ(values["data_shard_count"], "8");
}

TEST(LocalPlacement, OtherClustersKeepTheirShardCounts) {
  const auto has_shard_count = [](const LocalClusterOptions& options, size_t cpu_count) {
    return create_local_config(options, cpu_count).value().values.contains("data_shard_count");
  };
  EXPECT_FALSE(has_shard_count({.host_count = 31}, 24));
  EXPECT_FALSE(has_shard_count({.host_count = 32}, 23));
  EXPECT_FALSE(has_shard_count({.host_count = 32, .pair_count = 2}, 24));
  EXPECT_FALSE(has_shard_count({.host_count = 32, .placement_mode = PlacementMode::off}, 24));
  EXPECT_FALSE(has_shard_count({.host_count = 32, .assignments = {"shard_group_count=2"}}, 24));
}

TEST(CpuList, IsSortedAndRejectsMalformedRanges) {
  EXPECT_EQ(parse_cpu_list("7,0-2,1").value(), (CpuList{0, 1, 2, 7}));
  for (const char* text : {"a", "3-1", "1-", "-1", "1-2-3", "1024", "0-99999999999"}) {
    EXPECT_FALSE(parse_cpu_list(text)) << text;
  }
}

}  // namespace
}  // namespace fencevol
