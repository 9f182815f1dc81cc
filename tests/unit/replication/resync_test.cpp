#include <gtest/gtest.h>

#include "idle_cluster.h"
#include "target/replication/resync/copy_pacer.h"

namespace fencevol {
namespace {

// Starts target 0 with a disk of `latency`, and waits until it has received more than `byte_count`.
void start_slow_joiner(TestCluster& cluster, Duration latency, uint64_t byte_count) {
  cluster.get_machine(0).get_disk().set_conditions(
      {.min_latency = latency, .max_latency = latency});
  cluster.start_target(0);
  ASSERT_TRUE(cluster.wait_until([&] {
    const std::vector<ReplicaStatistics> shards = cluster.collect_statistics(0);
    return !shards.empty() && shards[data_shard].report.resync_copied_bytes > byte_count;
  }));
}

uint64_t get_sent_bytes(TestCluster& cluster) {
  return cluster.collect_statistics(1)[data_shard].resync_sent_bytes;
}

TEST(Resync, CopiesAtMostTwiceWhatChanged) {
  TestCluster cluster(make_idle_options(8, 32 * mebibyte));
  write_blocks(cluster, 0, 8 * blocks_per_extent);
  exclude_target_0(cluster);
  constexpr uint64_t changed_block_count = 8 * 5;
  for (ExtentIndex extent = 0; extent < 8; ++extent) {
    write_blocks(cluster, extent * blocks_per_extent + 7, 5);
  }
  get_service(cluster).zero_blocks({3, BlockMask::make_range(100, 200)});
  cluster.start_target(0);
  cluster.verify_replicas();
  const uint64_t sent_bytes = get_sent_bytes(cluster);
  EXPECT_GE(sent_bytes, changed_block_count * block_size);
  EXPECT_LE(sent_bytes, 2 * changed_block_count * block_size);
}

TEST(Resync, SlowReadDoesNotOverwriteANewerForwardedWrite) {
  TestCluster cluster(make_idle_options(1, 16 * mebibyte));
  exclude_target_0(cluster);
  write_blocks(cluster, 0, 16);
  SimulatedDisk& source_disk = cluster.get_machine(1).get_disk();
  source_disk.set_conditions({.min_latency = 300ms, .max_latency = 300ms});
  cluster.start_target(0);
  ASSERT_TRUE(cluster.wait_until([&] {
    const std::vector<ReplicaStatistics> shards = cluster.collect_statistics(0);
    return !shards.empty() && shards[data_shard].report.role == ReplicaRole::resyncing;
  }));
  cluster.run_for(10ms);
  source_disk.set_conditions({});
  const uint64_t superseded_count = get_counter("replication.resync_read_superseded");
  write_blocks(cluster, 5, 1);
  get_service(cluster).zero_blocks({0, BlockMask::make_single(7)});
  cluster.verify_replicas();
  EXPECT_GT(get_counter("replication.resync_read_superseded"), superseded_count);
}

TEST(Resync, ConvergesUnderLoad) {
  TestCluster cluster({.store_size = 16 * mebibyte, .workload = {.interval = 500us}});
  cluster.kill_target(0);
  cluster.get_machine(0).get_disk().erase_files();
  cluster.get_machine(1).get_disk().set_conditions({.max_latency = 30ms});
  cluster.start_target(0);
  EXPECT_TRUE(cluster.wait_until([&] {
    return std::ranges::all_of(cluster.get_view().shards,
                               [](const ShardEntry& entry) { return entry.in_sync.size() == 2; });
  }));
  // Later writes would overwrite a wrong block.
  cluster.set_writing(false);
  cluster.verify_replicas();
}

TEST(Resync, KeepsItsShareWhileTheJoinerIsSlow) {
  TestCluster cluster(make_idle_options(9, 32 * mebibyte));
  exclude_target_0(cluster);
  write_blocks(cluster, 0, 8 * blocks_per_extent);
  start_slow_joiner(cluster, 500ms, 0);
  constexpr uint64_t forwarded_bytes = 12 * extent_size;
  for (uint64_t size = 0; size < forwarded_bytes; size += extent_size) {
    write_blocks(cluster, 8 * blocks_per_extent, blocks_per_extent);
  }
  EXPECT_GE(get_sent_bytes(cluster), forwarded_bytes + forwarded_bytes / 2);
  cluster.get_machine(0).get_disk().set_conditions({});
  cluster.verify_replicas();
}

// The parameter says whether the joiner's store is empty, so that the base is LSN 0.
class StalledJoiner : public testing::TestWithParam<bool> {
 protected:
  static constexpr uint32_t extent_count = 80;

  void SetUp() override {
    write_blocks(cluster, 0, blocks_per_extent);
    exclude_target_0(cluster);
    write_blocks(cluster, 0, extent_count * blocks_per_extent);
    if (GetParam()) {
      cluster.get_machine(0).get_disk().erase_files();
    }
    start_slow_joiner(cluster, 20ms, 8 * mebibyte);
    interrupted_count = get_counter("replication.resync_interrupted");
  }

  void stall_joiner_until_rewind() {
    const uint64_t stalled_count = get_counter("replication.resync_stalled");
    cluster.get_machine(0).get_disk().set_conditions({.is_stalled = true});
    while (get_counter("replication.resync_stalled") == stalled_count && !HasFailure()) {
      write_blocks(cluster, 0, blocks_per_extent);
    }
  }

  TestCluster cluster{make_idle_options(extent_count, 256 * mebibyte)};
  uint64_t interrupted_count = 0;
};

TEST_P(StalledJoiner, NeitherStopsCommitsNorRestartsTheCopy) {
  stall_joiner_until_rewind();
  const uint64_t sent_bytes = get_sent_bytes(cluster);
  write_blocks(cluster, blocks_per_extent + 3, 5);
  write_blocks(cluster, (extent_count - 1) * blocks_per_extent, 5);
  get_service(cluster).zero_blocks({2, BlockMask::make_full()});
  get_service(cluster).zero_blocks({3, BlockMask::make_range(10, 20)});
  cluster.run_for(5s);
  EXPECT_EQ(get_sent_bytes(cluster), sent_bytes);

  cluster.get_machine(0).get_disk().set_conditions({});
  cluster.verify_replicas();
  EXPECT_EQ(get_counter("replication.resync_interrupted"), interrupted_count);
  EXPECT_LT(get_sent_bytes(cluster) - sent_bytes, (extent_count - 8) * extent_size);
}

// At a rewind, the joiner has blocks of extents that the cursor has not finished: those that were
// forwarded after the scan, and the first part of the extent that was being read.
TEST_P(StalledJoiner, ReceivesTheDiscardsOfExtentsThatItHasInPart) {
  for (uint32_t round = 0; round < 2; ++round) {
    for (ExtentIndex extent = 1; extent < extent_count; ++extent) {
      write_blocks(cluster, extent * blocks_per_extent + 10 * round, 1);
    }
    stall_joiner_until_rewind();
    for (ExtentIndex extent = 1; extent < extent_count; ++extent) {
      const uint32_t end = extent % 8 == round ? blocks_per_extent : 10 * round + 5;
      get_service(cluster).zero_blocks({extent, BlockMask::make_range(10 * round, end)});
    }
    const uint64_t sent_bytes = get_sent_bytes(cluster);
    cluster.get_machine(0).get_disk().set_conditions({.min_latency = 20ms, .max_latency = 20ms});
    ASSERT_TRUE(
        cluster.wait_until([&] { return get_sent_bytes(cluster) > sent_bytes + 4 * mebibyte; }));
  }
  cluster.get_machine(0).get_disk().set_conditions({});
  cluster.verify_replicas();
  EXPECT_EQ(get_counter("replication.resync_interrupted"), interrupted_count);
}

INSTANTIATE_TEST_SUITE_P(Resync, StalledJoiner, testing::Bool());

TEST(CopyPacer, NarrowsTheWindowWhileTheShardIsBusy) {
  CopyPacer pacer;
  TimePoint now(1s);
  const auto get_window_after_writes = [&](Duration write_interval) {
    for (const TimePoint end = now + 100ms; now < end; now += write_interval) {
      pacer.record_foreground_bytes(block_size, now);
      pacer.record_copied_bytes(block_size);
    }
    return pacer.get_limits(now).window_bytes;
  };
  const uint64_t idle_window = pacer.get_limits(now).window_bytes;
  EXPECT_EQ(get_window_after_writes(1ms), idle_window);
  EXPECT_LT(get_window_after_writes(100us), idle_window);
  EXPECT_EQ(get_window_after_writes(1ms), idle_window);

  pacer.record_foreground_bytes(2 * mebibyte, now);
  EXPECT_GT(pacer.get_limits(now).window_bytes, idle_window);
  pacer.record_copied_bytes(mebibyte);
  EXPECT_LT(pacer.get_limits(now).window_bytes, idle_window);
}

TEST(Resync, SurvivesInterruptionsOnEitherSide) {
  TestCluster cluster(make_idle_options(8, 32 * mebibyte));
  write_blocks(cluster, 0, 8 * blocks_per_extent);
  exclude_target_0(cluster);
  const uint64_t completed_count = get_counter("replication.resync_completed");
  for (const size_t victim : {0, 1, 0}) {
    write_blocks(cluster, 0, 6 * blocks_per_extent);
    cluster.get_machine(0).get_disk().set_conditions({.min_latency = 20ms, .max_latency = 30ms});
    cluster.start_target(0);
    ASSERT_TRUE(cluster.wait_until([&] {
      const std::vector<ReplicaStatistics> shards = cluster.collect_statistics(0);
      return !shards.empty() && shards[data_shard].report.resync_copied_bytes != 0;
    }));
    cluster.get_machine(victim).cut_power();
    ASSERT_EQ(cluster.get_entry(data_shard).in_sync.size(), 1U);
    if (victim == 1) {
      cluster.start_target(1);
      get_service(cluster);
      cluster.kill_target(0);
    }
    get_service(cluster).zero_blocks({0, BlockMask::make_range(0, 50)});
  }
  cluster.start_target(0);
  cluster.verify_replicas();
  EXPECT_GT(get_counter("replication.resync_completed"), completed_count);
}

TEST(Resync, DiscardsMakeRoomForTheDataOfEarlierExtents) {
  constexpr uint32_t extent_count = 8;
  TestCluster cluster(make_idle_options(2 * extent_count, 16 * mebibyte));
  write_blocks(cluster, extent_count * blocks_per_extent, extent_count * blocks_per_extent);
  exclude_target_0(cluster);
  for (ExtentIndex extent = extent_count; extent < 2 * extent_count; ++extent) {
    get_service(cluster).zero_blocks({extent, BlockMask::make_full()});
  }
  write_blocks(cluster, 0, extent_count * blocks_per_extent);
  const uint64_t restart_count = get_counter("replication.resync_out_of_space");
  cluster.start_target(0);
  cluster.verify_replicas();
  EXPECT_EQ(get_counter("replication.resync_out_of_space"), restart_count);
}

TEST(Resync, EndsItsBackoffWhenAnotherShardJoins) {
  constexpr uint32_t extent_count = 8;
  constexpr size_t other_shard = 2;
  ClusterOptions options = make_idle_options(extent_count, 32 * mebibyte);
  options.data_shard_count = 2;
  TestCluster cluster(options);
  write_blocks(cluster, 0, extent_count * blocks_per_extent);
  exclude_target_0(cluster);
  obtain_quota(cluster, other_shard, extent_count * blocks_per_extent);
  cluster.get_machine(0).get_disk().erase_files();
  cluster.get_simulator().get_cluster_config().targets[0].settings.target.store_size = 8 * mebibyte;
  const uint64_t failure_count = get_counter("replication.resync_out_of_space");
  cluster.start_target(0);
  // After this many failures the backoff is at its maximum of 8 s.
  ASSERT_TRUE(cluster.wait_until(
      [&] { return get_counter("replication.resync_out_of_space") >= failure_count + 7; }));

  for (ExtentIndex extent = 0; extent < extent_count; ++extent) {
    get_service(cluster).zero_blocks({extent, BlockMask::make_full()});
  }
  wait_for_last_commit(cluster);
  obtain_quota(cluster, other_shard, 0);
  EXPECT_TRUE(
      cluster.wait_until([&] { return cluster.get_entry(data_shard).in_sync.size() == 2; }, 2s));
}

class Repair : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_idle_options(1, 16 * mebibyte);
    options.scrub_interval = 100s;
    return options;
  }

  Repair() : cluster_(make_options()) {
    write_blocks(cluster_, 0, 16);
    cluster_.run_for(1s);
  }

  uint64_t get_repaired_count(size_t target) {
    return cluster_.collect_statistics(target)[data_shard].repaired_block_count;
  }

  TestCluster cluster_;  // Target 1 is the primary of the data shard.
};

TEST_F(Repair, ReadFetchesACorruptBlockFromTheBackup) {
  cluster_.corrupt_block(1, data_shard, 5);
  cluster_.verify_replicas();
  EXPECT_EQ(get_repaired_count(1), 1U);
}

TEST_F(Repair, PrimaryWhoseReadsAllFailServesTheBackupsCopies) {
  cluster_.get_machine(1).get_disk().set_conditions({.read_failure_probability = 1});
  cluster_.verify_blocks();
}

TEST_F(Repair, ReadFailsIfNoCopyIsReadable) {
  cluster_.corrupt_block(0, data_shard, 5);
  cluster_.corrupt_block(1, data_shard, 5);
  get_service(cluster_).read_extent(0);
  EXPECT_TRUE(
      cluster_.wait_until([&] { return cluster_.get_oracle(data_shard).failed_read_count == 1; }));
}

TEST_F(Repair, BackgroundScrubRepairsTheBackup) {
  cluster_.corrupt_block(0, data_shard, 5);
  EXPECT_TRUE(cluster_.wait_until([&] { return get_repaired_count(0) == 1; }));
  cluster_.verify_replicas();
}

TEST_F(Repair, ScrubReportsRepairedAndUnrepairedBlocks) {
  cluster_.corrupt_block(0, data_shard, 5);
  cluster_.corrupt_block(0, data_shard, 6);
  cluster_.corrupt_block(1, data_shard, 6);
  const ScrubReport report =
      cluster_.get_simulator().run_task(cluster_.get_replicas(0).scrub_replicas())->at(data_shard);
  EXPECT_TRUE(report.is_complete);
  EXPECT_EQ(report.verified_block_count, 16U);
  EXPECT_EQ(report.repaired_block_count, 1U);
  EXPECT_EQ(report.unrepaired_block_count, 1U);
}

TEST(Scrub, RequestedPassPausesOnlyWhileTheLogIsInUse) {
  TestCluster cluster({.workload = {.interval = 200us}});
  const auto count_pauses = [&] {
    const uint64_t pause_count = get_counter("replication.scrub_paused_for_writes");
    EXPECT_TRUE(cluster.get_simulator().run_task(cluster.get_replicas(0).scrub_replicas()));
    return get_counter("replication.scrub_paused_for_writes") - pause_count;
  };
  ASSERT_TRUE(cluster.wait_for_commits());
  EXPECT_GT(count_pauses(), 0U);
  cluster.set_writing(false);
  cluster.run_for(5s);
  EXPECT_EQ(count_pauses(), 0U);
}

// A repair has no effect either if compaction moves the corrupt block before it is durable.
TEST_F(Repair, ScrubRepeatsARepairThatHadNoEffect) {
  cluster_.corrupt_block(0, data_shard, 5);
  const auto has_intact_copy = [&] {
    return !cluster_.find_block_copies(0, data_shard, 5).empty();
  };
  bool is_finished = false;
  TaskScope tasks;
  tasks.spawn(cluster_.get_replicas(0).scrub_replicas(), [&](const auto&) { is_finished = true; });
  ASSERT_TRUE(cluster_.get_simulator().run_until(has_intact_copy));
  cluster_.corrupt_block(0, data_shard, 5);
  ASSERT_TRUE(cluster_.get_simulator().run_until([&] { return is_finished; }));
  EXPECT_TRUE(has_intact_copy());
}

TEST_F(Repair, ResyncCopiesAnUnreadableBlockAsCorrupt) {
  exclude_target_0(cluster_);
  write_blocks(cluster_, 5, 1);
  cluster_.corrupt_block(1, data_shard, 5);
  cluster_.start_target(0);
  abandon_resync_blocks(cluster_, 1);
  ASSERT_TRUE(cluster_.wait_until_healthy());
  cluster_.kill_target(1);
  get_service(cluster_).read_extent(0);
  EXPECT_TRUE(
      cluster_.wait_until([&] { return cluster_.get_oracle(data_shard).failed_read_count == 1; }));
}

}  // namespace
}  // namespace fencevol
