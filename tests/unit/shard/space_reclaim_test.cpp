// I18: a new primary promises no space twice.
#include "shard_fixture.h"

namespace fencevol {
namespace {

class SpaceReclaim : public ShardFixture {
 protected:
  BlockPin pin_metadata_block(size_t host, BlockIndex block) {
    return wait_for_result(start_operation<Result<BlockPin>>([&](auto done) {
             hosts[host].volume->pin_block(block, LockMode::exclusive, done);
           }))
        .value();
  }

  auto start_space_request(size_t host, const BlockPin& pin) {
    return start_operation<bool>(
        [&](auto done) { hosts[host].volume->request_block_space(pin, done); });
  }

  void cut_off_host(size_t host) {
    simulator.get_network().cut_both_links(simulator.get_machine(view.hosts[host].name),
                                           simulator.get_machine("target-0"));
  }
};

TEST_F(SpaceReclaim, AnAdmittedMetadataBlockKeepsItsSpaceAfterAFailover) {
  start_cluster();
  logs[to_integer(metadata_shard)]->capacity = 1;
  const BlockPin first = pin_metadata_block(0, 0);
  const BlockPin second = pin_metadata_block(1, blocks_per_extent);
  ASSERT_TRUE(wait_for_result(start_space_request(0, first)));

  cut_off_host(0);
  restart_primary(metadata_shard, true);
  const auto request = start_space_request(1, second);
  simulator.run_for(1s);
  simulator.get_network().heal_all_links();
  EXPECT_FALSE(wait_for_result(request));
}

TEST_F(SpaceReclaim, UnreclaimedCreditIsNotGrantedAgainAfterAFailover) {
  start_cluster({.dirty_timeout = 1h});
  MemoryLog& log = get_data_log();
  log.capacity = 32 * blocks_per_extent;
  const Bytes data(extent_size / 4, 1);
  const auto start_extent_write = [&](size_t host, ExtentIndex index) {
    return start_write(host, 0, data, {data_shard, index});
  };
  for (ExtentIndex index = 0; index < 64; ++index) {
    ASSERT_TRUE(wait_for_result(start_extent_write(0, index)));
    simulator.run_for(100ms);
  }
  // Host 1 obtains the locks of more blocks than the rest of the capacity.
  const ExtentIndex end = 64 + 96;
  for (ExtentIndex index = 64; index < end; ++index) {
    wait_for_result(start_operation([&](auto done) {
      hosts[1].volume->zero({data_shard, index}, BlockMask::make_full(), done);
    }));
  }

  cut_off_host(0);
  restart_primary(data_shard, true);
  for (ExtentIndex index = 64; index < end; ++index) {
    start_extent_write(1, index);
    simulator.run_for(100ms);
  }
  simulator.get_network().heal_all_links();
  simulator.run_for(1s);
  wait_for_result(start_flush(0));
  wait_for_result(start_flush(1));
  EXPECT_LE(log.get_live_block_count(), log.capacity);
  EXPECT_GT(log.get_live_block_count(), log.capacity * 3 / 4);
}

}  // namespace
}  // namespace fencevol
