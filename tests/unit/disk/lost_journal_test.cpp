// The fence of a host whose journal has unreadable blocks.
#include <random>

#include "unit/disk/repair_fixture.h"

namespace fencevol {
namespace {

using Ranges = std::vector<DiskRange>;

class LostJournalTest : public testing::Test, public RepairFixture {
 protected:
  void save_first_writes(const std::string& name, uint64_t begin, uint64_t end) {
    DiskHandle& disk = open_disk(1, name);
    for (uint64_t extent = begin; extent < end; ++extent) {
      EXPECT_TRUE(write_extents(disk, extent, extent + 1, 7));
    }
    close_disk(disk);
  }

  // The new primary does not know which locks host 1 had. The other hosts reclaim theirs.
  void fence_after_failover() {
    crash_host(1);
    lose_journal(1);
    restart_primary(metadata_shard, true);
    simulator.run_for(500ms);
    fence_host(1);
    start_host(1);
    simulator.run_for(50ms);
  }
};

TEST_F(LostJournalTest, OnlyHolesOfMapBlocksChangedSinceTheCheckpointAreLost) {
  save_first_writes("other", 50, 52);
  simulator.run_for(HostSettings{}.checkpoint_timeout);
  save_first_writes("victim", written_extent_count, 10);
  fence_after_failover();

  // The first of the mappings was written in place with the write intent.
  const Ranges expected{{7 * mebibyte, map_block_span - 7 * mebibyte}};
  EXPECT_EQ(list_lost_ranges(), expected);
  DiskHandle& victim = open_disk(2, "victim");
  EXPECT_EQ(read_value(victim, 6 * mebibyte), 7);
  EXPECT_EQ(read_value(victim, 7 * mebibyte), std::nullopt);
  EXPECT_TRUE(write_extents(victim, 0, 7, 8));
  expect_other_disks_work(1);
  EXPECT_EQ(repair_and_check(), expected);
  EXPECT_EQ(read_value(victim, 6 * mebibyte), 8);
  EXPECT_EQ(read_value(victim, 7 * mebibyte), std::nullopt);
  expect_deletion_frees_everything();
}

// The stored batch still lists the extent, because the writes to the second map block precede it.
TEST_F(LostJournalTest, AnIsolatedFirstWriteLeavesItsMapBlockIntact) {
  DiskHandle& victim = open_disk(1, "victim");
  EXPECT_TRUE(write_extents(victim, 10, 11, 7));
  simulator.run_for(2 * HostSettings{}.checkpoint_timeout);
  EXPECT_TRUE(write_extents(victim, entries_per_map_block + 1, entries_per_map_block + 3, 7));
  EXPECT_TRUE(write_extents(victim, 11, 12, 8));
  flush_disk(victim);
  fence_after_failover();
  const Ranges lost_ranges = list_lost_ranges();
  ASSERT_NE(lost_ranges, Ranges{});
  EXPECT_GE(lost_ranges.front().offset, map_block_span);
  expect_other_disks_work(1);
  EXPECT_EQ(repair_and_check(), lost_ranges);
  EXPECT_EQ(read_value(open_disk(2, "victim"), 11 * mebibyte), 8);
}

TEST_F(LostJournalTest, ACheckpointMakesTheWholeJournalObsolete) {
  save_first_writes("victim", 10, 20);
  simulator.run_for(HostSettings{}.checkpoint_timeout);
  fence_after_failover();
  EXPECT_EQ(list_damaged_blocks(), std::vector<BlockIndex>());
  EXPECT_EQ(read_value(open_disk(2, "victim"), 19 * mebibyte), 7);
}

TEST_F(LostJournalTest, AMapBlockThatTheHostHasReleasedStaysIntact) {
  save_first_writes("victim", 10, 20);
  EXPECT_EQ(read_value(open_disk(2, "victim"), 19 * mebibyte), 7);
  fence_after_failover();
  EXPECT_EQ(list_lost_ranges(), Ranges{});
  EXPECT_EQ(repair_and_check(), Ranges{});
}

TEST_F(LostJournalTest, TheRepairProvesThatNoMappingWasLost) {
  save_first_writes("victim", 10, 11);
  fence_after_failover();
  EXPECT_NE(list_lost_ranges(), Ranges{});
  EXPECT_EQ(repair_and_check(), Ranges{});
  EXPECT_EQ(read_value(open_disk(2, "victim"), 10 * mebibyte), 7);
}

TEST_F(LostJournalTest, CatalogChangesAndTrimsSurvive) {
  DiskHandle& victim = open_disk(1, "victim");
  EXPECT_TRUE(zero_range(victim, 0, 2 * mebibyte, true));
  flush_disk(victim);
  EXPECT_TRUE(delete_disk(1, "other"));
  EXPECT_TRUE(create_disks(1, {"new"}, mebibyte));
  fence_after_failover();
  EXPECT_EQ(list_damaged_blocks(), std::vector<BlockIndex>());
  EXPECT_EQ(list_disks(2).size(), 2);
  EXPECT_EQ(list_disks(2).front().name, "new");
  const DiskCheckReport report = check_metadata(2);
  EXPECT_EQ(report.problems, std::vector<std::string>());
  EXPECT_EQ(report.mapped_extent_count, written_extent_count - 1);
}

// The copy that becomes readable again lacks the mappings, so it must not come back into use.
TEST_F(LostJournalTest, AMapBlockThatIsUnreadableDuringTheReplayStaysLost) {
  save_first_writes("victim", 10, 20);
  lose_block(get_map_block(victim_id, 0));
  fence_host(1);
  logs[0]->unreadable_blocks.clear();
  EXPECT_EQ(read_value(open_disk(2, "victim"), 19 * mebibyte), std::nullopt);
  EXPECT_EQ(repair_and_check(), (Ranges{{0, map_block_span}}));
}

TEST_F(LostJournalTest, AJournalWithoutWriteIntentsMakesEveryDiskWaitForTheRepair) {
  for (size_t host = 0; host < hosts.size(); ++host) {
    stop_host(host);
  }
  start_host(1);
  std::map<BlockIndex, Bytes>& blocks = logs[0]->get_blocks();
  for (auto& [block, data] : blocks) {
    if (!is_journal_block(block)) {
      set_block_header(data, {.version = get_block_version(data)});
    }
  }
  // The journal held the victim's second map block, and the free of an extent that "other" has.
  blocks.erase(get_map_block(victim_id, entries_per_map_block));
  const MapEntry reused = get_map_entry(blocks.at(list_stored_blocks(BlockKind::map).front()), 0);
  encode_into(
      &blocks.at(get_map_block(victim_id, 0))[metadata_header_size + get_map_entry_offset(9)],
      reused);
  fence_after_failover();
  start_host(0);
  EXPECT_EQ(get_error_code(delete_disk(0, "victim")), ErrorCode::corruption);

  ASSERT_TRUE(run_repair(0, {list_damaged_blocks()}));
  EXPECT_EQ(list_damaged_blocks(), std::vector<BlockIndex>());
  DiskHandle& victim = open_disk(1, "victim");
  EXPECT_EQ(read_value(victim, 0), victim_value);
  EXPECT_EQ(read_value(victim, 9 * mebibyte), std::nullopt);
  EXPECT_EQ(read_value(victim, map_block_span), std::nullopt);
  expect_deletion_frees_everything();
}

// For each extent of a disk, the values that a read may return.
using AllowedValues = std::vector<std::set<uint8_t>>;

// The values of the two disks differ in their parity, so a read of the other disk's data shows.
Task<> write_and_trim(DiskHandle& disk, std::mt19937_64& random, uint8_t parity,
                      AllowedValues& allowed) {
  while (true) {
    const uint64_t extent = random() % allowed.size();
    const uint8_t value = random() % 4 == 0 ? 0 : 10 + random() % 100 * 2 + parity;
    allowed[extent].insert(value);
    if (value == 0) {
      EXPECT_TRUE(co_await await_callback<Status>(
          [&](auto done) { disk.zero(extent * extent_size, extent_size, true, done); }));
    } else {
      EXPECT_TRUE(co_await write_block(disk, extent * extent_size, value));
    }
    EXPECT_TRUE(co_await await_callback<Status>([&](auto done) { disk.flush(done); }));
    allowed[extent] = {value};
  }
}

// Returns the number of reads that fail.
size_t verify_disk(RepairFixture& cluster, const std::string& name, const AllowedValues& allowed) {
  DiskHandle& disk = cluster.open_disk(2, name);
  size_t failure_count = 0;
  for (uint64_t extent = 0; extent < allowed.size(); ++extent) {
    const std::optional<uint8_t> value = cluster.read_value(disk, extent * extent_size);
    failure_count += value ? 0 : 1;
    EXPECT_TRUE(!value || allowed[extent].contains(*value)) << name << ", extent " << extent;
  }
  return failure_count;
}

TEST(RandomJournalLossTest, NoSavedWriteReadsAsOlderData) {
  constexpr uint64_t seed_count = 40;
  size_t lossless_count = 0;
  for (uint64_t seed = 1; seed <= seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::map<std::string, AllowedValues> disks{{"a", AllowedValues(60, {0})},
                                               {"b", AllowedValues(60, {0})}};
    RepairFixture cluster(seed);
    for (auto& [name, allowed] : disks) {
      DiskHandle& disk = cluster.create_and_open_disk(1, name, allowed.size() * extent_size);
      cluster.hosts[1]->tasks.spawn(write_and_trim(disk, random, name == "a" ? 0 : 1, allowed));
    }
    cluster.simulator.run_for(random() % 200'000 * 1us);
    cluster.crash_host(1);
    cluster.simulator.run_for(random() % 300 * 1us);
    if (random() % 2 == 0) {
      cluster.restart_primary(metadata_shard, random() % 2 == 0);
    }
    cluster.simulator.run_for(5ms);
    cluster.logs[0]->unreadable_blocks.insert(get_ring_begin(HostId{1}) + random() % 3);
    cluster.fence_host(1);
    cluster.start_host(1);
    size_t failure_count = 0;
    for (const bool is_repaired : {false, true}) {
      EXPECT_TRUE(!is_repaired || cluster.run_repair(0, {cluster.list_damaged_blocks()}));
      cluster.expect_other_disks_work(1);
      for (const auto& [name, allowed] : disks) {
        failure_count += verify_disk(cluster, name, allowed);
      }
    }
    lossless_count += failure_count == 0 ? 1 : 0;
    EXPECT_EQ(cluster.check_metadata(0).problems, std::vector<std::string>());
    cluster.expect_deletion_frees_everything();
  }
  EXPECT_GT(lossless_count, 0);
  EXPECT_LT(lossless_count, seed_count);
}

}  // namespace
}  // namespace fencevol
