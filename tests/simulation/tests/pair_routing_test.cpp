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
  }

  template <class Request>
  auto send_request(size_t host, Request request, std::optional<PairIndex> pair = {}) {
    return call_host(cluster.get_controller_loop(), cluster.get_config().hosts[host].address,
                     std::move(request), 30s, pair);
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
  const auto created = simulator.run_task(send_request(1, CreateDisksRequest{{"new"}, mebibyte}));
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
