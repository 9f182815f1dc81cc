// Claims, searches and lists of names beside concurrent creations, moves and rollbacks.
#include "monitor/monitor_admin.h"
#include "simulation/nbd_client.h"
#include "simulation/tests/pair_scenario.h"

namespace fencevol {
namespace {

Task<> wait_for_signal(Condition& condition) {
  co_await condition.wait();
}

// The disk "vm" is in pair 0.
class NameSearch : public PairScenario {
 protected:
  void SetUp() override {
    PairScenario::SetUp();
    create_disk("vm", 0);
    simulator.run_for(2s);
  }

  template <class Request>
  auto send_request(size_t host, Request request, std::optional<PairIndex> pair = {},
                    ProbeHandler on_probe = {}) {
    return call_host(cluster.get_controller_loop(), cluster.get_config().hosts[host].address,
                     std::move(request), 60s, pair, std::move(on_probe));
  }

  // The result is set when the request has ended.
  template <class Request>
  auto start_request(size_t host, Request request, std::optional<PairIndex> pair = {},
                     ProbeHandler on_probe = {}) {
    auto result = std::make_shared<std::optional<Result<typename Request::Response>>>();
    tasks.spawn(send_request(host, std::move(request), pair, std::move(on_probe)),
                [result](auto response) { *result = std::move(response); });
    return result;
  }

  template <class Value>
  Value wait_for_result(const std::shared_ptr<std::optional<Value>>& result) {
    EXPECT_TRUE(simulator.run_until([&] { return result->has_value(); }, 90s));
    return result->value();
  }

  void create_disk(const std::string& name, uint32_t pair) {
    ASSERT_TRUE(
        simulator.run_task(send_request(0, CreateDisksRequest{{name}, mebibyte}, PairIndex{pair})));
  }

  void move_disk(uint32_t pair) {
    ASSERT_TRUE(simulator.run_task(send_request(0, MoveDiskRequest{"vm", PairIndex{pair}})));
  }

  ClusterNode& get_target(size_t pair, size_t index) {
    return cluster.get_node(Role::target, pair * targets_per_pair + index);
  }

  // Holds all that `host` sends to the targets of `pair`, or releases it.
  void set_links_cut(size_t host, size_t pair, bool is_cut) {
    cluster.get_history().hosts[host].disruptions.push_back({cluster.get_time(), never - 1h});
    for (size_t index = 0; index < targets_per_pair; ++index) {
      (simulator.get_network().*
       (is_cut ? &SimulatedNetwork::cut_link : &SimulatedNetwork::heal_link))(
          cluster.get_node(Role::host, host).machine, get_target(pair, index).machine);
    }
  }

  // Starts the target first.
  void force_target(size_t pair, size_t index) {
    simulator.run_for(5s);  // The monitors refuse it until they miss its previous process.
    cluster.start_node(get_target(pair, index));
    simulator.run_for(1s);
    SimulatedCluster& forced_pair = cluster.get_pair(pair);
    forced_pair.get_observer().allow_rollback(never);
    for (HostHistory& host : cluster.get_history().hosts) {
      host.disruptions.push_back({cluster.get_time(), never - 1h});
    }
    ASSERT_TRUE(simulator.run_task(
        force_primary(forced_pair.get_controller_loop(), forced_pair.get_config(),
                      get_target(pair, index).get_name(), nullptr, {}, {})));
  }

  TaskScope tasks;
};

TEST_F(NameSearch, ExactlyOneOfAConcurrentDiskAndSnapshotGetsAName) {
  for (uint32_t round = 0; round < 30; ++round) {
    const std::string name = fmt::format("vm@{}", round);
    const auto snapshot = start_request(0, CreateSnapshotsRequest{{name}});
    simulator.run_for(round * 200us);
    const auto disk = start_request(1, CreateDisksRequest{{name}, mebibyte}, PairIndex{round % 2});
    EXPECT_NE(wait_for_result(snapshot).has_value(), wait_for_result(disk).has_value()) << name;
  }
}

TEST_F(NameSearch, ADiskThatMovesDuringEachOfTwoSearchesIsFound) {
  ASSERT_FALSE(
      simulator.run_task(send_request(0, CreateDisksRequest{{"vm"}, mebibyte}, PairIndex{1})));
  simulator.run_for(100ms);  // The filter of pair 1 still has the refused name.
  set_links_cut(1, 0, true);
  const auto pair = start_request(1, FindDiskPairRequest{"vm"});
  simulator.run_for(100ms);
  move_disk(1);
  set_links_cut(1, 1, true);
  set_links_cut(1, 0, false);
  simulator.run_for(150ms);
  move_disk(0);
  set_links_cut(1, 1, false);
  EXPECT_EQ(wait_for_result(pair), PairIndex{0});
}

// K1142. The cut delays the scan of the source in the first round, and then in the second.
TEST_F(NameSearch, TheExportListHasADiskThatMovesBetweenTheScansOfTwoPairs) {
  const NodeConfig& host = cluster.get_config().hosts[1];
  SimulatedProcess& process = cluster.get_node(Role::host, 1).machine.start_process("nbdinfo");
  auto& client = process.create_object<NbdClient>(process.get_main_loop(), [] {});
  const auto reply = std::make_shared<std::optional<NbdReply>>();
  set_links_cut(1, 0, true);
  client.list_exports(host.nbd_socket, [reply](NbdReply value) { *reply = value; });
  simulator.run_for(100ms);
  move_disk(1);
  set_links_cut(1, 1, true);
  set_links_cut(1, 0, false);
  simulator.run_for(150ms);
  move_disk(0);
  set_links_cut(1, 1, false);
  const Bytes names = wait_for_result(reply).data;
  EXPECT_EQ(std::string(names.begin(), names.end()), "vm\n");
}

TEST_F(NameSearch, CommandsThatWaitBehindAMoveFollowTheDisk) {
  for (const uint32_t destination : {1, 2}) {
    Condition may_continue;
    const auto resize = start_request(0, ResizeDiskRequest{"vm", 2 * mebibyte}, {},
                                      [&] { return wait_for_signal(may_continue); });
    simulator.run_for(100ms);
    const auto move = start_request(0, MoveDiskRequest{"vm", PairIndex{destination}});
    simulator.run_for(100ms);
    if (destination == 1) {
      const auto snapshot = start_request(1, CreateSnapshotsRequest{{"vm@new"}});
      simulator.run_for(100ms);
      may_continue.notify_all();
      ASSERT_TRUE(wait_for_result(snapshot));
      ASSERT_TRUE(simulator.run_task(send_request(0, DeleteSnapshotsRequest{{"vm@new"}})));
    } else {
      const auto deletion = start_request(1, DeleteDisksRequest{{"vm"}});
      simulator.run_for(100ms);
      may_continue.notify_all();
      EXPECT_TRUE(wait_for_result(deletion));
    }
    EXPECT_TRUE(wait_for_result(move));
  }
}

TEST_F(NameSearch, TheSourceKeepsAMovedDiskUntilAStartedListHasScannedIt) {
  Condition has_other_pair_scanned;
  const auto disks = start_request(1, ListDisksRequest{}, PairIndex{0},
                                   [&] { return wait_for_signal(has_other_pair_scanned); });
  simulator.run_for(100ms);
  const auto move = start_request(0, MoveDiskRequest{"vm", PairIndex{1}});
  simulator.run_for(8s);
  EXPECT_EQ(simulator.run_task(send_request(2, FindDiskPairRequest{"vm"})), PairIndex{1});
  EXPECT_FALSE(disks->has_value());
  has_other_pair_scanned.notify_all();
  EXPECT_EQ(wait_for_result(disks).value().size(), 1);
  EXPECT_TRUE(wait_for_result(move));
}

TEST_F(NameSearch, ARestoredCopyIsRenamedAlthoughTheMoveOfItsDiskIsUnsettled) {
  move_disk(2);
  simulator.run_for(2s);
  get_target(2, 1).process->kill_process();
  simulator.run_for(3s);
  move_disk(0);
  simulator.run_for(2s);
  get_target(2, 0).process->kill_process();

  const uint64_t commit_count = named_counter<"move.commit_started">;
  start_request(0, MoveDiskRequest{"vm", PairIndex{1}});
  ASSERT_TRUE(
      simulator.run_until([&] { return named_counter<"move.commit_started"> > commit_count; }));
  set_links_cut(0, 1, true);
  simulator.run_for(100ms);
  cluster.get_node(Role::host, 0).machine.cut_power();

  force_target(2, 1);
  simulator.run_for(120s);  // The check waits passively for the fence of host 0.
  EXPECT_EQ(simulator.run_task(send_request(1, FindDiskPairRequest{"vm"})), PairIndex{1});
  const auto disks = simulator.run_task(send_request(1, ListDisksRequest{}, PairIndex{2}));
  EXPECT_TRUE(disks.value().at(0).name.starts_with("vm.restored-2-")) << disks->at(0).name;
}

TEST_F(NameSearch, TheSourceIsKeptIfTheDestinationReturnsWithAnEarlierDiskOfItsName) {
  const auto old_store = get_target(0, 0).machine.get_disk().take_snapshot();
  move_disk(1);
  Condition has_other_pair_scanned;  // The list delays the deletion of the source.
  start_request(0, ListDisksRequest{}, PairIndex{1},
                [&] { return wait_for_signal(has_other_pair_scanned); });
  simulator.run_for(100ms);
  start_request(0, MoveDiskRequest{"vm", PairIndex{0}});
  simulator.run_for(3s);
  for (ClusterNode* node :
       {&get_target(0, 0), &get_target(0, 1), &cluster.get_node(Role::host, 0)}) {
    node->machine.cut_power();
  }
  get_target(0, 0).machine.get_disk().restore_snapshot(old_store);
  force_target(0, 0);
  simulator.run_for(120s);
  const auto disks = simulator.run_task(send_request(1, ListDisksRequest{}, PairIndex{1}));
  ASSERT_EQ(disks.value().size(), 1);
  EXPECT_TRUE(disks->front().name.starts_with("vm.unverified-1-")) << disks->front().name;
  tasks.cancel_all();
}

}  // namespace
}  // namespace fencevol
