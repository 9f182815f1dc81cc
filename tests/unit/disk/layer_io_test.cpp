// The data path of snapshots and clones.
#include "base/counters.h"
#include "host/disk/metadata_store.h"
#include "unit/disk/snapshot_cluster.h"

namespace fencevol {
namespace {

constexpr uint64_t disk_size = 4 * extent_size;
constexpr uint64_t written_size = 4 * block_size;
using Values = std::vector<int>;
using Ranges = std::vector<std::pair<uint64_t, uint64_t>>;  // Offsets and lengths.

Bytes make_block(uint8_t first_value, uint8_t second_value) {
  Bytes block(block_size / 2, first_value);
  block.resize(block_size, second_value);
  return block;
}

Ranges list_flagged_ranges(const std::vector<AllocationRun>& runs) {
  Ranges ranges;
  uint64_t offset = 0;
  for (const AllocationRun& run : runs) {
    if (run.is_allocated) {
      ranges.emplace_back(offset, run.length);
    }
    offset += run.length;
  }
  return ranges;
}

// "disk@old" has ones in the first `written_size` bytes of extents 0 and 1. "clone" is its clone.
class LayerIoTest : public testing::Test, public WithSnapshots<RepairFixture> {
 public:
  LayerIoTest() {
    DiskHandle& disk = create_and_open_disk(0, "disk", disk_size);
    base_id = disk.get_info().id;
    EXPECT_TRUE(write_bytes(disk, 0, Bytes(written_size, 1)));
    EXPECT_TRUE(write_bytes(disk, extent_size, Bytes(written_size, 1)));
    destroy_handle(0, disk);
    EXPECT_TRUE(create_snapshots(0, {"disk@old"}));
    EXPECT_TRUE(clone_snapshot(0, "disk@old", {"clone"}));
  }

  uint64_t get_disk_id(const std::string& name) { return describe_disk(name).info.id; }

  ShardId get_home_shard(uint64_t layer_id) const {
    return static_cast<ShardId>(1 + get_disk_slot(layer_id) % (logs.size() - 1));
  }

  Ranges list_allocated_ranges(DiskHandle& handle) {
    return list_flagged_ranges(run_operation<Result<std::vector<AllocationRun>>>([&](auto done) {
                                 handle.get_allocation(0, disk_size, done);
                               }).value());
  }

  Result<Ranges> list_changed_ranges(DiskHandle& handle, const std::string& older_name) {
    return run_operation<Result<std::vector<AllocationRun>>>(
               [&](auto done) { handle.get_changed_ranges(older_name, 0, disk_size, done); })
        .map(list_flagged_ranges);
  }

  Status trim_range(DiskHandle& handle, uint64_t offset, uint64_t length) {
    return run_operation<Status>([&](auto done) { handle.trim(offset, length, done); });
  }

  // Returns the bitmap of a new snapshot of "disk" since "disk@old".
  Result<Ranges> list_changes_since_old() {
    EXPECT_TRUE(create_snapshots(1, {"disk@new"}));
    return list_changed_ranges(open_disk(2, "disk@new"), "old");
  }

  Names list_bitmaps(const std::string& name) {
    return run_operation<Result<Names>>(
               [&](auto done) { get_manager(1).list_dirty_bitmaps(name, done); })
        .value();
  }

  void roll_back_metadata(const MemoryLog::Snapshot& snapshot) {
    for (size_t host = 0; host < hosts.size(); ++host) {
      fence_host(host);
    }
    logs[0]->restore_snapshot(snapshot);
    ++view.volume_epoch;
    restart_primary(metadata_shard, false);
    for (size_t host = 0; host < hosts.size(); ++host) {
      start_host(host);
    }
  }

  uint64_t count_data_reads() const {
    uint64_t read_count = 0;
    for (size_t shard = 1; shard < logs.size(); ++shard) {
      read_count += logs[shard]->read_count;
    }
    return read_count;
  }

  uint64_t base_id = 0;
};

TEST_F(LayerIoTest, AReadTakesEachBlockFromTheHighestLayer) {
  write_values(1, "clone", {block_size, 5 * block_size}, 2);
  ASSERT_TRUE(create_snapshots(1, {"clone@new"}));
  write_values(2, "clone", {2 * block_size}, 0);
  Bytes expected;
  for (const uint8_t value : {1, 2, 0, 1, 0, 2, 0}) {
    expected.insert(expected.end(), block_size, value);
  }
  expected = Bytes(expected.begin() + 100, expected.end() - 100);
  DiskHandle& clone = open_disk(0, "clone");
  EXPECT_EQ(read_bytes(clone, 100, expected.size()), expected);
  EXPECT_EQ(read_bytes(clone, 100, expected.size()), expected);
  EXPECT_EQ(read_values(1, "disk@old", {block_size, 2 * block_size, 5 * block_size}),
            (Values{1, 1, 0}));
}

TEST_F(LayerIoTest, ASnapshotRefusesModifications) {
  DiskHandle& snapshot = open_disk(1, "disk@old");
  EXPECT_TRUE(snapshot.get_info().is_snapshot);
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(get_error_code(write_bytes(snapshot, 0, Bytes(block_size, 2))),
              ErrorCode::unauthenticated);
    EXPECT_EQ(get_error_code(zero_range(snapshot, 0, extent_size, true)),
              ErrorCode::unauthenticated);
    EXPECT_EQ(read_bytes(snapshot, 0, block_size), Bytes(block_size, 1));
  }
}

TEST_F(LayerIoTest, PartialWritesAndAtomicsKeepTheInheritedRest) {
  DiskHandle& clone = open_disk(1, "clone");
  ASSERT_TRUE(write_bytes(clone, block_size / 2, Bytes(block_size, 2)));
  const auto result = run_operation<Result<uint64_t>>([&](auto done) {
    clone.execute_atomic(2 * block_size, CompareAndWrite{{1}, {7}}, done);
  });
  EXPECT_EQ(result, 1);
  ASSERT_TRUE(zero_range(clone, 3 * block_size, block_size / 2, true));
  Bytes expected(written_size, 1);
  std::fill_n(&expected[block_size / 2], block_size, 2);
  expected[2 * block_size] = 7;
  std::fill_n(&expected[3 * block_size], block_size / 2, 0);
  EXPECT_EQ(read_bytes(open_disk(2, "clone"), 0, written_size), expected);
}

TEST_F(LayerIoTest, ConcurrentCopiesOfOneBlockLoseNoWrite) {
  std::array handles{&open_disk(1, "clone"), &open_disk(2, "clone")};
  const std::array data{Bytes(block_size / 2, 2), Bytes(block_size / 2, 3)};
  ASSERT_TRUE(write_bytes(*handles[0], 9 * block_size, Bytes(block_size, 9)));
  // Host 2 looks the block up, and then waits for the inherited data.
  MemoryLog& log = *logs[to_integer(get_home_shard(base_id))];
  EXPECT_EQ(read_bytes(*handles[0], 0, block_size), Bytes(block_size, 1));
  log.are_reads_stalled = true;
  std::optional<Status> status;
  handles[1]->write(block_size / 2, data[1], [&](Status result) { status = result; });
  simulator.run_for(100ms);
  log.are_reads_stalled = false;
  ASSERT_TRUE(write_bytes(*handles[0], 0, data[0]));
  ASSERT_FALSE(status);
  restart_primary(get_home_shard(base_id), true);
  ASSERT_TRUE(simulator.run_until([&] { return status.has_value(); }) && *status);
  EXPECT_EQ(read_bytes(*handles[0], 0, block_size), make_block(2, 3));
}

TEST_F(LayerIoTest, APartialWriteWaitsForAnEarlierWriteToTheOldHead) {
  DiskHandle& clone = open_disk(1, "clone");
  write_values(2, "clone", {0}, 1);
  const ShardId shard = get_home_shard(clone.get_info().id);
  const Bytes first(block_size / 2, 2);
  const Bytes second(block_size / 2, 3);
  logs[to_integer(shard)]->hold_commits(true);
  int done_count = 0;
  const auto count_success = [&](const auto& result) { done_count += result ? 1 : 100; };
  clone.execute_atomic(0, CompareAndWrite{Bytes(first.size(), 1), first}, count_success);
  get_manager(1).create_snapshots({{"clone@new"}}, count_success);
  simulator.run_for(100ms);
  const uint64_t wait_count = get_counters()["layers.waited_for_old_head"];
  clone.write(block_size / 2, second, count_success);
  simulator.run_for(100ms);
  EXPECT_EQ(done_count, 0);
  EXPECT_EQ(get_counters()["layers.waited_for_old_head"], wait_count + 1);
  logs[to_integer(shard)]->hold_commits(false);
  ASSERT_TRUE(simulator.run_until([&] { return done_count >= 3; }));
  EXPECT_EQ(done_count, 3);
  EXPECT_EQ(read_bytes(clone, 0, block_size), make_block(2, 3));
  EXPECT_EQ(read_bytes(open_disk(0, "clone@new"), 0, block_size), make_block(2, 1));
}

TEST_F(LayerIoTest, AFlushAfterASnapshotCommitsTheNewHeadsMapping) {
  DiskHandle& clone = open_disk(1, "clone");
  ASSERT_TRUE(create_snapshots(1, {"clone@new"}));
  for (const uint64_t offset : {0U, extent_size, 2 * extent_size}) {
    ASSERT_TRUE(write_bytes(clone, offset, Bytes(block_size, 2)));
    flush_disk(clone);
  }
  fence_host(1);
  EXPECT_EQ(read_values(2, "clone", {0, extent_size, 2 * extent_size}), (Values{2, 2, 2}));
}

TEST_F(LayerIoTest, ZeroingStoresOnlyTheBlocksThatHideInheritedOnes) {
  DiskHandle& clone = open_disk(1, "clone");
  const uint64_t block_count = count_data_blocks();
  ASSERT_TRUE(write_bytes(clone, 2 * block_size, Bytes(4 * block_size, 2)));
  ASSERT_TRUE(zero_range(clone, block_size, 20 * block_size, true));
  ASSERT_TRUE(zero_range(clone, extent_size, extent_size, true));
  ASSERT_TRUE(zero_range(clone, 2 * extent_size + 100, 20 * block_size, true));
  flush_disk(clone);
  EXPECT_EQ(count_data_blocks(), block_count + 3);
  EXPECT_EQ(list_allocated_ranges(clone), (Ranges{{0, extent_size}}));
  EXPECT_EQ(list_allocated_ranges(open_disk(1, "disk")), (Ranges{{0, 2 * extent_size}}));
  EXPECT_EQ(read_values(2, "clone", {0, block_size, 3 * block_size, 4 * block_size, extent_size}),
            (Values{1, 0, 0, 0, 0}));
}

TEST_F(LayerIoTest, ZeroingWithoutHolesHidesTheParentAndReservesTheRest) {
  DiskHandle& clone = open_disk(1, "clone");
  const uint64_t block_count = count_data_blocks();
  ASSERT_TRUE(zero_range(clone, block_size, 8 * block_size, false));
  flush_disk(clone);
  EXPECT_EQ(count_data_blocks(), block_count + 8);
  EXPECT_EQ(read_values(2, "clone", {0, block_size, 4 * block_size}), (Values{1, 0, 0}));
}

TEST_F(LayerIoTest, SmallTrimsOfAWholeExtentDoNotExposeTheParent) {
  DiskHandle& clone = open_disk(1, "clone");
  ASSERT_TRUE(write_bytes(clone, 0, Bytes(extent_size, 2)));
  for (uint64_t offset = 0; offset < extent_size; offset += block_size / 2) {
    ASSERT_TRUE(zero_range(clone, offset, block_size / 2, true));
  }
  EXPECT_EQ(read_bytes(clone, 0, extent_size), Bytes(extent_size, 0));
}

TEST_F(LayerIoTest, AnExtentStaysOpaqueThroughWritesAndTrims) {
  DiskHandle& clone = open_disk(1, "clone");
  for (const uint64_t length : {extent_size, block_size, extent_size}) {
    ASSERT_TRUE(zero_range(clone, 0, length, true));
    EXPECT_EQ(read_bytes(clone, 0, written_size), Bytes(written_size, 0));
    ASSERT_TRUE(write_bytes(clone, 0, Bytes(block_size / 2, 2)));
    EXPECT_EQ(read_bytes(clone, 0, block_size), make_block(2, 0));
  }
}

TEST_F(LayerIoTest, AFullStoreFailsATrimThatCannotHideTheParent) {
  DiskHandle& clone = open_disk(1, "clone");
  ASSERT_TRUE(write_bytes(clone, 9 * block_size, Bytes(block_size, 2)));
  destroy_handle(1, clone);
  restart_hosts();
  for (size_t shard = 1; shard < logs.size(); ++shard) {
    logs[shard]->capacity = logs[shard]->get_blocks().size();
    logs[shard]->restore_snapshot(logs[shard]->take_snapshot());
    restart_primary(static_cast<ShardId>(shard), false);
  }
  DiskHandle& reopened = open_disk(1, "clone");
  EXPECT_EQ(get_error_code(zero_range(reopened, 0, block_size, true)), ErrorCode::no_space);
  EXPECT_EQ(get_error_code(zero_range(reopened, 0, 512, true)), ErrorCode::no_space);
  EXPECT_TRUE(zero_range(reopened, 0, extent_size, true));
  EXPECT_EQ(read_bytes(reopened, 0, block_size), Bytes(block_size, 0));
}

// The metadata shard lags, so the crash loses whatever the trims have not waited for.
TEST_F(LayerIoTest, ACrashDuringTrimsDoesNotExposeTheParent) {
  write_values(1, "clone", {0}, 2);
  DiskHandle& clone = open_disk(1, "clone");
  ASSERT_TRUE(write_bytes(clone, 2 * extent_size, Bytes(block_size, 2)));
  EXPECT_EQ(read_bytes(clone, 0, written_size)[0], 2);
  flush_disk(clone);
  logs[0]->hold_commits(true);
  clone.zero(0, extent_size, true, [](const Status&) {});
  simulator.run_for(20ms);
  clone.zero(0, block_size, true, [](const Status&) {});
  simulator.run_for(100ms);
  crash_host(1);
  restart_primary(metadata_shard, false);
  fence_host(1);
  EXPECT_EQ(read_values(2, "clone", {0}), Values{2});
}

TEST_F(LayerIoTest, ALookupPassesNoUnreadableMapBlock) {
  write_values(1, "clone", {0}, 2);
  ASSERT_TRUE(create_snapshots(1, {"clone@new"}));
  write_values(1, "clone", {block_size}, 3);
  const BlockIndex block = get_map_block(get_disk_id("clone"), 0);
  restart_hosts();
  make_block_unavailable(block);
  EXPECT_EQ(read_values(2, "clone", {0, block_size, 2 * block_size}), (Values{-1, 3, -1}));
  DiskHandle& clone = open_disk(2, "clone");
  EXPECT_FALSE(write_bytes(clone, 0, Bytes(512, 4)));
  EXPECT_TRUE(zero_range(clone, 0, block_size, true));
  EXPECT_TRUE(zero_range(clone, extent_size, extent_size, true));
  logs[0]->unavailable_blocks.clear();
  EXPECT_EQ(read_values(0, "clone", {0, 2 * block_size, extent_size}), (Values{0, 1, 0}));
}

TEST_F(LayerIoTest, ALookupPassesNoCorruptBlock) {
  write_values(1, "clone", {0}, 2);
  restart_hosts();
  for (size_t shard = 1; shard < logs.size(); ++shard) {
    for (const auto& [block, data] : logs[shard]->get_blocks()) {
      if (data == Bytes(block_size, 2)) {
        logs[shard]->unreadable_blocks.insert(block);
      }
    }
  }
  EXPECT_EQ(read_values(2, "clone", {0, block_size}), (Values{-1, 1}));
}

TEST_F(LayerIoTest, ZeroingLostDataDoesNotExposeTheParent) {
  write_values(1, "clone", {0}, 2);
  const BlockIndex block = get_map_block(get_disk_id("clone"), 0);
  restart_hosts();
  lose_block(block);
  ASSERT_TRUE(run_repair(0, {.damaged_blocks = list_damaged_blocks()}));
  ASSERT_EQ(read_values(1, "clone", {block_size, extent_size}), (Values{-1, -1}));
  DiskHandle& clone = open_disk(1, "clone");
  ASSERT_TRUE(zero_range(clone, 0, extent_size / 2, true));
  EXPECT_EQ(read_values(2, "clone", {block_size, extent_size / 2}), (Values{0, -1}));
  ASSERT_TRUE(zero_range(clone, extent_size / 2, extent_size / 2, true));
  ASSERT_TRUE(zero_range(clone, extent_size, extent_size, true));
  EXPECT_EQ(read_values(2, "clone", {0, block_size, extent_size}), (Values{0, 0, 0}));
}

TEST_F(LayerIoTest, AWriteReplacesAnUnreadableInheritedLastBlock) {
  DiskHandle& odd = create_and_open_disk(0, "odd", block_size + 512);
  ASSERT_TRUE(write_bytes(odd, 0, Bytes(block_size + 512, 1)));
  ASSERT_TRUE(create_snapshots(0, {"odd@old"}));
  restart_hosts();
  for (size_t shard = 1; shard < logs.size(); ++shard) {
    for (const auto& [block, data] : logs[shard]->get_blocks()) {
      if (block % blocks_per_extent == 1) {
        logs[shard]->unreadable_blocks.insert(block);
      }
    }
  }
  DiskHandle& reopened = open_disk(1, "odd");
  EXPECT_FALSE(write_bytes(reopened, block_size, Bytes(511, 2)));
  EXPECT_TRUE(write_bytes(reopened, block_size, Bytes(512, 2)));
  EXPECT_EQ(read_bytes(reopened, block_size, 512), Bytes(512, 2));
}

TEST_F(LayerIoTest, AHostReadsATemplateOnceForAllClones) {
  ASSERT_TRUE(clone_snapshot(0, "disk@old", {"second", "third"}));
  const uint64_t read_count = count_data_reads();
  for (const char* name : {"clone", "second", "third"}) {
    EXPECT_EQ(read_bytes(open_disk(1, name), 0, written_size), Bytes(written_size, 1));
  }
  EXPECT_EQ(count_data_reads(), read_count + 1);
}

TEST_F(LayerIoTest, ReadingASnapshotGetsNoHostFenced) {
  DiskHandle& clone = open_disk(1, "clone");
  ASSERT_TRUE(write_bytes(clone, 0, Bytes(block_size, 2)));
  ASSERT_TRUE(create_snapshots(1, {"clone@new"}));
  simulator.run_for(10s);
  DiskHandle& snapshot = open_disk(2, "clone@new");
  crash_host(1);
  Bytes data(block_size);
  std::optional<Status> status;
  snapshot.read(0, data, [&](Status result) { status = result; });
  const auto is_blocker_reported = [&] {
    return std::ranges::any_of(logs,
                               [](const auto& log) { return !log->report.awaited_hosts.empty(); });
  };
  EXPECT_FALSE(simulator.run_until([&] { return is_blocker_reported() || status; }, 10s));
  fence_host(1);
  ASSERT_TRUE(simulator.run_until([&] { return status.has_value(); }) && *status);
  EXPECT_EQ(data, Bytes(block_size, 2));
}

TEST_F(LayerIoTest, ADirtyBitmapCoversWritesAndTrimsThroughMerges) {
  DiskHandle& disk = open_disk(1, "disk");
  ASSERT_TRUE(write_bytes(disk, block_size + 1, Bytes(1, 2)));
  ASSERT_TRUE(trim_range(disk, extent_size, 2 * extent_size));
  ASSERT_TRUE(create_snapshots(1, {"disk@middle"}));
  ASSERT_TRUE(trim_range(disk, 3 * block_size, 9 * block_size));
  ASSERT_TRUE(write_bytes(disk, 3 * extent_size, Bytes(block_size, 2)));
  ASSERT_TRUE(create_snapshots(1, {"disk@new"}));
  ASSERT_TRUE(write_bytes(disk, 0, Bytes(block_size, 3)));
  EXPECT_EQ(list_bitmaps("disk@new"), (Names{"old", "middle"}));

  const Ranges since_middle{{3 * block_size, block_size}, {3 * extent_size, block_size}};
  const Ranges since_old{
      {block_size, block_size}, since_middle[0], {extent_size, extent_size}, since_middle[1]};
  DiskHandle& first = open_disk(2, "disk@new");
  EXPECT_EQ(list_changed_ranges(first, "middle"), since_middle);
  EXPECT_EQ(get_error_code(delete_snapshots(0, {"disk@middle"})), ErrorCode::busy);
  destroy_handle(2, first);
  DiskHandle& second = open_disk(2, "disk@new");
  EXPECT_EQ(list_changed_ranges(second, "old"), since_old);
  ASSERT_TRUE(delete_snapshots(0, {"disk@middle"}));
  EXPECT_EQ(list_changed_ranges(second, "old"), since_old);
  EXPECT_EQ(get_error_code(list_changed_ranges(second, "middle")), ErrorCode::not_found);
}

// K910.
TEST_F(LayerIoTest, ADirtyBitmapKeepsAnExtentThatWasWrittenAndThenTrimmed) {
  DiskHandle& disk = open_disk(1, "disk");
  ASSERT_TRUE(write_bytes(disk, 2 * extent_size, Bytes(2 * extent_size, 2)));
  ASSERT_TRUE(create_snapshots(1, {"disk@middle"}));
  ASSERT_TRUE(zero_range(disk, 2 * extent_size, extent_size, true));
  ASSERT_TRUE(delete_snapshots(1, {"disk@middle"}));
  ASSERT_TRUE(zero_range(disk, 3 * extent_size, extent_size, true));
  ASSERT_TRUE(create_snapshots(1, {"disk@new"}));
  EXPECT_EQ(list_changed_ranges(open_disk(2, "disk@new"), "old"),
            (Ranges{{2 * extent_size, 2 * extent_size}}));
}

// K910. Only extents 0 and 1 inherit blocks.
TEST_F(LayerIoTest, ADirtyBitmapKeepsABlockThatWasWrittenAndThenTrimmed) {
  DiskHandle& disk = open_disk(1, "disk");
  write_values(1, "disk", {8 * block_size, 2 * extent_size}, 2);
  ASSERT_TRUE(create_snapshots(1, {"disk@middle"}));
  ASSERT_TRUE(delete_snapshots(1, {"disk@middle"}));
  for (const uint64_t offset :
       std::array<uint64_t, 3>{written_size, 2 * extent_size, 3 * extent_size}) {
    ASSERT_TRUE(trim_range(disk, offset, 16 * block_size));
  }
  EXPECT_EQ(read_values(2, "disk", {0, 8 * block_size, 2 * extent_size}), (Values{1, 0, 0}));
  EXPECT_EQ(list_changes_since_old(),
            (Ranges{{8 * block_size, block_size}, {2 * extent_size, extent_size}}));
}

// K910.
TEST_F(LayerIoTest, ADirtyBitmapListsZeroedHoles) {
  DiskHandle& disk = open_disk(1, "disk");
  ASSERT_TRUE(zero_range(disk, 8 * block_size + 1, 2 * block_size, true));
  ASSERT_TRUE(zero_range(disk, extent_size + 8 * block_size, block_size, false));
  ASSERT_TRUE(zero_range(disk, 2 * extent_size, extent_size + block_size, true));
  EXPECT_EQ(list_changes_since_old(), (Ranges{{8 * block_size, 3 * block_size},
                                              {extent_size + 8 * block_size, block_size},
                                              {2 * extent_size, 2 * extent_size}}));
  EXPECT_EQ(list_allocated_ranges(disk), (Ranges{{0, 2 * extent_size}}));
}

// K910, I24.
TEST_F(LayerIoTest, ATrimBesideASilentReaderStaysInTheDirtyBitmap) {
  DiskHandle& disk = open_disk(1, "disk");
  ASSERT_TRUE(write_bytes(disk, 2 * extent_size, Bytes(block_size, 2)));
  flush_disk(disk);
  for (const size_t host : {1, 0}) {
    ASSERT_EQ(read_values(host, "disk", {3 * extent_size}), Values{0});
  }
  crash_host(0);
  ASSERT_TRUE(trim_range(disk, 2 * extent_size, 2 * block_size));
  fence_host(0);
  EXPECT_EQ(list_changes_since_old(), (Ranges{{2 * extent_size, block_size}}));
}

// K1153.
TEST_F(LayerIoTest, ATrimErasesNoWriteThatFollowsAReadOfItsZeros) {
  DiskHandle& clone = open_disk(1, "clone");
  ASSERT_TRUE(write_bytes(clone, 9 * block_size, Bytes(block_size, 2)));
  flush_disk(clone);
  ASSERT_EQ(read_bytes(clone, 0, block_size), Bytes(block_size, 1));
  logs[0]->hold_commits(true);
  int done_count = 0;
  const auto count_success = [&](const Status& status) { done_count += status ? 1 : 100; };
  clone.zero(0, extent_size, true, count_success);
  simulator.run_for(10ms);
  Bytes data(block_size, 1);
  const Bytes new_data(block_size, 3);
  clone.read(0, data, [&](const Status&) { clone.write(0, new_data, count_success); });
  simulator.run_for(10ms);
  logs[0]->hold_commits(false);
  ASSERT_TRUE(simulator.run_until([&] { return done_count == 2; }));
  ASSERT_EQ(data, Bytes(block_size, 0));
  EXPECT_EQ(read_bytes(clone, 0, block_size), new_data);
}

TEST_F(LayerIoTest, ATrimDoesNotZeroItsFreedExtentsAgainForASilentHost) {
  DiskHandle& disk = create_and_open_disk(0, "large", 2 * map_block_span);
  write_values(0, "large", {0, map_block_span}, 1);
  ASSERT_EQ(read_bytes(open_disk(1, "large"), map_block_span + extent_size, 1), Bytes(1, 0));
  write_values(0, "large", {extent_size}, 1);  // Host 1 keeps only the second map block.
  simulator.run_for(100ms);
  crash_host(1);
  std::optional<Status> status;
  disk.zero(0, 2 * map_block_span, true, [&](Status result) { status = result; });
  simulator.run_for(100ms);
  ASSERT_EQ(read_bytes(disk, 0, block_size), Bytes(block_size, 0));
  ASSERT_TRUE(write_bytes(disk, 0, Bytes(block_size, 2)));
  ASSERT_FALSE(status);
  ASSERT_TRUE(simulator.run_until([&] { return status.has_value(); }) && *status);
  EXPECT_EQ(read_bytes(disk, 0, block_size), Bytes(block_size, 2));
  EXPECT_EQ(read_bytes(disk, map_block_span, block_size), Bytes(block_size, 0));
}

// K1152.
TEST_F(LayerIoTest, AMaskIsFetchedWhileDirectWritesToItsExtentTakeEverySlot) {
  const ExtentAddress extent{ShardId{1}, 1000};
  Volume& volume = *hosts[2]->volume;
  Bytes data(1);  // Its read obtains the extent's lock.
  ASSERT_TRUE(run_operation<Status>([&](auto done) { volume.read(extent, 0, data, done); }));
  size_t done_count = 0;
  for (size_t index = 0; index < request_slot_count; ++index) {
    volume.execute_direct(extent, {block_size, block_size}, DirectReserve{},
                          [&](const Result<Bytes>& result) { done_count += result ? 1 : 0; });
  }
  volume.get_mapped_blocks(extent, BlockMask::make_full(), false, [&](BlockMask) { ++done_count; });
  EXPECT_TRUE(simulator.run_until([&] { return done_count == request_slot_count + 1; }, 10s));
}

// K1176.
TEST_F(LayerIoTest, AGrowthExposesNoWriteOfAGrowthThatARollbackHasUndone) {
  constexpr uint64_t size = block_size + 512;
  for (const uint64_t first_offset : {size, 2 * uint64_t{block_size}}) {
    const std::string name = fmt::format("odd-{}", first_offset);
    DiskHandle& base = create_and_open_disk(0, name, size);
    ASSERT_TRUE(write_bytes(base, 0, Bytes(size, 1)));
    destroy_handle(0, base);
    ASSERT_TRUE(create_snapshots(0, {name + "@old"}));
    write_values(0, name, {0}, 1);
    restart_hosts();
    const MemoryLog::Snapshot metadata = logs[0]->take_snapshot();
    ASSERT_TRUE(resize_disk(0, name, extent_size));
    DiskHandle& grown = open_disk(0, name);
    ASSERT_TRUE(write_bytes(grown, first_offset, Bytes(2 * block_size, 2)));
    destroy_handle(0, grown);
    roll_back_metadata(metadata);
    ASSERT_TRUE(resize_disk(0, name, extent_size));
    Bytes expected(size, 1);
    expected.resize(4 * block_size);
    EXPECT_TRUE(read_bytes(open_disk(1, name), 0, expected.size()) == expected) << name;
  }
}

// K966.
TEST_F(LayerIoTest, TheBitmapQueryOfAClosedClientDoesNotWaitForTheOlderSnapshot) {
  ASSERT_TRUE(create_snapshots(0, {"disk@new"}));
  const uint64_t older_id = get_disk_id("disk@old");
  DiskHandle& handle = open_disk(1, "disk@new");
  AdvisoryLockGuard command_lock;
  ASSERT_TRUE(simulator.run_task(command_lock.acquire(
      *hosts[2]->volume, {AdvisoryNamespace::open_disk, older_id}, LockMode::exclusive, true)));
  handle.get_changed_ranges("old", 0, disk_size, [](const auto& runs) { EXPECT_FALSE(runs); });
  simulator.run_for(100ms);
  bool is_closed = false;
  handle.close([&] { is_closed = true; });
  EXPECT_TRUE(simulator.run_until([&] { return is_closed; }, 10s));
}

// K984.
TEST_F(LayerIoTest, ConcurrentMergesShareABoundedNumberOfBuffers) {
  Names snapshots;
  for (int index = 0; index < 40; ++index) {
    const std::string name = fmt::format("merged-{}", index);
    DiskHandle& disk = create_and_open_disk(1, name, extent_size);
    ASSERT_TRUE(write_bytes(disk, 0, Bytes(block_size, 1)));
    ASSERT_TRUE(create_snapshots(1, {snapshots.emplace_back(name + "@old")}));
    ASSERT_TRUE(write_bytes(disk, 0, Bytes(8 * block_size, 2)));
    destroy_handle(1, disk);
  }
  const uint64_t read_count = count_data_reads();
  for (size_t shard = 1; shard < logs.size(); ++shard) {
    logs[shard]->are_reads_stalled = true;
  }
  get_manager(2).delete_snapshots({snapshots}, [](const Status&) {}, {});
  simulator.run_for(1s);
  EXPECT_EQ(count_data_reads(), read_count + 16);
}

TEST_F(LayerIoTest, OnlyAncestorsOfTheSameVolumeEpochHaveBitmaps) {
  ASSERT_TRUE(create_snapshots(0, {"disk@branch"}));
  ASSERT_TRUE(roll_back_disks(0, {"disk@old"}));
  ASSERT_TRUE(create_snapshots(0, {"disk@new"}));
  EXPECT_EQ(list_bitmaps("disk@new"), Names{"old"});
  EXPECT_EQ(list_bitmaps("disk@old"), Names{});
  EXPECT_EQ(list_bitmaps("disk"), Names{});
  EXPECT_FALSE(list_changed_ranges(open_disk(1, "disk@new"), "branch"));
  ++view.volume_epoch;
  publish_view();
  restart_hosts();
  ASSERT_TRUE(create_snapshots(0, {"disk@forced"}));
  EXPECT_EQ(list_bitmaps("disk@new"), Names{});
  EXPECT_EQ(list_bitmaps("disk@forced"), Names{});
  EXPECT_FALSE(list_changed_ranges(open_disk(1, "disk@forced"), "new"));
}

}  // namespace
}  // namespace fencevol
