// A backlog on a link or in a log delays commits, but excludes no target that works.
#include <gtest/gtest.h>

#include <numeric>

#include "test_cluster.h"

namespace fencevol {
namespace {

// Shards 1 and 2 share a log on each target. Target 1 is the primary of shard 1.
class Overload : public testing::Test {
 protected:
  explicit Overload(uint32_t min_copies = 1)
      : cluster({.store_size = 256 * mebibyte, .min_copies = min_copies}) {}

  void append_backlog(size_t shard, uint64_t size) {
    std::vector<BlockIndex> blocks(WorkloadOptions{}.blocks_per_extent);
    std::iota(blocks.begin(), blocks.end(), 0);
    for (uint64_t offset = 0; offset < size; offset += blocks.size() * block_size) {
      cluster.get_oracle(shard).service->write_blocks(blocks);
    }
  }

  void set_disk_conditions(size_t target, const DiskConditions& conditions) {
    cluster.get_machine(target).get_disk().set_conditions(conditions);
  }

  void set_both_disks_stalled(bool is_stalled) {
    set_disk_conditions(0, {.is_stalled = is_stalled});
    set_disk_conditions(1, {.is_stalled = is_stalled});
  }

  void limit_link_from_target_1(uint64_t bytes_per_second) {
    SimulatedNetwork& network = cluster.get_network();
    network.get_link(cluster.get_machine(1), cluster.get_machine(0)).conditions.bytes_per_second =
        bytes_per_second;
  }

  void expect_no_exclusion() {
    EXPECT_TRUE(cluster.wait_for_commits()) << cluster.describe_state();
    cluster.run_for(2s);
    EXPECT_EQ(cluster.get_revisions(), revisions);
    cluster.verify_replicas();
  }

  void expect_exclusion_of_stalled_disk() {
    for (const size_t target : {0, 1}) {
      set_disk_conditions(target, {.min_latency = 20ms, .max_latency = 20ms});
    }
    append_backlog(1, 24 * mebibyte);
    cluster.run_for(100ms);
    set_disk_conditions(1, {.is_stalled = true});
    EXPECT_TRUE(cluster.wait_until(
        [this] {
          return cluster.get_entry(1).in_sync == std::vector{TargetId{0}} &&
                 cluster.get_entry(2).in_sync == std::vector{TargetId{0}};
        },
        Settings{}.target_timeout + 400ms));
  }

  TestCluster cluster;
  const std::vector<uint64_t> revisions = cluster.get_revisions();
};

TEST_F(Overload, BackupIsNotSilentWhileKeepalivesWaitBehindRecords) {
  limit_link_from_target_1(8 * mebibyte);
  append_backlog(1, 24 * mebibyte);
  set_both_disks_stalled(true);
  cluster.run_for(2s);
  set_both_disks_stalled(false);
  expect_no_exclusion();
}

TEST_F(Overload, PrimaryIsNotExcludedForACommonStallThatHasEnded) {
  limit_link_from_target_1(8 * mebibyte);
  set_both_disks_stalled(true);
  cluster.run_for(1s);
  append_backlog(1, 24 * mebibyte);
  set_both_disks_stalled(false);
  expect_no_exclusion();
}

// With two required copies a slow disk is not excluded as such, but every stall rule applies.
class OverloadOfOneDisk : public Overload {
 protected:
  OverloadOfOneDisk() : Overload(2) {}
};

TEST_F(OverloadOfOneDisk, BackupMayWriteTheBacklogOfAnotherShardFirst) {
  set_disk_conditions(1, {.min_latency = 250ms, .max_latency = 250ms});
  append_backlog(1, 48 * mebibyte);
  cluster.run_for(15 * Settings{}.target_timeout);
  set_disk_conditions(1, {});
  expect_no_exclusion();
}

TEST_F(OverloadOfOneDisk, BacklogDoesNotShortenTheTimeoutOfADiskStall) {
  set_disk_conditions(1, {.min_latency = 500ms, .max_latency = 650ms});
  append_backlog(1, 16 * mebibyte);
  cluster.run_for(5s);
  set_disk_conditions(1, {});
  expect_no_exclusion();
}

TEST_F(Overload, DiskThatStallsDuringABacklogIsExcludedAfterTheTimeout) {
  expect_exclusion_of_stalled_disk();
}

// The other tests of this fixture could not fail otherwise.
TEST_F(OverloadOfOneDisk, DiskThatStallsDuringABacklogIsExcludedAfterTheTimeout) {
  expect_exclusion_of_stalled_disk();
}

// Each reconnect delivers a keepalive, and shard 2 keeps the backup's log in use.
TEST_F(Overload, LinkThatDeliversNoRecordWithinTheTimeoutEndsInAnExclusion) {
  SimulatedNetwork& network = cluster.get_network();
  network.get_options().min_buffer_size = network.get_options().max_buffer_size = kibibyte;
  network.get_link(cluster.get_machine(1), cluster.get_machine(0)).conditions = {20ms, 20ms};
  network.reset_connections(cluster.get_machine(0), cluster.get_machine(1));
  append_backlog(1, 1);
  EXPECT_TRUE(cluster.wait_until([this] { return cluster.get_entry(1).in_sync.size() == 1; },
                                 12 * Settings{}.target_timeout))
      << cluster.describe_state();
}

}  // namespace
}  // namespace fencevol
