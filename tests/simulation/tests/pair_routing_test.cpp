// A host in a cluster of several pairs: routing, names, memberships and isolation.
#include <gmock/gmock.h>

#include "host/host_admin.h"
#include "runtime/loop/concurrency.h"
#include "simulation/tests/pair_scenario.h"

namespace fencevol {
namespace {

using testing::HasSubstr;

class PairRouting : public PairScenario {
 protected:
  // Each pair has one disk, whose index in that pair's history is 0.
  void SetUp() override {
    PairScenario::SetUp();
    for (size_t pair = 0; pair < pair_count; ++pair) {
      simulator.run_task(cluster.get_pair(pair).create_disk(0, 16 * mebibyte, 10s));
    }
    wait_for_name_filters();
  }

  void wait_for_name_filters() {
    for (size_t pair = 0; pair < pair_count; ++pair) {
      const MembershipObserver& observer = cluster.get_pair(pair).get_observer();
      ASSERT_TRUE(
          simulator.run_until([&] { return observer.get_view().is_name_filter_complete(); }));
    }
  }

  template <class Request>
  auto send_request(size_t host, Request request, std::optional<PairIndex> pair = {}) {
    return call_host(cluster.get_controller_loop(), cluster.get_config().hosts[host].address,
                     std::move(request), 30s, pair);
  }

  Result<std::monostate> create_disk(std::string name, uint32_t pair) {
    const CreateDisksRequest request{{std::move(name)}, mebibyte};
    return simulator.run_task(send_request(1, request, PairIndex{pair}));
  }

  Result<PairIndex> find_disk_pair(std::string name, size_t host = 0) {
    return simulator.run_task(send_request(host, FindDiskPairRequest{std::move(name)}));
  }

  Result<FenceOutcome> fence_in_pair(size_t pair, Duration timeout = 10s) {
    SimulatedCluster& fencing_pair = cluster.get_pair(pair);
    return simulator.run_task(request_fence(fencing_pair.get_controller_loop(),
                                            fencing_pair.get_config(), "host-0", timeout, true));
  }

  Client& open_client(size_t host, size_t pair) {
    Client& client = cluster.get_pair(pair).start_client(host, 0);
    EXPECT_EQ(simulator.run_task(client.open_disk()), Outcome::success);
    return client;
  }

  Outcome save_blocks(Client& client, uint64_t block_count = 1) {
    return simulator.run_task(
        client.execute_request(OperationKind::write, CellRange::make_blocks(0, block_count), true));
  }

  HostStatistics fetch_statistics(size_t host, size_t pair) {
    return simulator
        .run_task(send_request(host, HostStatisticsRequest{}, static_cast<PairIndex>(pair)))
        .value();
  }

  size_t count_memberships(size_t host, HostState state) {
    size_t count = 0;
    for (size_t pair = 0; pair < pair_count; ++pair) {
      for (const HostEntry& entry : cluster.get_pair(pair).get_observer().get_view().hosts) {
        count += entry.name == get_host(host).get_name() && entry.state == state ? 1 : 0;
      }
    }
    return count;
  }

  void kill_pair(size_t pair) {
    for (size_t index = 0; index < targets_per_pair; ++index) {
      cluster.get_node(Role::target, pair * targets_per_pair + index).process->kill_process();
    }
  }

  void allow_fence(size_t host) {
    cluster.get_history().hosts[host].disruptions.push_back({cluster.get_time(), never - 1h});
  }

  void stop_host(size_t host) {
    cluster.request_stop(get_host(host));
    ASSERT_TRUE(simulator.run_until([&] { return !get_host(host).is_running(); }, 2s));
  }

  ClusterNode& get_host(size_t index) { return cluster.get_node(Role::host, index); }
};

TEST_F(PairRouting, ExactlyOneOfConcurrentCreationsAndRenamesGetsAName) {
  const uint64_t initial_repeat_count = named_counter<"host.creation_repeated">;
  std::string renamed_disk = "pair-2-disk-0";
  for (int round = 0; round < 50; ++round) {
    const std::string name = fmt::format("name-{}", round);
    std::vector<Result<std::monostate>> results(pair_count);
    std::vector<Task<Status>> requests;
    for (const uint32_t pair : {0U, 1U}) {
      requests.push_back(
          store_result(send_request((round * pair) % host_count,
                                    CreateDisksRequest{{name}, mebibyte}, PairIndex{pair}),
                       results[pair]));
    }
    requests.push_back(
        store_result(send_request(2, RenameDiskRequest{renamed_disk, name}), results[2]));
    run_step(run_concurrently(std::move(requests)));
    renamed_disk = results[2] ? name : renamed_disk;
    ASSERT_EQ(std::erase_if(results, [](const auto& result) { return result.has_value(); }), 1);
    for (const auto& result : results) {
      EXPECT_EQ(result.error().code, ErrorCode::already_exists) << result.error().message;
    }
  }
  EXPECT_GT(named_counter<"host.creation_repeated">, initial_repeat_count);
}

TEST_F(PairRouting, RequestsThatNeedADeadPairNameIt) {
  kill_pair(1);
  simulator.run_for(1s);
  const auto created = create_disk("pair-1-disk-0", 0);
  ASSERT_FALSE(created);
  EXPECT_THAT(created.error().message, HasSubstr("pair 1 is unavailable"));
  const auto deleted =
      simulator.run_task(send_request(1, DeleteDisksRequest{{"pair-1-disk-0", "pair-2-disk-0"}}));
  ASSERT_FALSE(deleted);
  EXPECT_THAT(deleted.error().message, HasSubstr("1 of 2 disks were not deleted"));
  EXPECT_THAT(deleted.error().message, HasSubstr("pair 1 is unavailable"));
  EXPECT_EQ(simulator.run_task(send_request(1, ListDisksRequest{}, PairIndex{0})).value().size(),
            1);
  EXPECT_EQ(simulator.run_task(send_request(1, ListDisksRequest{}, PairIndex{2})).value().size(),
            0);
}

TEST_F(PairRouting, OtherNamesAreCreatedRenamedAndFoundBesideDeadPairs) {
  for (const size_t dead_pair : {0, 1}) {
    kill_pair(dead_pair);
    simulator.run_for(1s);
    const Duration start_time = simulator.get_time();
    ASSERT_TRUE(create_disk("new", 2));
    ASSERT_TRUE(simulator.run_task(send_request(2, RenameDiskRequest{"new", "renamed"})));
    EXPECT_EQ(find_disk_pair("renamed"), PairIndex{2});
    EXPECT_EQ(find_disk_pair("renamed@snapshot"), PairIndex{2});
    EXPECT_EQ(find_disk_pair("new").error().code, ErrorCode::not_found);
    EXPECT_EQ(find_disk_pair("absent@snapshot").error().code, ErrorCode::not_found);
    ASSERT_TRUE(simulator.run_task(send_request(2, DeleteDisksRequest{{"renamed"}})));
    EXPECT_LT(simulator.get_time() - start_time, 500ms);
  }
}

TEST_F(PairRouting, DeletedAndRefusedNamesLeaveTheFilter) {
  ASSERT_TRUE(simulator.run_task(send_request(0, RenameDiskRequest{"pair-1-disk-0", "deleted"})));
  ASSERT_TRUE(simulator.run_task(send_request(0, DeleteDisksRequest{{"deleted"}})));
  ASSERT_FALSE(create_disk("pair-0-disk-0", 1));
  simulator.run_for(2s);
  kill_pair(1);
  ASSERT_TRUE(simulator.run_task(send_request(0, DeleteDisksRequest{{"pair-0-disk-0"}})));
  for (const char* name : {"pair-1-disk-0", "deleted", "pair-0-disk-0"}) {
    EXPECT_TRUE(create_disk(name, 2)) << name;
  }
}

TEST_F(PairRouting, OpenJoinsOnlyThePairOfItsDisk) {
  for (size_t pair = 0; pair < pair_count; ++pair) {
    simulator.run_for(62s);
    ASSERT_EQ(count_memberships(0, HostState::active), 1);
    const bool is_home = fetch_statistics(0, pair).readiness.is_ready;
    Client& client = open_client(0, pair);
    EXPECT_EQ(find_disk_pair("absent").error().code, ErrorCode::not_found);
    simulator.run_for(1s);
    EXPECT_EQ(count_memberships(0, HostState::active), is_home ? 1 : 2);
    client.get_process().kill_process();
  }
}

TEST_F(PairRouting, OldDisksOfTheMonitorsHideNoName) {
  simulator.run_for(10s);
  std::map<ClusterNode*, DiskSnapshot> snapshots;
  for (ClusterNode* monitor : cluster.get_nodes(Role::monitor)) {
    snapshots[monitor] = monitor->machine.get_disk().take_snapshot();
  }
  ASSERT_TRUE(create_disk("new", 1));
  // No log records the view with the addition, and no running member has it afterwards.
  for (ClusterNode& node : cluster.get_all_nodes()) {
    node.machine.cut_power();
    if (node.role == Role::monitor) {
      node.machine.get_disk().restore_snapshot(snapshots.at(&node));
    } else if (node.role == Role::host) {
      allow_fence(node.index);
    }
  }
  for (size_t pair = 0; pair < pair_count; ++pair) {
    cluster.get_pair(pair).get_observer().set_views_may_be_lost(true);
  }
  for (ClusterNode& node : cluster.get_all_nodes()) {
    cluster.start_node(node);
  }
  simulator.run_for(100ms);
  EXPECT_EQ(find_disk_pair("new"), PairIndex{1});
  EXPECT_EQ(create_disk("new", 2).error().code, ErrorCode::already_exists);
  simulator.run_for(3s);
  wait_for_name_filters();
  EXPECT_EQ(find_disk_pair("new", 2), PairIndex{1});
}

TEST_F(PairRouting, LookupNeedsOnlyAMajorityOfTheMonitors) {
  kill_pair(0);
  for (ClusterNode* monitor : cluster.get_nodes(Role::monitor)) {
    monitor->process->pause_process();
    const Duration start_time = simulator.get_time();
    EXPECT_EQ(find_disk_pair("absent").error().code, ErrorCode::not_found);
    EXPECT_LT(simulator.get_time() - start_time, 10ms);
    EXPECT_TRUE(create_disk(monitor->get_name(), 1));
    monitor->process->resume_process();
    simulator.run_for(1s);
  }
}

TEST_F(PairRouting, RepairResetsTheFilterBeforeItRestoresDisks) {
  const MembershipObserver& observer = cluster.get_pair(1).get_observer();
  const uint64_t generation = observer.get_view().name_filter.generation;
  ASSERT_TRUE(simulator.run_task(send_request(0, RepairMetadataRequest{}, PairIndex{1})));
  EXPECT_GT(observer.get_view().name_filter.generation, generation);
  wait_for_name_filters();
  EXPECT_EQ(find_disk_pair("pair-1-disk-0"), PairIndex{1});
}

TEST_F(PairRouting, FenceTakesEffectInADeadPair) {
  Client& client = open_client(0, 1);
  ASSERT_EQ(save_blocks(client), Outcome::success);
  kill_pair(1);
  simulator.run_for(2s);
  allow_fence(0);
  const Duration start_time = simulator.get_time();
  EXPECT_FALSE(fence_in_pair(1).value().is_recorded);
  EXPECT_TRUE(fence_in_pair(2).value().is_recorded);
  EXPECT_LT(simulator.get_time() - start_time, 300ms);
  for (ClusterNode* target : cluster.get_nodes(Role::target)) {
    cluster.start_node(*target);
  }
  run_step(cluster.get_pair(1).wait_until_healthy(10s));
  EXPECT_EQ(save_blocks(client), Outcome::failure);
  EXPECT_EQ(save_blocks(open_client(0, 1)), Outcome::success);
}

TEST_F(PairRouting, FenceAwaitsTheLeasesOfAPausedHostAndPair) {
  Client& client = open_client(0, 1);
  const uint64_t initial_count = named_counter<"membership.target_lease_awaits_view">;
  const std::array targets{&cluster.get_node(Role::target, 2), &cluster.get_node(Role::target, 3)};
  allow_fence(0);
  for (const bool is_host_paused : {false, true}) {
    if (is_host_paused) {
      get_host(0).process->pause_process();
    } else {
      std::ranges::for_each(targets, [](ClusterNode* node) { node->process->pause_process(); });
    }
    const Duration start_time = simulator.get_time();
    EXPECT_EQ(fence_in_pair(1).value().is_recorded, is_host_paused);
    EXPECT_GT(simulator.get_time() - start_time, 1s);
    EXPECT_LT(simulator.get_time() - start_time, 1500ms);
    for (ClusterNode& node : cluster.get_all_nodes()) {
      node.process->resume_process();
    }
    run_step(cluster.get_pair(1).wait_until_healthy(20s));
  }
  EXPECT_GT(named_counter<"membership.target_lease_awaits_view">, initial_count);
  EXPECT_EQ(save_blocks(client), Outcome::failure);
}

TEST_F(PairRouting, UnknownPairsAndDisksAreNotFound) {
  const auto list = simulator.run_task(send_request(0, ListDisksRequest{}, PairIndex{3}));
  ASSERT_FALSE(list);
  EXPECT_THAT(list.error().message, HasSubstr("pair 3 does not exist"));
  const auto pair = simulator.run_task(send_request(0, FindDiskPairRequest{"absent"}));
  ASSERT_FALSE(pair);
  EXPECT_EQ(pair.error().code, ErrorCode::not_found);
}

TEST_F(PairRouting, IdleHostStaysOnlyInItsHomePairAndRejoinsAtTheNextOpen) {
  for (size_t pair = 0; pair < pair_count; ++pair) {
    open_client(1, pair);
  }
  for (int round = 0; round < 2; ++round) {
    simulator.run_for(62s);
    EXPECT_EQ(count_memberships(0, HostState::active), 1);
    EXPECT_EQ(count_memberships(0, HostState::stopped), pair_count - 1);
    EXPECT_EQ(count_memberships(1, HostState::active), pair_count);
    for (size_t pair = 0; pair < pair_count; ++pair) {
      const Duration start_time = simulator.get_time();
      Client& client = open_client(0, pair);
      EXPECT_EQ(save_blocks(client), Outcome::success);
      EXPECT_LT(simulator.get_time() - start_time, 300ms);
      client.get_process().kill_process();
    }
  }
  EXPECT_EQ(get_host(0).process->get_loops().size(), 2);
}

// K968.
TEST_F(PairRouting, ForceThatLosesNothingIsNoRollbackAfterAnIdleLeave) {
  SimulatedCluster& pair = cluster.get_pair(1);
  Client& client = open_client(0, 1);
  ASSERT_EQ(save_blocks(client), Outcome::success);
  simulator.run_for(62s);
  ClusterNode& target = cluster.get_node(Role::target, targets_per_pair);
  target.machine.cut_power();
  cluster.get_node(Role::target, targets_per_pair + 1).machine.cut_power();
  cluster.start_node(target);
  simulator.run_for(4s);
  pair.get_observer().allow_rollback(never);
  const auto shards = simulator.run_task(
      force_primary(pair.get_controller_loop(), pair.get_config(), target.get_name()));
  ASSERT_TRUE(shards) << shards.error().message;
  simulator.run_for(10s);
  EXPECT_TRUE(pair.get_history().rollbacks.empty());
  EXPECT_EQ(save_blocks(client), Outcome::success);
}

TEST_F(PairRouting, ForceThatLosesTheWriteOfAHostThatHasLeftIsARollback) {
  const size_t index = (compute_name_hash("host-1") % pair_count + 1) % pair_count;
  SimulatedCluster& pair = cluster.get_pair(index);
  ClusterNode& target = cluster.get_node(Role::target, index * targets_per_pair);
  Client& idle_client = open_client(0, index);
  Client& writer = open_client(1, index);
  ASSERT_EQ(save_blocks(idle_client), Outcome::success);
  target.machine.cut_power();
  ASSERT_EQ(save_blocks(writer), Outcome::success);
  writer.get_process().kill_process();
  simulator.run_for(65s);
  ASSERT_EQ(pair.get_observer().get_view().hosts.at(1).state, HostState::stopped);
  cluster.get_node(Role::target, index * targets_per_pair + 1).machine.cut_power();
  cluster.start_node(target);
  simulator.run_for(4s);
  pair.get_observer().allow_rollback(never);
  ASSERT_TRUE(simulator.run_task(
      force_primary(pair.get_controller_loop(), pair.get_config(), target.get_name())));
  simulator.run_for(10s);
  EXPECT_FALSE(pair.get_history().rollbacks.empty());
}

// K968.
TEST_F(PairRouting, HostStaysReadyAfterItHasLeftThePairOfAReleasedClient) {
  for (size_t pair = 0; pair < pair_count; ++pair) {
    open_client(0, pair);
  }
  stop_host(0);
  cluster.start_node(get_host(0));
  simulator.run_for(2s);
  for (const char* name : {"pair-0-disk-0", "pair-1-disk-0", "pair-2-disk-0"}) {
    ASSERT_TRUE(simulator.run_task(send_request(0, ReleaseDiskRequest{name})));
  }
  simulator.run_for(65s);
  ASSERT_EQ(count_memberships(0, HostState::active), 1);
  EXPECT_TRUE(simulator.run_task(send_request(0, HostReadinessRequest{})).value().is_ready);
}

// K969.
TEST_F(PairRouting, CreationThatWaitsForADeadPairBlocksNoOtherName) {
  kill_pair(1);
  simulator.run_for(2s);
  CreateDisksRequest request{{"pair-1-disk-0"}, mebibyte};
  while (request.names.size() < 1000) {
    request.names.push_back(fmt::format("name-{}", request.names.size()));
  }
  TaskScope tasks;
  tasks.spawn(send_request(0, request, PairIndex{}), [](const auto&) {});
  simulator.run_for(1s);
  ASSERT_TRUE(create_disk("name-1", 0));
  EXPECT_FALSE(tasks.is_empty());
}

TEST_F(PairRouting, OpenDuringALeaveWaitsForTheNextMembership) {
  const uint64_t initial_count = named_counter<"host.pair_used_during_leave">;
  simulator.run_for(58s);
  for (ClusterNode* target : cluster.get_nodes(Role::target)) {
    target->process->pause_process();
  }
  for (ClusterNode* monitor : cluster.get_nodes(Role::monitor)) {
    monitor->process->pause_process();
  }
  simulator.run_for(4s);
  std::vector<Outcome> outcomes;
  for (size_t pair = 0; pair < pair_count; ++pair) {
    Client& client = cluster.get_pair(pair).start_client(0, 0);
    client.get_tasks().spawn(client.open_disk(),
                             [&](Outcome outcome) { outcomes.push_back(outcome); });
  }
  simulator.run_for(100ms);
  for (ClusterNode& node : cluster.get_all_nodes()) {
    node.process->resume_process();
  }
  ASSERT_TRUE(simulator.run_until([&] { return outcomes.size() == pair_count; }));
  EXPECT_EQ(outcomes, std::vector(pair_count, Outcome::success));
  EXPECT_GT(named_counter<"host.pair_used_during_leave">, initial_count);
}

TEST_F(PairRouting, FenceInOnePairLeavesTheClientsOfOtherPairsRunning) {
  for (size_t pair = 0; pair < pair_count; ++pair) {
    Client& fenced_client = open_client(0, pair);
    Client& other_client = open_client(0, (pair + 1) % pair_count);
    allow_fence(0);
    SimulatedCluster& fencing_pair = cluster.get_pair(pair);
    ASSERT_TRUE(simulator.run_task(
        fence_host(fencing_pair.get_controller_loop(), fencing_pair.get_config(), "host-0", 10s)));
    EXPECT_EQ(save_blocks(fenced_client), Outcome::failure);
    EXPECT_EQ(save_blocks(other_client), Outcome::success);
  }
}

TEST_F(PairRouting, ClientsResumeAfterACleanRestartBesideAnUnusedDeadPair) {
  const std::array clients{&open_client(0, 1), &open_client(0, 2)};
  kill_pair(0);
  allow_fence(0);
  stop_host(0);
  cluster.start_node(get_host(0));
  simulator.run_for(70s);
  for (Client* client : clients) {
    ASSERT_EQ(simulator.run_task(client->open_disk()), Outcome::success);
    EXPECT_EQ(save_blocks(*client), Outcome::success);
  }
}

TEST_F(PairRouting, StopThatWaitsForADeadPairLeavesTheOtherPairsCleanly) {
  Client& client = open_client(0, 1);
  open_client(0, 0);
  kill_pair(0);
  cluster.request_stop(get_host(0));
  simulator.run_for(2s);
  ASSERT_TRUE(get_host(0).is_running());
  EXPECT_EQ(count_memberships(0, HostState::stopped), pair_count - 1);
  allow_fence(0);
  get_host(0).process->kill_process();
  cluster.start_node(get_host(0));
  simulator.run_for(1s);
  ASSERT_EQ(simulator.run_task(client.open_disk()), Outcome::success);
  EXPECT_EQ(save_blocks(client), Outcome::success);
}

TEST_F(PairRouting, PairsShareTheCacheOfTheHost) {
  const auto get_cached_bytes = [this](size_t pair) {
    return fetch_statistics(0, pair).report.cached_bytes;
  };
  for (size_t pair = 0; pair < pair_count; ++pair) {
    Client& client = open_client(0, pair);
    for (uint64_t block = 0; block < 2048; block += 64) {
      ASSERT_EQ(simulator.run_task(client.execute_request(OperationKind::write,
                                                          CellRange::make_blocks(block, 64), true)),
                Outcome::success);
      simulator.run_for(100ms);
    }
    EXPECT_GT(get_cached_bytes(pair), host_settings.cache_size / (pair + 1) * 3 / 4);
    EXPECT_LE(get_cached_bytes(0) + get_cached_bytes(1) + get_cached_bytes(2),
              host_settings.cache_size);
  }
}

TEST_F(PairRouting, WritesAndOpensThatWaitForADeadPairDoNotSlowAnother) {
  Client& client = open_client(0, 1);
  std::vector<Client*> writers;
  while (writers.size() < 16) {
    writers.push_back(&open_client(0, 0));
  }
  ASSERT_EQ(save_blocks(*writers.front(), 1024), Outcome::success);
  kill_pair(0);
  for (Client* writer : writers) {
    writer->get_tasks().spawn(
        writer->execute_request(OperationKind::write, CellRange::make_blocks(0, 1024)),
        [](Outcome) {});
  }
  simulator.run_for(1s);
  EXPECT_GT(fetch_statistics(0, 0).report.dirty_bytes, 0);
  const uint64_t initial_eviction_count = named_counter<"nbd.waiting_connection_evicted">;
  for (int process_count = 0; process_count < 3; ++process_count) {
    SimulatedProcess& process = get_host(0).machine.start_process("flood");
    for (int count = 0; count < 3000; ++count) {
      process.create_object<NbdClient>(process.get_main_loop(), [] {})
          .open_export(cluster.get_config().hosts[0].nbd_socket, "pair-0-disk-0", false,
                       [](const NbdReply&) {});
    }
    simulator.run_for(1s);
  }
  EXPECT_GT(named_counter<"nbd.waiting_connection_evicted">, initial_eviction_count);

  const Duration start_time = simulator.get_time();
  EXPECT_EQ(save_blocks(client, 256), Outcome::success);
  EXPECT_EQ(save_blocks(open_client(0, 2), 256), Outcome::success);
  EXPECT_LT(simulator.get_time() - start_time, 200ms);
}

TEST_F(PairRouting, IdleHostsReportTheirMovesAfterAColdStart) {
  simulator.run_for(70s);
  ASSERT_EQ(count_memberships(1, HostState::active), 1U);
  for (ClusterNode* monitor : cluster.get_nodes(Role::monitor)) {
    monitor->machine.cut_power();
    cluster.start_node(*monitor);
  }
  simulator.run_for(10s);
  for (size_t pair = 0; pair < pair_count; ++pair) {
    const View& view = cluster.get_pair(pair).get_observer().get_view();
    EXPECT_NE(view.confirmed_cold_start, Generation{});
    ASSERT_FALSE(view.is_move_check_pending);
    EXPECT_EQ(save_blocks(open_client(0, pair)), Outcome::success);
  }
}

}  // namespace
}  // namespace fencevol
