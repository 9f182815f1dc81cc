// A resync gives up no block and no copy that may be needed, and keeps its progress.
#include <gtest/gtest.h>

#include "idle_cluster.h"

namespace fencevol {
namespace {

// Target 1 is the source, and target 0 the joiner.
class ResyncSafety : public testing::Test {
 protected:
  static constexpr uint32_t extent_count = 16;
  static constexpr BlockIndex block = 5;

  bool is_in_sync() const { return cluster_.get_entry(data_shard).in_sync.size() == 2; }

  ShardReport get_report(size_t target) {
    const std::vector<ReplicaStatistics> shards = cluster_.collect_statistics(target);
    return shards.empty() ? ShardReport{} : shards[data_shard].report;
  }

  LinkConditions& get_link() {
    return cluster_.get_network()
        .get_link(cluster_.get_machine(1), cluster_.get_machine(0))
        .conditions;
  }

  // Discards so many extents that the store drops tombstones.
  void exceed_tombstone_limit() {
    const uint64_t dropped_count = get_counter("store.tombstone_dropped");
    for (ExtentIndex extent = extent_count;
         get_counter("store.tombstone_dropped") < dropped_count + 1000 && !HasFailure(); ++extent) {
      get_service(cluster_).write_blocks({extent * blocks_per_extent});
      get_service(cluster_).zero_blocks({extent, BlockMask::make_full()});
      wait_for_last_commit(cluster_);
    }
  }

  // Leaves 16 MiB to copy on a link of 4 MiB/s.
  void start_slow_resync() {
    exclude_target_0(cluster_);
    write_blocks(cluster_, 0, extent_count * blocks_per_extent);
    get_link().bytes_per_second = 4 * mebibyte;
    cluster_.start_target(0);
  }

  // Calls `interrupt` whenever the copy has run for 2 s, and changes blocks on both sides of it.
  void expect_progress_despite(Callback<> interrupt) {
    start_slow_resync();
    for (uint32_t round = 0; round < 6; ++round) {
      ASSERT_TRUE(
          cluster_.wait_until([&] { return get_report(0).role >= ReplicaRole::resyncing; }));
      if (cluster_.wait_until([&] { return is_in_sync(); }, 2s)) {
        get_link() = {};
        cluster_.verify_replicas();
        return;
      }
      interrupt();
      write_blocks(cluster_, (extent_count - 1) * blocks_per_extent + round, 1);
      get_service(cluster_).zero_blocks({1, BlockMask::make_single(round)});
    }
    FAIL() << cluster_.describe_state();
  }

  TestCluster cluster_{make_idle_options(extent_count, 64 * mebibyte)};
};

TEST_F(ResyncSafety, WaitsForABlockThatIsUnreadableOnTheSource) {
  exclude_target_0(cluster_);
  write_blocks(cluster_, 0, 2 * blocks_per_extent);
  SimulatedDisk& disk = cluster_.get_machine(1).get_disk();
  disk.set_conditions({.read_failure_probability = 1});
  cluster_.start_target(0);
  EXPECT_FALSE(cluster_.wait_until([&] { return is_in_sync(); }, 20s));
  EXPECT_NE(get_report(1).waiting_reason.find("until extent 0 is readable"), std::string::npos);
  disk.set_conditions({});
  cluster_.verify_replicas();
}

TEST_F(ResyncSafety, CopiesAllButABadSectorAndEndsWhenItIsOverwritten) {
  exclude_target_0(cluster_);
  write_blocks(cluster_, 0, 4 * blocks_per_extent);
  cluster_.make_block_unreadable(1, data_shard, block);
  cluster_.start_target(0);
  EXPECT_FALSE(cluster_.wait_until([&] { return is_in_sync(); }, 20s));
  EXPECT_EQ(get_report(0).live_bytes, 4 * extent_size - block_size);
  write_blocks(cluster_, block, 1);
  cluster_.verify_replicas();
}

TEST_F(ResyncSafety, UntrackedDiscardsCostTheJoinerNoOtherBlock) {
  write_blocks(cluster_, 0, 3 * blocks_per_extent);
  exclude_target_0(cluster_);
  get_service(cluster_).zero_blocks({1, BlockMask::make_full()});
  get_service(cluster_).zero_blocks({2, BlockMask::make_range(10, 20)});
  exceed_tombstone_limit();
  cluster_.corrupt_block(1, data_shard, block);
  cluster_.start_target(0);
  ASSERT_TRUE(cluster_.wait_until_healthy());
  EXPECT_EQ(cluster_.collect_statistics(1)[data_shard].resync_sent_bytes, 0U);
  EXPECT_EQ(read_block(cluster_, block), std::nullopt);
  cluster_.verify_replicas();
}

TEST_F(ResyncSafety, SourceRepairsItsBlocksBeforeAFullCopy) {
  write_blocks(cluster_, 0, blocks_per_extent);
  cluster_.run_for(1s);
  cluster_.kill_target(1);
  ASSERT_TRUE(cluster_.wait_until([&] { return !is_in_sync(); }));
  cluster_.run_for(1s);
  cluster_.corrupt_block(1, data_shard, block);
  cluster_.get_machine(0).cut_power();
  cluster_.start_target(1);
  cluster_.run_for(2s);
  cluster_.get_oracle(0).allow_data_loss();
  cluster_.get_oracle(data_shard).allow_data_loss();
  cluster_.force_primary(1);
  cluster_.start_target(0);
  cluster_.verify_replicas();
}

// Both targets have saved half of the extents. Target 0 has a longer log, which is discarded.
class ResyncAfterOverride : public ResyncSafety {
 protected:
  static constexpr uint64_t common_block_count = extent_count / 2 * blocks_per_extent;

  void SetUp() override {
    write_blocks(cluster_, 0, common_block_count);
    cluster_.run_for(1s);
    cluster_.kill_target(1);
    ASSERT_TRUE(cluster_.wait_until([&] { return !is_in_sync(); }));
    write_blocks(cluster_, common_block_count - 1, 2 * blocks_per_extent);
    cluster_.get_machine(0).cut_power();
    force_target(1);
    get_service(cluster_).zero_blocks({1, BlockMask::make_single(0)});
    wait_for_last_commit(cluster_);
  }

  void force_target(size_t target) {
    cluster_.start_target(target);
    cluster_.run_for(2s);
    cluster_.get_oracle(0).allow_data_loss();
    cluster_.get_oracle(data_shard).allow_data_loss();
    cluster_.force_primary(target);
  }

  void interrupt_copy() {
    get_link().bytes_per_second = mebibyte;
    cluster_.start_target(0);
    ASSERT_TRUE(cluster_.wait_until([&] { return get_report(0).resync_copied_bytes > mebibyte; }));
    cluster_.get_machine(0).cut_power();
    get_link() = {};
  }
};

TEST_F(ResyncAfterOverride, JoinerKeepsTheCommonBlocksDuringTheCopy) {
  interrupt_copy();
  cluster_.get_machine(1).cut_power();
  cluster_.start_target(0);
  cluster_.run_for(1s);
  EXPECT_EQ(get_report(0).live_bytes, (common_block_count - 1) * block_size);
}

TEST_F(ResyncAfterOverride, JoinerKeepsNoBlockAndNoLsnOfTheDiscardedLog) {
  interrupt_copy();
  cluster_.start_target(0);
  cluster_.verify_replicas();
  cluster_.kill_target(1);
  cluster_.kill_target(0);
  cluster_.start_target(0);
  const PrimaryLog& log = get_service(cluster_).get_log();
  EXPECT_FALSE(log.has_changes_after(log.get_state().position.lsn));
  cluster_.verify_blocks();
}

TEST_F(ResyncAfterOverride, TheOperatorEndsTheVerificationOfBlocksThatNeitherTargetCanRead) {
  for (ExtentIndex extent = 0; extent < extent_count / 2; ++extent) {
    for (const size_t target : {0, 1}) {
      cluster_.make_block_unreadable(target, data_shard, extent * blocks_per_extent + block);
    }
  }
  cluster_.start_target(0);
  cluster_.run_for(30s);
  ASSERT_TRUE(get_report(1).waiting_reason.starts_with("verifying its own copy"));
  EXPECT_NE(get_report(1).waiting_reason.find("--allow-degraded"), std::string::npos);
  ASSERT_TRUE(cluster_.get_simulator().run_task(cluster_.get_replicas(1).abandon_resync_blocks()));
  ASSERT_TRUE(cluster_.wait_until([&] { return get_report(0).resync_copied_bytes != 0; }));
  cluster_.run_for(10s);
  abandon_resync_blocks(cluster_, 1);
  ASSERT_TRUE(cluster_.wait_until_healthy());
  EXPECT_NE(read_block(cluster_, block), std::nullopt);
  EXPECT_EQ(read_block(cluster_, block + 1), std::nullopt);
}

TEST_F(ResyncSafety, FullCopyKeepsTheJoinersSavedWritesWithoutACommitMark) {
  constexpr uint64_t block_count = 4 * blocks_per_extent;
  write_blocks(cluster_, 0, block_count);
  cluster_.get_machine(0).cut_power();
  cluster_.get_machine(1).cut_power();
  cluster_.start_target(1);
  cluster_.run_for(2s);
  cluster_.force_primary(1);
  get_link().bytes_per_second = mebibyte;
  cluster_.start_target(0);
  ASSERT_TRUE(cluster_.wait_until([&] { return get_report(0).resync_copied_bytes > mebibyte; }));
  EXPECT_EQ(get_report(0).live_bytes, block_count * block_size);
  get_link() = {};
  cluster_.verify_replicas();
}

TEST_F(ResyncSafety, KeepsItsProgressWhenTheJoinerPauses) {
  expect_progress_despite([&] {
    cluster_.get_process(0).pause_process();
    cluster_.run_for(1s);
    cluster_.get_process(0).resume_process();
  });
}

TEST_F(ResyncSafety, KeepsItsProgressWhenTheJoinerLosesPower) {
  expect_progress_despite([&] {
    cluster_.get_machine(0).cut_power();
    cluster_.start_target(0);
  });
}

TEST_F(ResyncSafety, KeepsItsProgressWhenTheSourceRestarts) {
  expect_progress_despite([&] {
    cluster_.kill_target(1);
    cluster_.start_target(1);
    cluster_.run_for(200ms);
  });
}

TEST_F(ResyncSafety, JoinerWithAnOldDiskContinuesFromTheCursorOfThatDisk) {
  start_slow_resync();
  cluster_.run_for(1500ms);
  const DiskSnapshot old_disk = cluster_.get_machine(0).get_disk().take_snapshot();
  get_service(cluster_).zero_blocks({0, BlockMask::make_full()});
  cluster_.run_for(1500ms);
  cluster_.get_machine(0).cut_power();
  cluster_.get_machine(0).get_disk().restore_snapshot(old_disk);
  exceed_tombstone_limit();
  cluster_.start_target(0);
  cluster_.verify_replicas();
}

// Here target 0 is the source, so the metadata shard keeps its epoch, and no log shows a lost view.
// The parameter is whether the source returns with a blank disk rather than an old one.
class ResyncUnderOldView : public ResyncSafety, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    // The records name three hosts. Their absence would show that the view is old.
    Monitor& leader = cluster_.wait_for_idle_leader();
    Decision decision{.view = leader.get_view()};
    ++decision.view.version;
    for (const char* name : {"host-0", "host-1", "host-2"}) {
      decision.view.hosts.push_back(
          {.name = name, .state = HostState::stopped, .epoch = HostEpoch{2}});
    }
    leader.propose_decision(std::move(decision));
    cluster_.wait_for_idle_leader();
    write_blocks(cluster_, 0, blocks_per_extent);
  }

  // Of the monitors and of `source`.
  void take_snapshots(size_t source) {
    Simulator& simulator = cluster_.get_simulator();
    old_disks_[&cluster_.get_machine(source)] =
        GetParam() ? DiskSnapshot{} : cluster_.get_machine(source).get_disk().take_snapshot();
    for (const NodeConfig& monitor : simulator.get_cluster_config().monitors) {
      SimulatedMachine& machine = simulator.get_machine(monitor.name);
      old_disks_[&machine] = machine.get_disk().take_snapshot();
    }
  }

  void restart_from_snapshots(size_t joiner) {
    cluster_.get_machine(joiner).cut_power();
    for (const auto& [machine, snapshot] : old_disks_) {
      machine->cut_power();
      machine->get_disk().restore_snapshot(snapshot);
    }
    const size_t monitor_count = cluster_.get_simulator().get_cluster_config().monitors.size();
    for (size_t monitor = 0; monitor < monitor_count; ++monitor) {
      cluster_.start_monitor(monitor);
    }
    cluster_.get_oracle(data_shard).allow_data_loss();
    cluster_.start_target(0);
    cluster_.start_target(1);
  }

  std::map<SimulatedMachine*, DiskSnapshot> old_disks_;
};

TEST_P(ResyncUnderOldView, UnfinishedCopyServesOnlyAfterAnOverride) {
  take_snapshots(0);
  cluster_.kill_target(1);
  ASSERT_TRUE(cluster_.wait_until([&] { return !is_in_sync(); }));
  write_blocks(cluster_, 0, extent_count * blocks_per_extent);
  cluster_.get_network()
      .get_link(cluster_.get_machine(0), cluster_.get_machine(1))
      .conditions.bytes_per_second = 4 * mebibyte;
  cluster_.start_target(1);
  ASSERT_TRUE(cluster_.wait_until([&] { return get_report(1).live_bytes >= 4 * extent_size; }));
  restart_from_snapshots(1);
  const auto is_serving = [&] { return cluster_.get_oracle(data_shard).service != nullptr; };
  ASSERT_FALSE(cluster_.wait_until(is_serving, 30s));
  cluster_.force_primary(1);
  EXPECT_TRUE(cluster_.wait_until(is_serving)) << cluster_.describe_state();
}

TEST_P(ResyncUnderOldView, ResyncedDataShardIsNotServedWithOldMetadata) {
  constexpr uint64_t metadata_block_count = 4 * blocks_per_extent;
  obtain_quota(cluster_, 0, metadata_block_count + 1);
  // Without a quota, the joiner may lack stamps, and its data would wait for the metadata.
  obtain_quota(cluster_, data_shard, 2 * blocks_per_extent);
  take_snapshots(1);
  exclude_target_0(cluster_);
  write_blocks(cluster_, 0, metadata_block_count, 0);
  write_blocks(cluster_, 0, 1);
  const auto get_lsn = [&](size_t shard) {
    OracleService* service = cluster_.get_oracle(shard).service;
    return service == nullptr ? 0 : service->get_log().get_committed_position().lsn;
  };
  const Lsn data_lsn = get_lsn(data_shard);
  get_link().bytes_per_second = mebibyte;
  cluster_.start_target(0);
  ASSERT_TRUE(cluster_.wait_until([&] { return get_report(0).last_position.lsn >= data_lsn; }));
  cluster_.run_for(100ms);  // The copy of the metadata takes 4 s.
  cluster_.get_oracle(0).allow_data_loss();
  restart_from_snapshots(0);
  const auto is_serving = [&] { return get_lsn(0) != 0 || get_lsn(data_shard) != 0; };
  ASSERT_FALSE(cluster_.wait_until(is_serving, 30s));
  cluster_.force_primary(0);
  EXPECT_TRUE(cluster_.wait_until(is_serving)) << cluster_.describe_state();
}

INSTANTIATE_TEST_SUITE_P(BlankSource, ResyncUnderOldView, testing::Bool());

TEST_F(ResyncSafety, ResyncedMetadataShowsThatAViewFromBeforeTheExclusionIsOld) {
  const ViewId old_id = cluster_.get_view().get_id();
  cluster_.kill_target(1);
  ASSERT_TRUE(cluster_.wait_until([&] { return cluster_.get_entry(0).in_sync.size() == 1; }));
  cluster_.start_target(1);
  cluster_.verify_replicas();
  for (const ReplicaStatistics& shard : cluster_.collect_statistics(1)) {
    EXPECT_GT(shard.report.logged_view.id, old_id);
  }
}

// K87: two restores from one backup of the monitors issue the same epoch.
TEST_F(ResyncSafety, LogOfAnotherHistoryWithTheSameEpochIsCopiedInFull) {
  constexpr ShardEpoch repeated_epoch{uint64_t{1} << 52};
  Simulator& simulator = cluster_.get_simulator();
  const std::vector<NodeConfig>& monitors = simulator.get_cluster_config().monitors;
  write_blocks(cluster_, 0, blocks_per_extent);
  std::vector<DiskSnapshot> backups;
  backups.reserve(monitors.size());
  for (const NodeConfig& monitor : monitors) {
    backups.push_back(simulator.get_machine(monitor.name).get_disk().take_snapshot());
  }
  for (const size_t target : {0, 1}) {
    cluster_.get_machine(0).cut_power();
    cluster_.get_machine(1).cut_power();
    for (size_t monitor = 0; monitor < monitors.size(); ++monitor) {
      SimulatedMachine& machine = simulator.get_machine(monitors[monitor].name);
      machine.cut_power();
      machine.get_disk().restore_snapshot(backups[monitor]);
      cluster_.start_monitor(monitor);
    }
    for (const size_t shard : {size_t{0}, data_shard}) {
      cluster_.get_oracle(shard).allow_data_loss();
      cluster_.get_oracle(shard).allow_epoch_reuse(repeated_epoch);
    }
    cluster_.start_target(target);
    cluster_.run_for(10s);
    cluster_.force_primary(target, repeated_epoch);
    ASSERT_TRUE(
        cluster_.wait_until([&] { return cluster_.get_oracle(data_shard).service != nullptr; }));
    write_blocks(cluster_, target * blocks_per_extent, 8);
  }
  write_blocks(cluster_, 2 * blocks_per_extent, blocks_per_extent);  // This log is now the longer.
  const uint64_t full_copy_count = get_counter("replication.resync_base_unusable");
  cluster_.start_target(0);
  ASSERT_TRUE(
      cluster_.wait_until([&] { return cluster_.get_view().is_fully_in_sync(TargetId{0}); }));
  EXPECT_EQ(get_counter("replication.resync_base_unusable"), full_copy_count + 2);
  cluster_.run_for(5s);
  cluster_.kill_target(1);
  cluster_.run_for(5s);
  cluster_.verify_blocks();
}

TEST_F(ResyncSafety, JoinerIsProposedOnlyOnceItReachesTheRequestedFloor) {
  exclude_target_0(cluster_);
  write_blocks(cluster_, 0, 1);
  get_link() = {.min_latency = 30ms, .max_latency = 30ms, .bytes_per_second = mebibyte};
  cluster_.start_target(0);
  ASSERT_TRUE(cluster_.wait_until(
      [&] { return cluster_.collect_statistics(1)[data_shard].resync_sent_bytes != 0; }));
  Simulator& simulator = cluster_.get_simulator();
  for (const NodeConfig& monitor : simulator.get_cluster_config().monitors) {
    simulator.get_machine(monitor.name)
        .get_disk()
        .set_conditions({.min_latency = 100ms, .max_latency = 100ms});
  }
  // The floor covers these records, and is still unanswered when the joiner ends its copy.
  for (int record = 0; record < 200; ++record) {
    get_service(cluster_).write_blocks({0, 1, 2, 3});
  }
  ASSERT_TRUE(cluster_.wait_until([&] { return is_in_sync(); }));
  cluster_.run_for(200ms);
  cluster_.get_machine(1).cut_power();
  get_link() = {};
  EXPECT_TRUE(cluster_.wait_until([&] { return get_report(0).role == ReplicaRole::primary; }, 10s))
      << cluster_.describe_state();
}

// Four shards write 3.2 MiB/s each, and the link carries 8 MiB/s in each direction.
// Takes 10 ms. Returns the most uncommitted records of a shard.
uint64_t write_to_each_shard(TestCluster& cluster, size_t shard_count, uint32_t step) {
  uint64_t max_uncommitted_count = 0;
  for (size_t shard = 1; shard <= shard_count; ++shard) {
    if (OracleService* service = cluster.get_oracle(shard).service;
        service != nullptr && !service->is_paused()) {
      const BlockIndex first = step % 256 * 8;
      service->write_blocks(
          {first, first + 1, first + 2, first + 3, first + 4, first + 5, first + 6, first + 7});
      const PrimaryLog& log = service->get_log();
      max_uncommitted_count = std::max(
          max_uncommitted_count, log.get_state().position.lsn - log.get_committed_position().lsn);
    }
  }
  cluster.run_for(10ms);
  return max_uncommitted_count;
}

TEST(LaggingResync, DelaysNoCommitAndEndsOnALinkThatCannotCarryAllWrites) {
  constexpr size_t shard_count = 4;
  ClusterOptions options = make_idle_options(8, 256 * mebibyte);
  options.data_shard_count = shard_count;
  TestCluster cluster(options);
  exclude_target_0(cluster);
  for (const size_t source : {0, 1}) {
    cluster.get_network()
        .get_link(cluster.get_machine(source), cluster.get_machine(1 - source))
        .conditions.bytes_per_second = 8 * mebibyte;
  }
  uint64_t max_uncommitted_count = 0;
  for (uint32_t step = 0; step < 6000; ++step) {
    max_uncommitted_count =
        std::max(max_uncommitted_count, write_to_each_shard(cluster, shard_count, step));
    if (step == 300) {
      cluster.start_target(0);
    }
  }
  EXPECT_LT(max_uncommitted_count, 300U) << "a record is appended every 10 ms";
  for (const ShardEntry& entry : cluster.get_view().shards) {
    EXPECT_EQ(entry.in_sync.size(), 2U);
    EXPECT_EQ(entry.primary, entry.replicas.front());
  }
  cluster.verify_replicas();
}

TEST(LaggingResync, TakesNoTurnsAfterASlowTargetHasRecovered) {
  constexpr size_t shard_count = 6;
  ClusterOptions options = make_idle_options(8, 256 * mebibyte);
  options.data_shard_count = shard_count;
  TestCluster cluster(options);
  const auto write_for = [&](Duration duration, auto is_done) {
    for (uint32_t step = 0; step < duration / 10ms && !is_done(); ++step) {
      write_to_each_shard(cluster, shard_count, step);
    }
    return is_done();
  };
  const auto is_marked = [&] { return cluster.get_view().targets[0].slow_part != SlowPart::none; };
  ASSERT_FALSE(write_for(2s, is_marked));
  cluster.get_machine(0).get_disk().set_conditions({.min_latency = 400ms, .max_latency = 400ms});
  ASSERT_TRUE(write_for(10s, is_marked));
  ASSERT_FALSE(write_for(8s, std::not_fn(is_marked)));
  cluster.get_machine(0).get_disk().set_conditions({});
  ASSERT_TRUE(write_for(40s, std::not_fn(is_marked)));
  EXPECT_TRUE(write_for(1s, [&] { return cluster.get_view().is_fully_in_sync(TargetId{0}); }))
      << cluster.describe_state();
  cluster.verify_replicas();
}

// Random writes and discards, on a link that is slower than the clients.
class InterruptedResync : public testing::TestWithParam<uint64_t> {};

TEST_P(InterruptedResync, EndsWithEqualReplicas) {
  TestCluster cluster(
      {.seed = GetParam(),
       .store_size = 32 * mebibyte,
       .workload = {
           .interval = 2ms, .extent_count = 600, .blocks_per_extent = 3, .desired_quota = 2000}});
  Random& random = cluster.get_simulator().get_random();
  cluster.run_for(1s);
  cluster.kill_target(0);
  cluster.run_for(3s);
  cluster.get_network()
      .get_link(cluster.get_machine(1), cluster.get_machine(0))
      .conditions.bytes_per_second = (2 + random.draw_index(8)) * mebibyte;
  cluster.start_target(0);
  for (int round = 0; round < 6; ++round) {
    cluster.run_for(random.draw_duration(300ms, 3s));
    const size_t target = random.draw_index(2);
    if (random.draw_index(2) == 0) {
      cluster.get_network().reset_connections(cluster.get_machine(0), cluster.get_machine(1));
    } else {
      cluster.get_machine(target).cut_power();
      cluster.start_target(target);
    }
  }
  EXPECT_TRUE(cluster.wait_until([&] {
    return std::ranges::all_of(cluster.get_view().shards,
                               [](const ShardEntry& entry) { return entry.in_sync.size() == 2; });
  })) << cluster.describe_state();
  cluster.set_writing(false);
  cluster.verify_replicas();
}

INSTANTIATE_TEST_SUITE_P(, InterruptedResync, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace fencevol
