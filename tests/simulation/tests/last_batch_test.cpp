// Power cuts after which a target cannot tell whether its last batch was torn or damaged.
#include "base/counters.h"
#include "simulation/tests/scenario.h"

namespace fencevol {
namespace {

class DamagedLastBatch : public Scenario {
 protected:
  // Returns the value of the write whose batch is damaged on target-0.
  CellValue save_and_cut_power(Client& writer) {
    save_blocks(writer, 0, 2);
    simulator.run_for(6s);
    const PendingRequest write =
        send_request(writer, OperationKind::write, CellRange::make_blocks(0, 2), true);
    const CellValue value = get_last_value();
    EXPECT_EQ(wait_for_answer(write), Outcome::success);
    for (const size_t index : {0, 1}) {
      get_target(index).machine.cut_power(PowerLossMode::drop_all);
    }
    get_target(1).machine.get_disk().erase_files();
    return value;
  }

  void damage_block(CellValue value, uint64_t block) {
    SimulatedDisk& disk = get_target(0).machine.get_disk();
    FileImage& file = disk.get_file(disk.list_files().front());
    const Bytes expected = encode_cells(0, CellRange::make_blocks(block), value);
    Bytes page(block_size);
    int copy_count = 0;
    for (const uint64_t offset : file.list_nonzero_pages()) {
      if (file.read_bytes(offset, page); page == expected) {
        file.flip_bit(offset + 100, 0);
        ++copy_count;
      }
    }
    ASSERT_EQ(copy_count, 1);
  }
};

TEST_F(DamagedLastBatch, WaitsForAnOverrideIfNoHostRemembersTheCommit) {
  const CellValue value = save_and_cut_power(open_client(0));
  get_host(0).machine.cut_power();
  // The batch's parity would restore a single block.
  ASSERT_NO_FATAL_FAILURE(damage_block(value, 0));
  ASSERT_NO_FATAL_FAILURE(damage_block(value, 1));
  cluster.start_node(get_target(0));
  cluster.start_node(get_target(1));
  allow_fence(0);
  cluster.start_node(get_host(0));
  simulator.run_for(30s);
  std::string reasons;
  for (const ShardStatus& shard : fetch_status().shards) {
    reasons += shard.waiting_reason + "\n";
  }
  ASSERT_NE(reasons.find("its last batch was torn or damaged"), std::string::npos) << reasons;

  cluster.get_observer().allow_rollback(never);
  allow_fence(1);
  allow_fence(2);
  const uint64_t volume_epoch = cluster.get_observer().get_view().volume_epoch;
  ASSERT_TRUE(simulator.run_task(force_primary(cluster.get_controller_loop(), cluster.get_config(),
                                               get_target(0).get_name())));
  wait_until_healthy();
  EXPECT_GT(cluster.get_observer().get_view().volume_epoch, volume_epoch);
}

using PowerCutDuringFailover = Scenario;

// The survivor has a record that its failed primary lacks.
TEST_F(PowerCutDuringFailover, RaisesNoFloorBeyondThePeer) {
  ClusterNode& failed = get_target(0);
  ClusterNode& survivor = get_target(1);
  Client& writer = open_client(0);
  save_blocks(writer, 0, 2);
  simulator.run_for(6s);
  const View previous = cluster.get_observer().get_view();
  failed.machine.get_disk().set_conditions({.is_stalled = true});
  send_request(writer, OperationKind::write, CellRange::make_blocks(0, 2), true);
  simulator.run_for(20ms);
  failed.machine.cut_power(PowerLossMode::drop_all);
  survivor.machine.get_disk().set_conditions({.is_stalled = true});
  simulator.run_for(1s);
  const View view = cluster.get_observer().get_view();
  for (size_t shard = 0; shard < view.shards.size(); ++shard) {
    ASSERT_EQ(view.shards[shard].in_sync.size(), 1U);
    if (view.shards[shard].epoch != previous.shards[shard].epoch) {
      EXPECT_EQ(view.shards[shard].committed_floor, previous.shards[shard].committed_floor);
    }
  }

  survivor.machine.cut_power(PowerLossMode::tear_sectors);
  get_host(0).machine.cut_power();
  allow_fence(0);
  for (ClusterNode* target : {&failed, &survivor}) {
    target->machine.get_disk().set_conditions({});
    cluster.start_node(*target);
  }
  cluster.start_node(get_host(0));
  wait_until_healthy();
}

class FullStoreFailoverRun : public Scenario {
 public:
  FullStoreFailoverRun() : Scenario(12 * mebibyte) { history.is_space_limited = true; }

  // Returns whether the shards needed an override after a power cut of the survivor at its write
  // number `write_count` since the failover.
  bool run_power_cut(uint64_t write_count, bool are_monitors_reachable) {
    SetUp();
    simulator.run_for(write_count * 1ms);  // Varies the layout of the log.
    fail_over_with_uncommitted_records();
    if (!are_monitors_reachable) {
      // The monitors save no floor before the power cut.
      for (const size_t index : {0, 1, 2}) {
        network.cut_link(survivor_.machine, get_monitor(index).machine);
      }
    }
    const DiskStatistics& statistics = survivor_.machine.get_disk().get_statistics();
    const uint64_t end_count = statistics.write_count + write_count;
    const Duration deadline = simulator.get_time() + 500ms;
    EXPECT_TRUE(simulator.run_until(
        [&] { return statistics.write_count >= end_count || simulator.get_time() >= deadline; }));
    survivor_.machine.cut_power(PowerLossMode::tear_sectors);
    get_host(0).machine.cut_power();
    allow_fence(0);
    network.heal_all_links();
    for (ClusterNode* node : {&failed_, &survivor_, &get_host(0)}) {
      cluster.start_node(*node);
    }
    simulator.run_for(10s);
    const bool needs_override =
        std::ranges::any_of(fetch_status().shards, [](const ShardStatus& shard) {
          return shard.waiting_reason.find("its last batch was torn") != std::string::npos;
        });
    if (needs_override) {
      force_survivor();
    }
    wait_until_healthy();
    Client& reader = open_client(1);
    for (size_t index = 0; index < saved_values_.size(); ++index) {
      EXPECT_GE(read_block(reader, index * request_block_count), saved_values_[index]);
    }
    TearDown();
    return needs_override;
  }

 private:
  static constexpr uint64_t request_block_count = 32;

  void TestBody() override {}

  void force_survivor() {
    cluster.get_observer().allow_rollback(never);
    allow_fence(1);
    allow_fence(2);
    EXPECT_TRUE(simulator.run_task(
        force_primary(cluster.get_controller_loop(), cluster.get_config(), survivor_.get_name())));
  }

  void fail_over_with_uncommitted_records() {
    Client& writer = open_client(0);
    const auto send_write = [&](uint64_t block) {
      return send_request(writer, OperationKind::write,
                          CellRange::make_blocks(block, request_block_count), true);
    };
    uint64_t block_count = 0;
    while (wait_for_answer(send_write(block_count)) == Outcome::success) {
      saved_values_.push_back(get_last_value());
      block_count += request_block_count;
    }
    failed_.machine.get_disk().set_conditions({.is_stalled = true});
    for (uint64_t block = 0; block < block_count; block += request_block_count) {
      send_write(block);
    }
    simulator.run_for(100ms);
    failed_.machine.cut_power(PowerLossMode::drop_all);
    failed_.machine.get_disk().set_conditions({});
    EXPECT_TRUE(simulator.run_until([this] {
      return std::ranges::all_of(cluster.get_observer().get_view().shards,
                                 [](const ShardEntry& entry) { return entry.in_sync.size() == 1; });
    }));
  }

  ClusterNode& failed_ = get_target(0);
  ClusterNode& survivor_ = get_target(1);
  std::vector<CellValue> saved_values_;
};

// K401. The parameters are the first of ten write counts, and whether the monitors are reachable.
using FullStoreFailover = testing::TestWithParam<std::tuple<int, bool>>;

TEST_P(FullStoreFailover, PowerCutNeedsNoOverride) {
  const auto [first_count, are_monitors_reachable] = GetParam();
  const uint64_t floor_count = get_counters().at("replication.tail_floor_requested");
  for (int count = first_count; count < first_count + 10 && !HasFailure(); ++count) {
    EXPECT_FALSE(FullStoreFailoverRun().run_power_cut(count, are_monitors_reachable)) << count;
  }
  EXPECT_GT(get_counters().at("replication.tail_floor_requested"), floor_count);
}

INSTANTIATE_TEST_SUITE_P(Failover, FullStoreFailover,
                         testing::Combine(testing::Range(10, 70, 10), testing::Bool()));

}  // namespace
}  // namespace fencevol
