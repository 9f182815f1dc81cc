// I23: a joiner's metadata shard is a prefix of the log at every instant of a resync.
#include <gtest/gtest.h>

#include "idle_cluster.h"

namespace fencevol {
namespace {

class MetadataResync : public testing::Test {
 protected:
  void write_metadata(uint64_t block_count) {
    obtain_quota(cluster, 0, block_count + 1);
    PrimaryLog& log = oracle.service->get_log();
    for (BlockIndex block = 0; block < block_count; ++block) {
      oracle.service->write_blocks({block});
    }
    ASSERT_TRUE(cluster.wait_until(
        [&] { return log.get_committed_position() == log.get_state().position; }));
    cluster.run_for(1s);
  }

  void exclude_target(size_t target) {
    cluster.kill_target(target);
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_entry(0).in_sync.size() == 1; }));
  }

  void force_target(size_t target) {
    cluster.run_for(2s);
    cluster.get_oracle(0).allow_data_loss();
    cluster.get_oracle(data_shard).allow_data_loss();
    cluster.force_primary(target);
  }

  void lose_source_during_resync(size_t joiner) {
    LinkConditions& link =
        cluster.get_network()
            .get_link(cluster.get_machine(1 - joiner), cluster.get_machine(joiner))
            .conditions;
    link.bytes_per_second = 512 * kibibyte;
    cluster.start_target(joiner);
    ASSERT_TRUE(cluster.wait_until([&] {
      const std::vector<ReplicaStatistics> shards = cluster.collect_statistics(joiner);
      return !shards.empty() && shards[0].report.resync_copied_bytes > 0;
    }));
    cluster.run_for(20ms);
    cluster.get_machine(1 - joiner).cut_power();
    cluster.get_machine(joiner).cut_power();
    link = {};
    cluster.start_target(joiner);
  }

  TestCluster cluster{make_idle_options(16, 16 * mebibyte)};
  ShardOracle& oracle = cluster.get_oracle(0);
};

TEST_F(MetadataResync, AnInterruptedCopyLeavesTheOldBlocks) {
  write_metadata(150);
  exclude_target(1);
  write_metadata(150);
  lose_source_during_resync(1);
  force_target(1);
  cluster.start_target(0);
  cluster.verify_replicas();
  EXPECT_EQ(oracle.get_value(0, oracle.get_committed_lsn()), 1U);
}

TEST_F(MetadataResync, AnInterruptedFullCopyLeavesTheOldBlocks) {
  exclude_target(1);
  write_metadata(150);
  cluster.get_machine(0).cut_power();
  cluster.start_target(1);
  force_target(1);
  write_metadata(150);
  lose_source_during_resync(0);
  force_target(0);
  cluster.start_target(1);
  cluster.verify_replicas();
  EXPECT_EQ(oracle.get_value(0, oracle.get_committed_lsn()), 1U);
}

TEST_F(MetadataResync, AFullStoreKeepsTheOldCopyUntilItHasReceivedTheNewOne) {
  write_metadata(4 * blocks_per_extent);
  obtain_quota(cluster, data_shard, UINT32_MAX);
  exclude_target(1);
  write_metadata(4 * blocks_per_extent);
  const uint64_t staged_count = get_counter("replication.metadata_staged_in_memory");
  cluster.get_network()
      .get_link(cluster.get_machine(0), cluster.get_machine(1))
      .conditions.bytes_per_second = mebibyte;
  cluster.start_target(1);
  ASSERT_TRUE(cluster.wait_until([&] { return !cluster.collect_statistics(1).empty(); }));
  ASSERT_TRUE(cluster.wait_until([&] {
    const ShardReport report = cluster.collect_statistics(1)[0].report;
    if (report.committed_position.lsn == 0 && report.revision != 0) {
      EXPECT_GE(report.resync_copied_bytes, 4 * extent_size);
    }
    return cluster.get_entry(0).in_sync.size() == 2 || HasFailure();
  }));
  cluster.verify_replicas();
  EXPECT_EQ(get_counter("replication.metadata_staged_in_memory"), staged_count + 1);
}

TEST_F(MetadataResync, AStagedBlockIsNotLost) {
  write_metadata(4 * blocks_per_extent);
  exclude_target(1);
  write_metadata(4 * blocks_per_extent);
  LinkConditions& link =
      cluster.get_network().get_link(cluster.get_machine(0), cluster.get_machine(1)).conditions;
  link.bytes_per_second = 512 * kibibyte;
  cluster.start_target(1);
  ASSERT_TRUE(cluster.wait_until([&] { return !cluster.find_block_copies(1, 0, 0).empty(); }));
  cluster.corrupt_block(0, 0, 0);
  std::optional<Status> status;
  oracle.service->get_log().read(BlockSet::make_single(0), [&](const Result<BlockData>& contents) {
    status = contents.map([](const BlockData&) {});
  });
  ASSERT_TRUE(cluster.wait_until([&] { return status.has_value(); }));
  EXPECT_TRUE(*status) << status->error().message;
  link = {};
  ASSERT_TRUE(cluster.wait_until_healthy());
  cluster.verify_blocks();
}

// K1362. The cursor has not passed extent 0, so the next session reads its blocks again.
TEST_F(MetadataResync, ContinuesWithAStagedBlockThatIsCorruptOnTheSource) {
  write_metadata(4 * blocks_per_extent);
  exclude_target(1);
  write_metadata(4 * blocks_per_extent);
  Link& link = cluster.get_network().get_link(cluster.get_machine(0), cluster.get_machine(1));
  link.conditions.bytes_per_second = 512 * kibibyte;
  cluster.start_target(1);
  ASSERT_TRUE(cluster.wait_until([&] { return !cluster.find_block_copies(1, 0, 0).empty(); }));
  cluster.get_process(1).pause_process();
  cluster.corrupt_block(0, 0, 0);
  cluster.kill_target(0);
  link.conditions = {};
  cluster.start_target(0);
  cluster.get_process(1).resume_process();
  cluster.verify_replicas();
}

// The parameter is the time from the drop of the old copy to the power cut.
class MetadataReplacement : public MetadataResync, public testing::WithParamInterface<Duration> {
 protected:
  void SetUp() override {
    constexpr uint64_t block_count = 4 * blocks_per_extent;
    write_metadata(block_count);
    obtain_quota(cluster, data_shard, UINT32_MAX);
    exclude_target(1);
    write_metadata(block_count);
    last_value = oracle.get_value(0, oracle.get_committed_lsn());
    cluster.get_machine(1).get_disk().set_conditions({.min_latency = 120ms, .max_latency = 120ms});
    cluster.start_target(1);
    ASSERT_TRUE(cluster.wait_until([&] {
      const std::vector<ReplicaStatistics> shards = cluster.collect_statistics(1);
      return !shards.empty() && shards[0].report.revision != 0 &&
             shards[0].report.committed_position.lsn == 0;
    }));
    cluster.run_for(GetParam());
    cluster.get_machine(0).cut_power();
    cluster.get_machine(1).cut_power();
    cluster.get_machine(1).get_disk().set_conditions({});
  }

  uint64_t last_value = 0;
};

TEST_P(MetadataReplacement, APowerCutInAFullStoreLeavesACompleteCopy) {
  cluster.start_target(1);
  force_target(1);
  cluster.verify_blocks();
  const uint64_t value = oracle.get_value(0, oracle.get_committed_lsn());
  EXPECT_TRUE(value == 1 || value == last_value) << value;
  EXPECT_EQ(cluster.get_machine(1).get_disk().list_files().size(), 1U);
}

TEST_P(MetadataReplacement, ReadErrorsOfTheStagingFileLeaveACompleteCopy) {
  SimulatedDisk& disk = cluster.get_machine(1).get_disk();
  const std::vector<std::string> paths = disk.list_files();
  const auto path =
      std::ranges::find_if(paths, [](const auto& name) { return name.ends_with(".staged"); });
  FileImage* file = path == paths.end() ? nullptr : &disk.get_file(*path);
  Bytes page(block_size);
  if (file != nullptr) {
    file->read_bytes(0, page);
    file->make_unreadable(0);
  }
  cluster.start_target(1);
  cluster.run_for(2s);
  // The start removes the file if the store still has its old copy.
  if (file != nullptr && disk.list_files() == paths) {
    file->write_pages(0, Bytes(block_size), WriteMode::durable);  // Zeros follow the read errors.
    cluster.run_for(2s);
    file->write_pages(0, page, WriteMode::durable);
  }
  force_target(1);
  cluster.verify_blocks();
  EXPECT_NE(oracle.get_value(0, oracle.get_committed_lsn()), 0U);
}

INSTANTIATE_TEST_SUITE_P(, MetadataReplacement, testing::Values(0ms, 100ms, 200ms, 400ms, 800ms));

TEST_F(MetadataResync, ACopyKeepsItsProgressWhenTheLinkBreaks) {
  exclude_target(1);
  write_metadata(4 * blocks_per_extent);
  SimulatedNetwork& network = cluster.get_network();
  LinkConditions& link =
      network.get_link(cluster.get_machine(0), cluster.get_machine(1)).conditions;
  link.bytes_per_second = mebibyte;
  cluster.start_target(1);
  for (uint32_t round = 0; round < 6 && cluster.get_entry(0).in_sync.size() == 1; ++round) {
    network.reset_connections(cluster.get_machine(0), cluster.get_machine(1));
    oracle.service->zero_blocks({0, BlockMask::make_single(round)});
    cluster.run_for(3s);
  }
  EXPECT_EQ(cluster.get_entry(0).in_sync.size(), 2U);
  link = {};
  cluster.verify_replicas();
}

}  // namespace
}  // namespace fencevol
