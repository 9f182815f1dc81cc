// Faults of a target's store while records are being written.
#include <gtest/gtest.h>

#include "idle_cluster.h"
#include "known_bugs/known_bug.h"
#include "target/store/store_layout.h"

namespace fencevol {
namespace {

FileImage& get_store_file(TestCluster& cluster, size_t target) {
  SimulatedDisk& disk = cluster.get_machine(target).get_disk();
  return disk.get_file(disk.list_files().front());
}

// Flips a bit at `offset` of each checkpoint root of `target`. A second call restores them.
void flip_root_bits(TestCluster& cluster, size_t target, uint64_t offset) {
  FileImage& file = get_store_file(cluster, target);
  const StoreLayout layout = StoreLayout::make_for_size(file.get_size(), 1);
  for (uint32_t copy = 0; copy < root_copy_count; ++copy) {
    file.flip_bit(uint64_t{layout.get_root_location(0, copy)} * block_size + offset, 0);
  }
}

class StoreFault : public testing::TestWithParam<uint64_t> {
 protected:
  StoreFault() : cluster_({.seed = GetParam()}) {}

  void SetUp() override {
    cluster_.kill_target(1);
    ASSERT_TRUE(cluster_.wait_for_commits());
  }

  SimulatedDisk& get_disk() { return cluster_.get_machine(0).get_disk(); }

  TestCluster cluster_;
};

TEST_P(StoreFault, DeletedOnlyCopyReachesThePeerBeforeItsTargetExits) {
  get_disk().erase_files();
  cluster_.start_target(1);
  // An interrupted resync must not end the process either.
  cluster_.run_for(cluster_.get_simulator().get_random().draw_duration(0ms, 700ms));
  cluster_.kill_target(1);
  cluster_.run_for(2s);
  cluster_.start_target(1);
  ASSERT_TRUE(cluster_.wait_until([&] { return !cluster_.get_process(0).is_alive(); }));
  cluster_.start_target(0);
  cluster_.verify_replicas();
}

TEST_P(StoreFault, NoCommitIsAcknowledgedAfterTheDeletionOfTheOnlyCopy) {
  const auto get_positions = [&] {
    std::vector<Lsn> lsns;
    lsns.reserve(cluster_.get_shard_count());
    for (size_t shard = 0; shard < cluster_.get_shard_count(); ++shard) {
      lsns.push_back(cluster_.get_oracle(shard).service->get_log().get_committed_position().lsn);
    }
    return lsns;
  };
  const std::vector<Lsn> lsns = get_positions();
  get_disk().erase_files();
  cluster_.run_for(2s);
  EXPECT_EQ(get_positions(), lsns);
  cluster_.start_target(1);
  EXPECT_TRUE(cluster_.wait_for_commits());
}

TEST_P(StoreFault, OnlyCopyStartsAfterARebootWithAllUnusedSpaceUnreadable) {
  cluster_.get_machine(0).cut_power();
  FileImage& file = get_disk().get_file(get_disk().list_files().front());
  ASSERT_LT(file.get_written_end(), file.get_size());
  for (uint64_t offset = file.get_written_end(); offset < file.get_size(); offset += block_size) {
    file.make_unreadable(offset);
  }
  cluster_.start_target(0);
  cluster_.start_target(1);
  cluster_.verify_replicas();
}

TEST_P(StoreFault, MisreadCheckpointRootsDoNotCauseAFormat) {
  const uint64_t replaced_count = get_counter("replication.store_replaced");
  cluster_.start_target(1);
  // Each error lasts for less than the retry time, and all of them for longer.
  for (uint64_t offset = 20; offset < 25; ++offset) {
    flip_root_bits(cluster_, 1, offset);
    cluster_.run_for(3s);
    ASSERT_FALSE(cluster_.get_replicas(1).get_store_statistics());
    flip_root_bits(cluster_, 1, offset);
  }
  cluster_.verify_replicas();
  EXPECT_EQ(get_counter("replication.store_replaced"), replaced_count);
}

TEST_P(StoreFault, DamagedStoreIsFormattedOnlyWhileThePeerServes) {
  const uint64_t replaced_count = get_counter("replication.store_replaced");
  flip_root_bits(cluster_, 1, 20);
  cluster_.start_target(1);
  cluster_.run_for(3s);
  cluster_.kill_target(0);
  cluster_.run_for(30s);
  ASSERT_EQ(get_counter("replication.store_replaced"), replaced_count);
  cluster_.start_target(0);
  cluster_.verify_replicas();
  EXPECT_EQ(get_counter("replication.store_replaced"), replaced_count + 1);
}

TEST_P(StoreFault, OneMisreadOfTheSuperblocksDoesNotStopTheOnlyCopy) {
  cluster_.set_writing(false);
  FileImage& file = get_disk().get_file(get_disk().list_files().front());
  Bytes superblocks(size_t{superblock_copy_count} * block_size);
  file.read_bytes(0, superblocks);
  for (int count = 0; count < 100; ++count) {
    file.write_pages(0, Bytes(superblocks.size()), WriteMode::durable);
    cluster_.run_for(60ms);
    file.write_pages(0, superblocks, WriteMode::durable);
    cluster_.run_for(170ms);
  }
  cluster_.set_writing(true);
  EXPECT_TRUE(cluster_.wait_for_commits());
}

INSTANTIATE_TEST_SUITE_P(, StoreFault, testing::Range<uint64_t>(1, 5));

// Target 0 starts with a store that reads as damaged, and that has the only intact copy of block 5.
class DamagedStore : public testing::Test {
 protected:
  void SetUp() override {
    obtain_quota(cluster_, data_shard, 10);
    write_blocks(cluster_, 5, 1);
    exclude_target_0(cluster_);
    cluster_.corrupt_block(1, data_shard, 5);
    flip_root_bits(cluster_, 0, 20);
    cluster_.start_target(0);
    cluster_.run_for(20s);
    ASSERT_FALSE(is_formatted());
    ASSERT_NE(cluster_.describe_state().find("waits until extent 0"), std::string::npos);
  }

  bool is_formatted() const { return get_counter("replication.store_replaced") > replaced_count_; }

  static constexpr uint64_t store_size = 8 * mebibyte;
  TestCluster cluster_{make_idle_options(1, store_size)};
  uint64_t replaced_count_ = get_counter("replication.store_replaced");
};

TEST_F(DamagedStore, RepairsItsPeerOnceTheMisreadEnds) {
  cluster_.kill_target(1);
  cluster_.start_target(1);
  cluster_.run_for(20s);
  ASSERT_FALSE(is_formatted());
  flip_root_bits(cluster_, 0, 20);
  cluster_.verify_replicas();
  EXPECT_FALSE(is_formatted());
}

TEST_F(DamagedStore, IsFormattedOnceTheCorruptBlockIsOverwritten) {
  write_blocks(cluster_, 5, 1);
  cluster_.verify_replicas();
  EXPECT_TRUE(is_formatted());
}

TEST_F(DamagedStore, IsFormattedIfTheBlockIsAbandonedOrRecordedAsLost) {
  // The format waits for the block, and then the resync.
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(
        cluster_.get_simulator().run_task(cluster_.get_replicas(1).abandon_resync_blocks()));
    cluster_.run_for(5s);
    ASSERT_TRUE(is_formatted());
  }
  ASSERT_TRUE(cluster_.wait_until_healthy());
  cluster_.kill_target(1);
  cluster_.get_machine(1).get_disk().erase_files();
  cluster_.start_target(1);
  ASSERT_TRUE(cluster_.wait_until_healthy());
  exclude_target_0(cluster_);
  flip_root_bits(cluster_, 0, 20);
  cluster_.start_target(0);
  EXPECT_TRUE(cluster_.wait_until_healthy()) << cluster_.describe_state();
  EXPECT_EQ(get_counter("replication.store_replaced"), replaced_count_ + 3);
}

TEST(StoreReadError, FailingReadsAreReportedUntilTheyEnd) {
  TestCluster cluster({.workload = {.is_writing = false}});
  const auto get_error_count = [&] {
    const Evidence evidence = cluster.wait_for_idle_leader().collect_current_evidence();
    return evidence.get_target(TargetId{1}).find_store_report()->recent_read_error_count;
  };
  EXPECT_EQ(get_error_count(), 0U);
  cluster.get_machine(1).get_disk().set_conditions({.read_failure_probability = 1});
  cluster.run_for(3s);
  EXPECT_GT(get_error_count(), 0U);
  cluster.get_machine(1).get_disk().set_conditions({});
  cluster.run_for(20s);
  EXPECT_EQ(get_error_count(), 0U);
}

TEST(StoreReadError, StalledReadsCauseAFailover) {
  TestCluster cluster;
  cluster.run_for(1s);
  cluster.set_writing(false);
  cluster.run_for(1s);
  const TargetId primary = cluster.get_entry(1).primary;
  cluster.get_machine(to_integer(primary)).get_disk().set_conditions({.are_reads_stalled = true});
  cluster.get_oracle(1).service->get_log().read({0, BlockMask::make_full()}, [](const auto&) {});
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_entry(1).primary != primary; }, 5s));
  cluster.get_machine(to_integer(primary)).get_disk().set_conditions({});
  cluster.verify_replicas();
}

// Every page that is not a tenant's is damaged, except for the superblocks.
TEST(StoreScrub, BackupVerifiesABlockWhoseCommitItHasNotHeardOfYet) {
  TestCluster cluster(make_idle_options(1, 8 * mebibyte));
  obtain_quota(cluster, data_shard, 1);
  write_blocks(cluster, 5, 1);
  cluster.corrupt_block(0, data_shard, 5);
  const auto reports = cluster.get_simulator().run_task(cluster.get_replicas(0).scrub_replicas());
  EXPECT_EQ(reports.value().at(data_shard).repaired_block_count, 1U);
}

TEST(StoreScrub, RestartAfterAScrubNeedsNoEarlierStructure) {
  TestCluster cluster;
  cluster.kill_target(1);
  cluster.run_for(3s);
  cluster.set_writing(false);
  cluster.run_for(1s);
  std::set<uint64_t> data_offsets{0, block_size};
  for (size_t shard = 0; shard < cluster.get_shard_count(); ++shard) {
    const ShardOracle& oracle = cluster.get_oracle(shard);
    for (BlockIndex block = 0; block < oracle.options.extent_count * blocks_per_extent; ++block) {
      if (oracle.get_value(block, oracle.get_committed_lsn()) != 0) {
        std::ranges::copy(cluster.find_block_copies(0, shard, block),
                          std::inserter(data_offsets, data_offsets.end()));
      }
    }
  }
  SimulatedDisk& disk = cluster.get_machine(0).get_disk();
  FileImage& file = disk.get_file(disk.list_files().front());
  for (const uint64_t offset : file.list_nonzero_pages()) {
    if (!data_offsets.contains(offset)) {
      file.write_pages(offset, Bytes(block_size), WriteMode::durable);
    }
  }
  ASSERT_TRUE(cluster.get_simulator().run_task(cluster.get_replicas(0).scrub_replicas()));
  cluster.kill_target(0);
  cluster.start_target(0);
  cluster.start_target(1);
  cluster.verify_replicas();
}

TEST(StoreReadError, TargetOutlastsAMisreadRightAfterTheFormatOfAReplacement) {
  TestCluster cluster;
  cluster.kill_target(1);
  SimulatedDisk& disk = cluster.get_machine(1).get_disk();
  disk.erase_files();
  const uint64_t replaced_count = get_counter("replication.store_replaced");
  cluster.start_target(1);
  ASSERT_TRUE(cluster.get_simulator().run_until(
      [&] { return get_counter("replication.store_replaced") > replaced_count; }));
  FileImage& file = disk.get_file(disk.list_files().front());
  for (const uint64_t offset : file.list_nonzero_pages()) {
    if (offset >= superblock_copy_count * block_size) {
      file.flip_bit(offset + 10, 0);  // Of a checkpoint root.
    }
  }
  cluster.verify_replicas();
}

TEST(StoreReplacement, NeedsNoOperatorAfterBadSectorsInBothRoots) {
  TestCluster cluster(make_idle_options(1, 8 * mebibyte));
  exclude_target_0(cluster);
  FileImage& file = get_store_file(cluster, 0);
  const StoreLayout layout = StoreLayout::make_for_size(file.get_size(), 1);
  for (uint32_t copy = 0; copy < root_copy_count; ++copy) {
    file.make_unreadable(uint64_t{layout.get_root_location(0, copy)} * block_size);
  }
  cluster.start_target(0);
  expect_bug("K73", !cluster.wait_until_healthy(), "the store is never formatted");
}

TEST(StoreReplacement, NeedsNoOperatorAfterAPowerCutOfBothTargets) {
  TestCluster cluster(make_idle_options(1, 8 * mebibyte));
  cluster.get_machine(0).cut_power();
  cluster.get_machine(1).cut_power();
  flip_root_bits(cluster, 1, 20);
  cluster.start_target(0);
  cluster.start_target(1);
  expect_bug("K73", !cluster.wait_until_healthy(), "the intact target waits for the damaged one");
}

TEST(StoreReplacement, NeedsNoOperatorAfterAStoreInUseIsZeroed) {
  TestCluster cluster;
  FileImage& file = get_store_file(cluster, 1);
  file.write_pages(0, Bytes(file.get_size()), WriteMode::durable);
  ASSERT_TRUE(cluster.wait_until([&] { return !cluster.get_process(1).is_alive(); }));
  cluster.set_writing(false);
  cluster.start_target(1);
  EXPECT_TRUE(cluster.wait_until_healthy());
}

TEST(StoreReplacement, NeedsNoConnectionToThePeer) {
  TestCluster cluster;
  cluster.kill_target(1);
  cluster.get_machine(1).get_disk().erase_files();
  cluster.get_network()
      .get_link(cluster.get_machine(1), cluster.get_machine(0))
      .refuses_connections = true;
  ASSERT_TRUE(cluster.wait_for_commits());
  cluster.start_target(1);
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_view().is_fully_in_sync(TargetId{1}); }));
}

// Nothing but compaction reads the backup's store.
TEST(StoreReadError, BlockThatCompactionFindsCorruptIsRepaired) {
  TestCluster cluster({.store_size = min_store_size, .workload = {.extent_count = 1}});
  cluster.run_for(3s);
  cluster.set_writing(false);
  cluster.run_for(1s);
  const size_t backup = 1 - to_integer(cluster.get_entry(1).primary);
  cluster.kill_target(backup);  // Empties its cache.
  cluster.start_target(backup);
  ASSERT_TRUE(cluster.wait_until_healthy());
  const ShardOracle& oracle = cluster.get_oracle(1);
  for (BlockIndex block = 0; block < oracle.options.blocks_per_extent; ++block) {
    if (oracle.get_value(block, oracle.get_committed_lsn()) != 0) {
      cluster.corrupt_block(backup, 1, block);
    }
  }
  cluster.get_oracle(2).options = {.interval = 1ms, .blocks_per_extent = 64, .desired_quota = 256};
  EXPECT_TRUE(cluster.wait_until(
      [&] { return cluster.collect_statistics(backup).at(1).repaired_block_count > 0; }));
}

}  // namespace
}  // namespace fencevol
