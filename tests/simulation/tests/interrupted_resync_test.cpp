// I23: the source of a resync is lost at many instants of it, and the joiner is forced.
#include "host/host_admin.h"
#include "simulation/final_checks.h"
#include "simulation/tests/scenario.h"

namespace fencevol {
namespace {

constexpr uint64_t kept_extent_count = 8;
constexpr uint64_t reused_extent_count = 48;
constexpr uint64_t old_block_count = 12;  // Of each extent.
constexpr uint64_t new_block_count = 8;

// The parameter is the duration of the resync in milliseconds. It takes about 550 ms in all.
class InterruptedResync : public Scenario, public testing::WithParamInterface<int> {
 protected:
  InterruptedResync() : Scenario(64 * mebibyte, 2) {}

  void TearDown() override {
    cluster.start_node(get_target(0));
    wait_until_healthy();
    const Result<DiskCheckReport> report = simulator.run_task(
        call_host(cluster.get_controller_loop(), cluster.get_config().hosts[0].address,
                  CheckMetadataRequest{}, 10s));
    EXPECT_EQ(report.value().problems, std::vector<std::string>{});
    const Status status = simulator.run_task(compare_replicas(cluster));
    EXPECT_TRUE(status) << status.error().message;
    Scenario::TearDown();
  }

  size_t create_disk() { return disk = simulator.run_task(cluster.create_disk(0, gibibyte, 10s)); }

  // Returns the value of each extent.
  std::vector<CellValue> save_extents(uint64_t extent_count, uint64_t block_count) {
    Client& client = open_client(0);
    std::vector<CellValue> values(extent_count);
    for (uint64_t extent = 0; extent < extent_count; ++extent) {
      values[extent] = save_blocks(client, extent * blocks_per_extent, block_count);
    }
    client.get_process().kill_process();
    simulator.run_for(100ms);
    return values;
  }

  // The host returns its reservations, and writes its journal in place.
  void restart_host() {
    cluster.request_stop(get_host(0));
    ASSERT_TRUE(simulator.run_until([&] { return !get_host(0).is_running(); }));
    cluster.start_node(get_host(0));
    simulator.run_for(1s);
  }

  // Returns the number of data blocks that the joiner had before it was forced.
  uint64_t force_joiner_during_resync() {
    network.get_link(get_target(0).machine, get_target(1).machine).conditions.bytes_per_second =
        4 * mebibyte;
    cluster.start_node(get_target(1));
    simulator.run_for(GetParam() * 1ms);
    get_target(0).machine.cut_power();
    get_target(1).machine.cut_power();
    network.get_link(get_target(0).machine, get_target(1).machine).conditions = {};
    cluster.start_node(get_target(1));
    simulator.run_for(2s);
    uint64_t block_count = 0;
    const ClusterStatus status = fetch_status();
    for (const ShardReport& report : status.targets.at(1).shards) {
      block_count += report.shard == metadata_shard ? 0 : report.live_bytes / block_size;
    }
    cluster.get_observer().allow_rollback(0s);
    EXPECT_TRUE(simulator.run_task(
        force_primary(cluster.get_controller_loop(), cluster.get_config(), "target-1")));
    EXPECT_TRUE(simulator.run_until([&] { return count_fences() == 2; }));
    simulator.run_for(2s);
    return block_count;
  }

  // Expects each extent to hold its value or zeros. Returns how many hold their value, or nullopt
  // if the disk does not exist.
  std::optional<uint64_t> count_kept_extents(size_t disk_index,
                                             const std::vector<CellValue>& values) {
    Client& client = cluster.start_client(1, disk_index);
    if (simulator.run_task(client.open_disk()) != Outcome::success) {
      return std::nullopt;
    }
    uint64_t kept_count = 0;
    for (uint64_t extent = 0; extent < values.size(); ++extent) {
      const auto cells = CellRange::make_blocks(extent * blocks_per_extent, old_block_count);
      EXPECT_EQ(run_request(client, OperationKind::read, cells), Outcome::success);
      const std::vector<CellValue>& actual = history.operations.back().values;
      EXPECT_EQ(std::ranges::count(actual, values[extent]) + std::ranges::count(actual, zero_value),
                std::ssize(actual))
          << "extent " << extent;
      kept_count += actual.at(0) == values[extent] ? 1 : 0;
    }
    return kept_count;
  }
};

TEST_P(InterruptedResync, EachDiskKeepsItsOwnDataAndShowsNoOther) {
  const size_t kept_disk = disk;
  const std::vector<CellValue> kept_values = save_extents(kept_extent_count, old_block_count);
  const size_t old_disk = create_disk();
  const std::vector<CellValue> old_values = save_extents(reused_extent_count, old_block_count);
  get_target(1).process->kill_process();
  ASSERT_TRUE(simulator.run_task(cluster.delete_disk(0, old_disk, 10s)));
  restart_host();
  const size_t new_disk = create_disk();  // It reuses the extents of the old one.
  const std::vector<CellValue> new_values = save_extents(reused_extent_count, new_block_count);
  for (int index = 0; index < 10; ++index) {
    create_disk();  // These make the copy of the metadata take a while.
  }
  restart_host();
  const uint64_t joiner_block_count = force_joiner_during_resync();

  EXPECT_EQ(count_kept_extents(kept_disk, kept_values), kept_extent_count);
  const std::optional<uint64_t> old_count = count_kept_extents(old_disk, old_values);
  const std::optional<uint64_t> new_count = count_kept_extents(new_disk, new_values);
  EXPECT_NE(old_count.has_value(), new_count.has_value());
  if (new_count) {
    const uint64_t copied_block_count = joiner_block_count - kept_extent_count * old_block_count;
    EXPECT_EQ(*new_count, divide_round_up(copied_block_count, new_block_count));
  }
}

INSTANTIATE_TEST_SUITE_P(Instants, InterruptedResync, testing::Range(0, 500, 50));

}  // namespace
}  // namespace fencevol
