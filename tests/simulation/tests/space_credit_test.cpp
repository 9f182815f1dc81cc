#include "simulation/tests/space_scenario.h"
#include "target/store/store_layout.h"

namespace fencevol {
namespace {

class SpaceCredit : public SpaceScenario {
 protected:
  uint64_t get_data_capacity() {
    const auto layout =
        StoreLayout::make_for_size(store_size, cluster.get_config().shard_group_count);
    return layout.get_capacity_block_count() - layout.get_metadata_reserve_block_count();
  }

  uint64_t count_data_blocks() {
    const ClusterStatus status = fetch_status();
    uint64_t byte_count = 0;
    for (const ShardReport& report : status.targets[0].shards) {
      byte_count += report.shard == metadata_shard ? 0 : report.live_bytes;
    }
    return byte_count / block_size;
  }

  // Returns the target that serves the first data shard with a live block.
  size_t find_primary_of_data() {
    const ClusterStatus status = fetch_status();
    const auto report =
        std::ranges::find_if(status.targets[0].shards, [](const ShardReport& shard) {
          return shard.shard != metadata_shard && shard.live_bytes > 0;
        });
    return to_integer(status.view.get_shard(report->shard).primary);
  }

  // Leaves the targets cut off from each other: target 1 as the sole copy of the shard to which
  // `client` saves `block_count` blocks, and target 0 as the sole copy of all others.
  void split_shards_between_targets(Client& client, uint64_t block_count) {
    const size_t shard_count = cluster.get_observer().get_view().shards.size();
    exclude_target_0();
    for (uint64_t block = 0; block < block_count; block += request_block_count) {
      save_blocks(client, block, request_block_count);
    }
    network.get_link(get_target(1).machine, get_target(0).machine).conditions = {
        .min_latency = 200ms, .max_latency = 200ms};
    cluster.start_node(get_target(0));
    ASSERT_TRUE(simulator.run_until([&] { return count_sole_copies(1) == 1; }));
    simulator.run_for(300ms);  // Target 0 adopts the view.
    network.cut_both_links(get_target(0).machine, get_target(1).machine);
    get_target(1).machine.cut_power();
    ASSERT_TRUE(simulator.run_until([&] { return count_sole_copies(0) == shard_count - 1; }));
    cluster.start_node(get_target(1));
  }
};

// I18. A host that reaches only one of the restarted targets has not reclaimed its credit at the
// other, while the shards of the first one serve.
TEST_F(SpaceCredit, UnreclaimedCreditKeepsItsSpaceAfterBothTargetsRestart) {
  create_disk_of_regions(2);
  Client& holder = open_client(0);
  Client& writer = open_client(1);
  save_blocks(holder, 0);
  for (uint64_t extent = 1; extent <= 15; ++extent) {
    write_blocks(holder, extent * blocks_per_extent, request_block_count);
    simulator.run_for(100ms);
  }
  ASSERT_EQ(count_data_blocks(), 1U);

  network.cut_both_links(get_host(0).machine, get_target(find_primary_of_data()).machine);
  for (const size_t target : {0, 1}) {
    get_target(target).machine.cut_power();
    cluster.start_node(get_target(target));
  }
  const PendingRequest fill = start_fill(writer, region_block_count);
  simulator.run_for(1400ms);  // Less than fence_timeout.
  network.heal_all_links();

  EXPECT_EQ(run_request(holder, OperationKind::flush), Outcome::success);
  EXPECT_EQ(wait_for_answer(fill), Outcome::no_space);
  simulator.run_for(1s);
  EXPECT_LE(count_data_blocks(), get_data_capacity());
}

// I18. Neither target knows how much space the other one's shards take.
TEST_F(SpaceCredit, SoleCopiesOnBothTargetsDoNotOutgrowOneStore) {
  constexpr uint64_t saved_block_count = 8 * blocks_per_extent;
  create_disk_of_regions(2);
  Client& overwriter = open_client(0);
  Client& first_writer = open_client(1);
  Client& second_writer = open_client(2);
  ASSERT_NO_FATAL_FAILURE(split_shards_between_targets(overwriter, saved_block_count));

  const std::array fills{start_fill(first_writer, saved_block_count),
                         start_fill(second_writer, region_block_count)};
  simulator.run_for(10s);
  save_blocks(overwriter, 0, request_block_count);
  EXPECT_FALSE(*fills[0] || *fills[1]) << "a write of new blocks failed instead of waiting";

  network.heal_all_links();
  network.get_link(get_target(1).machine, get_target(0).machine).conditions = {};
  ASSERT_NO_FATAL_FAILURE(wait_until_healthy());
  for (const PendingRequest& fill : fills) {
    EXPECT_EQ(wait_for_answer(fill), Outcome::no_space);
  }
  simulator.run_for(1s);
  EXPECT_LE(count_data_blocks(), get_data_capacity());
}

// I18. An overwrite holds credit until it commits, but takes no space afterwards.
TEST_F(SpaceCredit, DirtyOverwritesDoNotMakeAWriteFail) {
  constexpr uint64_t overwritten_block_count = 3 * blocks_per_extent;
  create_disk_of_regions(2);
  Client& overwriter = open_client(0);
  for (uint64_t block = 0; block < overwritten_block_count; block += request_block_count) {
    write_blocks(overwriter, block, request_block_count);
  }
  ASSERT_EQ(run_request(overwriter, OperationKind::flush), Outcome::success);
  for (uint64_t block = 0; block < overwritten_block_count; block += request_block_count) {
    simulator.run_for(200ms);  // A host asks for credit rarely while the grants are small.
    write_blocks(overwriter, block, request_block_count);
  }
  simulator.run_for(500ms);
  ASSERT_EQ(fetch_status().hosts.at(get_host_id(0)).report.dirty_bytes / extent_size, 3U);

  EXPECT_EQ(wait_for_answer(start_fill(open_client(1), region_block_count)), Outcome::no_space);
  simulator.run_for(1s);
  EXPECT_GT(count_data_blocks() + request_block_count, get_data_capacity());
}

// With or without a paused host, a write of the last free blocks can wait for two ticks of 50 ms,
// until other shards have lowered their quotas.
TEST_F(SpaceCredit, CreditOfAPausedHostDelaysNoWriteBeforeTheLastExtent) {
  Client& writer = open_client(1);
  save_blocks(writer, 0);
  disk = simulator.run_task(cluster.create_disk(0, gibibyte, 10s));
  save_blocks(open_client(0), 0);
  get_host(0).process->pause_process();

  Outcome outcome = Outcome::success;
  uint64_t blocks_since_first_delay = 0;
  for (uint64_t block = 0; outcome == Outcome::success; block += request_block_count) {
    const Duration start_time = simulator.get_time();
    outcome = run_request(writer, OperationKind::write,
                          CellRange::make_blocks(block, request_block_count));
    const Duration overwrite_time = simulator.get_time();
    if (blocks_since_first_delay > 0 || overwrite_time - start_time >= 50ms) {
      blocks_since_first_delay += request_block_count;
    }
    if (outcome == Outcome::success) {
      ASSERT_LT(overwrite_time - start_time, 150ms) << "at block " << block;
    }
    save_blocks(writer, 0);
    ASSERT_LT(simulator.get_time() - overwrite_time, 50ms) << "at block " << block;
  }
  EXPECT_EQ(outcome, Outcome::no_space);
  EXPECT_LE(blocks_since_first_delay, blocks_per_extent);
  get_host(0).process->resume_process();
}

}  // namespace
}  // namespace fencevol
