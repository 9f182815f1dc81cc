// Metadata blocks that are unreadable only for a while, or whose reads give different results.
#include "unit/disk/repair_fixture.h"

namespace fencevol {
namespace {

using Ranges = std::vector<DiskRange>;
using Blocks = std::vector<BlockIndex>;

class UnavailableBlockTest : public testing::Test, public RepairFixture {
 protected:
  static constexpr uint8_t journalled_value = 7;

  MemoryLog& get_log() { return *logs[0]; }
  BlockIndex get_victim_map() const { return get_map_block(victim_id, 0); }

  GroupIndex get_victim_group() {
    const Bytes& map = get_log().get_blocks().at(get_victim_map());
    return VolumeGeometry{4, 0}.get_group(get_map_entry(map, 0) - 1);
  }

  // Makes the data shard's copy of the victim's stamps an element of `blocks`.
  void damage_stamp_copy(std::set<BlockIndex> MemoryLog::*blocks) {
    RepairFixture::damage_stamp_copy({get_victim_group(), 0}, blocks);
  }

  void fail_reads(const Blocks& blocks) {
    for (const BlockIndex block : blocks) {
      make_block_unavailable(block);
    }
  }

  void fail_all_reads() {
    for (const auto& [block, data] : get_log().get_blocks()) {
      get_log().unavailable_blocks.insert(block);
    }
  }

  void end_read_errors() {
    for (const auto& log : logs) {
      log->unavailable_blocks.clear();
      log->unreadable_blocks.clear();
    }
  }

  // Only the next `read_count` reads of `block` find it corrupt on every target.
  void lose_block_briefly(BlockIndex block, int read_count) {
    lose_block(block);
    get_log().on_block_read = [this, block, read_count](BlockIndex read_block) mutable {
      if (read_block == block && --read_count == 0) {
        get_log().unreadable_blocks.erase(block);
      }
    };
  }

  // All of these mappings but the first are only in host 1's journal.
  void save_first_writes() {
    DiskHandle& disk = open_disk(1, "victim");
    for (uint64_t extent = 10; extent < 14; ++extent) {
      EXPECT_TRUE(write_extents(disk, extent, extent + 1, journalled_value));
    }
    close_disk(disk);
  }

  std::optional<uint8_t> read_last_first_write() {
    return read_value(open_disk(2, "victim"), 13 * mebibyte);
  }

  void expect_fence_waits() {
    start_fence(1);
    simulator.run_for(5s);
    EXPECT_FALSE(is_fence_reported(1));
  }

  void expect_nothing_is_lost() {
    EXPECT_EQ(list_damaged_blocks(), Blocks());
    EXPECT_EQ(check_metadata(0).problems, std::vector<std::string>());
    EXPECT_EQ(list_lost_ranges(), Ranges());
    DiskHandle& disk = open_disk(2, "victim");
    EXPECT_EQ(read_value(disk, 0), victim_value);
    close_disk(disk);
  }

  void start_volume_epoch() {
    ++view.volume_epoch;
    for (size_t host = 0; host < hosts.size(); ++host) {
      crash_host(host);
      view.hosts[host].state = HostState::fencing;
    }
    restart_hosts();
    simulator.run_for(50ms);
  }

  std::optional<ErrorCode> get_open_error() {
    return get_error_code(run_operation<Result<std::unique_ptr<DiskHandle>>>([&](auto done) {
      get_manager(2).open_disk(
          "victim", [] { return false; },
          [this, done](Result<std::unique_ptr<DiskHandle>> handle) {
            if (handle) {
              hosts[2]->handles.push_back(std::move(*handle));
            }
            done(std::move(handle));
          });
    }));
  }
};

TEST_F(UnavailableBlockTest, AFenceWaitsForTheEndOfReadErrors) {
  save_first_writes();
  crash_host(1);
  restart_primary(metadata_shard, true);
  fail_all_reads();
  expect_fence_waits();
  end_read_errors();
  finish_fence(1);
  expect_nothing_is_lost();
  EXPECT_EQ(read_last_first_write(), journalled_value);
}

TEST_F(UnavailableBlockTest, AFenceWaitsForABlockThatItsJournalChanges) {
  save_first_writes();
  fail_reads({get_victim_map()});
  expect_fence_waits();
  end_read_errors();
  finish_fence(1);
  expect_nothing_is_lost();
  EXPECT_EQ(read_last_first_write(), journalled_value);
}

TEST_F(UnavailableBlockTest, AFenceWaitsForAJournalBlockOnlyIfABlockMayLackItsChanges) {
  save_first_writes();
  fail_reads(list_stored_blocks(BlockKind::journal));
  expect_fence_waits();
  end_read_errors();
  finish_fence(1);
  EXPECT_EQ(read_last_first_write(), journalled_value);

  simulator.run_for(HostSettings{}.checkpoint_timeout);
  fail_reads(list_stored_blocks(BlockKind::journal));
  fence_host(2);
  start_host(2);
  expect_nothing_is_lost();
}

TEST_F(UnavailableBlockTest, AReplayIsRepeatedForASkippedBlockThatBecomesReadable) {
  save_first_writes();
  lose_block_briefly(get_victim_map(), 2);  // The replay reads its extent, and then the block.
  fence_host(1);
  EXPECT_EQ(read_last_first_write(), journalled_value);
}

TEST_F(UnavailableBlockTest, AReplayMarksASkippedBlockThatBecomesReadable) {
  save_first_writes();
  lose_block_briefly(get_victim_map(), 4);  // The second attempt has the operator's order.
  fence_host(1);
  EXPECT_EQ(read_last_first_write(), std::nullopt);
}

TEST_F(UnavailableBlockTest, ASecondFenceDoesNotReplayTheJournalAgain) {
  save_first_writes();
  lose_journal(1);
  fence_host(1);
  end_read_errors();
  repair_and_check({"victim"});
  fence_host(1);
  EXPECT_EQ(check_metadata(0).problems, std::vector<std::string>());
  EXPECT_EQ(read_last_first_write(), 0);
}

TEST_F(UnavailableBlockTest, AForcedLogIsVerifiedOnlyWithTheReplay) {
  fence_host(0);
  fence_host(2);
  save_first_writes();
  crash_host(1);
  simulator.run_for(50ms);
  get_log().hold_commits(true);
  start_fence(1);
  get_log().commit_records(1);
  const MemoryLog::Snapshot without_replay = get_log().take_snapshot();
  get_log().hold_commits(false);
  finish_fence(1);
  const MemoryLog::Snapshot with_replay = get_log().take_snapshot();
  const auto is_verified = [this](const MemoryLog::Snapshot& snapshot) {
    get_log().restore_snapshot(snapshot);
    view.unverified_shards = {metadata_shard};
    view.shards[0].override_epoch = ShardEpoch{UINT64_MAX};  // No block is newer than the log.
    restart_primary(metadata_shard, false);
    simulator.run_for(1s);
    return get_log().report.is_log_verified;
  };
  EXPECT_TRUE(is_verified(with_replay));
  EXPECT_FALSE(is_verified(without_replay));
}

TEST_F(UnavailableBlockTest, ARollbackMarksTheBlocksOfAHostThatWasFencedSince) {
  save_first_writes();
  const MemoryLog::Snapshot snapshot = get_log().take_snapshot();
  fence_host(1);
  crash_host(0);
  crash_host(2);
  get_log().restore_snapshot(snapshot);
  view.unverified_shards = {metadata_shard};
  restart_primary(metadata_shard, false);
  lose_journal(1);
  simulator.run_for(50ms);
  view.unverified_shards.clear();
  start_volume_epoch();
  EXPECT_EQ(read_last_first_write(), std::nullopt);
}

TEST_F(UnavailableBlockTest, NoSubstituteReplacesABitmapThatMayHaveACopy) {
  simulator.run_for(50ms);
  fail_reads({get_bitmap_block(get_victim_group())});
  EXPECT_TRUE(write_extents(open_disk(1, "victim"), 10, 40, 3));
  end_read_errors();
  expect_nothing_is_lost();
}

TEST_F(UnavailableBlockTest, AHostWaitsForTheSuperblock) {
  for (size_t host = 0; host < hosts.size(); ++host) {
    fence_host(host);
  }
  fail_reads({superblock_index});
  const Bytes superblock = get_log().get_blocks().at(superblock_index);
  start_host(0);
  start_host(2);
  EXPECT_TRUE(run_repair(0, {{superblock_index}, true}));
  simulator.run_for(1s);
  EXPECT_EQ(get_log().get_blocks().at(superblock_index), superblock);
  end_read_errors();
  expect_nothing_is_lost();
}

TEST_F(UnavailableBlockTest, ZeroingFailsIfItHasNotSeenTheMapping) {
  DiskHandle& disk = open_disk(1, "victim");
  lose_block_briefly(get_victim_map(), 1);
  EXPECT_EQ(get_error_code(zero_range(disk, 0, block_size, true)), ErrorCode::corruption);
  EXPECT_TRUE(zero_range(disk, 0, block_size, true));
  EXPECT_EQ(read_value(disk, 0), 0);
}

TEST_F(UnavailableBlockTest, ABatchThatWasUnreadableAtItsReturnIsReturnedLater) {
  save_first_writes();
  for (size_t host = 0; host < hosts.size(); ++host) {
    fence_host(host);
  }
  for (const BlockIndex block : list_stored_blocks(BlockKind::reservation_batch)) {
    lose_block(block);
  }
  start_host(1);
  simulator.run_for(100ms);
  get_log().on_block_read = [this](BlockIndex block) { get_log().unreadable_blocks.erase(block); };
  EXPECT_TRUE(write_extents(open_disk(1, "victim"), 20, 40, 3));
  end_read_errors();
  start_host(0);
  start_host(2);
  expect_nothing_is_lost();
}

TEST_F(UnavailableBlockTest, ARecoveryWaitsForUnavailableStamps) {
  start_volume_epoch();
  damage_stamp_copy(&MemoryLog::unavailable_blocks);
  fail_reads({get_victim_map()});
  EXPECT_EQ(get_open_error(), ErrorCode::unavailable);
  end_read_errors();
  expect_nothing_is_lost();
}

TEST_F(UnavailableBlockTest, NoCopyOfAMapBlockLeadsToExtentsThatARecoveryHasZeroed) {
  start_volume_epoch();
  damage_stamp_copy(&MemoryLog::unreadable_blocks);
  lose_block(get_victim_map());
  DiskHandle& disk = open_disk(2, "victim");
  end_read_errors();
  EXPECT_EQ(read_value(disk, 0), std::nullopt);
}

TEST_F(UnavailableBlockTest, ExtentsOfALostMapThatARecoveryHasZeroedAreLostData) {
  start_volume_epoch();
  damage_stamp_copy(&MemoryLog::unreadable_blocks);
  lose_block(get_victim_map());
  EXPECT_NE(repair_and_check(), Ranges());
  EXPECT_EQ(read_value(open_disk(2, "victim"), 0), std::nullopt);
}

TEST_F(UnavailableBlockTest, ExtentsOfAnUnlistedDiskThatARecoveryHasZeroedAreLostData) {
  start_volume_epoch();
  damage_stamp_copy(&MemoryLog::unreadable_blocks);
  for (const BlockIndex block : list_stored_blocks(BlockKind::catalog_page)) {
    lose_block(block);
  }
  EXPECT_NE(repair_and_check(), Ranges());
  EXPECT_EQ(read_value(open_disk(2, "victim"), 0), std::nullopt);
}

TEST_F(UnavailableBlockTest, ALostSuperblockDoesNotRepeatARecovery) {
  start_volume_epoch();
  expect_nothing_is_lost();
  lose_block(superblock_index);
  damage_stamp_copy(&MemoryLog::unreadable_blocks);
  restart_hosts();
  EXPECT_EQ(read_value(open_disk(2, "victim"), 0), victim_value);
  EXPECT_EQ(repair_and_check(), Ranges());
}

TEST_F(UnavailableBlockTest, AnUnavailableSuperblockDoesNotRepeatARecovery) {
  start_volume_epoch();
  expect_nothing_is_lost();
  fail_reads({superblock_index, recovery_record_index});
  damage_stamp_copy(&MemoryLog::unreadable_blocks);
  restart_hosts();
  simulator.run_for(1s);
  get_log().unavailable_blocks.clear();
  EXPECT_EQ(read_value(open_disk(2, "victim"), 0), victim_value);
}

TEST_F(UnavailableBlockTest, ARepairKeepsTheOnlyCopyOfStamps) {
  simulator.run_for(100ms);
  lose_block(get_stamp_block({get_victim_group(), 0}));
  EXPECT_TRUE(run_repair(0, {}));
  end_read_errors();
  start_volume_epoch();
  expect_nothing_is_lost();
}

TEST_F(UnavailableBlockTest, ARollbackDoesNotTakeRebuiltStampsForProofOfForeignData) {
  simulator.run_for(100ms);
  const ShardId shard = VolumeGeometry{4, 0}.get_stamp_extent(get_victim_group()).shard;
  const MemoryLog::Snapshot snapshot = logs[to_integer(shard)]->take_snapshot();
  lose_block(get_stamp_block({get_victim_group(), 0}));
  damage_stamp_copy(&MemoryLog::unreadable_blocks);
  EXPECT_EQ(repair_and_check(), Ranges());
  for (size_t host = 0; host < hosts.size(); ++host) {
    crash_host(host);
  }
  logs[to_integer(shard)]->restore_snapshot(snapshot);
  restart_primary(shard, false);
  start_volume_epoch();
  EXPECT_EQ(read_value(open_disk(2, "victim"), 0), std::nullopt);
}

TEST_F(UnavailableBlockTest, ARepairChangesNoUnavailableBlock) {
  for (const BlockKind kind : {BlockKind::catalog_page, BlockKind::header, BlockKind::slot_pool,
                               BlockKind::bitmap, BlockKind::reservation_batch, BlockKind::map}) {
    restart_hosts();
    simulator.run_for(100ms);
    const Blocks blocks = list_stored_blocks(kind);
    SCOPED_TRACE(describe_metadata_block(blocks.front()));
    fail_reads(blocks);
    EXPECT_EQ(get_error_code(run_repair(0, {blocks})), ErrorCode::unavailable);
    end_read_errors();
    expect_nothing_is_lost();
    EXPECT_EQ(list_disks(0).size(), 2);
  }
}

TEST_F(UnavailableBlockTest, ARepairFreesNoExtentOfABatchThatItFindsDamaged) {
  save_first_writes();
  simulator.run_for(HostSettings{}.checkpoint_timeout);
  for (const BlockIndex block : list_stored_blocks(BlockKind::reservation_batch)) {
    lose_block(block);
  }
  EXPECT_EQ(get_error_code(run_repair(0, {})), ErrorCode::busy);
  end_read_errors();
  expect_nothing_is_lost();
}

TEST_F(UnavailableBlockTest, ARepairThatFindsABitmapDamagedRestoresNoMapAsHoles) {
  simulator.run_for(100ms);
  lose_block(get_bitmap_block(get_victim_group()));
  lose_block(get_victim_map());
  EXPECT_EQ(get_error_code(run_repair(0, {{get_victim_map()}})), ErrorCode::busy);
  EXPECT_EQ(repair_and_check(), (Ranges{{0, map_block_span}}));
}

TEST_F(UnavailableBlockTest, AMapThatIsLostAgainDuringItsRepairKeepsTheEvidenceOfItsData) {
  lose_block(get_victim_map());
  // The repair reads the leaked extents after its scans, and before it restores the map.
  const ShardId shard = VolumeGeometry{4, 0}.get_stamp_extent(get_victim_group()).shard;
  logs[to_integer(shard)]->on_block_read = [this](BlockIndex block) {
    if (block < first_stamp_extent * blocks_per_extent) {
      get_log().get_blocks()[get_victim_map()] =
          make_lost_block(get_log().get_state().position.lsn);
    }
  };
  EXPECT_EQ(get_error_code(run_repair(0, {list_damaged_blocks()})), ErrorCode::busy);
  logs[to_integer(shard)]->on_block_read = nullptr;
  EXPECT_EQ(repair_and_check(), (Ranges{{0, map_block_span}}));
}

TEST_F(UnavailableBlockTest, ARepairLeavesAHeaderThatItFindsDamagedToTheCaches) {
  DiskHandle& disk = open_disk(1, "victim");
  lose_block(get_header_block(victim_id));
  EXPECT_EQ(get_error_code(run_repair(0, {})), ErrorCode::busy);
  EXPECT_EQ(repair_and_check(), Ranges());
  EXPECT_TRUE(write_extents(disk, 0, 1, 3));
  EXPECT_TRUE(write_extents(open_disk(2, "victim"), 0, 1, 4));
  EXPECT_TRUE(write_extents(disk, 0, 1, 5));
}

TEST_F(UnavailableBlockTest, ARebuiltHeaderEndsTheWritesOfEarlierClients) {
  DiskHandle& disk = open_disk(1, "victim");
  EXPECT_TRUE(write_extents(disk, 0, 1, 3));
  lose_block(get_header_block(victim_id));
  EXPECT_TRUE(run_repair(0, {list_damaged_blocks()}));
  EXPECT_EQ(get_error_code(write_extents(disk, 0, 1, 4)), ErrorCode::stale);
}

TEST_F(UnavailableBlockTest, ADiskThatARepairFindsInAFreeSlotTakesItOffTheFreeList) {
  const BlockIndex map = get_map_block(deleted_id, 0);
  get_log().get_blocks()[map] = make_lost_block(get_log().get_state().position.lsn);
  lose_block(get_header_block(deleted_id));
  EXPECT_TRUE(run_repair(0, {list_damaged_blocks()}));
  EXPECT_EQ(list_disks(0).size(), 3);
  expect_other_disks_work(0);
}

class OverwriteMaskTest : public UnavailableBlockTest {
 protected:
  void SetUp() override {
    lose_block(get_victim_map());
    repair_and_check();
    DiskHandle& disk = open_disk(1, "victim");
    EXPECT_TRUE(write_extents(disk, 0, 1, 3));
    close_disk(disk);
    restart_hosts();
  }
};

TEST_F(OverwriteMaskTest, AWriteKeepsTheOverwritesOfAnUnavailableMask) {
  fail_reads({get_mask_block(victim_id, 0)});
  DiskHandle& disk = open_disk(1, "victim");
  EXPECT_EQ(get_error_code(write_extents(disk, 1, 2, 4)), ErrorCode::unavailable);
  end_read_errors();
  EXPECT_EQ(read_value(disk, 0), 3);
}

TEST_F(OverwriteMaskTest, ARangeThatIsReportedAsZeroedReadsAsZeros) {
  lose_block(get_mask_block(victim_id, 0));
  EXPECT_EQ(repair_and_check(), (Ranges{{0, map_block_span}}));
  EXPECT_EQ(repair_and_check({"victim"}), Ranges());
  EXPECT_EQ(read_value(open_disk(1, "victim"), 0), 0);
}

TEST_F(OverwriteMaskTest, ZeroingTheLostDataUndoesNoConcurrentWrite) {
  DiskHandle& disk = open_disk(1, "victim");
  const Bytes data(block_size, 9);
  const auto hold_data_commits = [this](bool is_held) {
    for (size_t shard = 1; shard < logs.size(); ++shard) {
      logs[shard]->hold_commits(is_held);
    }
  };
  size_t success_count = 0;
  const auto count_success = [&](const auto& result) { success_count += result ? 1 : 0; };
  hold_data_commits(true);
  disk.write(block_size, data, count_success);
  simulator.run_for(50ms);
  get_manager(0).repair_metadata({.is_cache_only = true, .zeroed_disks = {"victim"}},
                                 count_success);
  simulator.run_for(200ms);
  hold_data_commits(false);
  ASSERT_TRUE(simulator.run_until([&] { return success_count == 2; }));
  EXPECT_EQ(read_value(disk, block_size), 9);
}

}  // namespace
}  // namespace fencevol
