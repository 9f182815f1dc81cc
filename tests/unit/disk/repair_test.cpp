// The loss of a metadata block outside the journals, and its repair.
#include "unit/disk/repair_fixture.h"

namespace fencevol {
namespace {

using Ranges = std::vector<DiskRange>;

BlockIndex get_catalog_block(std::string_view name) {
  return get_first_catalog_block(Catalog::get_bucket(name));
}

BlockIndex get_victim_map_block(RepairFixture& cluster) {
  return get_map_block(cluster.victim_id, 0);
}

BlockIndex get_victim_bitmap_block(RepairFixture& cluster) {
  const Bytes& map = cluster.logs[0]->get_blocks().at(get_victim_map_block(cluster));
  return get_bitmap_block(VolumeGeometry{4, 0}.get_group(get_map_entry(map, 0) - 1));
}

struct BlockCase {
  const char* name;
  BlockIndex (*get_block)(RepairFixture&);
  bool loses_data = false;
};

constexpr auto block_cases = std::to_array<BlockCase>({
    {"Superblock", [](RepairFixture&) { return superblock_index; }},
    {"SlotPool", [](RepairFixture&) { return slot_pool_region_begin; }},
    {"CatalogPage", [](RepairFixture&) { return get_catalog_block("victim"); }},
    {"Header", [](RepairFixture& cluster) { return get_header_block(cluster.victim_id); }},
    {"FreeHeader", [](RepairFixture& cluster) { return get_header_block(cluster.deleted_id); }},
    {"Batch",
     [](RepairFixture& cluster) {
       return cluster.list_stored_blocks(BlockKind::reservation_batch).back();
     }},
    {"Bitmap", get_victim_bitmap_block},
    {"Stamps",
     [](RepairFixture& cluster) {
       return get_stamp_block(
           {static_cast<GroupIndex>(get_victim_bitmap_block(cluster) - bitmap_region_begin), 0});
     }},
    {"Map", get_victim_map_block, true},
});

class LostBlockTest : public testing::TestWithParam<BlockCase> {
 protected:
  static void expect_repair_succeeds(RepairFixture& cluster) {
    const bool loses_data = GetParam().loses_data;
    EXPECT_EQ(cluster.repair_and_check(), (loses_data ? Ranges{{0, map_block_span}} : Ranges{}));
    cluster.expect_other_disks_work(0);
    DiskHandle& victim = cluster.open_disk(2, "victim");
    EXPECT_EQ(victim.get_info().id, cluster.victim_id);
    EXPECT_EQ(victim.get_info().size, RepairFixture::victim_size);
    for (uint64_t extent = 0; extent < RepairFixture::written_extent_count; ++extent) {
      EXPECT_EQ(cluster.read_value(victim, extent * extent_size),
                loses_data ? std::nullopt : std::optional(RepairFixture::victim_value));
    }
    EXPECT_EQ(cluster.read_value(victim, map_block_span), RepairFixture::victim_value);
    EXPECT_TRUE(cluster.write_extents(victim, 0, 20, 5));
    cluster.expect_deletion_frees_everything();
  }
};

INSTANTIATE_TEST_SUITE_P(Kinds, LostBlockTest, testing::ValuesIn(block_cases),
                         [](const auto& info) { return info.param.name; });

TEST_P(LostBlockTest, OtherDisksWorkAndTheRepairConfinesTheLoss) {
  RepairFixture cluster;
  cluster.lose_block(GetParam().get_block(cluster));
  cluster.expect_other_disks_work(0);
  cluster.expect_other_disks_work(1);
  expect_repair_succeeds(cluster);
}

// The repairing host crashes after each prefix of the repair's writes to the metadata shard.
TEST_P(LostBlockTest, AnInterruptedRepairCanBeRepeated) {
  bool is_finished = false;
  for (size_t record_count = 1; !is_finished && !HasFailure(); ++record_count) {
    SCOPED_TRACE(record_count);
    RepairFixture cluster(record_count);
    MemoryLog& log = *cluster.logs[0];
    cluster.lose_block(GetParam().get_block(cluster));
    cluster.simulator.run_for(50ms);
    log.hold_commits(true);
    cluster.get_manager(1).repair_metadata({cluster.list_damaged_blocks()},
                                           [&](const auto&) { is_finished = true; });
    for (size_t index = 0; index < record_count; ++index) {
      ASSERT_TRUE(cluster.simulator.run_until(
          [&] { return is_finished || log.get_state().position != log.get_committed_position(); }));
      log.commit_records(1);
    }
    cluster.crash_host(1);
    cluster.restart_primary(metadata_shard, false);
    cluster.fence_host(1);
    cluster.expect_other_disks_work(0);
    expect_repair_succeeds(cluster);
  }
}

class RepairTest : public testing::Test, public RepairFixture {
 protected:
  DiskHandle& lose_first_map_block() {
    lose_block(get_victim_map_block(*this));
    EXPECT_EQ(repair_and_check(), (Ranges{{0, map_block_span}}));
    return open_disk(1, "victim");
  }

  // Gives the victim the header of a release that stored no copy of the catalog entry.
  void erase_entry_copy() { erase_entry_copy(victim_id); }
  void erase_entry_copy(uint64_t disk_id) {
    Bytes& header = logs[0]->get_blocks().at(get_header_block(disk_id));
    std::fill(header.begin() + metadata_header_size + entry_copy_offset, header.end(), 0);
  }
};

TEST_F(RepairTest, LostDataFailsUntilEachBlockIsOverwritten) {
  DiskHandle& disk = lose_first_map_block();
  EXPECT_EQ(get_error_code(write_bytes(disk, 0, Bytes(512, 7))), ErrorCode::corruption);
  EXPECT_EQ(get_error_code(zero_range(disk, 0, 512, true)), ErrorCode::corruption);
  EXPECT_TRUE(write_bytes(disk, 4096, Bytes(4096, 7)));
  EXPECT_TRUE(write_bytes(disk, 4096, Bytes(512, 7)));
  EXPECT_TRUE(zero_range(disk, mebibyte, 2 * mebibyte + 8192, true));
  for (uint64_t offset = 5 * mebibyte; offset < 6 * mebibyte; offset += 256 * kibibyte) {
    EXPECT_TRUE(write_bytes(disk, offset, Bytes(256 * kibibyte, 8)));
  }
  flush_disk(disk);
  lose_journal(1);
  fence_host(1);

  DiskHandle& reader = open_disk(2, "victim");
  EXPECT_EQ(read_value(reader, 0), std::nullopt);
  EXPECT_EQ(read_value(reader, 4096), 7);
  EXPECT_EQ(read_value(reader, 3 * mebibyte + 4096), 0);
  EXPECT_EQ(read_value(reader, 3 * mebibyte + 8192), std::nullopt);
  EXPECT_EQ(read_value(reader, 5 * mebibyte), 8);
  EXPECT_EQ(list_lost_ranges(), (Ranges{{0, 4096},
                                        {8192, mebibyte - 8192},
                                        {3 * mebibyte + 8192, 2 * mebibyte - 8192},
                                        {6 * mebibyte, map_block_span - 6 * mebibyte}}));
}

TEST_F(RepairTest, OnlyConsentTurnsLostDataIntoZeros) {
  DiskHandle& disk = lose_first_map_block();
  EXPECT_TRUE(write_bytes(disk, 4096, Bytes(4096, 7)));
  EXPECT_EQ(repair_and_check({"other"}).size(), 2);
  EXPECT_EQ(get_error_code(run_repair(0, {.zeroed_disks = {"victim", "absent"}})),
            ErrorCode::not_found);
  EXPECT_EQ(read_value(disk, 0), std::nullopt);
  EXPECT_EQ(repair_and_check({"victim"}), Ranges{});
  EXPECT_EQ(read_value(disk, 0), 0);
  EXPECT_EQ(read_value(disk, 4096), 7);
}

TEST_F(RepairTest, ASecondLossOfAMapBlockKeepsTheFirstOne) {
  lose_first_map_block();
  restart_hosts();
  EXPECT_EQ(read_value(lose_first_map_block(), 0), std::nullopt);
}

TEST_F(RepairTest, AShrinkIntoLostDataLeavesNoLossInALaterGrowth) {
  close_disk(lose_first_map_block());
  EXPECT_TRUE(resize_disk(0, "victim", mebibyte + 5000));
  EXPECT_EQ(list_lost_ranges(), (Ranges{{0, mebibyte + 5000}}));
  EXPECT_TRUE(resize_disk(0, "victim", victim_size));
  EXPECT_EQ(list_lost_ranges(), (Ranges{{0, mebibyte + 8192}}));
}

TEST_F(RepairTest, ADiskWithALostMapBlockIsDeletedWithoutARepair) {
  lose_block(get_victim_map_block(*this));
  EXPECT_TRUE(delete_disk(0, "victim"));
  expect_other_disks_work(0);
  EXPECT_EQ(repair_and_check(), Ranges{});
  expect_deletion_frees_everything();
}

TEST_F(RepairTest, ACachedCopyRestoresAMapBlockWithoutLoss) {
  DiskHandle& disk = open_disk(1, "victim");
  EXPECT_EQ(read_value(disk, 0), victim_value);
  lose_block(get_victim_map_block(*this));
  EXPECT_EQ(list_lost_ranges(), (Ranges{{0, map_block_span}}));
  EXPECT_EQ(repair_and_check(), Ranges{});
  restart_hosts();
  EXPECT_EQ(read_value(open_disk(2, "victim"), 0), victim_value);
}

TEST_F(RepairTest, AnUnreadableCopyOfStampsInADataShardIsRewritten) {
  const GroupIndex group = get_victim_bitmap_block(*this) - bitmap_region_begin;
  damage_stamp_copy({group, 0}, &MemoryLog::unreadable_blocks);
  EXPECT_EQ(check_metadata(0).problems.size(), 1);
  EXPECT_EQ(repair_and_check(), Ranges{});
  EXPECT_EQ(read_value(open_disk(2, "victim"), 0), victim_value);
}

TEST_F(RepairTest, UnreadableStampsOfFreeExtentsAreRewritten) {
  const ExtentAddress address = VolumeGeometry{4, 0}.get_stamp_extent(0);
  const BlockIndex block = address.extent * blocks_per_extent + stamp_blocks_per_group - 1;
  MemoryLog& log = *logs[to_integer(address.shard)];
  for (const BlockIndex damaged_block : {block, block + stamp_mirror_offset}) {
    log.unreadable_blocks.insert(damaged_block);
    EXPECT_EQ(repair_and_check(), Ranges{});
    EXPECT_FALSE(log.unreadable_blocks.contains(damaged_block));
  }
}

TEST_F(RepairTest, AHostRestoresTheBlocksThatDescribeItsClients) {
  const ClientSummary summary;
  ASSERT_TRUE(run_operation<Status>(
      [&](auto done) { get_manager(1).save_client_summary(summary, {victim_id}, done); }));
  ASSERT_TRUE(run_operation<Status>(
      [&](auto done) { get_manager(1).save_client_summary(summary, {}, done); }));
  simulator.run_for(50ms);
  for (const BlockIndex block : list_stored_blocks(BlockKind::clients)) {
    lose_block(block);
  }
  EXPECT_EQ(get_error_code(delete_disk(0, "victim")), ErrorCode::busy);
  EXPECT_EQ(repair_and_check(), Ranges{});
  EXPECT_TRUE(delete_disk(0, "victim"));
}

TEST_F(RepairTest, ABlockThatBecomesReadableAgainNeedsNoRepair) {
  lose_block(get_victim_map_block(*this));
  DiskHandle& disk = open_disk(1, "victim");
  EXPECT_EQ(read_value(disk, 0), std::nullopt);
  EXPECT_EQ(get_error_code(write_extents(disk, 0, 1, 9)), ErrorCode::corruption);
  logs[0]->unreadable_blocks.clear();
  EXPECT_EQ(read_value(disk, 0), victim_value);
}

// I19: host 1's journal still holds the mappings of extents that the repair frees.
TEST_F(RepairTest, AnOldJournalDoesNotChangeARebuiltBlock) {
  DiskHandle& disk = open_disk(1, "victim");
  EXPECT_TRUE(write_extents(disk, 10, 30, 7));
  close_disk(disk);
  DiskHandle& successor = open_disk(2, "victim");
  EXPECT_TRUE(write_extents(successor, 30, 31, 7));
  close_disk(successor);
  stop_host(2);
  lose_block(get_victim_map_block(*this));
  repair_and_check();
  fence_host(1);
  EXPECT_EQ(list_damaged_blocks(), std::vector<BlockIndex>());
  EXPECT_EQ(list_lost_ranges(), (Ranges{{0, map_block_span}}));
  EXPECT_EQ(check_metadata(0).problems, std::vector<std::string>());
}

TEST_F(RepairTest, ADiskWithoutACopyOfItsEntryReturnsUnderANewName) {
  erase_entry_copy();
  lose_block(get_catalog_block("victim"));
  EXPECT_EQ(repair_and_check(), Ranges{});
  DiskHandle& disk = open_disk(1, fmt::format("recovered-{}", victim_id));
  EXPECT_EQ(disk.get_info().size, 2 * map_block_span);
  EXPECT_EQ(read_value(disk, map_block_span), victim_value);
  expect_deletion_frees_everything();
}

TEST_F(RepairTest, SeveralDisksWithoutACopyOfTheirEntriesLoseNoData) {
  const std::vector<DiskInfo> disks = list_disks(0);
  restart_hosts();
  for (const DiskInfo& disk : disks) {
    erase_entry_copy(disk.id);
    lose_block(get_catalog_block(disk.name));
  }
  EXPECT_EQ(repair_and_check(), Ranges{});
  EXPECT_EQ(list_disks(1).size(), 2);
}

TEST_F(RepairTest, TheCopyOfAnEntryIsAddedAndFollowsEveryChange) {
  const auto expect_entry_is_rebuilt = [this](const std::string& name, uint64_t size) {
    restart_hosts();
    lose_block(get_catalog_block(name));
    EXPECT_EQ(get_error_code(create_disks(1, {name}, mebibyte)), ErrorCode::corruption);
    repair_and_check();
    EXPECT_EQ(list_disks(1).back().name, name);
    EXPECT_EQ(list_disks(1).back().size, size);
  };
  erase_entry_copy();
  repair_and_check();
  expect_entry_is_rebuilt("victim", victim_size);
  EXPECT_TRUE(resize_disk(0, "victim", 12345));
  expect_entry_is_rebuilt("victim", 12345);
  EXPECT_TRUE(
      run_operation<Status>([&](auto done) { get_manager(0).rename_disk("victim", "z", done); }));
  expect_entry_is_rebuilt("z", 12345);
}

TEST_F(RepairTest, ADiskWhoseSettingsAreLostBecomesWriteThrough) {
  lose_block(get_header_block(victim_id));
  const auto report = run_repair(0, {list_damaged_blocks()});
  ASSERT_TRUE(report);
  EXPECT_NE(report->actions.at(0).find("no rate limits"), std::string::npos);
  EXPECT_TRUE(open_disk(1, "victim").get_info().is_write_through);
}

TEST_F(RepairTest, AnIncompleteHeaderKeepsItsSettingsAndExceedsItsCounters) {
  for (size_t host = 0; host < hosts.size(); ++host) {
    stop_host(host);
  }
  Bytes& block = logs[0]->get_blocks().at(get_header_block(victim_id));
  DiskHeader header{.id = victim_id,
                    .is_in_use = true,
                    .open_count = 1000,  // A move copies the counters into a new block.
                    .is_policy_declared = true,
                    .is_write_through = true,
                    .limits = {.requests_per_second = 100}};
  header.former_pairs.add_pair(PairIndex{3});
  encode_into(&block[metadata_header_size], header);
  set_block_header(block, {.version = get_block_version(block), .state = BlockState::incomplete});
  start_host(0);
  ASSERT_TRUE(run_repair(0, {list_damaged_blocks()}));
  DiskHeader repaired;
  ASSERT_TRUE(Decoder(get_block_payload(logs[0]->get_blocks().at(get_header_block(victim_id))))
                  .read(repaired));
  EXPECT_GT(repaired.last_foreign_open, header.open_count);
  EXPECT_EQ(repaired.writer.policy, DiskPolicy::shared);
  EXPECT_TRUE(repaired.is_write_through);
  EXPECT_EQ(repaired.limits.requests_per_second, 100);
  EXPECT_TRUE(repaired.former_pairs.has_pair(PairIndex{3}));
}

// The two maps could also be a layer and its parent, so their holes need `zeroed_disks`.
TEST_F(RepairTest, TheLossOfAllBlocksButTheMapsLosesNoData) {
  for (const auto& [block, data] : logs[0]->get_blocks()) {
    if (!is_mirror_block(block) && get_block_kind(block) != BlockKind::map) {
      lose_block(block);
    }
  }
  ASSERT_TRUE(run_repair(0, {list_damaged_blocks()}));
  EXPECT_EQ(check_metadata(0).problems, std::vector<std::string>());
  std::set<std::optional<uint8_t>> values;
  for (const DiskInfo& info : list_disks(1)) {
    DiskHandle& disk = open_disk(1, info.name);
    const std::optional<uint8_t> value = read_value(disk, map_block_span);
    values.insert(value);
    for (uint64_t extent = 0; extent <= written_extent_count; ++extent) {
      EXPECT_EQ(read_value(disk, extent * extent_size),
                extent < written_extent_count ? value : std::nullopt);
    }
    ASSERT_TRUE(run_repair(0, {.zeroed_disks = {info.name}}));
    EXPECT_EQ(read_value(disk, 0), value);
    EXPECT_EQ(read_value(disk, written_extent_count * extent_size), 0);
  }
  EXPECT_EQ(repair_and_check(), Ranges{});
  EXPECT_EQ(values, (std::set<std::optional<uint8_t>>{victim_value, other_value}));
  expect_deletion_frees_everything();
}

Task<> allocate_and_free(DiskHandle& disk, uint64_t offset, const bool& is_stopping,
                         uint64_t& cycle_count) {
  Bytes data(block_size);
  while (!is_stopping) {
    const auto value = static_cast<uint8_t>(++cycle_count);
    EXPECT_TRUE(co_await write_block(disk, offset, value));
    EXPECT_TRUE(co_await await_callback<Status>([&](auto done) { disk.flush(done); }));
    EXPECT_TRUE(co_await await_callback<Status>([&](auto done) { disk.read(offset, data, done); }));
    EXPECT_EQ(data, Bytes(block_size, value));
    EXPECT_TRUE(co_await await_callback<Status>(
        [&](auto done) { disk.zero(offset, extent_size, true, done); }));
  }
}

TEST(OnlineRepairTest, ABitmapIsRebuiltWhileHostsAllocateAndFreeInItsGroup) {
  for (uint64_t seed = 1; seed <= 10 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RepairFixture cluster(seed);
    bool is_stopping = false;
    uint64_t cycle_count = 0;
    cluster.lose_block(get_victim_bitmap_block(cluster));
    for (size_t client = 0; client < 12; ++client) {
      cluster.hosts[client % 3]->tasks.spawn(
          allocate_and_free(cluster.open_disk(client % 3, "victim"), (10 + client) * mebibyte,
                            is_stopping, cycle_count));
    }
    cycle_count = 0;
    EXPECT_TRUE(cluster.run_repair(0, {cluster.list_damaged_blocks()}));
    EXPECT_GT(cycle_count, 0);
    is_stopping = true;
    for (const auto& host : cluster.hosts) {
      ASSERT_TRUE(cluster.simulator.run_until([&] { return host->tasks.is_empty(); }));
    }
    EXPECT_EQ(cluster.check_metadata(1).problems, std::vector<std::string>());
    EXPECT_EQ(cluster.read_value(cluster.open_disk(0, "victim"), 0), RepairFixture::victim_value);
  }
}

}  // namespace
}  // namespace fencevol
