#include "simulation/tests/scenario.h"
#include "store/store_layout.h"

namespace fencevol {
namespace {

class SpaceCredit : public Scenario {
 protected:
  static constexpr uint64_t store_size = 32 * mebibyte;
  // Consecutive regions of a disk lie in consecutive data shards, whose primaries alternate.
  static constexpr uint64_t region_block_count = 4 * gibibyte / block_size;
  static constexpr uint64_t request_block_count = 64;

  SpaceCredit() : Scenario(store_size) { history.is_space_limited = true; }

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

  // Saves new blocks until a write fails.
  static Task<Outcome> fill_second_region(Client& client) {
    Outcome outcome = Outcome::success;
    for (uint64_t block = region_block_count; outcome == Outcome::success;
         block += request_block_count) {
      outcome = co_await client.execute_request(
          OperationKind::write, CellRange::make_blocks(block, request_block_count), true);
    }
    co_return outcome;
  }
};

// I18. A host that reaches only one of the restarted targets has not reclaimed its credit at the
// other, while the shards of the first one serve.
TEST_F(SpaceCredit, UnreclaimedCreditKeepsItsSpaceAfterBothTargetsRestart) {
  disk = simulator.run_task(cluster.create_disk(0, 2 * region_block_count * block_size, 10s));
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
  const auto fill = std::make_shared<std::optional<Outcome>>();
  writer.get_tasks().spawn(fill_second_region(writer),
                           [fill](Outcome outcome) { *fill = outcome; });
  simulator.run_for(1400ms);  // Less than fence_timeout.
  network.heal_all_links();

  EXPECT_EQ(run_request(holder, OperationKind::flush), Outcome::success);
  EXPECT_EQ(wait_for_answer(fill), Outcome::no_space);
  simulator.run_for(1s);
  EXPECT_LE(count_data_blocks(), get_data_capacity());
}

}  // namespace
}  // namespace fencevol
