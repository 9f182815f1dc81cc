// The commands for snapshots and clones, and their effects on the other commands.
#include "unit/disk/snapshot_cluster.h"

namespace fencevol {
namespace {

using Names = std::vector<std::string>;
using Values = std::vector<int>;

// Two blocks of one extent, and one of another.
std::vector<uint64_t> list_offsets() {
  return {0, block_size, 2 * mebibyte};
}

// The snapshot "a@1" has the value 1 at each offset, and the disk "a" has 2 at the first.
template <class Cluster>
class SnapshotFixture : public testing::Test, public WithSnapshots<Cluster> {
 protected:
  SnapshotFixture() {
    EXPECT_TRUE(this->create_disks(0, {"a"}, 8 * mebibyte));
    this->write_values(1, "a", list_offsets(), 1);
    EXPECT_TRUE(this->create_snapshots(0, {"a@1"}));
    this->write_values(1, "a", {0}, 2);
  }

  Values read_disk(const std::string& name) { return this->read_values(2, name, list_offsets()); }
  Status rename_disk(const std::string& name, const std::string& new_name) {
    return this->template run_operation<Status>(
        [&](auto done) { this->get_manager(0).rename_disk(name, new_name, done); });
  }
};

using SnapshotTest = SnapshotFixture<DiskCluster>;

TEST_F(SnapshotTest, InvalidRequestsChangeNothing) {
  for (const std::string& name :
       Names{"a", "a@", "@s", "a@-s", "a@s/t", "a@\n", "a@" + std::string(129, 's')}) {
    EXPECT_EQ(get_error_code(create_snapshots(0, {name})), ErrorCode::invalid_argument) << name;
  }
  EXPECT_EQ(get_error_code(create_snapshots(0, {"a@2", "a@3"})), ErrorCode::invalid_argument);
  EXPECT_EQ(get_error_code(create_snapshots(0, {"a@2", "missing@2"})), ErrorCode::not_found);
  EXPECT_EQ(get_error_code(create_snapshots(0, {"a@1"})), ErrorCode::already_exists);
  EXPECT_EQ(get_error_code(delete_snapshots(0, {"a@1", "a@2"})), ErrorCode::not_found);
  EXPECT_EQ(get_error_code(roll_back_disks(0, {"a@2"})), ErrorCode::not_found);
  EXPECT_EQ(get_error_code(clone_snapshot(0, "a@1", {"b", "a"})), ErrorCode::already_exists);
  EXPECT_EQ(get_error_code(delete_disk(0, "a@1")), ErrorCode::not_found);
  EXPECT_EQ(get_error_code(delete_disk(0, fmt::format("/{}@1", list_disks(0)[0].id))),
            ErrorCode::not_found);
  EXPECT_EQ(list_snapshots(0).size(), 1);
  EXPECT_EQ(list_disks(0).size(), 1);
  EXPECT_EQ(read_disk("a@1"), (Values{1, 1, 1}));
}

TEST_F(SnapshotTest, ADiskAndASnapshotCannotTakeEachOthersName) {
  EXPECT_EQ(get_error_code(create_disks(0, {"a@1"}, mebibyte)), ErrorCode::already_exists);
  EXPECT_TRUE(create_disks(0, {"a@2"}, mebibyte));
  EXPECT_EQ(get_error_code(create_snapshots(0, {"a@2"})), ErrorCode::already_exists);
  EXPECT_TRUE(create_snapshots(0, {"a@2@1"}));
  EXPECT_EQ(describe_disk("a@2@1").info.size, mebibyte);
}

TEST_F(SnapshotTest, ARenameDoesNotHideASnapshotBehindADisk) {
  EXPECT_TRUE(create_disks(0, {"b@1"}, mebibyte));
  EXPECT_EQ(get_error_code(rename_disk("a", "b")), ErrorCode::already_exists);
}

TEST_F(SnapshotTest, ACreationNamesTheHostsThatHaveTheDiskOpen) {
  open_disk(1, "a");
  EXPECT_EQ(create_snapshots(0, {"a@2"}).error().message, view.hosts[1].name);
  EXPECT_TRUE(create_snapshots(1, {"a@2"}));
  open_disk(2, "a");
  EXPECT_EQ(create_snapshots(1, {"a@3"}).error().message,
            view.hosts[1].name + " " + view.hosts[2].name);
}

TEST_F(SnapshotTest, OpenNamesAndSnapshotsBlockDestructiveCommands) {
  EXPECT_EQ(get_error_code(delete_disk(0, "a")), ErrorCode::busy);
  EXPECT_EQ(get_error_code(resize_disk(0, "a", mebibyte)), ErrorCode::busy);
  DiskHandle& snapshot = open_disk(1, "a@1");
  EXPECT_EQ(get_error_code(delete_snapshots(0, {"a@1"})), ErrorCode::busy);
  EXPECT_EQ(get_error_code(rename_disk("a", "b")), ErrorCode::busy);
  close_disk(snapshot);
  EXPECT_TRUE(rename_disk("a", "b"));
  open_disk(1, "b");
  EXPECT_EQ(get_error_code(roll_back_disks(0, {"b@1"})), ErrorCode::busy);
  EXPECT_EQ(read_disk("b@1"), (Values{1, 1, 1}));
}

TEST_F(SnapshotTest, ARollbackRestoresTheSizeAndKeepsLaterSnapshots) {
  EXPECT_TRUE(resize_disk(0, "a", 2 * map_block_span));
  write_values(1, "a", {map_block_span}, 3);
  EXPECT_TRUE(create_snapshots(0, {"a@2"}));
  EXPECT_TRUE(roll_back_disks(0, {"a@1"}));
  EXPECT_EQ(describe_disk("a").info.size, 8 * mebibyte);
  EXPECT_TRUE(resize_disk(0, "a", 2 * map_block_span));
  EXPECT_EQ(read_values(2, "a", {0, map_block_span}), (Values{1, 0}));
  EXPECT_TRUE(roll_back_disks(0, {"a@2"}));
  EXPECT_EQ(read_values(2, "a", {0, map_block_span}), (Values{2, 3}));
  expect_deletion_of_all_frees_everything();
}

TEST_F(SnapshotTest, AClonesTemplateOutlivesItsNames) {
  EXPECT_TRUE(clone_snapshot(0, "a@1", {"b", "c"}));
  EXPECT_EQ(list_snapshots(0)[0].clones, (Names{"b", "c"}));
  EXPECT_EQ(get_error_code(resize_disk(0, "b", mebibyte)), ErrorCode::busy);
  write_values(1, "b", {block_size}, 3);
  EXPECT_TRUE(create_snapshots(0, {"b@1"}));
  EXPECT_TRUE(clone_snapshot(0, "b@1", {"d"}));
  EXPECT_TRUE(delete_snapshots(0, {"a@1", "b@1"}));
  for (const char* name : {"a", "b", "c"}) {
    EXPECT_TRUE(delete_disk(0, name));
  }
  EXPECT_EQ(read_disk("d"), (Values{1, 3, 1}));
  EXPECT_EQ(count_data_blocks(), 3);
  expect_deletion_of_all_frees_everything();
}

TEST_F(SnapshotTest, AListShowsWhatADeletionFrees) {
  const SnapshotUsage usage = list_snapshots(0)[0].usage.value();
  EXPECT_EQ(usage.written_bytes, 3 * block_size);
  EXPECT_EQ(usage.exclusive_bytes, block_size);
  EXPECT_EQ(count_data_blocks(), 4);
  EXPECT_TRUE(delete_snapshots(0, {"a@1"}));
  EXPECT_EQ(count_data_blocks(), 3);
}

TEST_F(SnapshotTest, TheDeletionOfABranchAlsoFreesBlocksOfItsDeletedBranchPoint) {
  EXPECT_TRUE(create_snapshots(0, {"a@2"}));
  EXPECT_TRUE(roll_back_disks(0, {"a@1"}));
  write_values(1, "a", list_offsets(), 3);
  EXPECT_TRUE(delete_snapshots(0, {"a@1"}));
  EXPECT_EQ(list_snapshots(0).at(0).usage->exclusive_bytes, 4 * block_size);
}

TEST_F(SnapshotTest, ADiskWithoutSnapshotsCanShrinkAgain) {
  EXPECT_TRUE(delete_snapshots(0, {"a@1"}));
  EXPECT_TRUE(resize_disk(0, "a", block_size));
  EXPECT_TRUE(resize_disk(0, "a", 8 * mebibyte));
  EXPECT_EQ(read_disk("a"), (Values{2, 0, 0}));
}

TEST_F(SnapshotTest, DeletionsKeepTheChainOfARunningDiskShort) {
  DiskHandle& disk = open_disk(1, "a");
  for (uint8_t index = 2; index < 3 * max_layer_count; ++index) {
    const std::string name = fmt::format("a@{}", index);
    ASSERT_TRUE(write_bytes(disk, 0, Bytes(block_size, index)));
    ASSERT_TRUE(create_snapshots(1, {name}));
    if (index % 2 == 0) {
      ASSERT_TRUE(clone_snapshot(0, name, {"test"}));
      ASSERT_TRUE(delete_disk(0, "test"));
    }
    ASSERT_TRUE(delete_snapshots(0, {fmt::format("a@{}", index - 1)}));
    ASSERT_EQ(read_disk(name), (Values{index, 1, 1}));
  }
  EXPECT_EQ(describe_disk("a").layer_count, 2);
  EXPECT_EQ(count_data_blocks(), 3);
}

TEST_F(SnapshotTest, AChainHasALimit) {
  for (size_t index = 2; index < max_layer_count; ++index) {
    ASSERT_TRUE(create_snapshots(0, {fmt::format("a@{}", index)}));
  }
  EXPECT_EQ(get_error_code(create_snapshots(0, {"a@last"})), ErrorCode::no_space);
  EXPECT_TRUE(clone_snapshot(0, "a@31", {"b"}));
  EXPECT_EQ(read_disk("b"), (Values{2, 1, 1}));
  EXPECT_TRUE(delete_snapshots(0, {"a@5"}));
  EXPECT_TRUE(create_snapshots(0, {"a@last"}));
}

TEST_F(SnapshotTest, AnOpenChainKeepsTheSlotOfAMergedLayer) {
  EXPECT_TRUE(create_snapshots(0, {"a@2"}));
  DiskHandle& disk = open_disk(1, "a");
  EXPECT_TRUE(delete_snapshots(0, {"a@1", "a@2"}));
  for (const std::string& name : Names{"b", "c", "d"}) {
    EXPECT_TRUE(create_disks(0, {name}, 8 * mebibyte));
    write_values(2, name, {4 * mebibyte}, 9);
  }
  EXPECT_EQ(read_bytes(disk, 4 * mebibyte, 1), Bytes{0});
}

// After `force`, the deleted clone could exist again, with its old maps.
TEST_F(SnapshotTest, AMergePutsNoLaterDataIntoTheExtentsOfAFormerClone) {
  const auto read_first_entry = [this](uint64_t layer_id) {
    simulator.run_for(10s);
    return get_map_entry(logs[0]->get_blocks().at(get_map_block(layer_id, 0)), 0);
  };
  const uint64_t head_id = describe_disk("a@1").info.id;
  const MapEntry head_entry = read_first_entry(head_id);
  EXPECT_TRUE(clone_snapshot(0, "a@1", {"b"}));
  EXPECT_TRUE(delete_disk(0, "b"));
  EXPECT_TRUE(delete_snapshots(0, {"a@1"}));
  EXPECT_EQ(describe_disk("a").layer_count, 1);
  EXPECT_EQ(read_first_entry(head_id), head_entry);
  EXPECT_EQ(read_disk("a"), (Values{2, 1, 1}));
}

TEST_F(SnapshotTest, EntriesThatOutgrowTheirPageStayFindable) {
  Names names;
  for (uint64_t number = 0; names.size() < 40; ++number) {
    if (const std::string name = fmt::format("{:0200}", number); Catalog::get_bucket(name) == 0) {
      names.push_back(name);
    }
  }
  EXPECT_TRUE(create_disks(0, names, mebibyte));
  std::ranges::for_each(names, [](std::string& name) { name += "@s"; });
  EXPECT_TRUE(create_snapshots(1, names));
  EXPECT_EQ(list_snapshots(2).size(), names.size() + 1);
  EXPECT_EQ(list_disks(2).size(), names.size() + 1);
  expect_deletion_of_all_frees_everything();
}

TEST(FullStoreSnapshotTest, ADeletionFreesTheHiddenBlocks) {
  SnapshotCluster cluster({.data_shard_count = 1});
  cluster.logs[1]->capacity = 400;
  DiskHandle& disk = cluster.create_and_open_disk(0, "a", gibibyte);
  ASSERT_TRUE(cluster.write_bytes(disk, 0, Bytes(size_t{50} * block_size, 1)));
  ASSERT_TRUE(cluster.create_snapshots(0, {"a@1"}));
  uint64_t offset = block_size;
  while (cluster.write_bytes(disk, offset, Bytes(block_size, 2))) {
    offset += block_size;
  }
  cluster.flush_disk(disk);
  const uint64_t full_count = cluster.count_data_blocks();
  ASSERT_TRUE(cluster.delete_snapshots(1, {"a@1"}));
  EXPECT_EQ(cluster.count_data_blocks(), full_count - 49);
  EXPECT_EQ(cluster.read_values(2, "a", {0, block_size, offset - block_size}), (Values{1, 2, 2}));
}

class SnapshotRepairTest : public SnapshotFixture<RepairFixture> {
 protected:
  Names repair_and_list_losses(Names zeroed_disks = {}) {
    const auto report = run_repair(
        0, {.damaged_blocks = list_damaged_blocks(), .zeroed_disks = std::move(zeroed_disks)});
    EXPECT_TRUE(report) << report.error().message;
    Names names;
    for (const LostData& lost : check_metadata(0).lost_data) {
      names.push_back(lost.disk_name);
    }
    std::ranges::sort(names);
    return names;
  }

  void lose_blocks(const std::vector<BlockIndex>& blocks) {
    restart_hosts();
    for (const BlockIndex block : blocks) {
      lose_block(block);
    }
  }

  // Loses the catalog page and the header of each entry.
  void lose_entries(const std::map<std::string, uint64_t>& ids_by_entry_name) {
    for (const auto& [name, id] : ids_by_entry_name) {
      lose_block(get_header_block(id));
      lose_block(get_first_catalog_block(Catalog::get_bucket(name)));
    }
  }

  // Returns the content of each disk whose name starts with "recovered-".
  std::multiset<Values> read_recovered_disks() {
    std::multiset<Values> contents;
    for (const DiskInfo& disk : list_disks(0)) {
      if (disk.name.starts_with("recovered-")) {
        contents.insert(read_disk(disk.name));
      }
    }
    return contents;
  }

  // The clone "b" is the only reader of the layer of "a@1". The degraded pair defers their merge.
  uint64_t replace_template_by_clone() {
    set_second_target_in_sync(false);
    EXPECT_TRUE(clone_snapshot(0, "a@1", {"b"}));
    EXPECT_TRUE(delete_snapshots(0, {"a@1"}));
    EXPECT_TRUE(delete_disk(0, "a"));
    write_values(1, "b", {0}, 3);
    const uint64_t clone_id = describe_disk("b").info.id;
    restart_hosts();
    return clone_id;
  }

  const uint64_t base_id = describe_disk("a").info.id;
  const uint64_t head_id = describe_disk("a@1").info.id;
};

TEST_F(SnapshotRepairTest, PagesAndHeadersRestoreEachOther) {
  lose_blocks({get_header_block(base_id),
               get_first_catalog_block(Catalog::get_bucket(fmt::format("/{}@1", base_id)))});
  EXPECT_EQ(repair_and_list_losses(), Names{});
  EXPECT_EQ(check_metadata(0).problems, Names{});
  EXPECT_EQ(read_disk("a"), (Values{2, 1, 1}));
  EXPECT_EQ(read_disk("a@1"), (Values{1, 1, 1}));
}

TEST_F(SnapshotRepairTest, ALostMapOfTrimsDoesNotShowTheParent) {
  DiskHandle& disk = open_disk(1, "a");
  EXPECT_TRUE(zero_range(disk, 0, 8 * mebibyte, true));
  close_disk(disk);
  lose_blocks({get_map_block(head_id, 0)});
  EXPECT_EQ(repair_and_list_losses(), Names{"a"});
  EXPECT_EQ(read_disk("a"), (Values{-1, -1, -1}));
  EXPECT_EQ(repair_and_list_losses({"a"}), Names{});
  EXPECT_EQ(read_disk("a"), (Values{0, 0, 0}));
  EXPECT_EQ(read_disk("a@1"), (Values{1, 1, 1}));
}

TEST_F(SnapshotRepairTest, SharedLostDataIsZeroedOnlyForAllItsReaders) {
  EXPECT_TRUE(clone_snapshot(0, "a@1", {"b"}));
  lose_blocks({get_map_block(base_id, 0)});
  EXPECT_EQ(repair_and_list_losses(), (Names{"a", "a@1", "b"}));
  EXPECT_EQ(read_disk("a"), (Values{2, -1, -1}));
  EXPECT_EQ(get_error_code(run_repair(0, {.zeroed_disks = {"b"}})), ErrorCode::invalid_argument);
  EXPECT_EQ(read_disk("b"), (Values{-1, -1, -1}));
  EXPECT_EQ(repair_and_list_losses({"a", "a@1", "b"}), Names{});
  EXPECT_EQ(read_disk("a"), (Values{2, 0, 0}));
}

TEST_F(SnapshotRepairTest, ASnapshotWithZeroedDataIsUnverified) {
  lose_blocks({get_map_block(base_id, 0)});
  repair_and_list_losses();
  EXPECT_TRUE(list_snapshots(0).at(0).is_verified);
  repair_and_list_losses({"a", "a@1"});
  EXPECT_FALSE(list_snapshots(0).at(0).is_verified);
}

TEST_F(SnapshotRepairTest, AMergeKeepsLostDataLost) {
  lose_blocks({get_map_block(base_id, 0)});
  repair_and_list_losses();
  EXPECT_TRUE(delete_snapshots(0, {"a@1"}));
  EXPECT_EQ(read_disk("a"), (Values{2, -1, -1}));
}

TEST_F(SnapshotRepairTest, ACloneThatHasLostItsEntryReadsOnlyItsOwnBlocks) {
  EXPECT_TRUE(clone_snapshot(0, "a@1", {"b"}));
  write_values(1, "b", {0}, 3);
  lose_blocks({get_header_block(describe_disk("b").info.id),
               get_first_catalog_block(Catalog::get_bucket("b"))});
  const Names names = repair_and_list_losses();
  ASSERT_EQ(names.size(), 1);
  EXPECT_EQ(read_disk(names[0]), (Values{3, -1, -1}));
}

TEST_F(SnapshotRepairTest, ADiskThatHasLostItsEntryKeepsItsHeadSnapshotsAndClones) {
  EXPECT_TRUE(clone_snapshot(0, "a@1", {"b"}));
  restart_hosts();
  lose_entries({{"a", base_id}});
  EXPECT_EQ(repair_and_list_losses(), Names{});
  ASSERT_EQ(check_metadata(0).problems, Names{});
  const std::string name = fmt::format("recovered-{}", base_id);
  EXPECT_EQ(read_disk(name), (Values{2, 1, 1}));
  EXPECT_EQ(read_disk(name + "@1"), (Values{1, 1, 1}));
  EXPECT_EQ(read_disk("b"), (Values{1, 1, 1}));
  expect_deletion_of_all_frees_everything();
}

TEST_F(SnapshotRepairTest, ALostSnapshotEntryIsLinkedToItsOnlyPossibleParent) {
  restart_hosts();
  lose_entries({{fmt::format("/{}@1", base_id), head_id}});
  EXPECT_EQ(repair_and_list_losses(), Names{});
  ASSERT_EQ(check_metadata(0).problems, Names{});
  EXPECT_EQ(read_disk("a"), (Values{2, 1, 1}));
  EXPECT_EQ(read_recovered_disks(), (std::multiset{Values{1, 1, 1}}));
  expect_deletion_of_all_frees_everything();
}

TEST_F(SnapshotRepairTest, ALayerWithSeveralPossibleParentsReadsOnlyItsOwnBlocks) {
  EXPECT_TRUE(create_snapshots(0, {"a@2"}));
  write_values(1, "a", {block_size}, 3);
  const uint64_t new_head_id = describe_disk("a@2").info.id;
  restart_hosts();
  lose_entries({{fmt::format("/{}@2", base_id), new_head_id}});
  EXPECT_EQ(repair_and_list_losses(), Names{"a"});
  ASSERT_EQ(check_metadata(0).problems, Names{});
  EXPECT_EQ(read_disk("a"), (Values{-1, 3, -1}));
  EXPECT_EQ(read_disk("a@1"), (Values{1, 1, 1}));
  EXPECT_EQ(read_recovered_disks(), (std::multiset{Values{2, 1, 1}}));
}

TEST_F(SnapshotRepairTest, ADiskWhoseHeadIsLostTooDoesNotReadAsASnapshot) {
  EXPECT_TRUE(create_snapshots(0, {"a@2"}));
  write_values(1, "a", {block_size}, 3);
  const uint64_t new_head_id = describe_disk("a@2").info.id;
  restart_hosts();
  lose_entries({{"a", base_id}, {fmt::format("/{}@2", base_id), new_head_id}});
  repair_and_list_losses();
  ASSERT_EQ(check_metadata(0).problems, Names{});
  EXPECT_EQ(read_disk(fmt::format("recovered-{}", base_id)), (Values{-1, -1, -1}));
  EXPECT_EQ(read_recovered_disks(), (std::multiset<Values>{{-1, -1, -1}, {-1, 3, -1}, {2, 1, 1}}));
  expect_deletion_of_all_frees_everything();
}

TEST_F(SnapshotRepairTest, TheLossOfAllLayeredEntriesTurnsNoDataIntoZeros) {
  restart_hosts();
  lose_entries({{"a", base_id}, {fmt::format("/{}@1", base_id), head_id}});
  EXPECT_EQ(repair_and_list_losses().size(), 2);
  ASSERT_EQ(check_metadata(0).problems, Names{});
  EXPECT_EQ(read_recovered_disks(), (std::multiset<Values>{{2, -1, -1}, {1, 1, 1}}));
  expect_deletion_of_all_frees_everything();
}

TEST_F(SnapshotRepairTest, ARunningCloneKeepsTheLayerOfATemplateThatHasLostItsEntry) {
  replace_template_by_clone();
  DiskHandle& clone = open_disk(1, "b");
  simulator.run_for(10s);  // No host caches the entry any more.
  lose_entries({{"a", base_id}});
  EXPECT_EQ(repair_and_list_losses(), Names{});
  ASSERT_EQ(check_metadata(0).problems, Names{});
  EXPECT_EQ(read_recovered_disks(), std::multiset<Values>{});
  EXPECT_TRUE(create_disks(0, {"tenant"}, 8 * mebibyte));
  write_values(0, "tenant", list_offsets(), 9);
  EXPECT_EQ(read_value(clone, block_size), 1);
}

TEST_F(SnapshotRepairTest, AMergedLayerOfAnOpenChainKeepsItsSlot) {
  EXPECT_TRUE(create_snapshots(0, {"a@2"}));
  EXPECT_TRUE(create_snapshots(0, {"a@3"}));
  const std::map<std::string, uint64_t> merged_entry{{fmt::format("/{}@1", base_id), head_id}};
  restart_hosts();
  DiskHandle& disk = open_disk(1, "a");
  EXPECT_TRUE(delete_snapshots(0, {"a@2"}));
  EXPECT_TRUE(delete_snapshots(0, {"a@1"}));
  simulator.run_for(10s);
  lose_entries(merged_entry);
  const auto answer = run_repair(1, {.is_cache_only = true});
  ASSERT_TRUE(run_repair(
      0, {.damaged_blocks = list_damaged_blocks(), .open_disk_ids = answer->open_disk_ids}));
  ASSERT_EQ(check_metadata(0).problems, Names{});
  EXPECT_TRUE(create_disks(0, {"tenant"}, 8 * mebibyte));
  EXPECT_NE(get_disk_slot(describe_disk("tenant").info.id), get_disk_slot(head_id));
  EXPECT_EQ(read_value(disk, 0), 2);
}

TEST_F(SnapshotRepairTest, TheDeletedTemplateOfALostCloneIsKept) {
  lose_entries({{"b", replace_template_by_clone()}});
  repair_and_list_losses();
  EXPECT_EQ(read_recovered_disks(), (std::multiset<Values>{{3, -1, -1}, {1, 1, 1}}));
  expect_deletion_of_all_frees_everything();
}

TEST_F(SnapshotRepairTest, TheRepairOfSeveralPagesOfABucketKeepsEveryEntryOnce) {
  Names names;
  for (size_t index = 0; names.size() < 30; ++index) {
    if (std::string name = fmt::format("{:c>200}", index); Catalog::get_bucket(name) == 7) {
      names.push_back(std::move(name));
    }
  }
  EXPECT_TRUE(clone_snapshot(0, "a@1", names));
  EXPECT_TRUE(delete_snapshots(0, {"a@1"}));
  EXPECT_TRUE(delete_disk(0, "a"));
  EXPECT_TRUE(run_request(0, &DiskManager::delete_disks, Names(names.begin(), names.end() - 8)));
  const BlockIndex first_page = get_first_catalog_block(7);
  const std::vector<BlockIndex> pages{first_page, first_page + catalog_bucket_count,
                                      first_page + 2 * catalog_bucket_count};
  lose_blocks(pages);
  EXPECT_EQ(repair_and_list_losses(), Names{});
  EXPECT_EQ(check_metadata(0).problems, Names{});
  EXPECT_EQ(list_disks(0).size(), 8 + 2);
  EXPECT_EQ(read_disk(names.back()), (Values{1, 1, 1}));
}

TEST_F(SnapshotRepairTest, ALostJournalDoesNotUndoSavedZerosAboveAParent) {
  restart_hosts();
  DiskHandle& disk = open_disk(1, "a");
  for (const uint64_t offset : {4 * mebibyte, 2 * mebibyte}) {
    EXPECT_TRUE(write_bytes(disk, offset, Bytes(block_size)));
    flush_disk(disk);
  }
  crash_host(1);
  lose_journal(1);
  fence_host(1);
  EXPECT_EQ(repair_and_list_losses(), Names{"a"});
  EXPECT_EQ(read_disk("a").back(), -1);
}

}  // namespace
}  // namespace fencevol
