// I18: resyncs and faults while a store is full, or smaller than its peer's.
#include "simulation/tests/space_scenario.h"

namespace fencevol {
namespace {

class LimitedStore : public SpaceScenario {
 protected:
  static constexpr uint64_t shard_block_count = 3 * blocks_per_extent;

  void replace_target_0(uint64_t size) {
    exclude_target_0();
    get_target(0).machine.get_disk().erase_files();
    simulator.get_cluster_config().targets[0].settings.target.store_size = size;
    cluster.start_node(get_target(0));
  }

  // Saves new blocks, and returns the longest time that one request and its flush took.
  Duration save_range(Client& client, uint64_t first_block, uint64_t block_count) {
    Duration max_latency{};
    for (uint64_t offset = 0; offset < block_count && !HasFailure();
         offset += request_block_count) {
      const Duration start_time = simulator.get_time();
      save_blocks(client, first_block + offset, request_block_count);
      max_latency = std::max(max_latency, simulator.get_time() - start_time);
    }
    return max_latency;
  }

  void trim_range(Client& client, uint64_t first_block, uint64_t block_count) {
    EXPECT_EQ(
        run_request(client, OperationKind::trim, CellRange::make_blocks(first_block, block_count)),
        Outcome::success);
    EXPECT_EQ(run_request(client, OperationKind::flush), Outcome::success);
  }

  // Returns one client for each data shard, which has saved shard_block_count blocks or more.
  std::vector<Client*> fill_all_shards() {
    const uint64_t region_count = cluster.get_config().data_shard_count;
    create_disk_of_regions(region_count);
    std::vector<Client*> clients;
    for (uint64_t region = 0; region < region_count; ++region) {
      clients.push_back(&open_client(region % 3));
      save_range(*clients.back(), region * region_block_count, shard_block_count);
    }
    EXPECT_EQ(wait_for_answer(start_fill(*clients[0], shard_block_count)), Outcome::no_space);
    return clients;
  }

  std::vector<PendingRequest> start_overwrites(const std::vector<Client*>& clients) {
    std::vector<PendingRequest> writes;
    for (uint64_t region = 0; region < clients.size(); ++region) {
      for (uint64_t block = 0; block < shard_block_count; block += blocks_per_extent) {
        writes.push_back(send_request(
            *clients[region], OperationKind::write,
            CellRange::make_blocks(region * region_block_count + block, blocks_per_extent)));
      }
    }
    return writes;
  }

  void expect_success(const std::vector<PendingRequest>& writes) {
    const Duration start_time = simulator.get_time();
    for (const PendingRequest& write : writes) {
      ASSERT_EQ(wait_for_answer(write), Outcome::success);
    }
    EXPECT_LT(simulator.get_time() - start_time, 3s);
  }

  // Fills the store with two shards. While target 0 is down, overwrites one extent of the first,
  // discards its last three, and writes two new extents at `first_block`.
  void check_incremental_resync(uint64_t first_block) {
    constexpr uint64_t changed_count = 3 * blocks_per_extent;
    create_disk_of_regions(2);
    Client& client = open_client(0);
    save_blocks(client, first_block);  // Extents are allocated in ascending order.
    save_blocks(client, first_block + blocks_per_extent);
    save_range(client, 2 * blocks_per_extent, 9 * blocks_per_extent);
    ASSERT_EQ(wait_for_answer(start_fill(client, region_block_count + 2 * blocks_per_extent)),
              Outcome::no_space);
    simulator.run_for(1s);
    exclude_target_0();
    save_range(client, 2 * blocks_per_extent, blocks_per_extent);
    trim_range(client, 8 * blocks_per_extent, 3 * blocks_per_extent);
    save_range(client, first_block, 2 * blocks_per_extent);
    cluster.start_node(get_target(0));
    ASSERT_NO_FATAL_FAILURE(wait_until_healthy());
    const ClusterStatus status = fetch_status();
    uint64_t copied_bytes = 0;
    for (const ShardReport& report : status.targets[0].shards) {
      copied_bytes += report.resync_copied_bytes;
    }
    EXPECT_GE(copied_bytes, changed_count * block_size);
    EXPECT_LE(copied_bytes, 2 * changed_count * block_size);
  }
};

TEST_F(LimitedStore, ResyncsOnlyTheDataThatMovedToLowerExtents) {
  check_incremental_resync(0);
}

TEST_F(LimitedStore, ResyncsOnlyTheDataThatMovedToAnotherShard) {
  check_incremental_resync(region_block_count);
}

// The joiner never has room for the first shard. It joins the next two, as the primary of one.
TEST_F(LimitedStore, AJoinerThatIsTooSmallNeitherFailsNorStallsWrites) {
  constexpr uint64_t block_count = 6 * blocks_per_extent;
  create_disk_of_regions(3);
  Client& client = open_client(0);
  save_range(client, 0, 16 * blocks_per_extent);
  replace_target_0(8 * mebibyte);
  ASSERT_TRUE(simulator.run_until([&] { return count_sole_copies(1) == 1; }));
  simulator.run_for(5s);
  trim_range(client, block_count, 10 * blocks_per_extent);
  for (const uint64_t region : {1, 2}) {
    EXPECT_LT(save_range(client, region * region_block_count, block_count), 250ms);
  }
  simulator.run_for(1s);
  const ClusterStatus status = fetch_status();
  for (const ShardReport& report : status.targets[0].shards) {
    if (!status.view.get_shard(report.shard).is_in_sync(TargetId{0})) {
      EXPECT_NE(report.waiting_reason.find("the store is full: it lacks"), std::string::npos)
          << report.waiting_reason;
    }
  }
  replace_target_0(store_size);
}

// Each primary logs its own overwrites first, and then needs room for those of the other.
TEST_F(LimitedStore, UncommittedOverwritesOfBothPrimariesDoNotBlockTheLogs) {
  const std::vector<Client*> clients = fill_all_shards();
  network.cut_both_links(get_target(0).machine, get_target(1).machine);
  const std::vector<PendingRequest> writes = start_overwrites(clients);
  simulator.run_for(400ms);
  network.heal_all_links();
  expect_success(writes);
}

TEST_F(LimitedStore, AStalledPrimaryIsReplacedByABackupThatItHasFilled) {
  const std::vector<Client*> clients = fill_all_shards();
  get_target(0).machine.get_disk().set_conditions({.is_stalled = true});
  expect_success(start_overwrites(clients));
  get_target(0).machine.get_disk().set_conditions({});
}

}  // namespace
}  // namespace fencevol
