// I18: resyncs and faults while a store is full, or smaller than its peer's.
#include "simulation/tests/space_scenario.h"

namespace fencevol {
namespace {

class LimitedStore : public SpaceScenario {
 protected:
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

  // Fills the store with two shards. While target 0 is down, overwrites one extent of the first,
  // discards its last three, and writes two new extents at `first_block`.
  void check_incremental_resync(uint64_t first_block) {
    constexpr uint64_t changed_count = 3 * blocks_per_extent;
    disk = simulator.run_task(cluster.create_disk(0, 2 * region_block_count * block_size, 10s));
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
  disk = simulator.run_task(cluster.create_disk(0, 3 * region_block_count * block_size, 10s));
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

}  // namespace
}  // namespace fencevol
