// `check --repair --allow-degraded`: the operator gives up blocks that stay unavailable.
#include "host/disk/access/client_summary_store.h"
#include "unit/disk/repair_fixture.h"

namespace fencevol {
namespace {

using Ranges = std::vector<DiskRange>;

class AbandonedBlockTest : public testing::Test, public RepairFixture {};

TEST_F(AbandonedBlockTest, AFenceThatWaitsCompletes) {
  EXPECT_TRUE(write_extents(open_disk(1, "victim"), 10, 14, 7));
  flush_disk(*hosts[1]->handles.back());
  make_block_unavailable(get_map_block(victim_id, 0));
  EXPECT_FALSE(logs[0]->service->abandon_unavailable_blocks({}));
  start_fence(1);
  simulator.run_for(2s);
  EXPECT_NE(logs[0]->report.waiting_reason.find("--allow-degraded"), std::string::npos);
  EXPECT_TRUE(logs[0]->service->abandon_unavailable_blocks({}));
  finish_fence(1);
  EXPECT_EQ(logs[0]->report.waiting_reason, "");
  EXPECT_EQ(repair_and_check(), (Ranges{{0, map_block_span}}));
}

TEST_F(AbandonedBlockTest, AFenceWaitsForACorruptBlockUntilItIsReadable) {
  EXPECT_TRUE(write_extents(open_disk(1, "victim"), 10, 14, 7));
  flush_disk(*hosts[1]->handles.back());
  logs[0]->unreadable_blocks.insert(get_map_block(victim_id, 0));
  logs[0]->unreadable_blocks.insert(get_mirror_block(get_map_block(victim_id, 0)));
  EXPECT_EQ(logs[0]->service->abandon_corrupt_blocks(), false);  // It covers no later fence.
  start_fence(1);
  simulator.run_for(60s);
  EXPECT_FALSE(is_fence_reported(1));
  logs[0]->unreadable_blocks.clear();
  finish_fence(1);
  EXPECT_EQ(read_value(open_disk(2, "victim"), uint64_t{10} * extent_size), 7);
}

TEST_F(AbandonedBlockTest, TheOrderForCorruptBlocksCoversNoUnavailableOne) {
  EXPECT_TRUE(write_extents(open_disk(1, "victim"), 10, 14, 7));
  flush_disk(*hosts[1]->handles.back());
  make_block_unavailable(get_map_block(victim_id, 0));
  start_fence(1);
  simulator.run_for(2s);
  EXPECT_FALSE(logs[0]->service->abandon_corrupt_blocks().has_value());
  simulator.run_for(2s);
  EXPECT_FALSE(is_fence_reported(1));
}

TEST_F(AbandonedBlockTest, TheOrderEndsOnceTheBlockIsReadable) {
  const std::vector<BlockIndex> blocks{get_map_block(victim_id, 0)};
  logs[0]->service->abandon_unavailable_blocks(blocks);
  EXPECT_EQ(read_value(open_disk(2, "victim"), 0), victim_value);
  restart_hosts();
  make_block_unavailable(blocks.front());
  EXPECT_EQ(get_error_code(run_repair(0, {blocks})), ErrorCode::unavailable);
  logs[0]->service->abandon_unavailable_blocks(blocks);
  EXPECT_TRUE(run_repair(0, {blocks}));
  EXPECT_EQ(repair_and_check(), (Ranges{{0, map_block_span}}));
}

TEST_F(AbandonedBlockTest, TheOrderExpiresUnlessItIsRenewed) {
  restart_hosts();
  const std::vector<BlockIndex> blocks{get_map_block(victim_id, 0)};
  make_block_unavailable(blocks.front());
  logs[0]->service->abandon_unavailable_blocks(blocks);
  simulator.run_for(6s);
  logs[0]->service->abandon_unavailable_blocks({});
  ASSERT_EQ(get_error_code(run_repair(0, {blocks})), ErrorCode::unavailable);
  logs[0]->service->abandon_unavailable_blocks(blocks);
  for (int index = 0; index < 10; ++index) {
    simulator.run_for(1s);
    logs[0]->service->abandon_unavailable_blocks({});
  }
  EXPECT_TRUE(run_repair(0, {blocks}));
}

TEST_F(AbandonedBlockTest, ADegradedRepairRewritesAnUnavailableCopyOfStamps) {
  for (GroupIndex group = 0; group < 4; ++group) {
    const ExtentAddress address = VolumeGeometry{4, 0}.get_stamp_extent(group);
    if (logs[to_integer(address.shard)]->count_data_blocks() != 0) {
      damage_stamp_copy({group, 0}, &MemoryLog::unavailable_blocks);
    }
  }
  EXPECT_EQ(get_error_code(run_repair(0, {})), ErrorCode::unavailable);
  EXPECT_TRUE(run_repair(0, {.allows_degraded = true}));
  EXPECT_EQ(repair_and_check(), Ranges());
}

TEST_F(AbandonedBlockTest, ADegradedRepairRewritesUnavailableStampsOfFreeExtents) {
  const ExtentAddress address = VolumeGeometry{4, 0}.get_stamp_extent(0);
  const BlockIndex block = address.extent * blocks_per_extent + stamp_blocks_per_group - 1;
  MemoryLog& log = *logs[to_integer(address.shard)];
  log.unavailable_blocks.insert(block);
  EXPECT_TRUE(run_repair(0, {}));
  EXPECT_TRUE(log.unavailable_blocks.contains(block));
  EXPECT_TRUE(run_repair(0, {.allows_degraded = true}));
  EXPECT_FALSE(log.unavailable_blocks.contains(block));
  EXPECT_EQ(repair_and_check(), Ranges());
}

TEST_F(AbandonedBlockTest, OnlyAnObsoleteJournalBlockIsUnmapped) {
  EXPECT_TRUE(write_extents(open_disk(2, "victim"), 10, 11, 7));
  flush_disk(*hosts[2]->handles.back());
  fence_host(1);
  const std::vector<BlockIndex> blocks{get_ring_begin(HostId{1}), get_ring_begin(HostId{2})};
  ASSERT_TRUE(logs[0]->get_blocks().contains(blocks[0]));
  logs[0]->service->abandon_unavailable_blocks(blocks);
  simulator.run_for(10ms);
  EXPECT_FALSE(logs[0]->get_blocks().contains(blocks[0]));
  EXPECT_TRUE(logs[0]->get_blocks().contains(blocks[1]));
}

TEST_F(AbandonedBlockTest, AHostRewritesItsReservedDisksOnceTheyCountAsLost) {
  for (const std::vector<uint64_t>& ids : {std::vector{victim_id}, {}}) {
    ASSERT_TRUE(run_operation<Status>(
        [&](auto done) { get_manager(1).save_client_summary({}, ids, done); }));
  }
  simulator.run_for(50ms);
  const std::vector<BlockIndex> blocks{get_reserved_disk_block(HostId{1})};
  logs[0]->unavailable_blocks.insert(blocks.front());
  EXPECT_TRUE(run_repair(1, {blocks, true}));
  logs[0]->service->abandon_unavailable_blocks(blocks);
  EXPECT_TRUE(run_repair(1, {blocks, true}));
  EXPECT_TRUE(delete_disk(0, "victim"));
}

// The log of an earlier release has fence records without FinishReplay.
TEST_F(AbandonedBlockTest, APrimaryRecordsTheReplaysOfAnEarlierRelease) {
  simulator.run_for(100ms);
  MemoryLog::Snapshot snapshot = logs[0]->take_snapshot();
  snapshot.state.hosts.at(HostId{1}).replayed_epoch = {};
  logs[0]->restore_snapshot(snapshot);
  restart_primary(metadata_shard, false);
  simulator.run_for(100ms);
  EXPECT_TRUE(logs[0]->get_state().is_replayed(HostId{1}, HostEpoch{1}));
  EXPECT_FALSE(logs[0]->get_state().is_replayed(HostId{1}, HostEpoch{2}));
}

}  // namespace
}  // namespace fencevol
