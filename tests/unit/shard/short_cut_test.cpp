// A holder that is reachable again within fence_timeout is not reported, although its old
// connection stays silent, as in TCP's retransmission backoff.
#include "shard_fixture.h"

namespace fencevol {
namespace {

class ShortCut : public ShardFixture {
 protected:
  // Returns whether `result` arrives before a host is reported as unresponsive.
  bool completes_without_report(const std::shared_ptr<std::optional<Status>>& result) {
    const auto is_reported = [this] { return !get_data_log().report.unresponsive_hosts.empty(); };
    return simulator.run_until([&] { return result->has_value() || is_reported(); }) &&
           !is_reported();
  }

  SimulatedNetwork& network = simulator.get_network();
};

TEST_F(ShortCut, OfAHolderReportsNobody) {
  network.get_options().max_retransmission_delay = 60s;
  start_cluster();
  for (ExtentIndex index = 1; index <= 60; ++index) {
    const Duration length = index * 20ms;
    simulator.run_for(2s + 7ms);
    ASSERT_TRUE(write_bytes(0, 0, Bytes(block_size, 1), {data_shard, index}));
    network.isolate_machine(simulator.get_machine("host-0"));
    const auto write = start_write(1, 0, Bytes(block_size, 2), {data_shard, index});
    simulator.run_for(length);
    network.heal_all_links();
    ASSERT_TRUE(completes_without_report(write)) << length / 1ms << " ms";
  }
}

TEST_F(ShortCut, OfAllHostsReportsNobody) {
  network.get_options().max_retransmission_delay = 60s;
  start_cluster();
  for (ExtentIndex index = 1; index <= 250; ++index) {
    const Duration length = index * 20ms;
    simulator.run_for(2s + 7ms);
    ASSERT_TRUE(write_bytes(0, 0, Bytes(block_size, 1), {data_shard, index}));
    network.isolate_machine(target->get_machine());
    const auto write = start_write(1, 0, Bytes(block_size, 2), {data_shard, index});
    simulator.run_for(length);
    network.heal_all_links();
    ASSERT_TRUE(completes_without_report(write)) << length / 1ms << " ms";
  }
}

TEST_F(ShortCut, OfOnlyTheHoldersUploadIsNoticedAlthoughCallbacksArrive) {
  network.get_options().max_retransmission_delay = 1h;
  start_cluster();
  simulator.run_for(2s);
  ASSERT_TRUE(write_bytes(0, 0, Bytes(block_size, 1)));
  network.cut_link(simulator.get_machine("host-0"), target->get_machine());
  const auto write = start_write(1, 0, Bytes(block_size, 2));
  for (uint32_t block = 1; block <= 14; ++block) {
    simulator.run_for(100ms);
    start_write(1, block * block_size, Bytes(block_size, 2));
    if (block == 5) {
      network.heal_all_links();
    }
  }
  EXPECT_TRUE(completes_without_report(write));
}

TEST_F(ShortCut, AShortFenceTimeoutReportsNoHolderThatWaitsForACommit) {
  fence_timeout = 120ms;
  start_cluster();
  simulator.run_for(2s);
  ASSERT_TRUE(write_bytes(0, 0, Bytes(block_size, 1)));
  get_data_log().hold_commits(true);
  const auto write = start_write(1, 0, Bytes(block_size, 2));
  EXPECT_FALSE(simulator.run_until(
      [this] { return !get_data_log().report.unresponsive_hosts.empty(); }, 5s));
  EXPECT_FALSE(get_data_log().report.awaited_hosts.empty());
  get_data_log().hold_commits(false);
  EXPECT_TRUE(completes_without_report(write));
}

}  // namespace
}  // namespace fencevol
