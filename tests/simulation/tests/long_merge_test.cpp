// While a merge holds a disk's lock for minutes, only the commands for that disk wait.
#include "simulation/client_call.h"
#include "simulation/tests/pair_scenario.h"

namespace fencevol {
namespace {

constexpr uint64_t extent_count = 1500;

class LongMerge : public PairScenario {
 protected:
  // Host 1 merges a layer of `large`. The same command has deleted a snapshot of `small`.
  void SetUp() override {
    PairScenario::SetUp();
    const CreateDisksRequest creation{{"small", "large"}, extent_count * extent_size};
    ASSERT_TRUE(run_request(1, creation));
    ASSERT_NO_FATAL_FAILURE(write_each_extent());
    ASSERT_TRUE(run_request(1, CreateSnapshotsRequest{{"small@base", "large@base"}}));
    // A layer that was cloned is copied whole.
    ASSERT_TRUE(run_request(1, CloneRequest{"large@base", {"clone"}}));
    ASSERT_TRUE(run_request(1, DeleteDisksRequest{{"clone"}}));
    for (size_t index = 0; index < targets_per_pair; ++index) {
      cluster.get_node(Role::target, to_integer(pair) * targets_per_pair + index)
          .machine.get_disk()
          .set_conditions({.min_latency = 100ms, .max_latency = 100ms});
    }
    start_request(1, DeleteSnapshotsRequest{{"small@base", "large@base"}});
    simulator.run_for(10s);
    merge_count = named_counter<"snapshot.layer_merged">;
  }

  ~LongMerge() override { tasks.cancel_all(); }

  bool is_merging() const { return named_counter<"snapshot.layer_merged"> == merge_count; }

  template <class Request>
  Result<typename Request::Response> run_request(size_t host, Request request) {
    return simulator.run_task(call_host(cluster.get_controller_loop(),
                                        cluster.get_config().hosts[host].address,
                                        std::move(request), 8s, pair));
  }

  template <class Request>
  void start_request(size_t host, Request request, Duration timeout = 1h) {
    tasks.spawn(call_host(cluster.get_controller_loop(), cluster.get_config().hosts[host].address,
                          std::move(request), timeout, pair),
                [](const auto&) {});
  }

  void write_each_extent() {
    SimulatedProcess& process = cluster.get_node(Role::host, 1).machine.start_process("writer");
    auto& client = process.create_object<NbdClient>(process.get_main_loop(), [] {});
    const auto run_call = [&](Callback<NbdClient&, Callback<NbdReply>> start) {
      return simulator.run_task(run_in_client_process(cluster, process, client, std::move(start)))
          .outcome;
    };
    const auto open_export = [this](NbdClient& nbd, auto done) {
      nbd.open_export(cluster.get_config().hosts[1].nbd_socket, "large", true, std::move(done));
    };
    ASSERT_EQ(run_call(open_export), Outcome::success);
    for (uint64_t index = 0; index < extent_count; ++index) {
      const nbd::RequestHeader header{
          .command = nbd::command_write, .offset = index * extent_size, .length = block_size};
      const auto write_block = [header](NbdClient& nbd, auto done) {
        nbd.send_request(header, Bytes(block_size, 1), std::move(done));
      };
      ASSERT_EQ(run_call(write_block), Outcome::success);
    }
    process.kill_process();
  }

  void stop_host(size_t index, Duration timeout) {
    ClusterNode& host = cluster.get_node(Role::host, index);
    cluster.request_stop(host);
    ASSERT_TRUE(simulator.run_until([&] { return !host.is_running(); }, timeout));
  }

  // It is not the home pair of host 0.
  const PairIndex pair =
      static_cast<PairIndex>((compute_name_hash("host-0") % pair_count + 1) % pair_count);
  uint64_t merge_count = 0;
  TaskScope tasks;
};

// K967.
TEST_F(LongMerge, WaitingCommandsDoNotDelayACleanStop) {
  start_request(0, SetDiskLimitsRequest{"large"});
  start_request(0, CreateSnapshotsRequest{{"large@new"}});
  start_request(
      0, MoveDiskRequest{"large", static_cast<PairIndex>((to_integer(pair) + 1) % pair_count)});
  simulator.run_for(2s);
  stop_host(0, 5s);
  EXPECT_TRUE(is_merging());
}

TEST_F(LongMerge, WaitEndsWithItsCaller) {
  const uint64_t cancelled_count = named_counter<"disk.lock_wait_cancelled">;
  start_request(0, SetDiskLimitsRequest{"large"}, 2s);
  simulator.run_for(3s);
  EXPECT_EQ(named_counter<"disk.lock_wait_cancelled">, cancelled_count + 1);
}

// K1255.
TEST_F(LongMerge, CommandsForSeveralDisksDoNotBlockTheOtherDisk) {
  EXPECT_TRUE(run_request(2, SetDiskLimitsRequest{"small"}));
  start_request(0, CreateSnapshotsRequest{{"small@both", "large@both"}});
  simulator.run_for(2s);
  EXPECT_TRUE(run_request(2, CreateSnapshotsRequest{{"small@alone"}}));
  EXPECT_TRUE(is_merging());
  const uint64_t snapshot_count = named_counter<"snapshot.created">;
  EXPECT_TRUE(simulator.run_until(
      [&] { return named_counter<"snapshot.created"> == snapshot_count + 2; }, 20min));
}

// K1255.
TEST_F(LongMerge, RestartOfAnotherHostCausesOneScanOfEachPair) {
  const uint64_t scan_count = named_counter<"disk.cleanup_scanned">;
  stop_host(2, 5s);
  cluster.start_node(cluster.get_node(Role::host, 2));
  simulator.run_for(30s);
  EXPECT_TRUE(is_merging());
  EXPECT_LE(named_counter<"disk.cleanup_scanned"> - scan_count, 2 * pair_count);
}

// K968.
TEST_F(LongMerge, IdleHostThatContinuesTheMergeStillServesThePair) {
  stop_host(1, 30s);
  simulator.run_for(62s);
  EXPECT_TRUE(run_request(0, ListDisksRequest{}));
  EXPECT_TRUE(is_merging());
  EXPECT_TRUE(simulator.run_until([this] { return !is_merging(); }, 20min));
}

}  // namespace
}  // namespace fencevol
