// The cluster's own load fills the queue of an adapter, in which heartbeats wait behind data.
#include "simulation/tests/scenario.h"

namespace fencevol {
namespace {

class SaturatedAdapter : public Scenario {
 protected:
  static constexpr size_t host_count = 6;
  static constexpr uint64_t extents_per_host = 8;
  static constexpr uint64_t blocks_per_write = 64;

  SaturatedAdapter() : Scenario(1 * gibibyte, host_count) {}

  void SetUp() override {
    Scenario::SetUp();
    for (size_t host = 0; host < host_count; ++host) {
      clients.push_back(&open_client(host));
      for (uint64_t extent = 0; extent < extents_per_host; ++extent) {
        save_blocks(*clients.back(), get_first_block(host, extent));
      }
    }
    simulator.run_for(2s);
    shards = cluster.get_observer().get_view().shards;
  }

  static uint64_t get_first_block(size_t host, uint64_t extent) {
    return (host * extents_per_host + extent) * blocks_per_extent;
  }

  void limit_adapter(const ClusterNode& node, uint64_t bytes_per_second) {
    Adapter& adapter = network.get_adapter(node.machine);
    adapter.input.bytes_per_second = adapter.output.bytes_per_second = bytes_per_second;
  }

  // The first `writer_count` hosts keep one saved write in flight to each of their extents, and the
  // last host keeps reading a block that host 0 writes.
  void run_load(size_t writer_count, Duration duration, Duration interval = 10ms) {
    requests_.resize(writer_count * extents_per_host + 1);
    for (const Duration end = simulator.get_time() + duration; simulator.get_time() < end;
         simulator.run_for(interval)) {
      for (size_t index = 0; index < requests_.size(); ++index) {
        if (requests_[index] == nullptr || *requests_[index] == Outcome::success) {
          requests_[index] = index == 0 ? send_read() : send_write(index - 1);
        }
      }
    }
  }

  // The load is 6.5 MB/s whatever the latency, so it is the peak rate of adapters without a limit.
  void run_steady_load(Duration duration) {
    for (const Duration end = simulator.get_time() + duration; simulator.get_time() < end;
         simulator.run_for(10ms)) {
      const size_t host = requests_.size() % host_count;
      const uint64_t extent = requests_.size() / host_count % extents_per_host;
      requests_.push_back(send_request(*clients[host], OperationKind::write,
                                       CellRange::make_blocks(get_first_block(host, extent), 16),
                                       /*is_fua=*/true));
    }
  }

  void finish_load() {
    for (const PendingRequest& request : std::exchange(requests_, {})) {
      EXPECT_EQ(wait_for_answer(request), Outcome::success);
    }
  }

  void expect_no_exclusion_or_fence() {
    finish_load();
    const View& view = cluster.get_observer().get_view();
    for (size_t index = 0; index < shards.size(); ++index) {
      EXPECT_EQ(view.shards[index].revision, shards[index].revision) << "shard " << index;
    }
    EXPECT_EQ(count_fences(), 0);
  }

  std::vector<Client*> clients;
  std::vector<ShardEntry> shards;

 private:
  PendingRequest send_read() {
    return send_request(*clients.back(), OperationKind::read, CellRange::make_blocks(0));
  }

  PendingRequest send_write(size_t index) {
    const size_t host = index / extents_per_host;
    const uint64_t block = get_first_block(host, index % extents_per_host);
    return send_request(*clients[host], OperationKind::write,
                        CellRange::make_blocks(block, blocks_per_write), /*is_fua=*/true);
  }

  std::vector<PendingRequest> requests_;
};

// After a higher load, the adapter of a starved machine stops for 180 ms in every 250.
TEST_F(SaturatedAdapter, WithAVaryingCapacityIsNoSlowLinkWhileItCarriesTheLoad) {
  run_load(4, 200ms);
  finish_load();
  simulator.run_for(15s);
  limit_adapter(get_target(0), gibibyte);
  for (int round = 0; round < 24; ++round) {
    network.get_adapter(get_target(0).machine).input.busy_until = simulator.get_time() + 180ms;
    run_load(2, 250ms, 250ms);
  }
  expect_no_exclusion_or_fence();
}

TEST_F(SaturatedAdapter, IsNotInferredFromALongerPathThatCarriesTheLoad) {
  run_load(4, 200ms);
  finish_load();
  simulator.run_for(15s);
  LinkConditions& conditions =
      network.get_link(get_target(1).machine, get_target(0).machine).conditions;
  conditions = {60ms, 60ms};
  run_load(2, 3s, 250ms);
  EXPECT_EQ(cluster.get_observer().get_view().targets[1].slow_part, SlowPart::link);
  conditions = {};
  finish_load();
}

TEST_F(SaturatedAdapter, IsNotInferredFromASteadyLoad) {
  run_steady_load(3s);
  LinkConditions& conditions =
      network.get_link(get_target(1).machine, get_target(0).machine).conditions;
  conditions = {60ms, 60ms};
  run_steady_load(6s);
  const bool is_excluded = cluster.get_observer().get_view().targets[1].slow_part == SlowPart::link;
  conditions = {};
  finish_load();
  EXPECT_TRUE(is_excluded) << "K1460";
}

// K1480. The heartbeats arrive until TCP's window is full, but their answers do not.
TEST_F(SaturatedAdapter, UnderASteadyLoadExcusesNoUnansweredHeartbeat) {
  run_steady_load(3s);
  for (size_t monitor = 0; monitor < 3; ++monitor) {
    network.cut_link(get_monitor(monitor).machine, get_target(0).machine);
  }
  run_steady_load(1500ms);
  const ShardEpoch epoch = cluster.get_observer().get_view().shards[0].epoch;
  network.heal_all_links();
  finish_load();
  EXPECT_GT(epoch, shards[0].epoch);
}

// The parameter is the adapter's rate in MiB/s. Four writers have 8 MiB in flight.
class SaturatedAdapterRate : public SaturatedAdapter,
                             public testing::WithParamInterface<uint64_t> {};

TEST_P(SaturatedAdapterRate, OfOneTargetExcludesNobody) {
  limit_adapter(get_target(0), GetParam() * mebibyte);
  run_load(4, 8s);
  expect_no_exclusion_or_fence();
}

TEST_P(SaturatedAdapterRate, OfBothTargetsExcludesNobody) {
  limit_adapter(get_target(0), GetParam() * mebibyte);
  limit_adapter(get_target(1), GetParam() * mebibyte);
  run_load(4, 8s);
  expect_no_exclusion_or_fence();
}

TEST_P(SaturatedAdapterRate, OfOneHostFencesNobody) {
  limit_adapter(get_host(0), GetParam() * mebibyte / 4);
  run_load(1, 8s);
  expect_no_exclusion_or_fence();
}

TEST_P(SaturatedAdapterRate, DoesNotPreventTheExclusionOfASilentTarget) {
  limit_adapter(get_target(0), GetParam() * mebibyte);
  run_load(4, 2s);
  get_target(1).machine.cut_power();
  finish_load();
  EXPECT_FALSE(cluster.get_observer().get_view().is_fully_in_sync(TargetId{1}));
  limit_adapter(get_target(0), 0);
  cluster.start_node(get_target(1));
}

INSTANTIATE_TEST_SUITE_P(, SaturatedAdapterRate, testing::Values(3, 4, 8, 32));

}  // namespace
}  // namespace fencevol
