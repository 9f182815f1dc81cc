// A scenario whose stores are small enough to fill.
#pragma once

#include "simulation/tests/scenario.h"

namespace fencevol {

class SpaceScenario : public Scenario {
 protected:
  static constexpr uint64_t store_size = 32 * mebibyte;
  // Consecutive regions of a disk lie in consecutive data shards, whose primaries alternate.
  static constexpr uint64_t region_block_count = 4 * gibibyte / block_size;
  static constexpr uint64_t request_block_count = 64;

  SpaceScenario() : Scenario(store_size) { history.is_space_limited = true; }

  void create_disk_of_regions(uint64_t region_count) {
    disk = simulator.run_task(
        cluster.create_disk(0, region_count * region_block_count * block_size, 10s));
  }

  // Saves new blocks until a write fails.
  static Task<Outcome> fill_disk(Client& client, uint64_t first_block) {
    Outcome outcome = Outcome::success;
    for (uint64_t block = first_block; outcome == Outcome::success; block += request_block_count) {
      outcome = co_await client.execute_request(
          OperationKind::write, CellRange::make_blocks(block, request_block_count), true);
    }
    co_return outcome;
  }

  static PendingRequest start_fill(Client& client, uint64_t first_block) {
    auto fill = std::make_shared<std::optional<Outcome>>();
    client.get_tasks().spawn(fill_disk(client, first_block),
                             [fill](Outcome outcome) { *fill = outcome; });
    return fill;
  }

  size_t count_sole_copies(size_t target) {
    return std::ranges::count(cluster.get_observer().get_view().shards,
                              std::vector{static_cast<TargetId>(target)}, &ShardEntry::in_sync);
  }

  void exclude_target_0() {
    const size_t shard_count = cluster.get_observer().get_view().shards.size();
    get_target(0).machine.cut_power();
    ASSERT_TRUE(simulator.run_until([&] { return count_sole_copies(1) == shard_count; }));
  }
};

}  // namespace fencevol
